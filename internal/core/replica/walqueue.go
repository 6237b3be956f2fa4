package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// maxHeld bounds the messages to peers that wait for the disk. Beyond it they are lost,
// which raft allows.
const maxHeld = 1 << 15

// A walQueue tracks the records on their way to the write-ahead log, and holds the messages
// that must not leave before them.
type walQueue struct {
	state   wal.State // its Commit may be newer than the last record's
	written uint64    // the number of the last record queued
	synced  uint64
	damaged bool // the folder was, when this run began

	unsynced []unsyncedRecord // those after synced
	backlog  int              // their size
	// syncedCommit is an index up to which the log is both committed and on this disk, or zero.
	syncedCommit uint64
	held         []heldMessage

	syncStarted time.Duration
	lastSync    time.Duration // how long the latest took
	retiming    uint64        // the latest record that was written only to be timed
}

type unsyncedRecord struct {
	bytes  int
	commit uint64 // what syncedCommit will be
	disk   diskState
}

type heldMessage struct {
	*raftpb.Message
	after  uint64 // a record's number
	toBoot uint64
}

func (r *Replica) startWALQueue(from datadir.Recovered) {
	r.walQueue.state, r.walQueue.damaged = from.State, len(from.Damage) > 0
}

// sparesFolder reports whether nothing may be written unasked. The first write to a damaged folder gives
// up all that follows the damage, so it waits for an election, or for a leader that has every write.
func (r *Replica) sparesFolder() bool {
	return r.walQueue.damaged && r.walQueue.written == 0 && r.reportedLeader() == nil
}

// writeLog queues a record. A new commit index alone is not worth a sync, since it can be
// learnt again, so it waits for the next record.
func (r *Replica) writeLog(record wal.Record, state wal.State) {
	if invariant.Enabled {
		r.assertLoggable(record, state)
	}
	j := &r.walQueue
	j.state.Commit = state.Commit
	if state == j.state && record.Reset == nil && len(record.Entries) == 0 {
		return
	}
	r.queueRecord(record, state)
}

func (r *Replica) queueRecord(record wal.Record, state wal.State) {
	j := &r.walQueue
	j.state, record.State = state, &state
	size := entryOverhead
	for _, e := range record.Entries {
		size += entryBytes(e)
	}
	if j.written == j.synced {
		j.syncStarted = r.now
	}
	j.written++
	if record.Reset != nil {
		// What the disk holds until then may be of a history that is being given up.
		j.syncedCommit = 0
		for i := range j.unsynced {
			j.unsynced[i].commit = 0
		}
	}
	disk := diskState{state.Term, state.Vote, r.memLog.last()}
	if r.record.queue(disk) {
		r.keepRecord()
	}
	j.unsynced = append(j.unsynced, unsyncedRecord{bytes: size, commit: state.Commit, disk: disk})
	j.backlog += size
	r.noteLogGrowth(size)
	r.cfg.Effects.WriteLog(j.written, record)
}

// retimeDisk syncs once more if the latest sync was very slow and no other has followed.
// Without a leader none would, and one hang would be held against the disk for good.
func (r *Replica) retimeDisk() {
	const verySlow = time.Second
	j := &r.walQueue
	if j.written != j.synced || j.lastSync <= verySlow {
		return
	}
	rest := verySlow
	if j.written == j.retiming {
		// That sync may have met a hang too. A disk that is always slow must be free to vote for half the time.
		rest = j.lastSync
	}
	if r.due(j.syncStarted + rest) {
		r.queueRecord(wal.Record{}, j.state)
		j.retiming = j.written
	}
}

// markWhole records that this disk holds all that the replica has ever vouched for.
func (r *Replica) markWhole(provisional bool) {
	state := r.walQueue.state
	state.Whole, state.Provisional = true, provisional
	r.writeLog(wal.Record{}, state)
}

// holdUntilSynced sends m once every record queued so far is durable.
func (r *Replica) holdUntilSynced(m *raftpb.Message) {
	j := &r.walQueue
	next := heldMessage{m, j.written, r.election.asker}
	switch n := len(j.held); {
	case j.written == j.synced:
		r.sendRaft(m, next.toBoot)
	case n > 0 && j.held[n-1].after == next.after && supersedes(m, j.held[n-1].Message):
		j.held[n-1] = next
	case n < maxHeld || m.GetTo() == r.cfg.ID:
		j.held = append(j.held, next)
	}
}

// supersedes reports whether later acknowledges all that earlier does.
func supersedes(later, earlier *raftpb.Message) bool {
	isAck := func(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgAppResp && !m.GetReject() }
	return isAck(later) && isAck(earlier) && later.GetTo() == earlier.GetTo() &&
		later.GetTerm() == earlier.GetTerm() && later.GetIndex() >= earlier.GetIndex()
}

// LogSynced reports that the records up to number are durable.
func (r *Replica) LogSynced(number uint64, now time.Duration) {
	r.advance(now)
	j := &r.walQueue
	for ; j.synced < number; j.synced++ {
		j.backlog -= j.unsynced[0].bytes
		j.syncedCommit = j.unsynced[0].commit
		r.record.synced = j.unsynced[0].disk
		j.unsynced = j.unsynced[1:]
	}
	r.keepRecord()
	j.lastSync, j.syncStarted = now-j.syncStarted, now

	n := 0
	for n < len(j.held) && j.held[n].after <= number {
		n++
	}
	for i, m := range j.held[:n] {
		if i+1 == n || !supersedes(j.held[i+1].Message, m.Message) {
			r.sendRaft(m.Message, m.toBoot)
		}
	}
	clear(j.held[:n])
	j.held = j.held[n:]
}

// diskDelay is how long the latest sync took, or the one in progress if that is longer.
func (r *Replica) diskDelay() time.Duration {
	j := &r.walQueue
	if j.written == j.synced {
		return j.lastSync
	}
	return max(j.lastSync, r.now-j.syncStarted)
}
