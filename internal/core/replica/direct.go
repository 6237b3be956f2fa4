package replica

import (
	"github.com/quarrystone/steadyhand/internal/core/replication/direct"
	"github.com/quarrystone/steadyhand/internal/core/replication/timing"
)

// This file joins package direct, which states the rules, to the rest of the replica.

func (r *Replica) directSelf() direct.Self {
	return direct.Self{
		Counts: r.rejoin.Admitted() && !r.fetcher.importing(), Synced: r.rejoin.Synced().Last, MayRelease: r.reconfig.Settled(r.view()),
	}
}

// stepDirect acts on what the voters have said.
func (r *Replica) stepDirect() {
	index, usable := r.direct.Committed(r.view(), r.directSelf())
	if !usable {
		return
	}
	if index > r.raft.Commit() {
		r.raft.CommitTo(index)
		r.drainRaft()
	}
	if round := r.direct.Confirm(r.raft.Commit()); round != 0 {
		r.frontend.ConfirmPolledReads(round, r.raft.Commit(), timing.Confirmation{At: r.now, Wait: r.timing.WaitForPoll()})
	}
}
