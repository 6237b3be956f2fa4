package feeds

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// This file decides which streams share a feed.
//
// A stream joins a pool just as it would move to another replica: its watches are asked for again, each with its own
// credential and from its own place. At the next answer to a probe all topics are at one revision, and those that are
// alike become one. A stream goes back to a feed of its own whenever it might hold up the others: when it asks for
// another watch, stops reading, is refused, or gets many events that the rest do not.

const (
	// poolWeight limits a pool. That is the unit in which a change is passed on, and in which watches move.
	poolWeight = 512
	// A feed of up to joiningWeight joins another. A heavier stream keeps its own.
	joiningWeight = 32
	// A stream joins a pool once it has asked for nothing but progress for firstRest. That doubles whenever it leaves one.
	firstRest   = watching.ProbeInterval / 4
	longestRest = 2 * time.Minute
	// A topic is busy if it brings more than quietBytes in one trafficPeriod. Unless all of a pool's streams watch it,
	// it may bring that much for each that does.
	quietBytes    = 64 << 10
	trafficPeriod = 2 * time.Second
	// joinsASecond is the pace of joining, in the units of feed.cost.
	joinsASecond = 16_000
)

// A pool is what a feed has once a second stream has joined it.
type pool struct {
	bySpec   map[spec]*topic
	unmerged []*topic // not yet in bySpec; each has one watch
	unused   []int64  // topics and guards that the replica has yet to be told to cancel
	// mixed says that its streams have been of several users. It then counts against none of them at the
	// replica, where one that has fallen behind would hold up the rest.
	mixed bool
}

func (p *pool) hasUnmerged() bool { return p != nil && len(p.unmerged) > 0 }

func (p *pool) forget(t *topic) {
	if p.bySpec[t.spec] == t {
		delete(p.bySpec, t.spec)
	}
	p.unused = append(p.unused, t.id)
}

// cancelUnused waits for a visit, or for an event that nobody wants. When clients leave in crowds, most pools are gone by then.
func (f *feed) cancelUnused() {
	if f.pool == nil {
		return
	}
	for _, id := range f.pool.unused {
		f.cancel(id)
	}
	f.set.work += len(f.pool.unused)
	f.pool.unused = nil
}

// A class says which feeds may join each other: those without a busy topic, or those with the same.
type class struct {
	busy bool
	spec spec

	credential string // see pools.byCredential
}

// pools is the part of a Set that finds feeds their pools.
type pools struct {
	open    map[class]*feed // the one that others of the class will join
	classes map[*feed]class // the reverse
	joining line

	// byCredential keeps credentials apart. It is set once a link has refused a stream with several, as another relay does.
	byCredential bool
}

func newPools() pools {
	return pools{open: map[class]*feed{}, classes: map[*feed]class{}, joining: line{pace: newPace(joinsASecond, poolWeight)}}
}

func (p *pools) offer(f *feed, c class) {
	p.withdraw(f)
	p.withdraw(p.open[c])
	p.open[c] = f
	p.classes[f] = c
}

func (p *pools) withdraw(f *feed) {
	if c, offered := p.classes[f]; offered {
		delete(p.open, c)
		delete(p.classes, f)
	}
}

// consider is told of a feed that a probe has shown to be up to date.
func (p *pools) consider(f *feed) {
	if !f.joining && f.mayShare() {
		f.joining = true
		p.joining.add(f)
	}
}

// joinPools gives feeds their turns, and returns when the next one's will come.
func (set *Set) joinPools(now time.Duration) (due time.Duration) {
	p := &set.pools
	return p.joining.serve(now, func(f *feed) (cost int) {
		f.joining = false
		if !f.mayShare() {
			return 0
		}
		class := f.class(now)
		switch open := p.open[class]; {
		case open == nil || !open.mayShare() || open.class(now) != class:
			p.offer(f, class)
		case open != f && f.weight <= joiningWeight:
			cost = f.cost()
			open.absorb(f)
		}
		return cost
	})
}

// mayShare reports whether f may now be joined by any feed of up to joiningWeight, or join another if it is one itself.
// While its replica has none of its topics, that would drop a probe.
func (f *feed) mayShare() bool {
	now := f.set.host.Now()
	sound := f.created > 0 && f.link.State() == f.set.mover.best && !f.set.cutOff()
	if !sound || now-f.freshAt > 2*watching.ProbeInterval {
		return false
	}
	if f.pool != nil {
		return f.weight+joiningWeight <= poolWeight
	}
	s := f.streams[0]
	rests := len(f.queue)+len(f.moving)+len(f.creating)+len(f.held) == 0 && !s.full && now >= s.restUntil
	return rests && f.weight <= joiningWeight && s.outlivesCredential() && f.topicsMayShare()
}

// topicsMayShare reports whether a stream's own topics have all caught up, come in whole responses, and differ.
// Two that were merged would be sent to it one after the other, although the first might fill it.
func (f *feed) topicsMayShare() bool {
	seen := make([]spec, 0, joiningWeight)
	for _, t := range f.topics {
		if f.answers <= t.answers || t.spec.fragment || slices.Contains(seen, t.spec) {
			return false
		}
		seen = append(seen, t.spec)
	}
	return true
}

// absorb takes over the streams of another feed.
func (f *feed) absorb(other *feed) {
	if f.pool == nil {
		f.pool = &pool{bySpec: map[spec]*topic{}}
		for _, t := range f.topics {
			f.pool.bySpec[t.spec] = t
		}
	}
	if !f.pool.mixed && slices.ContainsFunc(other.streams, f.isAnotherUsers) {
		f.pool.mixed = true
		f.part() // A stream says so when it is opened.
	}
	other.eachStream(func(s *stream) { s.moveTo(f) })
	f.proceed()
}

func (f *feed) isAnotherUsers(s *stream) bool {
	return s.holder.Load().Tenant != f.holder.Tenant && !bytes.Equal(s.credential, f.credential)
}

// mergeTopics follows the answer to a probe. A watch's guard is asked for before its own topic is canceled,
// so the replica never stops checking its permission.
func (f *feed) mergeTopics() {
	p := f.pool
	if !p.hasUnmerged() {
		return
	}
	p.unmerged = slices.DeleteFunc(p.unmerged, func(t *topic) (done bool) {
		switch other := p.bySpec[t.spec]; {
		case !f.has(t):
		case !f.isCreated(t):
			return false
		case other == nil:
			p.bySpec[t.spec] = t
		case f.cursorOf(t).Next == f.cursorOf(other).Next:
			w := t.watches[0]
			other.add(w)
			f.guard(w)
			f.removeTopic(t)
		}
		return true
	})
	f.cancelUnused()
}

// split takes a stream from its pool to a feed of its own.
func (s *stream) split() {
	s.rest = min(2*s.rest, longestRest)
	s.restUntil = s.set.host.Now() + s.rest
	own := s.set.newFeed(s)
	s.moveTo(own)
	own.proceed()
}

// traffic is what a topic has brought in one trafficPeriod.
type traffic struct {
	period time.Duration // which one
	bytes  int
}

// A busyTopic is one that all of a feed's streams watch, and that has lately been busy.
type busyTopic struct {
	topic *topic
	until time.Duration
}

func (f *feed) class(now time.Duration) (c class) {
	if now < f.busy.until {
		c.busy, c.spec = true, f.busy.topic.spec
	}
	if f.set.pools.byCredential {
		c.credential = string(f.credential)
	}
	return c
}

// countTraffic keeps busy watches away from quiet ones, with which they would share a window.
func (f *feed) countTraffic(t *topic, bytes int) {
	now := f.set.host.Now()
	if period := now.Truncate(trafficPeriod); t.traffic.period != period {
		t.traffic = traffic{period: period}
	}
	t.traffic.bytes += bytes + queue.ItemOverhead
	switch {
	case t.traffic.bytes <= quietBytes:
	case now < f.busy.until && f.busy.topic.spec == t.spec:
		f.busy.until = now + 2*trafficPeriod
	case len(t.watches) == len(f.streams):
		if now >= f.busy.until {
			f.busy = busyTopic{t, now + 2*trafficPeriod}
		}
	case t.traffic.bytes > quietBytes*len(t.watches):
		t.eachWatch(func(w *watch) { w.stream.split() })
	}
}
