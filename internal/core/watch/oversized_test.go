package watch

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// oversizedRig has 6 MB under "k/", and 3 MB for a lane. Each client watches with previous values from its own key on.
func oversizedRig(t *testing.T, heapHasRoom func(int) bool, from ...string) (r *rig, clients []*client) {
	r = newRig(t, 0)
	r.Limit(Limits{EventBytes: 4 << 20, WatcherBytes: 1 << 20})
	r.AllowOversized(8<<20, heapHasRoom)
	for _, key := range "0123456789" {
		r.put("k/"+string(key), 600_000)
	}
	for _, key := range from {
		c := r.client()
		c.watch(&pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte("k0"), PrevKv: true})
		c.take()
		clients = append(clients, c)
	}
	return r, clients
}

func (r *rig) pumpFor(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += borrowRetry {
		for r.Pump(r.now, 1000) {
		}
	}
}

func (c *client) expectOneResponse(t *testing.T, events int) {
	t.Helper()
	got := c.take()
	if len(got) != 1 || got[0].Canceled || len(got[0].Events) != events || len(got[0].Events[0].PrevKv.GetValue()) != 600_000 {
		t.Fatalf("got %d responses, want one with %d events and their previous values", len(got), events)
	}
}

// B1533.
func TestOversizedResponsesAreSentOneAtATime(t *testing.T) {
	r, c := oversizedRig(t, nil, "k/0", "k/0", "k/1", "k/9")
	stuck, alike, other, small := c[0], c[1], c[2], c[3]
	stuck.room = 1
	r.delete("k/", "k0")
	r.pumpFor(service.UnreadTimeout / 2)
	stuck.expectOneResponse(t, 10)
	alike.expectOneResponse(t, 10)
	small.expectOneResponse(t, 1)
	other.expect(t)

	r.pumpFor(service.UnreadTimeout)
	if stuck.ended != errUnread {
		t.Errorf("the stream that keeps the loan ended with %v", stuck.ended)
	}
	other.expectOneResponse(t, 9)
	if r.lender.loan != nil || r.eventBytes != 0 || r.DueAt() != latency.Never {
		t.Errorf("%d bytes or the loan are still held, or a retry is due", r.eventBytes)
	}
}

func TestAnOversizedResponseWaitsForTheHeap(t *testing.T) {
	hasRoom := false
	r, c := oversizedRig(t, func(int) bool { return hasRoom }, "k/0", "k/1")
	r.delete("k/", "k0")
	r.pumpFor(2 * service.UnreadTimeout)
	c[0].expect(t)
	c[1].Close()
	hasRoom = true
	r.settle()
	c[0].expectOneResponse(t, 10)
}
