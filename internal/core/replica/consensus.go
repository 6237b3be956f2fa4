package replica

import (
	"io"
	"log"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

const (
	// repeatAfter is how long an identical append or acknowledgement is not sent again.
	// Raft repeats them for each heartbeat, and every round of reads is one.
	repeatAfter = 80 * time.Millisecond

	// windowAppends bounds the appends that a follower has yet to acknowledge, as WindowBytes does their size.
	windowAppends = 8192
)

// consensus is the raft library, and what it last said of itself.
type consensus struct {
	raft   *raft.RawNode
	memLog memlog.Log
	links  group.PerPeer[link]

	role         raft.StateType
	leader       uint64
	term, commit uint64

	asker uint64 // the incarnation whose vote request is being answered
}

// A link remembers what was last sent to one peer, so that repeats can be dropped.
type link struct {
	term                 uint64
	first, end, commit   uint64 // of the appends
	entriesAt, appendsAt time.Duration
	laggard              bool // it is to fetch its entries, and is sent none
	acked                uint64
	ackedAt              time.Duration
	heartbeatAt          time.Duration
}

func (r *Replica) startConsensus(from datadir.Recovered) error {
	r.memLog.Recover(from.Base, from.Entries)
	r.dropUntracedEntries()
	if r.summary.HasSkips { // A peer that was sent such a command would run it, so it must copy the state.
		r.memLog.Trim(from.Checkpoint.Index, 0)
	}
	return r.startRaft()
}

// startRaft makes a follower of the log, with the term and vote that were last queued for the disk.
func (r *Replica) startRaft() (err error) {
	state := r.walQueue.State()
	r.term, r.commit = state.Term, state.Commit
	r.memLog.SetInitialState(state)
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        r.cfg.ID,
		Storage:                   &r.memLog,
		Applied:                   state.Commit,
		HeartbeatTick:             1,
		ElectionTick:              int(group.LeaderTimeout / group.HeartbeatInterval),
		AsyncStorageWrites:        true,
		PreVote:                   true,
		CheckQuorum:               true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             uint64(2 * r.limits.BatchBytes),
		MaxCommittedSizePerReady:  uint64(r.limits.WindowBytes),
		MaxInflightMsgs:           windowAppends,
		MaxInflightBytes:          uint64(r.limits.WindowBytes),
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}, // it still panics
	})
	r.election.RaftStarted(state.Term, r.now)
	return err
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
		for _, vote := range r.election.CountVote(r.view(), p, envelope, r.fromWire(p.ID, m)) {
			r.stepRaft(vote)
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
	if fromLeader && m.Term >= r.term {
		r.election.HeardLeader(r.now)
	}
	if kind == raftpb.MsgHeartbeat && envelope.ToBoot != r.incarnation {
		m.Commit = 0 // Raft checks no entry against it, and that run's log may differ from this one's.
	}
	switch last := r.memLog.Last().Index; {
	case kind == raftpb.MsgApp && len(m.Entries) > 0 && !r.hasRoom():
	case kind == raftpb.MsgHeartbeat && m.Term >= r.term && m.Commit > last:
	case kind == raftpb.MsgAppResp && m.Term == r.term && !m.Reject && m.Index > last:
	case kind == raftpb.MsgHeartbeatResp && len(m.Context) != 0 && !r.leaderState.readRounds.HasStarted(m.Context):
	default:
		r.stepRaft(r.skipCommitted(r.fromWire(p.ID, m)))
		if fromLeader {
			r.drainRaft() // keeps the tail, by which the next message is judged, up to date
		}
	}
}

// skipCommitted makes an append that begins among the committed entries begin after them. Raft would ignore all
// of it, and leave the leader to start again from the next acknowledgement, which may wait for a slow disk.
func (r *Replica) skipCommitted(m *raftpb.Message) *raftpb.Message {
	if m.GetIndex() >= r.commit || r.commit-m.GetIndex() >= uint64(len(m.Entries)) {
		return m
	}
	known := r.commit - m.GetIndex()
	previous := m.Entries[known-1]
	m.Index, m.LogTerm, m.Entries = previous.Index, previous.Term, m.Entries[known:]
	return m
}

// hasRoom reports whether the replica can take more entries into its log. Those not yet
// committed are bounded by the leader. The rest share a window with what waits in the filler.
func (r *Replica) hasRoom() bool {
	unapplied := r.memLog.Total(r.commit) - r.memLog.Total(r.applied())
	return !r.disks.Overwhelmed(r.applied()) && unapplied+r.filler.Bytes() < r.limits.WindowBytes
}

func (r *Replica) stepRaft(m *raftpb.Message) {
	_ = r.raft.Step(m) // it fails only for messages that are rightly ignored
}

// countActive counts p towards the quorum without which a leader steps down. Raft takes a stale rejection
// for that and nothing else. The answer to a heartbeat could make it send a long entry again.
func (r *Replica) countActive(p *group.Peer) {
	if r.role == raft.StateLeader {
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &p.ID, Term: new(r.term), Reject: new(true)})
	}
}

// nextIndex has Raft log every proposal so far, and returns the index of the next.
func (r *Replica) nextIndex() uint64 {
	r.drainRaft()
	return r.memLog.Last().Index + 1
}

// progress returns a leader's record of a member's log, or the zero value.
func (r *Replica) progress(id uint64) (found tracker.Progress) {
	r.raft.WithProgress(func(other uint64, _ raft.ProgressType, progress tracker.Progress) {
		if other == id {
			found = progress
		}
	})
	return found
}

// adoptTerm moves to a later term, as a follower without a leader.
func (r *Replica) adoptTerm(term uint64) {
	if term > r.term {
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &r.cfg.ID, Term: &term})
		r.drainRaft()
	}
}

// drainRaft carries out all that raft wants done.
func (r *Replica) drainRaft() {
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		role, leader, term := r.role, r.leader, r.term
		if s := ready.SoftState; s != nil {
			r.role, r.leader = s.RaftState, s.Lead
		}
		if s := ready.HardState; !raft.IsEmptyHardState(s) {
			r.term, r.commit = s.GetTerm(), s.GetCommit()
		}
		r.timing.Ready(r.leader, r.term, r.commit, ready.Entries, r.now)
		if role != r.role && r.role == raft.StateLeader {
			r.tagElection(ready.Entries)
		}
		if role != r.role && r.election.Electors(r.view()) != nil {
			r.broadcast(wire.Log) // electors drop the first append unless they have heard that they count
		}
		var voteRequests []*raftpb.Message
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
				r.storeAppend(m)
			case raftpb.MsgStorageApply:
				// Entries are applied from the tail, at a pace of our own, which keeps them until then.
				r.stepRaft(m.Responses[0])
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
		r.leaderState.readRounds.Finish(r.commit, r.answerReadRequest)
		if role != r.role || leader != r.leader || term != r.term {
			r.leadershipChanged()
		}
	}
}

// storeAppend puts entries in the tail and queues them for the disk. Raft is told at once
// that they are stored, so that applying them waits for a quorum's disks and not for this
// one. Only the messages that vouch for this disk wait for it.
func (r *Replica) storeAppend(m *raftpb.Message) {
	for _, e := range m.Entries {
		r.obey(r.rejoin.LearnEntryMarks(r.view(), e))
	}
	record, state := wal.Record{Entries: m.Entries}, r.walQueue.State()
	if meta := m.Snapshot.GetMetadata(); meta.GetIndex() != 0 {
		record.Reset = &wal.Position{Index: meta.GetIndex(), Term: meta.GetTerm()}
		r.memLog.Reset(*record.Reset)
	}
	r.memLog.Append(m.Entries)
	for _, e := range m.Entries {
		r.memLog.SetArrival(e.GetIndex(), r.now)
	}
	if m.Term != nil {
		state.Term, state.Vote, state.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	r.writeLog(record, state)

	for _, response := range m.Responses {
		switch response.GetType() {
		case raftpb.MsgStorageAppendResp, raftpb.MsgPreVoteResp:
			r.sendRaft(response, r.asker)
		case raftpb.MsgAppResp:
			r.answerAppend(response)
		default:
			r.holdUntilSynced(response)
		}
	}
}

// answerAppend sends the answer to an append, once the disk has all that it vouches for.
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

func (r *Replica) leadershipChanged() {
	r.statusChanged = true
	r.reports.Announce()
	r.election.LeadershipChanged(r.view())
	if electors := r.election.Electors(r.view()); electors != nil {
		r.obey(r.rejoin.LearnMarks(r.view(), r.election.Newcomers()))
		r.obey(r.rejoin.NoteElectors(r.view(), r.term, electors))
	}
	r.election.Postpone(r.view(), r.unfit())
	r.resetLeaderState()
	r.longWrite.NewTerm(r.view())
	r.frontend.ResendWrites(r.frontendView())
	r.frontend.ResendReads()
	r.again()
	if r.leader != raft.None {
		r.leaderChanges++
		r.log.Info("leader known", "leader", r.group.Name(r.leader), "term", r.term)
	}
}

// sendRaft delivers one of raft's messages, which may be to itself. An answer to a vote
// request goes only to the run, toBoot, that asked.
func (r *Replica) sendRaft(m *raftpb.Message, toBoot uint64) {
	p := r.group.Peer(m.GetTo())
	if p == nil {
		if m.GetTo() == r.cfg.ID { // or else it has been removed since
			r.stepRaft(m)
		}
		return
	}
	lane, unanimous, warning := wire.Log, false, uint64(0)
	var known, newcomers *wire.Floors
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
			m.Commit = nil // it rests on what another run acknowledged
		}
	case raftpb.MsgHeartbeatResp:
		if answersOwnHeartbeat(m) {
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
			r.obey(r.rejoin.LearnMarks(r.view(), ballot.Newcomers))
		}
		lane, warning, known = wire.Control, r.election.Warning(r.view()), r.rejoin.Marks()
	case raftpb.MsgApp:
		m = r.skipKnownEntries(p, m)
		if !r.wantsEntries(p) || r.links.Of(p).laggard && r.links.Of(p).term == r.term || r.links.Of(p).repeatsAppend(m, r.now) {
			return
		}
	case raftpb.MsgAppResp:
		if !r.rejoin.Admitted() || r.links.Of(p).repeatsAck(m, r.now) {
			return
		}
	}
	entries := entriesToWire(m.Entries)
	for _, e := range entries {
		r.leaderState.elider.Elide(e, p.ID, r.now) // leaves out the batches that p has copies of
	}
	r.send(p, lane, &wire.Message{ToBoot: toBoot, Floors: known, Raft: &wire.Raft{
		Type: int32(m.GetType()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(),
		Commit: m.GetCommit(), Reject: m.GetReject(), RejectHint: m.GetRejectHint(),
		Context: m.Context, Entries: entries, Unanimous: unanimous, Newcomers: newcomers, Warning: warning,
	}})
}

// wantsEntries reports whether p would do anything but drop an append. One that is copying
// state takes them too: its donor may be unable to commit what it needs without it.
func (r *Replica) wantsEntries(p *group.Peer) bool {
	return p.Admitted() || r.rejoin.MayAdmitElector(r.view(), p, r.election.Electors(r.view()))
}

func (l *link) enter(term uint64) {
	if l.term != term {
		*l = link{term: term, entriesAt: group.LongAgo, appendsAt: group.LongAgo, ackedAt: group.LongAgo}
	}
}

func (l *link) repeatsAppend(m *raftpb.Message, now time.Duration) bool {
	l.enter(m.GetTerm())
	if len(m.Entries) > 0 {
		if m.GetIndex() == l.first && now-l.entriesAt < repeatAfter {
			return true
		}
		l.first, l.entriesAt = m.GetIndex(), now
	} else if m.GetIndex() == l.end && m.GetCommit() <= l.commit && now-l.appendsAt < repeatAfter {
		return true
	}
	l.end, l.commit, l.appendsAt = m.GetIndex()+uint64(len(m.Entries)), m.GetCommit(), now
	return false
}

func (l *link) repeatsAck(m *raftpb.Message, now time.Duration) bool {
	l.enter(m.GetTerm())
	if m.GetReject() {
		l.ackedAt = group.LongAgo // the leader will probe, and must hear the answer
		return false
	}
	if m.GetIndex() == l.acked && now-l.ackedAt < repeatAfter {
		return true
	}
	l.acked, l.ackedAt = m.GetIndex(), now
	return false
}

func (r *Replica) fromWire(from uint64, m *wire.Raft) *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MessageType(m.Type).Enum(), From: &from, To: &r.cfg.ID,
		Term: &m.Term, LogTerm: &m.LogTerm, Index: &m.Index, Commit: &m.Commit,
		Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context,
		Entries: entriesFromWire(m.Index, m.Entries),
	}
}

func entriesToWire(entries []*raftpb.Entry) []*wire.LogEntry {
	converted := make([]*wire.LogEntry, len(entries))
	for i, e := range entries {
		converted[i] = &wire.LogEntry{Term: e.GetTerm(), Data: e.Data}
	}
	return converted
}

func entriesFromWire(after uint64, entries []*wire.LogEntry) []*raftpb.Entry {
	converted := make([]*raftpb.Entry, len(entries))
	for i, e := range entries {
		converted[i] = &raftpb.Entry{Index: new(after + 1 + uint64(i)), Term: &e.Term, Data: e.Data}
	}
	return converted
}
