package h2

import (
	"context"
	"testing"

	"golang.org/x/net/http2"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

func TestABurstThatFindsTheStrangersShareFullKeepsItsConnection(t *testing.T) {
	limits, strangers := testLimits, share.Holder{Party: share.Strangers}
	limits.Identify = func(context.Context) share.Holder { return strangers }
	limits.Bytes = share.NewLimit(16 << 20)
	var taken int64
	for limits.Bytes.Take(strangers, 1<<10) {
		taken += 1 << 10
	}
	bubbled(t, limits, func(t *testing.T, f *fixture) {
		defer limits.Bytes.Release(strangers, taken)
		burst := opening()
		for i := range uint32(100) {
			burst = burst.openAs("x", 2*i+1, "/t/None").send(2*i+1, requestWindow, requestWindow)
		}
		c := f.pipe(burst.ping("are you?"))
		var err error
		for answered := false; !answered && err == nil; {
			var frame http2.Frame
			frame, err = c.ReadFrame()
			_, answered = frame.(*http2.PingFrame)
		}
		knownbug.Expect(t, "B1101", "EOF", err)
	})
}
