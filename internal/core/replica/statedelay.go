package replica

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A replica whose state loop is late must not look prompt. So that delay is reported with the consensus loop's own,
// and the answers to probes wait for the state loop, as the answers to clients do.

const (
	// A probe is answered at once if the state loop is less late than promptState. No probe wakes it.
	promptState = time.Millisecond
	// stateDelayInterval is how often the delay is measured while there is one.
	stateDelayInterval = 10 * time.Millisecond
	// hopelessStateDelay fails the liveness probe. It is long, since one job of a copy can take seconds.
	hopelessStateDelay = 20 * time.Second
	// maxHeldEchoes is how many answers may wait. Further probes get none.
	maxHeldEchoes = 1024
)

type heldEcho struct {
	after   uint64 // the batch that the state loop must have taken
	to      *peer
	message *wire.Message
}

func (r *Replica) echo(p *peer, m *wire.Message) {
	switch {
	case len(r.heldEchoes) == 0 && r.handoff.delay(r.now) < promptState:
		r.send(p, wire.Log, m)
	case len(r.heldEchoes) < maxHeldEchoes:
		r.heldEchoes = append(r.heldEchoes, heldEcho{r.handoff.number, p, m})
	}
}

func (r *Replica) releaseEchoes() {
	r.heldEchoes = slices.DeleteFunc(r.heldEchoes, func(e heldEcho) bool {
		released := e.after <= r.handoff.taken()
		if released {
			r.send(e.to, wire.Log, e.message)
		}
		return released
	})
}

func (r *Replica) measureStateDelay() {
	if r.cfg.PostRequests != nil && r.handoff.taken() < r.handoff.number {
		r.gossip.meter.Late(r.handoff.delay(r.now), r.now)
		r.due(r.now + stateDelayInterval)
	}
}

// stateLoopStuck reports whether it has stood still for as long as would cost a silent leader its place.
func (r *Replica) stateLoopStuck() bool { return r.handoff.delay(r.now) >= leaderTimeout }
