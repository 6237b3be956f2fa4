package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/slowness/gossip"
	"github.com/quarrystone/steadyhand/internal/core/slowness/replacement"
)

// This file joins package replacement to the rest of the replica.

func (r *Replica) replacementView() replacement.View {
	last := r.memLog.Last()
	v := replacement.View{
		Now: r.now, Role: r.raft.Role(), Term: r.raft.Term(), Leader: r.raft.Leader(), LastTerm: last.Term, LastIndex: last.Index,
		Roster: r.group.Roster(), Quorum: r.group.Quorum(), DiskDelay: r.walQueue.Delay(r.now),
		Votes: r.group.Votes(), Confirmed: r.rejoin.Confirmed(), CannotLead: r.cannotLead(),
		SlowLinks: r.routes.Slow(), NarrowPeers: r.routes.Narrow(r.now),
	}
	if p := r.group.Peer(r.raft.Leader()); p != nil {
		v.LeaderReport = p.Report
	}
	if r.raft.Leader() != raft.None {
		v.LongWrite = gossip.LongWriteMayExplain(r.view())
		v.NoLongWrite = !gossip.LeaderSendsLongWrite(r.view())
	}
	return v
}

func (r *Replica) stepReplacement() {
	voters := make([]replacement.Voter, 0, 8)
	for _, p := range r.group.Peers() {
		if p.PresentVoter(r.now) {
			voters = append(voters, replacement.Voter{ID: p.ID, Report: p.Report})
		}
	}
	order := r.replacement.Step(r.replacementView(), voters)
	r.reports.AnnounceIf(order.Announce)
	switch {
	case order.ForgetLeader:
		r.forgetLeader()
	case order.Campaign && r.view().RosterIsRecent():
		r.replacement.LogReason()
		r.campaignNow()
	case order.HandOverTo != 0 && !r.handover.Tried(r.raft.Term()):
		// The log is then complete, so no call is sent twice.
		if r.MoveLeader(order.HandOverTo, r.now) == nil {
			r.replacement.LogReason()
		}
	}
}

// cannotLead reports whether this replica knows that it should not lead.
func (r *Replica) cannotLead() bool {
	stateLoopStuck := r.stateLoopQueue.delay(r.now) >= group.LeaderTimeout // as long as would cost a silent leader its place
	return r.gate.Stopping() || r.handover.Leaving(r.now) || r.diverged || r.fetcher.importing() || r.disks.BarsLeading(r.view()) ||
		stateLoopStuck || r.standstill.BarsLeading(r.now)
}
