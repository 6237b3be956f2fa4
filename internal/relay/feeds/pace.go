package feeds

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/routing"
)

// A pace is a token bucket. Its last item may overdraw it.
type pace struct {
	each, burst time.Duration // what one unit costs, and how far ahead it may be paid for
	paidUntil   time.Duration
}

func newPace(aSecond, burst int) pace {
	each := time.Second / time.Duration(aSecond)
	return pace{each: each, burst: each * time.Duration(burst)}
}

func (p *pace) readyAt() time.Duration { return p.paidUntil - p.burst }

func (p *pace) spend(now time.Duration, units int) {
	p.paidUntil = max(p.paidUntil, now) + time.Duration(units)*p.each
}

// A line is feeds that wait for something at a pace. Their tenants take turns.
type line struct {
	pace  pace
	feeds share.Turns[*feed]
}

// add puts f in the line. Those that are gone are dropped once they are most of it, so the limit on feeds bounds it too.
func (l *line) add(f *feed) {
	if l.feeds.Len() > 2*f.set.visits.Len() {
		l.feeds.DeleteFunc((*feed).gone)
	}
	l.feeds.Push(f.holder, f)
}

// serve takes as many as the pace allows, and returns when it will allow another.
func (l *line) serve(now time.Duration, turn func(*feed) (cost int)) (due time.Duration) {
	for l.feeds.Len() > 0 {
		if now < l.pace.readyAt() {
			return l.pace.readyAt()
		}
		l.pace.spend(now, turn(l.feeds.Pop()))
	}
	return routing.Never
}
