package watch

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/latency"
)

const (
	// restAResponse is several times the 7 µs that a response costs etcd's Go client, beside its events, so
	// that responses as such take little of a core. See journal/crowds-of-watchers.md.
	restAResponse = 50 * time.Microsecond
	// largeGroupWatchers is the size of the smallest large group. A smaller group's rest would be shorter than a timer can keep.
	largeGroupWatchers = int(time.Millisecond / restAResponse)
	// longestRest keeps events within the 25 ms that commands are held to.
	longestRest = 20 * time.Millisecond
)

// largeGroups spaces out a lane's responses to groups of many watchers.
//
// A response costs a client about as much as ten more events in it would, and on a connection of its own far more.
// So a busy range that a large group watches would use up its clients' processors on responses of a few events each.
// After a large group has been served, the lane's large groups therefore rest, in proportion to the responses that were sent.
// Changes that come meanwhile are only noted, and go in one response when the rest ends.
//
// For example, 300 watchers share a prefix that is written every millisecond. The first change goes at once, and then
// each watcher gets several in a response. A lock's key, which one client watches, is not delayed by any of that.
//
// Invariants:
//   - No event waits for longer than longestRest, nor at all unless a large group's event came within that time before it.
//   - Nor does it wait while a progress request does.
//   - A waiting group holds the positions of all its changes up to round.end, and no more than one round may have.
//   - The lane's own position stays before all that waits. So progress notices, and watchers that begin to lag, skip nothing.
type largeGroups struct {
	waiting  []*group
	restEnds time.Duration
}

// largeGroupsDueAt returns when the large groups that wait must be served.
func (l *lane) largeGroupsDueAt() time.Duration {
	if len(l.largeGroups.waiting) == 0 {
		return latency.Never
	}
	if st, asked := l.awaiting.Min(); asked && st.awaited <= l.round.revision {
		return l.hub.now
	}
	return l.largeGroups.restEnds
}

// choose is given the groups that a round has newly touched, and returns those to be served now.
func (l *lane) choose(touched []*group) []*group {
	h, c, r := l.hub, &l.largeGroups, &l.round
	touched = slices.DeleteFunc(touched, func(g *group) bool {
		isLarge := len(g.watchers) >= h.largeGroupWatchers
		if isLarge {
			c.waiting = append(c.waiting, g)
		}
		return isLarge
	})
	mayGoOn := !r.enough && r.end == h.store.Head()
	if len(c.waiting) == 0 || mayGoOn && h.now < l.largeGroupsDueAt() {
		return touched
	}
	var responses time.Duration
	for _, g := range c.waiting {
		responses += time.Duration(len(g.watchers))
	}
	c.restEnds = h.now + min(responses*restAResponse, longestRest)
	touched = append(touched, c.waiting...)
	clear(c.waiting)
	c.waiting = c.waiting[:0]
	return touched
}
