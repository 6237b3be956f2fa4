package checkpointer

import (
	"log/slog"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/diskowner"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

const (
	tightCapacity   = 8.3e9
	tightBaseBytes  = 3e9
	tightChunkBytes = 256 << 10
	tightTick       = time.Millisecond
)

// A tightReplica has a disk of 125 MB a second, which holds less than three bases. Files get what its owner grants.
type tightReplica struct {
	*Checkpointer
	summary   state.Summary
	now       time.Duration
	credit    float64 // seconds of the disk that a file may still use
	data      []byte
	stoodFor  time.Duration // the log
	urgentFor time.Duration
	files     int
}

func newTightReplica() *tightReplica {
	r := &tightReplica{data: make([]byte, tightChunkBytes), Checkpointer: new(Checkpointer)}
	r.summary.Bytes = tightBaseBytes
	r.summary.ExportBytes = tightBaseBytes
	r.summary.WholeExportBytes = tightBaseBytes
	r.Checkpointer = New(Config{
		Limits: Limits{ChunkBytes: tightChunkBytes, WindowBytes: 64 << 20, BacklogBytes: 128 << 20, MinLogBytes: 64 << 20, MaxLogBytes: 1 << 30},
		Hooks: Hooks{
			Due:              func(at time.Duration) bool { return at <= r.now },
			LoopDelay:        func() time.Duration { return 0 },
			UnsyncedLogBytes: func() int { return 0 },
			PutsRefused:      func() bool { return false },
		},
		Disk: r, Store: &r.summary, Owner: diskowner.New(diskowner.Config{Modest: 100e6}, 0), Log: slog.New(slog.DiscardHandler),
	}, datadir.Recovered{Checkpoint: checkpoint.Meta{Cursor: []byte{1}}, CheckpointBytes: tightBaseBytes}, 0)
	return r
}

func (r *tightReplica) ReleaseLog(uint64)   { r.files++ }
func (r *tightReplica) WriteChunk(Chunk)    {}
func (r *tightReplica) DiskCapacity() int64 { return tightCapacity }

func (r *tightReplica) DiskRoom() int64 {
	room := tightCapacity - r.chainBytes - r.logBytes
	if r.exporting || r.Queued() > 0 {
		room -= r.file.bytes
	}
	return room
}

// run offers the log so many bytes a second. While the disk hangs, no chunk is written.
func (r *tightReplica) run(lasts time.Duration, logRate float64, hangs bool) {
	for end := r.now + lasts; r.now < end; r.now += tightTick {
		if r.Overdue(r.summary.Index) {
			r.stoodFor += tightTick
		} else {
			r.LogGrew(int(logRate * tightTick.Seconds()))
			r.cfg.Owner.Logged(int(logRate*tightTick.Seconds()), r.now)
			r.cfg.Owner.Synced(int(logRate*tightTick.Seconds()), tightTick, r.now)
			r.summary.Index++
		}
		if !hangs {
			r.writeChunks(125e6 - logRate)
		}
	}
}

func (r *tightReplica) writeChunks(spareRate float64) {
	v := View{Now: r.now, Applied: r.summary.Index, SyncedCommit: r.summary.Index, Members: 1}
	for r.credit = min(r.credit, 0) + tightTick.Seconds(); r.credit > 0 && r.Step(v) != nil; {
		size := int64(tightBaseBytes)
		if !r.file.base {
			size = r.logBytes
		}
		final := r.file.bytes+tightChunkBytes >= size
		progress := store.Progress{Distance: size - r.file.bytes - tightChunkBytes}
		r.Exported(v, store.Chunk{Data: r.data, Next: []byte{1}, Final: final, Current: final, Progress: progress})
		seconds := tightChunkBytes / spareRate
		if r.urgent(v) {
			r.urgentFor += time.Duration(seconds * float64(time.Second))
		}
		r.credit -= seconds
		r.Written(nil, tightTick, r.now)
	}
}

func TestABaseEndsBeforeTheLogHasUsedItsRoom(t *testing.T) {
	r := newTightReplica()
	r.run(10*time.Minute, 26e6, false)
	if r.stoodFor > 0 || r.files < 5 {
		t.Errorf("the log stood still for %v, and %d files were written", r.stoodFor, r.files)
	}
}

func TestAShortHangAmidABaseDoesNotStopTheLog(t *testing.T) {
	for at := 2 * time.Minute; at < 3*time.Minute; at += 5 * time.Second {
		r := newTightReplica()
		r.run(at, 26e6, false)
		r.run(10*time.Second, 26e6, true)
		r.run(2*time.Minute, 26e6, false)
		if r.stoodFor > 0 {
			t.Errorf("with a hang at %v the log stood still for %v", at, r.stoodFor)
		}
	}
}

func TestALightLoadOnATightDiskHurriesNoFile(t *testing.T) {
	r := newTightReplica()
	r.run(30*time.Minute, 5e6, false)
	if r.urgentFor > 0 || r.files < 5 {
		t.Errorf("files were urgent for %v, and %d were written", r.urgentFor, r.files)
	}
}

func TestADiskIsCalledTooSmallBeforeItStopsTheLog(t *testing.T) {
	for _, c := range []struct {
		logRate float64
		warns   bool
	}{{5e6, false}, {20e6, false}, {45e6, true}, {70e6, true}} {
		r := newTightReplica()
		for len(r.Troubles(View{Now: r.now})) == 0 && r.now < 5*time.Minute {
			r.run(time.Second, c.logRate, false)
		}
		if warned := r.now < 5*time.Minute; warned != c.warns || r.stoodFor > 0 {
			t.Errorf("at %.0f MB/s the warning is %v after %v, and the log had stood still for %v", c.logRate/1e6, warned, r.now, r.stoodFor)
		}
	}
}

func TestABaseAwaitsItsTurnOnlyWhileItCanAffordTo(t *testing.T) {
	for _, c := range []struct {
		peersAtBases int
		logBytes     int64
		waits        bool
	}{{1, 0, false}, {2, 0, true}, {2, 1.5e9, false}} {
		r := newTightReplica()
		r.wantedLogRate, r.logBytes = 12e6, c.logBytes
		r.measureDisk(0)
		if got := r.awaitsTurn(View{Members: 5, PeersAtBases: c.peersAtBases}); got != c.waits {
			t.Errorf("beside %d other bases, with %d bytes of log, waiting is %v", c.peersAtBases, c.logBytes, got)
		}
	}
}

// B632. Between a base's commit and the report of it, the old chain is room, and the new base still has its own.
func TestTheEndOfABaseDoesNotMakeASmallDiskSeemToHoldALaggardsLog(t *testing.T) {
	r := newTightReplica()
	for !r.WritingBase() {
		r.run(time.Second, 5e6, false)
	}
	r.file.bytes, r.chainBytes = tightBaseBytes, 0
	if room := r.FreeBytesBesideBase(); room <= tightBaseBytes || r.KeepsLogForPeers() {
		t.Errorf("with %d bytes of room for a moment, keeping the log on disk is %v", room, r.KeepsLogForPeers())
	}
	if r.disk.capacity = 6 * tightBaseBytes; !r.KeepsLogForPeers() {
		t.Error("a disk of six bases does not keep it")
	}
}

// B2341. The disk is far from full, and the writes are light.
func TestAFileThatStopsGainingIsATroubleUntilItGainsAgain(t *testing.T) {
	r := newTightReplica()
	r.measureDisk(0)
	r.beginExport(false, 0)
	distance := int64(100e6)
	for _, c := range []struct {
		change   int64 // in each second
		troubled bool
	}{{-1e6, false}, {0, true}, {20e6, true}, {-10e6, false}} {
		for end := r.now + ShortageLasts + 2*time.Second; r.now < end; r.now += time.Second {
			distance += c.change
			r.noteProgress(store.Chunk{Progress: store.Progress{Distance: distance}}, r.now)
		}
		if troubles := r.Troubles(View{Now: r.now}); len(troubles) > 0 != c.troubled {
			t.Errorf("with its distance changing by %d a second, the troubles are %q", c.change, troubles)
		}
	}
}
