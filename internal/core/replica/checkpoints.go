package replica

import (
	"cmp"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/disklimit"
	"github.com/quarrystone/steadyhand/internal/core/limits/diskowner"
	"github.com/quarrystone/steadyhand/internal/core/recovery/catchup"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// This file joins package checkpointer to the state loop and to the replica's other parts.

func (r *Replica) startCheckpoints(from datadir.Recovered) {
	l := &r.limits
	r.disk = diskowner.New(diskowner.Config{Stated: float64(l.DiskBytesASecond), Modest: float64(l.ModestDiskBytesASecond), Learnt: r.cfg.DiskLearnt}, r.now)
	r.checkpoints = checkpointer.New(checkpointer.Config{
		Limits: checkpointer.Limits{
			ChunkBytes: l.BatchBytes, WindowBytes: int64(l.WindowBytes), BacklogBytes: int64(l.BacklogBytes),
			MinLogBytes: l.MinLogBytes, MaxLogBytes: l.MaxLogBytes, HistoryBytes: l.HistoryBytes,
			HeavyLogBytesASecond: l.HeavyLogBytesASecond, ScrubEvery: cmp.Or(r.cfg.ScrubEvery, checkpointer.DefaultScrubEvery),
		},
		Disk: archivingDisk{r.cfg.Effects, donorSource{r}}, Store: &r.summary, Owner: r.disk, Log: r.log,
		Hooks: checkpointer.Hooks{
			Due: r.due, Scrub: r.scrubHook(), UnsyncedLogBytes: r.walQueue.BacklogBytes, MayBorrow: donorSource{r}.LendsBytes,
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

func (r *Replica) scrubHook() func(int, func(bool, string, time.Duration)) {
	if r.cfg.Scrub == nil {
		return nil
	}
	return func(bytes int, done func(bool, string, time.Duration)) {
		r.cfg.Scrub(bytes, func(ended bool, damage string) {
			if damage != "" && !r.rejoin.Restored() { // The log leaves a damaged segment only at a write.
				r.wal.force(r.view(), wal.Record{}, r.walQueue.State())
			}
			done(ended, damage, r.now)
		})
	}
}

func (r *Replica) checkpointView() checkpointer.View {
	atBases := 0
	for _, p := range r.group.Peers() {
		if p.Report.WritingBase && p.PresentVoter(r.now) {
			atBases++
		}
	}
	return checkpointer.View{
		PeersAtBases: atBases, Now: r.now, Applied: r.applied(), SyncedCommit: r.walQueue.SyncedCommit(),
		Rank: r.group.Rank(r.cfg.ID), Members: len(r.group.Roster().Members),
		Copying: r.fetcher.importing(), CopyWaits: r.fetcher.Phase() == catchup.FinishingCheckpoint,
		Diverged: r.diverged, FolderSpared: r.wal.sparesFolder(r.view()),
	}
}

// AskDisk has start called, on the loop, once work of some class may write so many bytes to this replica's disk.
func (r *Replica) AskDisk(class diskowner.Class, bytes int, start func()) {
	r.disk.Queue(class, bytes, start)
}

func (r *Replica) stepCheckpoints() {
	if export := r.checkpoints.Step(r.checkpointView()); export != nil {
		export.Done = r.takeOwnChunk
		r.stateLoopQueue.start(export)
	}
	if next, waiting := r.disk.Step(r.now); waiting {
		r.due(next)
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

// ChunkWritten reports the outcome of the oldest chunk not yet reported, and the time of its flush, if it had one.
func (r *Replica) ChunkWritten(err error, flushTook, now time.Duration) {
	r.advance(now)
	r.checkpoints.Written(err, flushTook, now)
}
