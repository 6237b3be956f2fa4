package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/limits/diskowner"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/recovery/rejoin"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/core/replication/walqueue"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// This file joins package walqueue to Raft, to the process's record and to the disk.

// A walWriter queues records for the write-ahead log, and tells each part that must know of them first.
type walWriter struct {
	queue       *walqueue.Queue
	process     *rejoin.Process
	checkpoints *checkpointer.Checkpointer
	owner       *diskowner.Owner
	disk        Effects
	unaltered   bool // as in datadir.Recovered
}

// sparesFolder reports whether nothing may be written unasked, and so nothing fetched. The first write to a damaged folder
// gives up all that follows the damage, and that to an unclaimed one shuts older programs out. So it waits for an
// election, or for a leader that has every write.
func (w *walWriter) sparesFolder(v group.View) bool {
	return w.unaltered && w.queue.Written() == 0 && !leaderHasQuorum(v, w.process.Admitted())
}

// leaderHasQuorum reports whether a peer leads, and a quorum of admitted voters is in its term. They have said so since this
// process began, so no later leader can have committed anything with this folder's help. A leader's own report shows nothing:
// it goes on leading for a while after it has lost its quorum, or been deposed. admitted is this process's standing.
func leaderHasQuorum(v group.View, admitted bool) bool {
	leader := v.ReportedLeader()
	if leader == nil {
		return false
	}
	voters := v.CountVoters(func(p *group.Peer) bool { return p.Admitted() && p.Report.Term == leader.Report.Term })
	if admitted {
		voters += v.OwnVote()
	}
	return voters >= v.Quorum()
}

// write queues a record, unless it says nothing new. A new commit index alone is not worth a sync,
// since it can be learnt again, so it waits for the next record.
func (w *walWriter) write(v group.View, record wal.Record, state wal.State) {
	if invariant.Enabled {
		assertLoggable(w.queue.State(), record, state)
	}
	w.queue.SetCommit(state.Commit)
	if state == w.queue.State() && record.Reset == nil && len(record.Entries) == 0 {
		return
	}
	w.force(v, record, state)
}

// force queues a record whatever it says.
func (w *walWriter) force(v group.View, record wal.Record, state wal.State) {
	record.State = &state
	size := memlog.EntryOverhead
	for _, e := range record.Entries {
		size += memlog.EntryBytes(e)
	}
	disk := walqueue.DiskState{Term: state.Term, Vote: state.Vote, Last: v.Log.Last()}
	w.process.LogQueued(v, disk)
	number := w.queue.Add(record, size, disk, v.Now)
	w.checkpoints.LogGrew(size)
	w.owner.Logged(size, v.Now)
	w.disk.WriteLog(number, record)
}

// markNoKnownLoss records that this disk holds all that the member has ever acknowledged.
func (w *walWriter) markNoKnownLoss(v group.View, onlyFoundingVote bool) {
	state := w.queue.State()
	state.NoKnownLoss, state.OnlyFoundingVote = true, onlyFoundingVote
	w.write(v, wal.Record{}, state)
}

// dropUncommitted records that this disk is old, and ends its log at the commit index, by writing that entry again.
// The log in memory keeps its entries, so no more may be written.
func (w *walWriter) dropUncommitted(v group.View) {
	var record wal.Record
	if v.Log.Base().Index < v.Commit && v.Commit < v.Log.Last().Index {
		record.Entries = []*raftpb.Entry{v.Log.At(v.Commit)}
	}
	state := w.queue.State()
	state.NoKnownLoss = false
	w.force(v, record, state)
}

// holdUntilSynced sends m once every record queued so far is durable.
func (r *Replica) holdUntilSynced(m *raftpb.Message) {
	if r.walQueue.Idle() {
		r.sendRaft(m, r.voteRequester)
		return
	}
	r.walQueue.Hold(walqueue.Message{Message: m, ToIncarnation: r.voteRequester})
}

// LogSynced reports that the records up to number are durable.
func (r *Replica) LogSynced(number uint64, now time.Duration) {
	r.advance(now)
	disk := r.rejoin.Synced()
	r.walQueue.MarkSynced(number, &disk, now)
	r.disk.Synced(r.walQueue.LastSyncBytes(), r.walQueue.Delay(now), now)
	r.syncs.Synced(r.walQueue.LastSyncBytes(), r.walQueue.BacklogBytes(), r.walQueue.Delay(now), now)
	r.rejoin.LogSynced(r.view(), disk)
	r.timing.Synced(disk.Last.Index, r.now)
	r.walQueue.Release(r.sendRaft)
	r.direct.Synced(r.view(), r.directSelf())
}
