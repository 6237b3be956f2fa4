package replica

import (
	"bytes"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/replication/timing"
)

// This file joins package direct, which states the rules, to the rest of the replica.

// pollPatience, in round trips to the leader, is longer than a read through the leader takes.
const pollPatience = 3

// ownHeartbeat is the context of a heartbeat that no leader sent, and whose answer goes nowhere.
var ownHeartbeat = []byte("own")

// farFromLeader reports whether this replica follows a leader that is worth bypassing.
func (r *Replica) farFromLeader() bool {
	leader := r.group.Peer(r.leader)
	return leader != nil && leader.Path.Distance() >= r.limits.DirectFrom && r.mayVouch()
}

func (r *Replica) mayVouch() bool { return r.rejoin.Admitted() && !r.fetcher.importing() }

// vouch returns this replica's word on its disk, as the answer to a poll unless round is zero.
func (r *Replica) vouch(round uint64) *wire.Durable {
	d := &wire.Durable{Term: r.term, RosterVersion: r.group.Roster().Version, Round: round}
	if last := r.rejoin.Synced().Last; last.Term == r.term {
		d.Index = last.Index
	}
	if r.reconfig.Settled(r.view()) {
		d.Released = d.Index
		r.leaderState.readRounds.Release(d.Index)
	}
	return d
}

// announceDurable tells those who have asked that this replica's disk has synced.
func (r *Replica) announceDurable() {
	if !r.mayVouch() || !r.group.Votes() {
		return
	}
	for _, p := range r.group.Peers() {
		if p.Report.WantsDurable && p.Present(r.now) && !r.view().SlowToReach(p.ID) {
			r.send(p, wire.Log, &wire.Message{Durable: r.vouch(0)})
		}
	}
	if r.farFromLeader() {
		r.countDurable(r.cfg.ID, r.vouch(0))
	}
}

func (r *Replica) countDurable(from uint64, d *wire.Durable) {
	r.direct.Enter(r.term, r.group.Roster().Version, r.group.Voters())
	r.direct.Count(from, d)
}

// poll asks the voters how far their disks have got, and reports whether that should serve a round of reads.
func (r *Replica) poll(round uint64) bool {
	if !r.farFromLeader() || !r.view().CommittedInTerm() || !r.view().RosterIsRecent() {
		return false
	}
	r.direct.Enter(r.term, r.group.Roster().Version, r.group.Voters())
	if !r.direct.Open(round, pollPatience*r.group.Peer(r.leader).Path.Distance(), r.now) {
		return false
	}
	r.direct.Count(r.cfg.ID, r.vouch(round))
	for _, p := range r.group.Peers() {
		if p.PresentVoter(r.now) && !r.view().SlowToReach(p.ID) {
			r.send(p, wire.Log, &wire.Message{Poll: &wire.ReadRound{Number: round}})
		}
	}
	return true
}

func (r *Replica) answerPoll(p *group.Peer, m *wire.Message) {
	r.gossip.busyAt = r.now
	if r.mayVouch() && r.view().RosterIsRecent() {
		r.send(p, wire.Log, &wire.Message{ToBoot: m.Boot, Durable: r.vouch(m.Poll.Number)})
	}
}

// stepDirect acts on what the voters have said.
func (r *Replica) stepDirect() {
	if r.role != raft.StateFollower || r.leader == raft.None || !r.mayVouch() {
		return
	}
	r.direct.Enter(r.term, r.group.Roster().Version, r.group.Voters())
	last := r.memLog.Last()
	// A log that ends in this term is the leader's.
	if index := min(r.direct.Committed(), last.Index); index > r.commit && last.Term == r.term {
		heartbeat := &wire.Raft{Type: int32(raftpb.MsgHeartbeat), Term: r.term, Commit: index, Context: ownHeartbeat}
		r.stepRaft(r.fromWire(r.leader, heartbeat))
		r.drainRaft()
	}
	if round := r.direct.Confirm(r.commit); round != 0 {
		r.frontend.ConfirmPolledReads(round, r.commit, timing.Confirmation{At: r.now, Wait: r.timing.WaitForPoll()})
	}
}

func answersOwnHeartbeat(m *raftpb.Message) bool { return bytes.Equal(m.Context, ownHeartbeat) }
