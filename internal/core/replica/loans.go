package replica

import "github.com/quarrystone/steadyhand/internal/core/state"

// LendToPeers says whether their catch-ups may hold memory beyond the tail's share. If not, what they hold is taken back.
func (r *Replica) LendToPeers(lend bool) {
	r.limits.CatchUpTailBytes = r.cfg.Limits.CatchUpTailBytes
	if lend {
		return
	}
	r.limits.CatchUpTailBytes = r.limits.TailBytes
	if !r.fetcher.importing() {
		r.memLog.Trim(r.applied(), r.tailBytes())
	}
	r.OnStateLoop((*state.Loop).EndStalledExports, 0)
}
