package relay_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/relay"
)

// A growingRoom has nothing at first. Each time that it has refused for a while, it has the next amount.
type growingRoom struct {
	amounts  []int
	refusals int
	reserved atomic.Int64
}

func (r *growingRoom) Reserve(bytes int) bool {
	if r.reserved.Store(0); bytes <= r.amounts[0] {
		r.reserved.Store(int64(bytes))
		return true
	}
	if r.refusals++; r.refusals%6 == 0 && len(r.amounts) > 1 {
		r.amounts = r.amounts[1:]
	}
	return false
}

func (*growingRoom) Abandoned() bool { return false }

func TestAWriteDoesNotRunUntilItsRelayHasRoomForItsResult(t *testing.T) {
	c, ctx := localtest.Start(t, 3), patient(t)
	r, err := relay.New(relay.Config{Endpoints: c.Endpoints(), Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	running, stop := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	wg.Go(func() { r.Run(running) })
	for status, _ := r.Status(); !status.Serving; status, _ = r.Status() {
		time.Sleep(10 * time.Millisecond)
		must(t, ctx.Err())
	}
	cli := connect(t, client.New, c.Endpoints()[0], "")
	for _, size := range []struct{ keys, bytes, room int }{{1, 10_000, 20_000}, {1, 1 << 20, 2 << 20}, {5, 1 << 20, store.DefaultMaxCost}} {
		for i := range size.keys {
			_, err := cli.Put(ctx, fmt.Sprint("k", i), strings.Repeat("v", size.bytes))
			must(t, err)
		}
		body, _ := proto.Marshal(&pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), PrevKv: true})
		room, done := &growingRoom{amounts: []int{0, 20_000, min(size.room, 2<<20), size.room}}, make(chan service.Answer, 1)
		r.Submit(&service.Call{Command: &api.Command{Op: api.Op_OP_DELETE_RANGE, Body: body}, Room: room, Done: func(a service.Answer) { done <- a }})
		if a := <-done; a.Err != nil || len(a.Body) < size.keys*size.bytes || int64(len(a.Body)) > room.reserved.Load() {
			t.Errorf("with room for %d bytes, a write got %d and %v", room.reserved.Load(), len(a.Body), a.Err)
		}
	}
}
