package datadir

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// A stumblingFS fails one step, and is sound before and after. A write that fails is done by half.
type stumblingFS struct {
	vfs.FS
	stepsLeft int
	failure   error
}

func (s *stumblingFS) stumbles() bool {
	s.stepsLeft--
	return s.stepsLeft == 0
}

func (s *stumblingFS) Create(name string) (vfs.File, error) {
	if s.stumbles() {
		return nil, s.failure
	}
	file, err := s.FS.Create(name)
	return stumblingFile{file, s}, err
}

func (s *stumblingFS) Open(name string) (vfs.File, error) {
	file, err := s.FS.Open(name)
	return stumblingFile{file, s}, err
}

func (s *stumblingFS) Rename(from, to string) error {
	if s.stumbles() {
		return s.failure
	}
	return s.FS.Rename(from, to)
}

func (s *stumblingFS) sync(sync func() error) error {
	if s.stumbles() {
		s.FS.(*vfs.Mem).FailNextSync()
	}
	return sync()
}

func (s *stumblingFS) SyncDir() error { return s.sync(s.FS.SyncDir) }

type stumblingFile struct {
	vfs.File
	fs *stumblingFS
}

func (f stumblingFile) Sync() error  { return f.fs.sync(f.File.Sync) }
func (f stumblingFile) Flush() error { return f.fs.sync(f.File.Flush) }

func (f stumblingFile) Allocate(size int64) error {
	if f.fs.stumbles() {
		return f.fs.failure
	}
	return f.File.Allocate(size)
}

func (f stumblingFile) WriteAt(p []byte, at int64) (int, error) {
	if f.fs.stumbles() {
		n, _ := f.File.WriteAt(p[:len(p)/2], at)
		return n, f.fs.failure
	}
	return f.File.WriteAt(p, at)
}

// saveUntilFailure logs entries and writes every kind of checkpoint, as a replica would. It returns the last of each that counted as saved.
func saveUntilFailure(s *Storage) (logged, checkpointed uint64) {
	const entries = 60
	whenRoom := func(step func() error) error {
		if err := step(); !errors.Is(err, vfs.ErrFull) {
			return err
		}
		return step()
	}
	for index := uint64(1); index <= entries; index++ {
		record := wal.Record{Entries: []*raftpb.Entry{entryAt(index, 1)}, State: &wal.State{Term: 1, Commit: index, NoKnownLoss: true}}
		if whenRoom(func() error { return s.Log.Write([]wal.Record{record}) }) != nil || whenRoom(s.Log.Sync) != nil {
			break
		}
		logged = index
		if index%6 == 0 && saveCheckpoint(s.Checkpoints, int(index)) == nil {
			checkpointed = index
			_ = s.Log.Release(index)
		}
		_ = s.Log.Prepare() // If it matters, the next write fails.
	}
	return logged, checkpointed
}

// saveCheckpoint goes round a base, an increment, its replacement and a deferred one. Like a
// replica's queue of chunks, it does not stop at an error, and only the last step's counts.
func saveCheckpoint(chain *checkpoint.Chain, index int) error {
	latest, bytes := chain.Latest()
	kind, from := index/6%4, int(latest.Index)
	base := kind == 1 || bytes == 0
	_ = chain.Begin(base)
	if base {
		from = 0
	} else if before := chain.BeforeLast(); kind == 3 && before.Bytes > 0 {
		from = int(before.Cursor[0])
		_ = chain.ReplaceLast()
	}
	_ = chain.Append(chunkOf(ones(index), from, index-1))
	_ = chain.Flush()
	_ = chain.Append(chunkOf(ones(index), index-1, index))
	meta := checkpoint.Meta{Index: uint64(index), Term: 1, Cursor: []byte{byte(index)}}
	defer chain.SweepAll()
	if kind == 0 {
		_ = chain.Defer(meta)
		return chain.Publish()
	}
	return chain.Commit(meta)
}

func TestNothingCountsAsSavedAfterAStepThatFailed(t *testing.T) {
	for _, failure := range []error{vfs.ErrFull, syscall.EIO} {
		for step := 1; ; step++ {
			mem := vfs.NewMem()
			fs := &stumblingFS{FS: mem, failure: failure}
			s, _ := open(t, fs)
			fs.stepsLeft = step
			logged, checkpointed := saveUntilFailure(s)
			for seed := range uint64(4) {
				crashed := mem.Clone()
				crashed.Crash(rand.New(rand.NewPCG(seed, uint64(step))))
				if got := reopen(t, crashed); got.Damage != nil || got.State.Commit < logged || got.Checkpoint.Index < checkpointed {
					t.Fatalf("%v at step %d: entry %d and checkpoint %d were saved, but a start finds %d and %d, and %q",
						failure, step, logged, checkpointed, got.State.Commit, got.Checkpoint.Index, got.Damage)
				}
			}
			if fs.stepsLeft > 0 {
				t.Logf("%d steps", step)
				break
			}
		}
	}
}
