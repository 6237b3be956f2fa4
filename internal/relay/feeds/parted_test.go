package feeds

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/routing"
)

func TestAWatchThatACutOffRelaySentAwayOutlastsACompaction(t *testing.T) {
	const place = 4
	for name, test := range map[string]struct {
		meanwhile func(*bench)
		start     int64
		events    int
		compacted bool
	}{
		"it comes back":                {start: place},
		"an older client's does":       {start: place - 1},
		"its key was written":          {start: place, events: 1, meanwhile: func(b *bench) { b.put("k") }},
		"one of its events is gone":    {start: place, compacted: true, meanwhile: func(b *bench) { b.put("k"); b.put("k") }},
		"another begins sooner":        {start: place - 2, compacted: true},
		"another begins later":         {start: place + 1, compacted: true},
		"the history has changed":      {start: place, compacted: true, meanwhile: (*bench).EndAll},
		"TCP tells it late":            {start: place, meanwhile: func(b *bench) { b.now += 2 * time.Minute; b.tick() }},
		"the relay has long recovered": {start: place, compacted: true, meanwhile: func(b *bench) { b.now += partedFor; b.tick() }},
	} {
		b := newBench(t, 0)
		b.put("other")
		b.put("other")
		c := b.watchFrom(0)
		b.settle()
		if b.strand(); c.err == nil {
			t.Fatalf("%s: the stream stays", name)
		}
		if test.meanwhile != nil {
			test.meanwhile(b)
		}
		b.compact()
		c = b.watchFrom(test.start)
		b.settle()
		events := 0
		for _, r := range c.responses {
			events += len(r.Events)
		}
		if events != test.events || c.compacted() != test.compacted {
			t.Errorf("%s: got %v", name, c.responses)
		}
	}
}

// Otherwise a relay that is cut off now and then would fill up with old places, and have no room for new ones.
func TestALaterCutOffDoesNotRenewAPlace(t *testing.T) {
	b := newBench(t, 0)
	b.watchFrom(0)
	b.settle()
	for _, want := range []int{1, 0} {
		b.strand()
		b.now += partedFor * 2 / 3
		if b.tick(); len(b.parted.places) != want {
			t.Fatalf("it remembers %d places, want %d", len(b.parted.places), want)
		}
	}
}

// Its start may be from before a restore.
func TestAWatchThatWasAboutToEndAsCompactedIsNotSparedByBeingSentAway(t *testing.T) {
	b := newBench(t, 0)
	b.compact()
	c := b.watchFrom(2)
	b.drain()
	l := c.WatchStream.(*stream).feed.link.Link.(*replica)
	b.carryUp(l, 1<<30)
	b.carryDown(l, 1)
	if b.strand(); len(c.responses) != 1 || c.err == nil {
		t.Fatalf("got %v and %v", c.responses, c.err)
	}
	c = b.watchFrom(2)
	if b.settle(); !c.compacted() {
		t.Errorf("got %v", c.responses)
	}
}

// strand cuts the relay off until it has let go of its streams.
func (b *bench) strand() {
	b.cutOff(b.replicas[:]...)
	for range 12 {
		b.tick()
	}
	for _, r := range b.replicas {
		r.state = routing.Healthy
	}
	b.drain()
}

func (b *bench) compact() {
	for range 3 {
		b.put("other")
	}
	if err := b.store.CompactAt(b.store.Revision()); err != nil {
		b.t.Fatal(err)
	}
}

func (c *resumer) compacted() bool {
	return slices.ContainsFunc(c.responses, func(r *pb.WatchResponse) bool { return r.CompactRevision != 0 })
}
