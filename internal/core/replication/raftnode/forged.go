package raftnode

import (
	"bytes"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// Each method here gives Raft a message that no peer sent. Its effects show at the next Ready.

// RaiseTerm makes this replica a follower without a leader, in a later term. Raft does that for any message of the term, and then ignores this one.
func (n *Node) RaiseTerm(term uint64) {
	n.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &n.cfg.ID, Term: &term})
}

// CampaignNow has a follower campaign without a pre-vote, and has the voters ignore their loyalty to the present leader.
func (n *Node) CampaignNow() {
	n.Step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &n.cfg.ID, Term: new(n.term)})
}

// CountActive counts a follower towards the quorum without which a leader steps down. Raft takes a stale rejection
// for that and nothing else. The answer to a heartbeat could make it send a long entry again.
func (n *Node) CountActive(id uint64) {
	if n.Leads() {
		n.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(id), Term: new(n.term), Reject: new(true)})
	}
}

// RepeatAck has a follower tell its leader how far its log is committed, which restarts replication.
func (n *Node) RepeatAck() {
	if n.role == raft.StateFollower && n.leader != raft.None {
		n.Step(n.FromWire(n.leader, &wire.Raft{Type: int32(raftpb.MsgApp), Term: n.term}))
	}
}

// ownHeartbeat is the context of a heartbeat that no leader sent.
var ownHeartbeat = []byte("own")

// CommitTo moves a follower's commit index up to an entry that it holds, and that a quorum has on disk.
func (n *Node) CommitTo(index uint64) {
	n.Step(n.FromWire(n.leader, &wire.Raft{Type: int32(raftpb.MsgHeartbeat), Term: n.term, Commit: index, Context: ownHeartbeat}))
}

// AnswersCommitTo reports whether the answer to a heartbeat was drawn by CommitTo, and must be dropped.
func AnswersCommitTo(m *raftpb.Message) bool { return bytes.Equal(m.Context, ownHeartbeat) }

// AppendCommitted gives Raft the entries of a piece of catch-up, as if the leader of a term had sent them.
// That term must be no earlier than the one in which they were committed.
func (n *Node) AppendCommitted(leader, term uint64, piece *wire.Piece) {
	n.Step(n.FromWire(leader, &wire.Raft{
		Type: int32(raftpb.MsgApp), Term: term, Index: piece.After, LogTerm: piece.AfterTerm,
		Entries: piece.Entries, Commit: piece.After + uint64(len(piece.Entries)),
	}))
}

// SkipTo moves the log up to a state that is already in the store and on the disk, as if the leader of a term
// had sent a snapshot. The same holds of that term.
func (n *Node) SkipTo(leader, term uint64, state wal.Position) {
	n.Step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: &leader, To: &n.cfg.ID, Term: &term,
		Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &state.Index, Term: &state.Term, ConfState: n.cfg.Log.ConfState()}},
	})
}
