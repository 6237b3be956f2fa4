package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/group"
)

// The state loop takes all its batches between any two steps, so its delay is one step however long its backlog is.
// Reports carry that delay, and package health tells a loop that stands still from one that is busy.

const (
	// stateDelayInterval is how often the delay is measured while there is one.
	stateDelayInterval = 10 * time.Millisecond
	// hopelessStateDelay fails the liveness probe. It is long, since one job of a copy can take seconds.
	hopelessStateDelay = 20 * time.Second
)

func (r *Replica) measureStateDelay() {
	if r.cfg.PostRequests != nil && r.handoff.taken() < r.handoff.number {
		r.gossip.meter.Late(r.handoff.delay(r.now), r.now)
		r.due(r.now + stateDelayInterval)
	}
}

// stateLoopStuck reports whether it has stood still for as long as would cost a silent leader its place.
func (r *Replica) stateLoopStuck() bool { return r.handoff.delay(r.now) >= group.LeaderTimeout }
