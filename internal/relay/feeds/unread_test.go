package feeds

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// A hoarder is a sink that any event fills.
type hoarder struct {
	stream       service.WatchStream
	held, events int
	end          error
}

func (h *hoarder) End(err error) { h.held, h.end = 0, err }

func (h *hoarder) Send(_, events []byte) bool {
	if len(events) > 0 {
		h.held += len(events)
		h.events++
	}
	return h.held == 0
}

func (h *hoarder) read() {
	h.held = 0
	h.stream.Resume()
}

func (b *bench) hoarders(n int, party share.Tenant, from int64) (all []*hoarder) {
	for range n {
		h := new(hoarder)
		h.stream = b.Open(h, nil, share.Holder{Tenant: party})
		h.stream.Request(creating(&pb.WatchCreateRequest{Key: []byte("large"), StartRevision: from}))
		b.run(time.Millisecond)
		all = append(all, h)
	}
	return all
}

func TestUnreadLargeEventsShareALimitAndNoneIsLost(t *testing.T) {
	b := newBench(t, 0)
	b.putBytes("large", 1<<20)
	greedy := b.hoarders(160, 10, 2)
	held := 0
	for _, h := range greedy {
		held += h.held
	}
	if held > 128<<20 {
		t.Errorf("the relay holds %d MiB for one party", held>>20)
	}
	if modest := b.hoarders(1, 11, 2)[0]; modest.events != 1 {
		t.Error("another party's event waits")
	}
	for _, h := range greedy {
		h.read()
	}
	b.run(3 * time.Second)
	for i, h := range greedy {
		if h.events != 1 || h.end != nil {
			t.Fatalf("stream %d got %d events, and %v", i, h.events, h.end)
		}
	}
}

func TestAnUnreadStreamEndsOnlyWhenItsRoomIsWanted(t *testing.T) {
	b := newBench(t, 0)
	b.putBytes("large", 1<<20)
	modest := b.hoarders(1, 11, 2)[0]
	early := b.hoarders(70, 10, 2)
	b.settle()
	if early[0].end != nil {
		t.Fatal("a stream ended while nobody waited")
	}
	late := b.hoarders(50, 10, 2)
	b.settle()
	if late[49].events != 1 || modest.end != nil {
		t.Errorf("the last stream got %d events, and another party's ended with %v", late[49].events, modest.end)
	}
}

func TestASharedEventCountsOnceUntilAllHaveReadIt(t *testing.T) {
	b := newBench(t, 0)
	all := append(b.hoarders(100, 10, 0), b.hoarders(100, 11, 0)...)
	b.settle()
	b.putBytes("large", 1<<20)
	b.carry()
	for _, i := range b.rng.Perm(len(all)) {
		if counted := b.unread.room.Total(); all[i].events != 1 || counted>>20 != 1 {
			t.Fatalf("stream %d got %d events, and %d bytes are counted", i, all[i].events, counted)
		}
		all[i].read()
		b.carry()
	}
	if b.unread.room.Clients() != 0 {
		t.Error("something is still counted")
	}
}
