package checkpointer

import (
	"log/slog"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/background"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

const (
	tightCapacity   = 8.3e9
	tightBaseBytes  = 3e9
	tightChunkBytes = 256 << 10
	tightTick       = 10 * time.Millisecond
)

// A tightReplica has a disk of 125 MB a second, which holds less than three bases. Files get 55 of those unless they are urgent.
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
			Due:              func(time.Duration) bool { return true },
			LoopDelay:        func() time.Duration { return 0 },
			UnsyncedLogBytes: func() int { return 0 },
			PutsRefused:      func() bool { return false },
		},
		Disk: r, Store: &r.summary, Budget: background.New(1e9, tightChunkBytes, 1), Log: slog.New(slog.DiscardHandler),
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
			r.summary.Index++
		}
		if !hangs {
			r.writeChunks(125e6 - logRate)
		}
	}
}

func (r *tightReplica) writeChunks(urgentRate float64) {
	v := View{Now: r.now, Applied: r.summary.Index, SyncedCommit: r.summary.Index, Members: 1}
	for r.credit = min(r.credit, 0) + tightTick.Seconds(); r.credit > 0 && r.Step(v) != nil; {
		size := int64(tightBaseBytes)
		if !r.file.base {
			size = r.logBytes
		}
		final := r.file.bytes+tightChunkBytes >= size
		r.Exported(v, store.Chunk{Data: r.data, Next: []byte{1}, Final: final, Current: final})
		seconds := tightChunkBytes / 55e6
		if r.queued[0].Urgent {
			seconds = tightChunkBytes / urgentRate
			r.urgentFor += time.Duration(seconds * float64(time.Second))
		}
		r.credit -= seconds
		r.Written(nil, 0, r.now)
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
