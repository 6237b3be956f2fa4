// Package raftnode wraps go.etcd.io/raft/v3's RawNode. It holds the library's settings, what the library last said of
// itself, and every message that Steadyhand forges for it (forged.go). docs/internals/raft.md says why each is safe.
//
// Invariants: Role, Leader, Term and Commit change only in Start and Ready. So they stay as they are between two
// drains, even while Raft takes in messages, and they always agree with what has been queued for the disk.
//
// For example, a follower is given an append of a later term by Step. Term still returns the old one. The replica then
// drains: Ready returns the entries to store, and says that the term and the leader have changed.
package raftnode

import (
	"io"
	"log"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// WindowAppends bounds the appends that a follower has yet to acknowledge, as Config.WindowBytes does their size.
// At the default of one entry in 400 µs, it lets acknowledgements be over 3 s late.
const WindowAppends = 8192

// Config is what a Node needs. replica.Limits describes the two sizes.
type Config struct {
	ID                      uint64
	BatchBytes, WindowBytes int
	Log                     *memlog.Log
}

// A Node is one replica's Raft.
type Node struct {
	cfg Config
	raw *raft.RawNode

	role                 raft.StateType
	leader, term, commit uint64
}

// New returns a Node that has yet to Start. Until then it is a follower in term 0, and can be given nothing.
func New(cfg Config) *Node { return &Node{cfg: cfg} }

// Start makes a follower of the log, with no leader, and with the given term, vote and commit index. It may be called again.
func (n *Node) Start(state wal.State) (err error) {
	n.role, n.leader, n.term, n.commit = raft.StateFollower, raft.None, state.Term, state.Commit
	n.cfg.Log.SetInitialState(state)
	n.raw, err = raft.NewRawNode(&raft.Config{
		ID:                        n.cfg.ID,
		Storage:                   n.cfg.Log,
		Applied:                   state.Commit,
		HeartbeatTick:             1,
		ElectionTick:              int(group.LeaderTimeout / group.HeartbeatInterval),
		AsyncStorageWrites:        true,
		PreVote:                   true,
		CheckQuorum:               true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             uint64(2 * n.cfg.BatchBytes),
		MaxCommittedSizePerReady:  uint64(n.cfg.WindowBytes),
		MaxInflightMsgs:           WindowAppends,
		MaxInflightBytes:          uint64(n.cfg.WindowBytes),
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}, // it still panics
	})
	return err
}

// Role is this replica's.
func (n *Node) Role() raft.StateType { return n.role }

// Leads reports whether that is the leader's.
func (n *Node) Leads() bool { return n.role == raft.StateLeader }

// Leader is the leader's ID, or raft.None.
func (n *Node) Leader() uint64 { return n.leader }

// Term is the current term.
func (n *Node) Term() uint64 { return n.term }

// Commit is the commit index.
func (n *Node) Commit() uint64 { return n.commit }

// HasReady reports whether Raft wants anything done.
func (n *Node) HasReady() bool { return n.raw.HasReady() }

// Changes says how a Ready has changed the Node.
type Changes struct {
	Role bool
	// Leadership says that the role, the leader or the term is another.
	Leadership bool
}

// Ready returns what Raft wants done. Storage is asynchronous, so there is no Advance: the answers come back through Step.
func (n *Node) Ready() (ready raft.Ready, changed Changes) {
	ready = n.raw.Ready()
	role, leader, term := n.role, n.leader, n.term
	if s := ready.SoftState; s != nil {
		n.role, n.leader = s.RaftState, s.Lead
	}
	if s := ready.HardState; !raft.IsEmptyHardState(s) {
		n.term, n.commit = s.GetTerm(), s.GetCommit()
	}
	return ready, Changes{Role: role != n.role, Leadership: role != n.role || leader != n.leader || term != n.term}
}

// The library's errors are ignored. Each is a message or a proposal that was dropped, and its sender tries again.

// Step gives Raft a message.
func (n *Node) Step(m *raftpb.Message) { _ = n.raw.Step(m) }

// Propose has a leader log an entry. Raft copies the data.
func (n *Node) Propose(data []byte) { _ = n.raw.Propose(data) }

// ReadIndex has a leader begin a round of reads.
func (n *Node) ReadIndex(context []byte) { n.raw.ReadIndex(context) }

// Tick has a leader send heartbeats and check its quorum. No other role may tick, since its timeout could not be replayed.
func (n *Node) Tick() { n.raw.Tick() }

// Campaign begins an election, with a pre-vote.
func (n *Node) Campaign() { _ = n.raw.Campaign() }

// ForgetLeader lets a follower vote for another.
func (n *Node) ForgetLeader() { _ = n.raw.ForgetLeader() }

// WithProgress visits a leader's record of each member's log.
func (n *Node) WithProgress(visit func(id uint64, kind raft.ProgressType, progress tracker.Progress)) {
	n.raw.WithProgress(visit)
}

// Progress returns that record for one member, or the zero value.
func (n *Node) Progress(id uint64) (found tracker.Progress) {
	n.raw.WithProgress(func(other uint64, _ raft.ProgressType, progress tracker.Progress) {
		if other == id {
			found = progress
		}
	})
	return found
}

// Configure takes Raft from one committed roster to another, and reports whether their members differ. They may be many
// changes apart, so it passes through their joint configuration, which is stricter than either.
func (n *Node) Configure(before, next *wire.Roster) (changed bool) {
	var changes []*raftpb.ConfChangeSingle
	change := func(kind raftpb.ConfChangeType, id uint64) {
		changes = append(changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: &id})
	}
	if before.Version == 0 { // a joint configuration needs a voter on each side
		change(raftpb.ConfChangeAddNode, members.Voters(next)[0])
		n.raw.ApplyConfChange(&raftpb.ConfChangeV2{Changes: changes})
	}
	for _, m := range next.Members {
		switch was := members.Find(before, m.Id); {
		case was != nil && was.Learner == m.Learner:
		case m.Learner:
			change(raftpb.ConfChangeAddLearnerNode, m.Id)
		default:
			change(raftpb.ConfChangeAddNode, m.Id)
		}
	}
	for _, m := range before.Members {
		if members.Find(next, m.Id) == nil {
			change(raftpb.ConfChangeRemoveNode, m.Id)
		}
	}
	if len(changes) == 0 {
		return false
	}
	n.raw.ApplyConfChange(&raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: changes})
	n.cfg.Log.SetConfState(n.raw.ApplyConfChange(&raftpb.ConfChangeV2{}))
	return true
}

// AssertInvariants checks a Node that has been drained against the state that was last queued for the disk.
func (n *Node) AssertInvariants(logged wal.State) {
	status := n.raw.BasicStatus()
	invariant.Holds("the term, commit index, role and leader are Raft's", n.term == status.GetTerm() &&
		n.commit == status.GetCommit() && n.role == status.RaftState && n.leader == status.Lead)
	invariant.Holds("the term and vote are logged", logged.Term == n.term && logged.Vote == status.GetVote())
}
