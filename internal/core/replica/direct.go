package replica

import (
	"bytes"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replication/direct"
	"github.com/quarrystone/steadyhand/internal/core/replication/timing"
)

// This file joins package direct, which states the rules, to the rest of the replica.

// ownHeartbeat is the context of a heartbeat that no leader sent, and whose answer goes nowhere.
var ownHeartbeat = []byte("own")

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
	if index > r.commit {
		heartbeat := &wire.Raft{Type: int32(raftpb.MsgHeartbeat), Term: r.term, Commit: index, Context: ownHeartbeat}
		r.stepRaft(r.fromWire(r.leader, heartbeat))
		r.drainRaft()
	}
	if round := r.direct.Confirm(r.commit); round != 0 {
		r.frontend.ConfirmPolledReads(round, r.commit, timing.Confirmation{At: r.now, Wait: r.timing.WaitForPoll()})
	}
}

func answersOwnHeartbeat(m *raftpb.Message) bool { return bytes.Equal(m.Context, ownHeartbeat) }
