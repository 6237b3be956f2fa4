package client

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/api/dial"
)

// A lateContext ends only some time after its deadline, as any does on a busy machine.
type lateContext struct {
	context.Context
	deadline time.Time
}

func (c lateContext) Deadline() (time.Time, bool) { return c.deadline, true }

// B2105
func TestAnInspectionWhoseDialOutlastsItsDeadlineEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := lateContext{within(t, 21*time.Millisecond), time.Now().Add(20 * time.Millisecond)}
		connect := func(context.Context, string) (net.Conn, error) {
			time.Sleep(time.Until(ctx.deadline))
			return nil, os.ErrDeadlineExceeded
		}
		if _, err := Inspect(dial.WithFunc(ctx, connect), "127.0.0.1:1", nil); ctx.Err() == nil || !errors.Is(err, ctx.Err()) {
			t.Errorf("it ended with %v, and its context with %v", err, ctx.Err())
		}
	})
}
