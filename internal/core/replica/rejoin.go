package replica

import (
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/recovery/rejoin"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// This file carries out the decisions of package rejoin, which states the rules for restarted processes.

// applyRejoinDecision carries out a Decision, in the order of its fields.
func (r *Replica) applyRejoinDecision(d rejoin.Decision) {
	r.reports.AnnounceIf(d.Announce)
	if d.DropPolls {
		r.direct.Forget()
	}
	for _, term := range d.AdoptTerms {
		r.adoptTerm(term)
	}
	if d.MarkDiskOld {
		state := r.walQueue.State()
		state.NoKnownLoss = false
		r.wal.write(r.view(), wal.Record{}, state)
	}
	if d.DropUncommitted {
		r.wal.dropUncommitted(r.view())
	}
	if d.Unconfirmed {
		r.updateServing()
	}
	if d.AbandonWrites {
		r.frontend.AbandonWrites(r.frontendView())
	}
	if d.Confirmed {
		r.election.HeardLeader(r.now)
		r.raft.RepeatAck()
	}
}

func (r *Replica) stepRejoin() {
	if r.walQueue.Idle() {
		if leader := r.rejoin.AbandonEpoch(r.view()); leader != nil {
			r.restartRaftUnder(leader)
		}
	}
	r.applyRejoinDecision(r.rejoin.PassMarks(r.view()))
	r.applyRejoinDecision(r.rejoin.Step(r.view(), r.clock.TickAt()))
}

// restartRaftUnder takes this replica back to the term of a leader of an earlier epoch.
func (r *Replica) restartRaftUnder(leader *group.Peer) {
	state := r.walQueue.State()
	state.Term, state.Vote, state.OnlyFoundingVote = leader.Report.Term, leader.ID, true
	r.wal.force(r.view(), wal.Record{}, state)
	r.election.RaftStarted(state.Term, r.now)
	if err := r.raft.Start(state); err != nil {
		panic(err) // it took the same settings at the start
	}
	r.leadershipChanged()
}

// isSuperseded reports whether a message is from a process that another has superseded, and answers its reports with the reason.
func (r *Replica) isSuperseded(p *group.Peer, m *wire.Message) bool {
	r.rejoin.CheckProgress(r.view(), p, m)
	superseded, reply := r.rejoin.IsSuperseded(r.view(), p, m)
	if superseded && m.Report != nil {
		p.HeardSuperseded(r.now)
		r.send(p, wire.Control, &wire.Message{ToBoot: m.Boot, RejoinMarks: reply})
	}
	return superseded
}

// readmit names p's process in an entry that the leader is about to propose, if the rules allow it.
func (r *Replica) readmit(p *group.Peer, e *wire.Entry) {
	canCommit := 1+r.view().CountVoters(r.wantsEntries) >= r.group.Quorum()
	l := r.links.Of(p)
	l.enter(r.raft.Term())
	switch r.rejoin.Readmit(r.view(), p, canCommit) {
	case rejoin.NotYet:
		return
	case rejoin.ByEntry:
		if l.named == p.Incarnation && p.Report.LastIndex < l.namedAt { // It has yet to fetch the last one. More would only lengthen its catch-up.
			return
		}
	case rejoin.ByEntryAndMark:
		r.drainRaft() // brings the log up to date with earlier proposals
		r.rejoin.MarkRejoin(r.view(), p)
	}
	e.Rejoins = append(e.Rejoins, p.Incarnation)
	l.named, l.namedAt = p.Incarnation, r.memLog.Last().Index+1
}
