package replica

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/health"
)

const (
	// stuckAfter is well short of the time that a replica takes to find itself cut off, and send its watches away.
	stuckAfter = health.Freshness / 2
	// movingFor is how long those watches may take to resume, once it is well again.
	movingFor = 5 * time.Second
)

// A trail says between which revisions a peer stood, while it was cut off or slow. etcd's client resumes the watches
// that such a peer sends away with the very request that begins a new one, so only their start tells them apart.
type trail struct {
	least, most int64 // least is zero until the peer has been heard
	until       time.Duration

	// This replica had applied so much at markedAt, and waits for the peer to report the same.
	index    uint64
	revision int64
	markedAt time.Duration
}

func (r *Replica) followTrails() {
	for _, p := range r.peers {
		t := &p.trail
		if p.present(r.now) && p.report.Applied >= t.index {
			if r.now >= t.until {
				t.least = max(t.revision, 1)
			}
			t.index, t.revision, t.markedAt = r.applied(), r.store.Revision(), r.now
		}
		if r.now-p.heardAt < health.Freshness {
			t.most = r.store.Revision()
		}
		stuck := r.now-p.heardAt > stuckAfter || r.now-t.markedAt > stuckAfter+2*p.distance
		if t.least > 0 && (stuck || r.health.Slow(p.ID)) {
			t.until = r.now + movingFor
		}
	}
}

// mayHaveMoved reports whether a watch that has had all up to a revision may come from a replica that got no further.
// That may be this one, to which every peer looks stuck while it is cut off.
func (r *Replica) mayHaveMoved(revision int64) bool {
	return slices.ContainsFunc(r.peers, func(p *peer) bool {
		t := &p.trail
		return r.now < t.until && t.least <= revision && revision <= t.most
	})
}
