package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/recovery/rejoin"
	"github.com/quarrystone/steadyhand/internal/core/replication/raftnode"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// This file is the loop around Raft: what reaches it, and how what it wants is done. docs/internals/raft.md lists the departures from the library's contract.

func (r *Replica) startConsensus(from datadir.Recovered) error {
	r.memLog.Recover(from.Base, from.Entries)
	r.dropUntracedEntries()
	if r.summary.HasSkips { // A peer that was sent such a command would run it, so it must copy the state.
		r.memLog.Trim(from.Checkpoint.Index, 0)
	}
	r.election.RaftStarted(from.State.Term, r.now)
	return r.raft.Start(from.State)
}

// receiveRaft lets a peer's message through to raft, if it is sound and this replica may act on it.
func (r *Replica) receiveRaft(p *group.Peer, envelope *wire.Message) {
	m := envelope.Raft
	kind := raftpb.MessageType(m.Type)
	switch kind {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		r.receiveVoteRequest(p, envelope)
		return
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		for _, vote := range r.election.CountVote(r.view(), p, envelope, r.raft.FromWire(p.ID, m)) {
			r.raft.Step(vote)
		}
		return
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
	default:
		return
	}
	if !r.rejoin.Admitted() {
		return
	}
	fromLeader := kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat
	if fromLeader && r.replacement.Fenced(m.Term, r.now) {
		return
	}
	if fromLeader && m.Term >= r.raft.Term() {
		r.election.HeardLeader(r.now)
	}
	if kind == raftpb.MsgHeartbeat && envelope.ToBoot != r.incarnation {
		m.Commit = 0 // Raft checks no entry against it, and that process's log may differ from this one's.
	}
	switch last := r.memLog.Last().Index; {
	case kind == raftpb.MsgApp && len(m.Entries) > 0 && !r.windowHasSpace():
	case kind == raftpb.MsgHeartbeat && m.Term >= r.raft.Term() && m.Commit > last:
	case kind == raftpb.MsgAppResp && m.Term == r.raft.Term() && !m.Reject && m.Index > last:
	case kind == raftpb.MsgHeartbeatResp && len(m.Context) != 0 && !r.leaderState.readRounds.HasStarted(m.Context):
	default:
		r.raft.Receive(p.ID, m)
		if fromLeader {
			r.drainRaft() // keeps the tail, by which the next message is judged, up to date
		}
	}
}

// windowHasSpace reports whether the replica can take more entries into its log. The leader bounds the uncommitted entries.
// Committed entries that are not yet applied share WindowBytes with the appends that wait for their batches (package fanout).
func (r *Replica) windowHasSpace() bool {
	unapplied := r.memLog.Total(r.raft.Commit()) - r.memLog.Total(r.applied())
	return !r.disks.Overwhelmed(r.applied()) && unapplied+r.restorer.Bytes() < r.limits.WindowBytes
}

// nextIndex has Raft log every proposal so far, and returns the index of the next.
func (r *Replica) nextIndex() uint64 {
	r.drainRaft()
	return r.memLog.Last().Index + 1
}

// adoptTerm moves to a later term, as a follower without a leader.
func (r *Replica) adoptTerm(term uint64) {
	if term > r.raft.Term() {
		r.raft.RaiseTerm(term)
		r.drainRaft()
	}
}

// drainRaft carries out all that raft wants done.
func (r *Replica) drainRaft() {
	if r.rejoin.Restored() {
		return
	}
	for r.raft.HasReady() {
		ready, changed := r.raft.Ready()
		r.timing.Ready(r.raft.Leader(), r.raft.Term(), r.raft.Commit(), ready.Entries, r.now)
		if changed.Role && r.raft.Leads() {
			r.tagElection(ready.Entries)
		}
		if changed.Role && r.election.Electors(r.view()) != nil {
			r.broadcast(wire.Log) // electors drop the first append unless they have heard that they count
		}
		var voteRequests []*raftpb.Message
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
				r.storeAppend(m)
			case raftpb.MsgStorageApply:
				// Entries are applied from the tail, at a pace of our own, which keeps them until then.
				r.raft.Step(m.Responses[0])
				r.again()
			case raftpb.MsgVote:
				voteRequests = append(voteRequests, m)
			default:
				r.sendRaft(m, 0)
			}
		}
		// Raft would send these before the new term is durable, and so could win one term twice.
		for _, m := range voteRequests {
			r.holdUntilSynced(m)
		}
		for _, s := range ready.ReadStates {
			r.leaderState.readRounds.Confirm(s)
		}
		r.leaderState.readRounds.Finish(r.raft.Commit(), r.answerReadRequest)
		if changed.Leadership {
			r.leadershipChanged()
		}
	}
}

// storeAppend puts entries in the tail and queues them for the disk. Raft is told at once
// that they are stored, so that applying them waits for a quorum's disks and not for this
// one. Only the messages that promise something of this disk wait for it.
func (r *Replica) storeAppend(m *raftpb.Message) {
	for _, e := range m.Entries {
		r.applyRejoinDecision(r.rejoin.LearnEntryMarks(r.view(), e))
	}
	record, state := wal.Record{Entries: m.Entries}, r.walQueue.State()
	if meta := m.Snapshot.GetMetadata(); meta.GetIndex() != 0 {
		record.Reset = &wal.Position{Index: meta.GetIndex(), Term: meta.GetTerm()}
		r.memLog.Reset(*record.Reset)
	}
	if len(m.Entries) > 0 {
		r.rejoin.Appending(r.view(), wal.PositionOf(m.Entries[0]))
	}
	r.memLog.Append(m.Entries)
	for _, e := range m.Entries {
		r.memLog.SetArrival(e.GetIndex(), r.now)
	}
	if m.Term != nil {
		state.Term, state.Vote, state.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	r.wal.write(r.view(), record, state)

	for _, response := range m.Responses {
		switch response.GetType() {
		case raftpb.MsgStorageAppendResp, raftpb.MsgPreVoteResp:
			r.sendRaft(response, r.voteRequester)
		case raftpb.MsgAppResp:
			r.answerAppend(response)
		default:
			r.holdUntilSynced(response)
		}
	}
}

// answerAppend sends the answer to an append, once the disk has all that it acknowledges.
//
// A new leader, or one that has been rejected, sends a follower nothing more until it has an acceptance. With a
// slow disk that would keep entries from this replica's memory, and stall its clients. So what needs no further
// sync goes at once: a rejection, and a first acknowledgement of the committed entries that are on the disk already.
func (r *Replica) answerAppend(m *raftpb.Message) {
	if m.GetReject() {
		r.sendRaft(m, 0)
		return
	}
	r.holdUntilSynced(m)
	p := r.group.Peer(m.GetTo())
	if p == nil {
		return
	}
	r.links.Of(p).enter(m.GetTerm())
	durable := min(m.GetIndex(), r.walQueue.SyncedCommit())
	if r.links.Of(p).ackedAt == group.LongAgo && durable > 0 {
		r.sendRaft(&raftpb.Message{Type: m.Type, To: m.To, Term: m.Term, Index: &durable}, 0)
	}
}

// leadershipChanged discards the last leader's state, and has the frontend resend every unanswered call.
func (r *Replica) leadershipChanged() {
	r.statusChanged = true
	r.reports.Announce()
	r.election.LeadershipChanged(r.view())
	if electors := r.election.Electors(r.view()); electors != nil {
		r.applyRejoinDecision(r.rejoin.LearnMarks(r.view(), r.election.Newcomers()))
		r.applyRejoinDecision(r.rejoin.NoteElectors(r.view(), r.raft.Term(), electors))
	}
	r.election.Postpone(r.view(), r.cannotLead())
	r.resetLeaderState()
	r.longWrite.NewTerm(r.view())
	r.frontend.ResendWrites(r.frontendView())
	r.frontend.ResendReads()
	r.again()
	if r.raft.Leader() != raft.None {
		r.leaderChanges++
		r.log.Info("leader known", "leader", r.group.Name(r.raft.Leader()), "term", r.raft.Term())
	}
}

// sendRaft delivers one of raft's messages, which may be to itself. An answer to a vote
// request goes only to the process that asked, toIncarnation.
func (r *Replica) sendRaft(m *raftpb.Message, toIncarnation uint64) {
	p := r.group.Peer(m.GetTo())
	if p == nil {
		if m.GetTo() == r.cfg.ID { // or else it has been removed since
			r.raft.Step(m)
		}
		return
	}
	lane, unanimous, warning := wire.Log, false, uint64(0)
	var known, newcomers *wire.RejoinMarks
	switch m.GetType() {
	case raftpb.MsgVote:
		if lane, unanimous = wire.Control, r.election.IsUnanimous(m.GetTerm()); unanimous {
			newcomers = r.election.Newcomers()
		}
	case raftpb.MsgHeartbeat:
		if r.sparesHeartbeat(p) {
			return
		}
		if !r.wantsEntries(p) || r.rejoin.MissedAdmission(r.view(), p.ID, p.Incarnation, p.Progress) {
			m.Commit = nil // it rests on what another process acknowledged
		}
	case raftpb.MsgHeartbeatResp:
		if raftnode.AnswersCommitTo(m) {
			return
		}
	case raftpb.MsgPreVote:
		lane = wire.Control
	case raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		ballot := r.election.VoteLeaving(p, m)
		if ballot.Void {
			return
		}
		if ballot.Unanimous {
			r.applyRejoinDecision(r.rejoin.LearnMarks(r.view(), ballot.Newcomers))
		}
		lane, warning, known = wire.Control, r.election.Warning(r.view()), r.rejoin.Marks()
	case raftpb.MsgApp:
		if p.Learner && rejoin.HoldsBack(r.view(), p, m.GetCommit()) {
			return
		}
		m = r.skipKnownEntries(p, m)
		if !r.wantsEntries(p) || r.links.Of(p).catchingUp && r.links.Of(p).term == r.raft.Term() || r.links.Of(p).repeatsAppend(m, r.now) {
			return
		}
	case raftpb.MsgAppResp:
		if !r.rejoin.Admitted() || r.links.Of(p).repeatsAck(m, r.group.Fed(), r.now) {
			return
		}
	}
	out := raftnode.ToWire(m)
	out.Unanimous, out.Newcomers, out.Warning = unanimous, newcomers, warning
	if unanimous && m.GetType() == raftpb.MsgVote {
		out.NewVoters = r.election.NewVoters()
	}
	for _, e := range out.Entries {
		r.leaderState.stripper.Strip(e, p.ID, r.now) // leaves out the batches that p has copies of
	}
	r.send(p, lane, &wire.Message{ToBoot: toIncarnation, RejoinMarks: known, Raft: out})
}

// wantsEntries reports whether p would do anything but drop an append. One that is copying
// state takes them too: its donor may be unable to commit what it needs without it.
func (r *Replica) wantsEntries(p *group.Peer) bool {
	return p.Admitted() || r.rejoin.MayAdmitElector(r.view(), p, r.election.Electors(r.view()))
}
