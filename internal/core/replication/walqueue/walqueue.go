// Package walqueue tracks the records on their way to the write-ahead log, and holds the messages
// that must not leave before them.
//
// Invariants:
//   - Records are numbered from 1, and become durable in that order.
//   - A held message is released only when every record queued before it is durable, and in the order held.
//   - The backlog is the size of the records that are not yet durable.
package walqueue

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

const (
	// MaxHeld bounds the messages to peers that wait for the disk. Beyond it they are lost,
	// which raft allows.
	MaxHeld = 1 << 15
	// verySlow is the time of a sync that is worth measuring again.
	verySlow = time.Second
)

// A DiskState is all that votes and acknowledgements vouch for.
type DiskState struct {
	Term, Vote uint64
	Last       wal.Position
}

// A Message is Raft's, with the incarnation of the recipient that it is meant for.
type Message struct {
	*raftpb.Message
	ToIncarnation uint64
}

// A Queue belongs to the consensus loop.
type Queue struct {
	self    uint64
	state   wal.State // its Commit may be newer than the last record's
	written uint64    // the number of the last record queued
	synced  uint64

	unsynced     []unsyncedRecord // those after synced
	backlog      int              // their size
	syncedCommit uint64
	held         []heldMessage

	syncStarted time.Duration
	lastSync    time.Duration // how long the latest took
	lastBytes   int           // and how much it held
	retiming    uint64        // the latest record that was written only to be timed
}

type unsyncedRecord struct {
	bytes  int
	commit uint64 // what syncedCommit will be
	disk   DiskState
}

type heldMessage struct {
	Message
	after uint64 // a record's number
}

// New returns the queue of the member self, whose log ends with state.
func New(self uint64, state wal.State) *Queue { return &Queue{self: self, state: state} }

// State is what the log will hold once the next record is durable.
func (q *Queue) State() wal.State { return q.state }

// Written is the number of the last record queued.
func (q *Queue) Written() uint64 { return q.written }

// Synced is the number of the last record that is durable.
func (q *Queue) Synced() uint64 { return q.synced }

// Idle reports whether every record is durable.
func (q *Queue) Idle() bool { return q.written == q.synced }

// BacklogBytes is the size of the records that are not durable.
func (q *Queue) BacklogBytes() int { return q.backlog }

// BacklogRecords is their number.
func (q *Queue) BacklogRecords() int { return len(q.unsynced) }

// SyncedCommit is an index up to which the log is both committed and on this disk, or zero.
func (q *Queue) SyncedCommit() uint64 { return q.syncedCommit }

// Held is how many messages wait.
func (q *Queue) Held() int { return len(q.held) }

// SetCommit notes a commit index for the next record to carry.
func (q *Queue) SetCommit(index uint64) { q.state.Commit = index }

// Add counts a record, which must have a State, and returns its number. The disk is as given once it is durable.
func (q *Queue) Add(record wal.Record, bytes int, disk DiskState, now time.Duration) uint64 {
	q.state = *record.State
	if q.Idle() {
		q.syncStarted = now
	}
	q.written++
	if record.Reset != nil {
		// What the disk holds until then may be of a history that is being given up.
		q.syncedCommit = 0
		for i := range q.unsynced {
			q.unsynced[i].commit = 0
		}
	}
	q.unsynced = append(q.unsynced, unsyncedRecord{bytes: bytes, commit: q.state.Commit, disk: disk})
	q.backlog += bytes
	return q.written
}

// MarkSynced is told that the records up to number are durable, and brings disk up to date with them.
func (q *Queue) MarkSynced(number uint64, disk *DiskState, now time.Duration) {
	q.lastBytes = 0
	for ; q.synced < number; q.synced++ {
		record := q.unsynced[0]
		q.unsynced = q.unsynced[1:]
		q.backlog -= record.bytes
		q.lastBytes += record.bytes
		q.syncedCommit = record.commit
		*disk = record.disk
	}
	q.lastSync = now - q.syncStarted
	q.syncStarted = now
}

// Hold keeps m until every record queued so far is durable. The queue must not be Idle.
func (q *Queue) Hold(m Message) {
	next := heldMessage{m, q.written}
	switch n := len(q.held); {
	case n > 0 && q.held[n-1].after == next.after && m.supersedes(q.held[n-1].Message):
		q.held[n-1] = next
	case n < MaxHeld || m.GetTo() == q.self:
		q.held = append(q.held, next)
	}
}

// Release passes on the messages whose records are durable, but for those that the next one supersedes.
func (q *Queue) Release(send func(m *raftpb.Message, toIncarnation uint64)) {
	n := 0
	for n < len(q.held) && q.held[n].after <= q.synced {
		n++
	}
	for i, m := range q.held[:n] {
		if i+1 == n || !q.held[i+1].supersedes(m.Message) {
			send(m.Message.Message, m.ToIncarnation)
		}
	}
	clear(q.held[:n])
	q.held = q.held[n:]
}

// supersedes reports whether m acknowledges all that earlier does.
func (m Message) supersedes(earlier Message) bool {
	return m.isAck() && earlier.isAck() && m.GetTo() == earlier.GetTo() &&
		m.GetTerm() == earlier.GetTerm() && m.GetIndex() >= earlier.GetIndex()
}

func (m Message) isAck() bool { return m.GetType() == raftpb.MsgAppResp && !m.GetReject() }

// Syncing is how long the sync in progress has taken, or zero if there is none.
func (q *Queue) Syncing(now time.Duration) time.Duration {
	if q.Idle() {
		return 0
	}
	return now - q.syncStarted
}

// Delay is how long the latest sync took, or the one in progress if that is longer.
func (q *Queue) Delay(now time.Duration) time.Duration { return max(q.lastSync, q.Syncing(now)) }

// LastSyncBytes is the size of the records that the latest sync made durable.
func (q *Queue) LastSyncBytes() int { return q.lastBytes }

// DelayedBytes is the most that the sync which Delay times has had to write.
func (q *Queue) DelayedBytes(now time.Duration) int {
	if q.Syncing(now) > q.lastSync {
		return q.backlog
	}
	return q.lastBytes
}

// RetimeAt returns when to sync once more, if the latest sync was very slow and no other has followed.
// Without a leader none would, and one hang would be held against the disk for good.
func (q *Queue) RetimeAt() (at time.Duration, wanted bool) {
	if !q.Idle() || q.lastSync <= verySlow {
		return 0, false
	}
	if q.written == q.retiming {
		// That sync may have met a hang too. A disk that is always slow must be free to vote for half the time.
		return q.syncStarted + q.lastSync, true
	}
	return q.syncStarted + verySlow, true
}

// MarkRetiming notes that the last record was queued only to be timed.
func (q *Queue) MarkRetiming() { q.retiming = q.written }

// AssertInvariants panics if one is broken.
func (q *Queue) AssertInvariants() {
	invariant.Holds("each unsynced record is counted", q.synced+uint64(len(q.unsynced)) == q.written)
	invariant.Expect("the backlog is the unsynced records", (q.backlog == 0) == (len(q.unsynced) == 0))
	if n := len(q.held); n > 0 {
		invariant.Ordered("held messages wait for unsynced records",
			q.synced+1, q.held[0].after, q.held[n-1].after, q.written)
	}
}
