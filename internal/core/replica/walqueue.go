package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/core/replication/walqueue"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// This file joins package walqueue to Raft, to the run's record and to the disk.

// sparesFolder reports whether nothing may be written unasked. The first write to a damaged folder gives
// up all that follows the damage, and that to an unclaimed one shuts older programs out. So it waits for an
// election, or for a leader that has every write.
func (r *Replica) sparesFolder() bool {
	return r.folderUnaltered && r.walQueue.Written() == 0 && r.view().ReportedLeader() == nil
}

// writeLog queues a record. A new commit index alone is not worth a sync, since it can be
// learnt again, so it waits for the next record.
func (r *Replica) writeLog(record wal.Record, state wal.State) {
	if invariant.Enabled {
		r.assertLoggable(record, state)
	}
	r.walQueue.SetCommit(state.Commit)
	if state == r.walQueue.State() && record.Reset == nil && len(record.Entries) == 0 {
		return
	}
	r.queueRecord(record, state)
}

func (r *Replica) queueRecord(record wal.Record, state wal.State) {
	record.State = &state
	size := memlog.EntryOverhead
	for _, e := range record.Entries {
		size += memlog.EntryBytes(e)
	}
	disk := walqueue.DiskState{Term: state.Term, Vote: state.Vote, Last: r.memLog.Last()}
	r.rejoin.LogQueued(r.view(), disk)
	number := r.walQueue.Add(record, size, disk, r.now)
	r.checkpoints.LogGrew(size)
	r.cfg.Effects.WriteLog(number, record)
}

// markWhole records that this disk holds all that the replica has ever vouched for.
func (r *Replica) markWhole(provisional bool) {
	state := r.walQueue.State()
	state.Whole, state.Provisional = true, provisional
	r.writeLog(wal.Record{}, state)
}

// holdUntilSynced sends m once every record queued so far is durable.
func (r *Replica) holdUntilSynced(m *raftpb.Message) {
	if r.walQueue.Idle() {
		r.sendRaft(m, r.asker)
		return
	}
	r.walQueue.Hold(walqueue.Message{Message: m, ToBoot: r.asker})
}

// LogSynced reports that the records up to number are durable.
func (r *Replica) LogSynced(number uint64, now time.Duration) {
	r.advance(now)
	disk := r.rejoin.Synced()
	r.walQueue.MarkSynced(number, &disk, now)
	r.rejoin.LogSynced(r.view(), disk)
	r.timing.Synced(disk.Last.Index, r.now)
	r.walQueue.Release(r.sendRaft)
	r.direct.Synced(r.view(), r.directSelf())
}
