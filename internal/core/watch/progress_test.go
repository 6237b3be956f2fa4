package watch

import (
	"fmt"
	"maps"
	"math/bits"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
)

func TestProgressRequestsThatMustWaitCostAPumpNothing(t *testing.T) {
	r := newRig(t, 1<<20)
	var early, full []*client
	for range 100 {
		c := r.client()
		c.watch(on("k", 4))
		c.take()
		c.askProgress()
		early = append(early, c)

		c = r.client()
		c.room = 1
		c.watch(on("k", 0))
		c.take()
		c.askProgress()
		full = append(full, c)
	}
	r.put("other", 1)
	if r.settle(); r.asking.Len() != 0 {
		t.Errorf("each pump looks at %d streams that cannot be answered", r.asking.Len())
	}
	for _, c := range full {
		c.resume(10)
	}
	r.put("other", 1)
	r.settle()
	for _, c := range append(early, full...) {
		c.expect(t, &pb.WatchResponse{WatchId: api.WholeStream})
	}
}

func (g *group) depth() int {
	if g == nil {
		return 0
	}
	return 1 + max(g.left.depth(), g.right.depth())
}

// The keys are in the order of a series that the priorities once followed.
func TestChosenKeysDoNotUnbalanceTheIndex(t *testing.T) {
	c := newRig(t, 1<<20).client()
	for i, drawn := 0, uint64(0); i < 2000; i++ {
		drawn += 0xa0761d6478bd642f
		hi, lo := bits.Mul64(drawn, drawn^0xe7037ed1a0b428db)
		key := fmt.Appendf(nil, "%016x", hi^lo)
		c.watch(&pb.WatchCreateRequest{Key: key, RangeEnd: append(key, 0)})
	}
	if depth := c.lane.current.ranges.depth(); depth > 100 {
		t.Errorf("the tree is %d deep", depth)
	}
}

type leaving struct{ *client }

func (leaving) Resumes() bool { return true }
func (leaving) Leaving() bool { return true }

func TestAStreamThatIsLeavingDoesNotWaitForAWatchThatIsAhead(t *testing.T) {
	r := newRig(t, 1<<20)
	c := r.client()
	c.Close()
	c.Stream = r.Open(leaving{c})
	c.watch(on("quiet", 0))
	c.watch(on("ahead", 100))
	revision := r.put("k", 1)
	r.settle()
	c.take()
	c.askProgress()
	if got := c.take(); len(got) != 1 || got[0].WatchId != 0 || got[0].Header.Revision != revision || c.ended == nil {
		t.Errorf("the stream got %v, and ended with %v", got, c.ended)
	}
}

func TestAWatchThatLeavesGetsNoNoticeOfItsOwnLastEvent(t *testing.T) {
	for _, stops := range []bool{true, false} {
		r := newRig(t, 1<<20)
		c := r.client()
		c.sink = leaving{c}
		c.watch(on("k", 0))
		c.watch(on("quiet", 0))
		c.watch(on("k", r.put("k", 1)+1))
		r.settle()
		if c.take(); stops {
			r.EndAll(errUnread)
		} else {
			c.askProgress()
		}
		if c.expect(t, &pb.WatchResponse{WatchId: 1}); c.ended == nil {
			t.Error("the stream has not ended")
		}
	}
}

func TestAWatchThatHasCaughtUpIsToldHowFarWhenItLeaves(t *testing.T) {
	r := newRig(t, 1<<20)
	first := r.put("k", 1)
	r.put("other", 1)
	r.settle()
	c := r.client()
	c.sink = leaving{c}
	c.watch(on("k", first))
	r.settle()
	c.take()
	r.EndAll(errUnread)
	if len(c.take()) == 0 {
		t.Error("the watch will resume from its last event, which may have been compacted")
	}
}

func TestAWatchWhoseFilterDroppedTheNewestWriteIsToldHowFarWhenItLeaves(t *testing.T) {
	r := newRig(t, 1<<20)
	create := on("k", r.put("k", 1))
	create.Filters = []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}
	r.delete("k", "")
	r.put("k", 1)
	r.settle()
	c := r.client()
	c.sink = leaving{c}
	c.watch(create)
	r.settle()
	c.take()
	if r.EndAll(errUnread); len(c.take()) == 0 {
		t.Error("the watch will resume from its last event, which may have been compacted")
	}
}

func TestAWatchThatIsSteeredAwayGetsANoticeOnlyIfItsPlaceIsOld(t *testing.T) {
	for otherWrites, wantNotices := range map[int]int{1: 0, 30: 1} {
		r := newRig(t, 1<<20)
		for range 10 {
			r.put("other", 1)
		}
		c := r.client()
		c.sink = leaving{c}
		c.watch(on("k", r.put("other", 1)+1))
		for range otherWrites {
			r.put("other", 1)
		}
		r.settle()
		c.take()
		c.askProgress()
		if got := c.take(); len(got) != wantNotices || wantNotices == 0 && c.ended == nil {
			t.Errorf("after %d other writes it got %v, and ended with %v", otherWrites, got, c.ended)
		}
	}
}

func TestAFullStreamLeavesWithoutCatchingUpUnlessItIsFarBehind(t *testing.T) {
	for missed, leaves := range map[int]bool{5: true, 50: false} {
		r := newRig(t, 1<<20)
		c := r.client()
		c.sink = leaving{c}
		for _, key := range []string{"busy", "quiet", "woken"} {
			c.watch(on(key, 0))
		}
		for range 20 {
			r.put("other", 1)
		}
		c.room = 1
		filledAt := r.put("busy", 1)
		r.settle()
		c.take()
		last := r.put("woken", 1)
		for range missed {
			last = r.put("busy", 1)
		}
		r.settle()
		c.askProgress()
		if c.ended != nil {
			t.Fatal("the stream ended before its quiet watches were told their places")
		}
		c.resume(2)
		places := map[int64]int64{}
		for _, notice := range c.take() {
			places[notice.WatchId] = notice.Header.Revision
		}
		var want map[int64]int64
		if leaves {
			want = map[int64]int64{1: last, 2: filledAt}
		}
		if (c.ended != nil) != leaves || !maps.Equal(places, want) {
			t.Errorf("%d behind: ended with %v, at the places %v and not %v", missed, c.ended, places, want)
		}
	}
}
