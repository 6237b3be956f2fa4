package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/disklimit"
	"github.com/quarrystone/steadyhand/internal/core/recovery/catchup"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// This file joins package checkpointer to the state loop and to the replica's other parts.

func (r *Replica) startCheckpoints(from datadir.Recovered) {
	l := &r.limits
	r.checkpoints = checkpointer.New(checkpointer.Config{
		Limits: checkpointer.Limits{
			ChunkBytes: l.BatchBytes, WindowBytes: int64(l.WindowBytes), BacklogBytes: int64(l.BacklogBytes),
			MinLogBytes: l.MinLogBytes, MaxLogBytes: l.MaxLogBytes, HistoryBytes: l.HistoryBytes,
			HeavyLogBytesASecond: l.HeavyLogBytesASecond,
		},
		Disk: archivingDisk{r.cfg.Effects, donorSource{r}}, Store: &r.summary, Budget: r.background, Log: r.log,
		Hooks: checkpointer.Hooks{
			Due: r.due, UnsyncedLogBytes: r.walQueue.BacklogBytes,
			LoopDelay:       func() time.Duration { return r.monitor.LoopDelay(r.now) },
			PutsRefused:     func() bool { return r.disks.PutsRefused(r.view()) },
			OthersHaveItAll: func() bool { return r.view().OthersHaveItAll() },
		},
	}, from, r.now)
	r.disks = disklimit.NewGovernor(disklimit.Config{
		BatchBytes: l.BatchBytes, BacklogBytes: l.BacklogBytes, HistoryBytes: l.HistoryBytes, HistoryCeiling: l.historyCeiling,
		Checkpoints: r.checkpoints, WAL: r.walQueue, Log: r.log,
	})
}

func (r *Replica) checkpointView() checkpointer.View {
	return checkpointer.View{
		Now: r.now, Applied: r.applied(), SyncedCommit: r.walQueue.SyncedCommit(),
		Rank: r.group.Rank(r.cfg.ID), Members: len(r.group.Roster().Members),
		Copying: r.fetcher.importing(), CopyWaits: r.fetcher.Phase() == catchup.FinishingCheckpoint,
		Diverged: r.diverged, FolderSpared: r.wal.sparesFolder(r.view()),
	}
}

func (r *Replica) stepCheckpoints() {
	if export := r.checkpoints.Step(r.checkpointView()); export != nil {
		export.Done = r.takeOwnChunk
		r.handoff.start(export)
	}
}

func (r *Replica) takeOwnChunk(chunk store.Chunk, err error) {
	// A store that has stopped at a newer cluster version refuses too, but its folder is sound.
	if err != nil && r.meetVersion(r.summary.ClusterVersion) {
		r.log.Error("the state cannot be exported", "error", err)
		r.diverge()
	}
	r.checkpoints.Exported(r.checkpointView(), chunk)
}

// writeChunk saves a chunk of a copy from a peer.
func (r *Replica) writeChunk(chunk store.Chunk) { r.checkpoints.WriteCopied(r.checkpointView(), chunk) }

// ChunkWritten reports the outcome of the oldest chunk not yet reported, and for how long the disk
// should now be left to the log.
func (r *Replica) ChunkWritten(err error, rest, now time.Duration) {
	r.advance(now)
	r.checkpoints.Written(err, rest, now)
}
