package raftnode

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// FromWire returns Raft's form of a peer's message, which shares its memory.
func (n *Node) FromWire(from uint64, m *wire.Raft) *raftpb.Message {
	entries := make([]*raftpb.Entry, len(m.Entries))
	for i, e := range m.Entries {
		entries[i] = &raftpb.Entry{Index: new(m.Index + 1 + uint64(i)), Term: &e.Term, Data: e.Data}
	}
	return &raftpb.Message{
		Type: raftpb.MessageType(m.Type).Enum(), From: &from, To: &n.cfg.ID,
		Term: &m.Term, LogTerm: &m.LogTerm, Index: &m.Index, Commit: &m.Commit,
		Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context, Entries: entries,
	}
}

// Receive gives Raft a peer's append, heartbeat, or answer to either.
//
// An append that begins among the committed entries is made to begin after them. Raft would ignore all
// of it, and leave the leader to start again from the next acknowledgement, which may wait for a slow disk.
func (n *Node) Receive(from uint64, received *wire.Raft) {
	m := n.FromWire(from, received)
	if known := n.commit - m.GetIndex(); m.GetIndex() < n.commit && known < uint64(len(m.Entries)) {
		previous := m.Entries[known-1]
		m.Index, m.LogTerm, m.Entries = previous.Index, previous.Term, m.Entries[known:]
	}
	n.Step(m)
}

// ToWire returns the form in which a message of Raft's is sent.
func ToWire(m *raftpb.Message) *wire.Raft {
	return &wire.Raft{
		Type: int32(m.GetType()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(),
		Commit: m.GetCommit(), Reject: m.GetReject(), RejectHint: m.GetRejectHint(),
		Context: m.Context, Entries: EntriesToWire(m.Entries),
	}
}

// EntriesToWire does the same for entries. Their indexes are implied.
func EntriesToWire(entries []*raftpb.Entry) []*wire.LogEntry {
	converted := make([]*wire.LogEntry, len(entries))
	for i, e := range entries {
		converted[i] = &wire.LogEntry{Term: e.GetTerm(), Data: e.Data}
	}
	return converted
}
