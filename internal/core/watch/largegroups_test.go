package watch

import (
	"errors"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/latency"
)

// large group returns a client with so many watchers of the keys that begin with "c".
func (r *rig) crowd(watchers int) *client {
	c := r.client()
	for range watchers {
		c.watch(&pb.WatchCreateRequest{Key: []byte("c"), RangeEnd: []byte("d")})
	}
	c.take()
	return c
}

// writeAt pumps for as long as there is work at that time.
func (r *rig) writeAt(now time.Duration, key string, size int) (revision int64) {
	revision = r.put(key, size)
	r.pumpAt(now)
	return revision
}

func (r *rig) pumpAt(now time.Duration) {
	for r.Pump(now, 1000) {
	}
}

// expectEvents checks that each of so many responses has just come with so many events.
func (c *client) expectEvents(t *testing.T, responses, events int) {
	t.Helper()
	got := c.take()
	if len(got) != responses || slices.ContainsFunc(got, func(r *pb.WatchResponse) bool { return len(r.Events) != events }) {
		t.Fatalf("got %d responses, want %d of %d events each: %.300v", len(got), responses, events, got)
	}
}

func TestACrowdsChangesShareResponsesAndDelayNobodyElse(t *testing.T) {
	const watchers = 100
	r := newRig(t, 1<<20)
	crowd, lone := r.crowd(watchers), r.crowd(1)
	lone.unwatch(0)
	lone.watch(&pb.WatchCreateRequest{Key: []byte("c")})
	lone.take()

	r.writeAt(time.Second, "c", 1)
	crowd.expectEvents(t, watchers, 1)
	lone.expectEvents(t, 1, 1)
	due := time.Second + watchers*restAResponse
	for _, now := range []time.Duration{time.Second, due - 2, due - 1} {
		r.writeAt(now, "c", 1)
		crowd.expectEvents(t, 0, 0)
		lone.expectEvents(t, 1, 1)
	}
	if r.DueAt() != due {
		t.Fatalf("the next pump is due at %v, want %v", r.DueAt(), due)
	}
	r.pumpAt(due)
	crowd.expectEvents(t, watchers, 3)
	if r.DueAt() != latency.Never {
		t.Fatal("a pump is due, though nothing waits")
	}
}

func TestTheLargestCrowdRestsOnlyBriefly(t *testing.T) {
	const watchers = 5000
	r := newRig(t, 1<<20)
	crowd := r.crowd(watchers)
	r.writeAt(0, "c", 1)
	crowd.take()
	r.writeAt(longestRest, "c", 1)
	crowd.expectEvents(t, watchers, 1)
}

func TestACrowdWaitsForNoMoreThanOneResponseHolds(t *testing.T) {
	r := newRig(t, 1<<24)
	crowd := r.crowd(largeGroupWatchers)
	r.writeAt(0, "c", 1)
	crowd.take()
	for range 4 {
		r.writeAt(0, "c", batchBytes/8)
	}
	crowd.expectEvents(t, largeGroupWatchers, 4)
}

// Kubernetes asks for progress in each consistent read from its cache.
func TestAProgressRequestEndsACrowdsRest(t *testing.T) {
	r := newRig(t, 1<<20)
	crowd, asker := r.crowd(largeGroupWatchers), r.crowd(1)
	r.writeAt(0, "c", 1)
	revision := r.writeAt(0, "c", 1)
	crowd.take()
	asker.askProgress()
	r.pumpAt(0)
	crowd.expectEvents(t, largeGroupWatchers, 1)
	got := asker.take()
	if last := got[len(got)-1]; last.WatchId != api.WholeStream || last.Header.Revision != revision {
		t.Fatalf("got %v, want a notice of revision %d", last, revision)
	}
}

func TestAWatchFromThePastIsNotHeldUpByACrowdsRest(t *testing.T) {
	r := newRig(t, 1<<20)
	r.crowd(largeGroupWatchers)
	r.writeAt(0, "c", 1)
	r.writeAt(0, "c", 1)
	from := r.writeAt(0, "lock", 1)
	late := r.client()
	late.watch(&pb.WatchCreateRequest{Key: []byte("lock"), StartRevision: from})
	late.take()
	r.pumpAt(0)
	late.expectEvents(t, 1, 1)
	r.writeAt(0, "lock", 1)
	late.expectEvents(t, 1, 1)
}

type resumingClient struct{ *client }

func (resumingClient) Resumes() bool { return true }
func (resumingClient) Leaving() bool { return false }

func TestAQuietWatchIsToldItsPlaceIfItEndsDuringACrowdsRest(t *testing.T) {
	r := newRig(t, 1<<20)
	r.crowd(largeGroupWatchers)
	c := &client{room: 1 << 30}
	c.Stream = r.Open(resumingClient{c})
	c.watch(&pb.WatchCreateRequest{Key: []byte("quiet")})
	c.watch(&pb.WatchCreateRequest{Key: []byte("busy")})
	delivered := r.writeAt(0, "c", 1)
	r.writeAt(0, "c", 1)
	r.writeAt(0, "busy", 1)
	c.take()
	r.EndAll(errors.New("the store is being replaced"))
	if got := c.take(); len(got) != 1 || got[0].WatchId != 0 || got[0].Header.Revision != delivered {
		t.Fatalf("got %v, want a notice of revision %d for the quiet watch", got, delivered)
	}
}
