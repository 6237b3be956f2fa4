package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

var testOwner = Owner{1, 2}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// recoverLog returns the log, its last index and the damage found.
func recoverLog(t testing.TB, fs vfs.FS, segmentBytes int64, covered uint64) (*Log, uint64, []string) {
	t.Helper()
	r, err := Inspect(fs, testOwner, segmentBytes)
	must(t, err)
	var seen Log
	must(t, r.Replay(covered, func(record Record) error { seen.track(record); return nil }))
	l, err := r.Resume(Resumption{State: seen.state, Last: seen.last})
	must(t, err)
	return l, seen.last.Index, r.Damage
}

// A writer appends one entry at a time, without allocating.
type writer struct {
	*Log
	index   uint64
	records []Record
}

func newWriter(t testing.TB, fs vfs.FS, segmentBytes int64, entryBytes int) *writer {
	w := &writer{}
	w.Log, w.index, _ = recoverLog(t, fs, segmentBytes, 0)
	entry := &raftpb.Entry{Index: &w.index, Term: new(uint64(1)), Data: bytes.Repeat([]byte{7}, entryBytes)}
	w.records = []Record{{Entries: []*raftpb.Entry{entry}}}
	return w
}

func (w *writer) write() error {
	w.index++
	err := w.Write(w.records)
	if err != nil {
		w.index--
	}
	return err
}

func (w *writer) commit(t testing.TB, n int) {
	for range n {
		if err := errors.Join(w.write(), w.Sync()); err != nil {
			t.Fatal(err)
		}
	}
}

func realFolder(t testing.TB) vfs.FS {
	fs, err := vfs.OS(t.TempDir())
	must(t, err)
	t.Cleanup(func() { fs.Close() })
	return fs
}

func overwrite(t *testing.T, fs vfs.FS, number uint64, at int64, change func([]byte), n int) {
	t.Helper()
	file, err := fs.Open(segmentName(number))
	must(t, err)
	b := make([]byte, n)
	_, err = file.ReadAt(b, at)
	must(t, err)
	change(b)
	_, err = file.WriteAt(b, at)
	must(t, errors.Join(err, file.Sync()))
}

func loseSector(t *testing.T, fs vfs.FS, number uint64, sector int64) {
	overwrite(t, fs, number, sector*vfs.SectorBytes, func(b []byte) { clear(b) }, vfs.SectorBytes)
}

func TestGroupCommitCostsOneSyncEvenAcrossSegments(t *testing.T) {
	mem := vfs.NewMem()
	w := newWriter(t, mem, 8<<10, 700)
	for i := range 300 {
		must(t, w.Prepare())
		before := mem.Syncs()
		for range i % 4 {
			must(t, w.write())
		}
		w.commit(t, 1)
		if syncs := mem.Syncs() - before; syncs != 1 {
			t.Fatalf("commit %d took %d syncs", i, syncs)
		}
	}
	if w.active.number < 20 {
		t.Errorf("used only %d segments", w.active.number)
	}
}

func TestWriteDoesNotAllocate(t *testing.T) {
	w := newWriter(t, realFolder(t), 0, 2000)
	defer w.Close()
	if n := testing.AllocsPerRun(50, func() { w.commit(t, 1) }); n != 0 {
		t.Errorf("%v allocations a commit", n)
	}
}

type countingFS struct {
	vfs.FS
	created int
}

func (c *countingFS) Create(name string) (vfs.File, error) {
	c.created++
	return c.FS.Create(name)
}

func TestSparesFollowRecentUse(t *testing.T) {
	const segmentBytes = 32 << 10
	mem := vfs.NewMem()
	fs := &countingFS{FS: mem}
	w := newWriter(t, fs, segmentBytes, 1000)
	cycles := func(n, entries int) {
		for range n {
			for range entries {
				must(t, w.Prepare())
				w.commit(t, 1)
			}
			must(t, w.Release(w.index))
		}
	}
	cycles(5, 600)
	fs.created = 0
	if cycles(10, 600); fs.created > 1 {
		t.Errorf("a steady cycle created %d files", fs.created)
	}
	if cycles(5, 40); mem.Used() > 8*segmentBytes {
		t.Errorf("%d bytes are still held after the load fell", mem.Used())
	}
}

func TestIdleRestartsStaySmall(t *testing.T) {
	mem := vfs.NewMem()
	for range 20 {
		w := newWriter(t, mem, 0, 100)
		must(t, w.Prepare())
		w.commit(t, 1)
		must(t, w.Close())
	}
	if mem.Used() > 3*firstSegmentBytes {
		t.Errorf("%d bytes for 20 small entries", mem.Used())
	}
}

func TestLostSectorIsDamageOnlyIfItWasSynced(t *testing.T) {
	for _, synced := range []bool{false, true} {
		mem := vfs.NewMem()
		w := newWriter(t, mem, 16<<10, 2000)
		w.commit(t, 1)
		must(t, errors.Join(w.write(), w.write()))
		if synced {
			must(t, w.Sync())
		}
		loseSector(t, mem, 1, 6) // in entry 2
		if _, last, damage := recoverLog(t, mem, 16<<10, 0); last != 1 || (len(damage) > 0) != synced {
			t.Errorf("synced %v: last %d, damage %q", synced, last, damage)
		}
		// An entry of the same size must not lead on to the stale entry 3.
		newWriter(t, mem, 16<<10, 2000).commit(t, 1)
		if _, last, damage := recoverLog(t, mem, 16<<10, 0); last != 2 || damage != nil {
			t.Errorf("synced %v, later: last %d, damage %q", synced, last, damage)
		}
	}
}

func TestEveryFlippedByteIsNoticedEvenWithoutTheMark(t *testing.T) {
	mem := vfs.NewMem()
	w := newWriter(t, mem, 4<<10, 1300)
	w.commit(t, 1)
	overwrite(t, mem, 1, w.active.end, func(b []byte) { clear(b) }, frameHeaderBytes)
	for at := range w.active.end {
		flipped := mem.Clone()
		overwrite(t, flipped, 1, at, func(b []byte) { b[0] ^= 1 << (at % 8) }, 1)
		if _, last, damage := recoverLog(t, flipped, 4<<10, 0); last != 0 || damage == nil {
			t.Fatalf("byte %d: last %d, damage %q", at, last, damage)
		}
	}
}

func TestMissingSegmentIsDamage(t *testing.T) {
	mem := vfs.NewMem()
	w := newWriter(t, mem, 4<<10, 1000)
	w.commit(t, 20)
	must(t, w.Prepare())
	for _, s := range w.live {
		holed := mem.Clone()
		must(t, holed.Remove(segmentName(s.number)))
		if _, last, damage := recoverLog(t, holed, 4<<10, 0); last != s.after || damage == nil {
			t.Errorf("without segment %d: last %d, want %d; damage %q", s.number, last, s.after, damage)
		}
	}
}

func TestFailedSyncIsFinalAndItsPagesAreNotTrusted(t *testing.T) {
	mem := vfs.NewMem()
	w := newWriter(t, mem, 16<<10, 1000)
	w.commit(t, 1)
	must(t, w.write())
	mem.FailNextSync()
	for i, err := range []error{w.Sync(), w.Sync(), w.write(), w.Prepare(), w.Release(1), w.Close()} {
		if !errors.Is(err, vfs.ErrSyncFailed) {
			t.Errorf("call %d: %v", i, err)
		}
	}
	for range 2 {
		if _, last, damage := recoverLog(t, mem, 16<<10, 0); last != 1 || damage != nil {
			t.Errorf("last %d, damage %q", last, damage)
		}
		mem.Crash(rand.New(rand.NewPCG(1, 1)))
	}
}

func TestFullDiskIsRetryable(t *testing.T) {
	mem := vfs.NewMem()
	w := newWriter(t, mem, 4<<10, 1000)
	mem.SetCapacity(20 << 10)
	var err error
	for ; err == nil; err = w.write() {
		must(t, w.Sync())
	}
	if !errors.Is(err, vfs.ErrFull) {
		t.Fatal(err)
	}
	mem.SetCapacity(0)
	w.commit(t, 1)
	if _, last, damage := recoverLog(t, mem, 4<<10, 0); last != w.index || damage != nil {
		t.Errorf("last %d, want %d; damage %q", last, w.index, damage)
	}
}

func TestGapIsRefused(t *testing.T) {
	w := newWriter(t, vfs.NewMem(), 4<<10, 10)
	w.index++
	if err := w.write(); err == nil {
		t.Error("wrote entry 2 to an empty log")
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	mem := vfs.NewMem()
	newWriter(t, mem, 4<<10, 10)
	overwrite(t, mem, 1, 0, func(b []byte) { b[8]++; le.PutUint32(b[44:], checksum(b[:44])) }, headerBytes)
	if _, err := Inspect(mem, testOwner, 0); err == nil || !strings.Contains(err.Error(), "has format 4") {
		t.Errorf("got %v", err)
	}
}

// keepPrepared calls Prepare from another goroutine after each nudge.
func keepPrepared(t testing.TB, l *Log) (nudge, stop func()) {
	nudges, done := make(chan struct{}, 1), make(chan struct{})
	go func() {
		defer close(done)
		for range nudges {
			if err := l.Prepare(); err != nil {
				t.Error(err)
			}
		}
	}()
	nudge = func() {
		select {
		case nudges <- struct{}{}:
		default:
		}
	}
	return nudge, func() { close(nudges); <-done }
}

func TestPrepareRunsBesideTheWriterOnARealDisk(t *testing.T) {
	fs := realFolder(t)
	w := newWriter(t, fs, 64<<10, 5000)
	nudge, stop := keepPrepared(t, w.Log)
	for i := range uint64(300) {
		w.commit(t, 1)
		must(t, w.Release(i/50*50))
		nudge()
	}
	stop()
	must(t, w.Close())
	l, last, damage := recoverLog(t, fs, 64<<10, 250)
	if must(t, l.Close()); last != 300 || damage != nil {
		t.Errorf("last %d, damage %q", last, damage)
	}
}

func TestSparesAreRoomAndYieldToOtherFiles(t *testing.T) {
	const segmentBytes, capacity = 32 << 10, 1 << 20
	mem := vfs.NewMem()
	mem.SetCapacity(capacity)
	w := newWriter(t, mem, segmentBytes, 1000)
	for range 600 {
		must(t, w.Prepare())
		w.commit(t, 1)
	}
	must(t, w.Release(w.index))
	must(t, w.Prepare())
	free := mem.Free()
	if room := w.Room(); free > capacity/2 || room < capacity-4*segmentBytes {
		t.Fatalf("%d bytes are free, and the room is %d", free, room)
	}
	if w.Yield(segmentBytes); mem.Free() != free {
		t.Error("spares were given up with room to spare")
	}
	if w.Yield(capacity / 2); mem.Free() < capacity/2 {
		t.Errorf("only %d bytes are free after yielding", mem.Free())
	}
}

func TestAShortenedSegmentIsDamage(t *testing.T) {
	for name, entryBytes := range map[string]int{"as allocated": 300, "stretched": 3000} {
		mem := vfs.NewMem()
		w := newWriter(t, mem, 4<<10, entryBytes)
		must(t, errors.Join(w.write(), w.write(), w.write(), w.Close()))
		for size := range w.active.end {
			short := mem.Clone()
			file, _ := short.Open(segmentName(w.active.number))
			must(t, file.Truncate(size))
			if _, last, damage := recoverLog(t, short, 4<<10, 0); damage == nil {
				t.Fatalf("%s, cut to %d bytes: %d entries of 3, and no damage", name, size, last)
			}
		}
	}
}

func TestTheFirstFormatIsRead(t *testing.T) {
	mem := vfs.NewMem()
	newWriter(t, mem, 4<<10, 10).commit(t, 3)
	overwrite(t, mem, 1, 0, func(b []byte) {
		le.PutUint32(b[8:], 1)
		le.PutUint64(b[12:], 1) // the number
		le.PutUint32(b[44:], checksum(b[:44]))
	}, headerBytes)
	for range 2 {
		if _, last, damage := recoverLog(t, mem, 4<<10, 0); last != 3 || damage != nil {
			t.Errorf("last %d, damage %q", last, damage)
		}
	}
}

// A copyOnWrite folder, as on btrfs, needs room even to write where space was allocated.
type copyOnWrite struct {
	vfs.FS
	room *int // in writes; negative for any number
}

type copyOnWriteFile struct {
	vfs.File
	room *int
}

func (c copyOnWrite) Create(name string) (vfs.File, error) {
	file, err := c.FS.Create(name)
	return copyOnWriteFile{file, c.room}, err
}

func (c copyOnWrite) Open(name string) (vfs.File, error) {
	file, err := c.FS.Open(name)
	return copyOnWriteFile{file, c.room}, err
}

func (f copyOnWriteFile) WriteAt(p []byte, at int64) (int, error) {
	if *f.room == 0 {
		n, _ := f.File.WriteAt(p[:len(p)/2/vfs.SectorBytes*vfs.SectorBytes], at)
		return n, vfs.ErrFull
	}
	*f.room--
	return f.File.WriteAt(p, at)
}

func TestAnOverwriteMayFindTheDiskFull(t *testing.T) {
	for writes := range 30 {
		mem, room := vfs.NewMem(), -1
		w := newWriter(t, copyOnWrite{mem, &room}, 4<<10, 1500)
		room = writes
		for range 10 {
			for _, call := range []func() error{w.write, w.write, w.Sync} {
				err := call()
				if errors.Is(err, vfs.ErrFull) {
					room = writes + 2
					err = call()
				}
				must(t, err)
			}
			crashed := mem.Clone()
			crashed.Crash(rand.New(rand.NewPCG(w.index, 0)))
			if _, last, damage := recoverLog(t, crashed, 4<<10, 0); last != w.index || damage != nil {
				t.Fatalf("full after %d writes: last %d, want %d; damage %q", writes, last, w.index, damage)
			}
		}
	}
}

// However the start that found it ends, the loss is reported until a durable opening has recorded it.
func TestALostEndStaysDamageUntilItIsRecorded(t *testing.T) {
	for _, lost := range []string{segmentPrefix, pointerPrefix} {
		for crashAt, crashed := 1, true; crashed; crashAt++ {
			mem := vfs.NewMem()
			w := newWriter(t, mem, 4<<10, 1000)
			must(t, w.Write([]Record{{State: &State{NoKnownLoss: true}}}))
			w.commit(t, 10)
			must(t, w.Close())
			names, _ := mem.List()
			must(t, errors.Join(mem.Remove(vfs.NumberedName(lost, slices.Max(vfs.Numbers(names, lost)))), mem.SyncDir()))

			start := func() (r *Recovery, seen *Log) {
				r, err := Inspect(mem, testOwner, 4<<10)
				must(t, err)
				seen = &Log{}
				must(t, r.Replay(0, func(record Record) error { seen.track(record); return nil }))
				return r, seen
			}
			r, seen := start()
			mem.CrashAt(crashAt)
			_, _ = r.Resume(Resumption{Last: seen.last})
			crashed = mem.Crashed()
			mem.Crash(rand.New(rand.NewPCG(uint64(crashAt), 0)))
			if again, seen := start(); r.Damage == nil || again.Damage == nil && seen.state.NoKnownLoss {
				t.Errorf("without the last %s, and a crash at step %d: damage %q, and then %q", lost, crashAt, r.Damage, again.Damage)
			}
		}
	}
}

func TestAnOlderLogNeedsNoPointer(t *testing.T) {
	mem := vfs.NewMem()
	newWriter(t, mem, 4<<10, 10).commit(t, 3)
	overwrite(t, mem, 1, 0, func(b []byte) { b[8] = pointerFormat - 1; le.PutUint32(b[44:], checksum(b[:44])) }, headerBytes)
	must(t, mem.Remove(vfs.NumberedName(pointerPrefix, 1)))
	for range 2 {
		if _, last, damage := recoverLog(t, mem, 4<<10, 0); last != 3 || damage != nil {
			t.Errorf("last %d, damage %q", last, damage)
		}
	}
}
