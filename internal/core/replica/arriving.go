package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
)

// Heartbeats, reports and their answers share a connection with entries, and one entry can take seconds
// on a modest link. They pass it unless the link was once wide (package peer). Either way its bytes count as signs of life.

// longWriteLingers outlasts the accusations that a long write draws.
const longWriteLingers = time.Second

// noteLongWrite is called when the leader is about to propose batches. The followers must hear of a long write
// before they judge the delay that it causes, so the news leaves ahead of it.
func (r *Replica) noteLongWrite() {
	if !r.leaderState.proposer.HasLongWrite() {
		return
	}
	r.drainRaft()
	o := &r.leaderState
	news := r.now >= o.longWriteUntil
	o.longWriteIndex, o.longWriteUntil = r.memLog.Last().Index+1, r.now+longWriteLingers
	if news {
		r.broadcast(wire.Control)
	}
}

// inheritLongWrite has a new leader say that it is sending a long write, if it must send on one that the last had begun.
// Otherwise that would draw a verdict with no excuse, and so would the next leader's attempt.
func (r *Replica) inheritLongWrite() {
	if r.role != raft.StateLeader || r.now >= r.gossip.longWriteUntil {
		return
	}
	r.leaderState.longWriteIndex = r.memLog.Last().Index
	r.leaderState.longWriteUntil = r.now + longWriteLingers
}

// noteLongMessages acts on what p's latest report says of them.
func (r *Replica) noteLongMessages(p *group.Peer) {
	if p.Report.LongWrite {
		r.gossip.longWriteUntil = r.now + longWriteLingers
	}
	if p.Report.AwaitsRest != r.term {
		return
	}
	r.countActive(p)
	r.links.Of(p).entriesAt = r.now // Heartbeats pass a long append, and Raft may answer each answer by repeating it.
	if o := &r.leaderState; p.Report.LastIndex < o.longWriteIndex {
		o.longWriteUntil = r.now + longWriteLingers // It still fills the link, though a quorum may have it.
	}
}

// noteArriving is told that more of a long message has come from that run of p, which may be nil.
func (r *Replica) noteArriving(p *group.Peer, incarnation uint64) {
	if p == nil || !p.Arriving(incarnation, r.now) {
		return
	}
	r.health.Arriving(p.ID, r.now)
	if p.ID == r.leader {
		r.election.HeardLeader(r.now)
	} else if p.Report.Term == r.term {
		r.countActive(p)
	}
}

// countActive counts p towards the quorum without which a leader steps down. Raft takes a stale rejection
// for that and nothing else. The answer to a heartbeat could make it send the long entry again.
func (r *Replica) countActive(p *group.Peer) {
	if r.role == raft.StateLeader {
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &p.ID, Term: new(r.term), Reject: new(true)})
	}
}

// leaderSendsLongWrite reports whether another replica that leads says so.
func (r *Replica) leaderSendsLongWrite() bool {
	leader := r.group.Peer(r.leader)
	return leader != nil && leader.Report.LongWrite
}

// longWriteMayExplain reports whether the verdict on it may be for that alone.
func (r *Replica) longWriteMayExplain() bool {
	return r.leaderSendsLongWrite() && r.health.MayBeAnyLink(r.leader)
}
