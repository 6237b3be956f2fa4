package datadir

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

var small = Options{SegmentBytes: 4 << 10, RetainedLogBytes: 1500}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, fs vfs.FS) (*Storage, Recovered) {
	t.Helper()
	m := &machine{}
	s, got, err := Open(fs, self, small, m)
	must(t, err)
	_, err = viewOf(got, m, small.RetainedLogBytes)
	must(t, err)
	return s, got
}

func reopen(t *testing.T, fs vfs.FS) Recovered {
	t.Helper()
	s, got := open(t, fs)
	must(t, s.Close())
	return got
}

var filled = wal.State{Term: 2, Vote: 7, Commit: 28, NoKnownLoss: true}

// fill writes 30 entries of term 1, each committed two entries later, and a checkpoint of those terms.
func fill(t *testing.T, fs vfs.FS, terms []uint64) {
	t.Helper()
	s, _ := open(t, fs)
	for i := uint64(1); i <= 30; i++ {
		state := wal.State{Term: 1, Commit: max(i, 2) - 2, NoKnownLoss: true}
		must(t, s.Log.Write([]wal.Record{{Entries: []*raftpb.Entry{entryAt(i, 1)}, State: &state}}), s.Log.Sync(), s.Log.Prepare())
	}
	must(t, s.Log.Write([]wal.Record{{State: &filled}}))
	if n := len(terms); n > 0 {
		c := s.Checkpoints
		must(t, c.Begin(true), c.Append(chunkOf(terms, 0, n)), c.Commit(checkpoint.Meta{Index: uint64(n), Term: terms[n-1]}))
	}
	must(t, s.Close())
}

func ones(n int) []uint64 { return slices.Repeat([]uint64{1}, n) }

func put(fs vfs.FS, name string, b []byte) {
	file, _ := fs.Create(name)
	file.WriteAt(b, 0)
}

func TestCheckpointAgainstLogOnARealDisk(t *testing.T) {
	for name, c := range map[string]struct {
		checkpoint []uint64
		want       wal.State
		last       int
	}{
		"none":          {nil, filled, 30},
		"behind":        {ones(10), filled, 30},
		"beyond commit": {ones(29), wal.State{Term: 2, Vote: 7, Commit: 29, NoKnownLoss: true}, 30},
		"ahead":         {ones(35), wal.State{Term: 2, Vote: 7, Commit: 35, NoKnownLoss: true}, 35},
		"disagreeing":   {append(ones(28), 3), wal.State{Term: 3, Commit: 29, NoKnownLoss: true}, 29},
	} {
		fs, err := vfs.OS(t.TempDir())
		must(t, err)
		fill(t, fs, c.checkpoint)
		for range 2 {
			got := reopen(t, fs)
			if last := int(got.Base.Index) + len(got.Entries); got.State != c.want || last != c.last || got.Damage != nil {
				t.Errorf("%s: state %+v, last %d, damage %q", name, got.State, last, got.Damage)
			}
		}
		must(t, fs.Close())
	}
}

func TestTailAndLogBytes(t *testing.T) {
	mem := vfs.NewMem()
	fill(t, mem, ones(10))
	var logBytes, tailBytes int64
	wantBase := uint64(28)
	for i := uint64(30); i > 10; i-- {
		logBytes += wal.EntryBytes(entryAt(i, 1))
		if i <= 28 {
			if tailBytes += wal.EntryBytes(entryAt(i, 1)); tailBytes <= int64(small.RetainedLogBytes) {
				wantBase = i - 1
			}
		}
	}
	if got := reopen(t, mem); got.Base.Index != wantBase || got.LogBytes != logBytes {
		t.Errorf("base %d, want %d; log bytes %d, want %d", got.Base.Index, wantBase, got.LogBytes, logBytes)
	}
}

func TestOtherFoldersAreRefusedAndLeftAlone(t *testing.T) {
	for want, c := range map[string]struct {
		id     Identity
		change func(vfs.FS)
	}{
		"another cluster": {Identity{ClusterID: 9, MemberID: self.MemberID, Name: "a"}, func(vfs.FS) {}},
		"another replica": {Identity{ClusterID: self.ClusterID, MemberID: 9, Name: "b"}, func(vfs.FS) {}},
		"replica a1 of":   {Identity{ClusterID: self.ClusterID, MemberID: 9, Name: "b"}, func(fs vfs.FS) { put(fs, identityName, nil) }},
		"etcd":            {self, func(fs vfs.FS) { put(fs, "member", nil) }},
		"format 99":       {self, func(fs vfs.FS) { put(fs, identityName, encodeLabel(label{99, self})) }},
		"restore":         {self, func(fs vfs.FS) { put(fs, foundingName, nil) }},
	} {
		mem := vfs.NewMem()
		fill(t, mem, ones(10))
		c.change(mem)
		before, _ := mem.List()
		_, _, err := Open(mem, c.id, small, &machine{})
		if after, _ := mem.List(); err == nil || !strings.Contains(err.Error(), want) || !slices.Equal(before, after) {
			t.Errorf("%s: error %v, files %q", want, err, after)
		}
	}
}

func TestAnOlderFolderIsReadAndMarked(t *testing.T) {
	for _, byLog := range []bool{true, false} {
		mem := vfs.NewMem()
		fill(t, mem, ones(10))
		put(mem, identityName, encodeLabel(label{1, self}))
		if got := reopen(t, mem); got.State != filled || got.Damage != nil {
			t.Errorf("recovered %+v, with damage %q", got.State, got.Damage)
		}
		if state, err := checkIdentity(mem, self); state != labelOld {
			t.Errorf("before any write, the label is in state %d: %v", state, err)
		}
		if _, err := repair(mem, byLog); err != nil {
			t.Fatal(err)
		}
		if state, err := checkIdentity(mem, self); state != labelIntact {
			t.Errorf("written by the log: %t; the label is in state %d: %v", byLog, state, err)
		}
	}
}

// repair opens a folder, and writes to its log or begins a checkpoint.
func repair(fs vfs.FS, byLog bool) (Recovered, error) {
	s, got, err := Open(fs, self, small, &machine{})
	if err != nil {
		return got, err
	}
	if byLog {
		err = s.Log.Write([]wal.Record{{}})
	} else {
		err = s.Checkpoints.Begin(true)
	}
	return got, errors.Join(err, s.Close())
}

// TestDamageSurvivesACrashInRecovery stops the repair at each operation in turn.
func TestDamageSurvivesACrashInRecovery(t *testing.T) {
	spoil := func(name string, at int64) func(vfs.FS) {
		return func(fs vfs.FS) {
			file, _ := fs.Open(name)
			file.WriteAt([]byte("rot"), at)
			file.Sync()
		}
	}
	for name, c := range map[string]struct {
		change func(vfs.FS)
		aside  string
		short  bool
	}{
		"identity":       {spoil(identityName, 20), identityName, false},
		"no identity":    {func(fs vfs.FS) { fs.Remove(identityName) }, identityName, false},
		"checkpoint":     {spoil("checkpoint-000000000001", 20), "damaged-checkpoint", false},
		"segment":        {spoil("log-000000000002", 600), "damaged-log", true},
		"segment header": {spoil("log-000000000002", 0), "damaged-log", true},
		"no segment":     {func(fs vfs.FS) { fs.Remove("log-000000000002") }, identityName, true},
	} {
		spoilt := vfs.NewMem()
		put(spoilt, "lost+found", nil)
		fill(t, spoilt, ones(5))
		c.change(spoilt)
		must(t, spoilt.SyncDir())
		for seed := range uint64(200) {
			mem := spoilt.Clone()
			mem.CrashAt(1 + int(seed%50))
			if got, err := repair(mem, seed < 100); err == nil {
				if names, _ := mem.List(); got.Damage == nil || !slices.Contains(names, c.aside) {
					t.Fatalf("%s: damage %q, files %q", name, got.Damage, names)
				}
			}
			mem.Crash(rand.New(rand.NewPCG(seed, 0)))
			got := reopen(t, mem).State
			if got.NoKnownLoss || got.Term != filled.Term || got.Vote != filled.Vote || got.Commit < 5 || (got.Commit < filled.Commit) != c.short {
				t.Fatalf("%s, seed %d: state %+v", name, seed, got)
			}
			_, err := repair(mem, seed%2 == 0)
			must(t, err)
			if again := reopen(t, mem); again.State != got || again.Damage != nil {
				t.Fatalf("%s, seed %d: then state %+v, damage %q", name, seed, again.State, again.Damage)
			}
		}
	}
}

func TestUnimportableCheckpointIsDamage(t *testing.T) {
	mem := vfs.NewMem()
	fill(t, mem, ones(10))
	_, got, err := Open(mem, self, small, &machine{refuses: true})
	if err != nil || got.Damage == nil || got.State.NoKnownLoss || got.State.Commit != filled.Commit {
		t.Errorf("error %v, state %+v, damage %q", err, got.State, got.Damage)
	}
}

func TestMissingLogIsDamage(t *testing.T) {
	mem := vfs.NewMem()
	fill(t, mem, ones(10))
	names, _ := mem.List()
	for _, n := range vfs.Numbers(names, "log-") {
		must(t, mem.Remove(vfs.NumberedName("log-", n)))
	}
	if got := reopen(t, mem); got.Damage == nil || got.State != (wal.State{Term: 1, Commit: 10}) {
		t.Errorf("state %+v, damage %q", got.State, got.Damage)
	}
}

func TestOpensAgainAndAgainOnAFullDisk(t *testing.T) {
	mem := vfs.NewMem()
	fill(t, mem, ones(10))
	mem.SetCapacity(mem.Used())
	for range 5 {
		if got := reopen(t, mem); got.State != filled {
			t.Fatalf("state %+v", got.State)
		}
	}
}

func FuzzIdentity(f *testing.F) {
	f.Add(encodeLabel(label{version.Folder, self}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if l, copies := decodeLabel(b); copies > 0 {
			if again, copies := decodeLabel(encodeLabel(l)); again != l || copies != 2 {
				t.Errorf("%+v became %+v", l, again)
			}
		}
	})
}

func TestCommitDoesNotCoverLaterEntries(t *testing.T) {
	mem := vfs.NewMem()
	s, _ := open(t, mem)
	must(t, s.Log.Write([]wal.Record{{Entries: []*raftpb.Entry{entryAt(1, 1)}, State: &wal.State{Term: 1, Commit: 100}}}))
	for i := uint64(2); i <= 30; i++ { // several segments, each of which repeats the state
		must(t, s.Log.Write([]wal.Record{{Entries: []*raftpb.Entry{entryAt(i, 1)}}}), s.Log.Sync())
	}
	if got := reopen(t, mem); got.State.Commit != 1 {
		t.Errorf("commit %d", got.State.Commit)
	}
}

func TestResetBelowWhatWasAppliedStartsOver(t *testing.T) {
	mem := vfs.NewMem()
	fill(t, mem, ones(10))
	s, _ := open(t, mem)
	must(t, s.Log.Write([]wal.Record{{Reset: &wal.Position{Index: 10, Term: 1}}}), s.Close())
	if got := reopen(t, mem); got.State.Commit != 10 || len(got.Entries) != 0 || got.Damage != nil {
		t.Errorf("commit %d, %d entries, damage %q", got.State.Commit, len(got.Entries), got.Damage)
	}
}

func contents(t *testing.T, fs vfs.FS) map[string]string {
	t.Helper()
	files := map[string]string{}
	names, _ := fs.List()
	for _, name := range names {
		file, err := fs.Open(name)
		must(t, err)
		b, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
		must(t, err)
		files[name] = string(b)
	}
	return files
}

func TestAFileThatIsPutBackAfterAStartLosesNothing(t *testing.T) {
	sound := vfs.NewMem()
	fill(t, sound, ones(5))
	s, _ := open(t, sound)
	c := s.Checkpoints
	must(t, c.Begin(false), c.Append(chunkOf(ones(15), 5, 15)), c.Commit(checkpoint.Meta{Index: 15, Term: 1}))
	must(t, s.Log.Release(15), s.Log.Prepare(), s.Close())
	damaged := 0
	for name, good := range contents(t, sound) {
		for _, spoil := range []func(vfs.FS){
			func(fs vfs.FS) { fs.Remove(name) },
			func(fs vfs.FS) { put(fs, name, []byte("rot"+good[min(3, len(good)):])) },
		} {
			mem := sound.Clone()
			spoil(mem)
			before := contents(t, mem)
			s, got := open(t, mem)
			s.Log.Yield(0)
			if must(t, s.Log.Prepare(), s.Log.Sync(), s.Close()); got.Damage == nil {
				continue // a spare, or a segment that holds nothing
			}
			if damaged++; !maps.Equal(before, contents(t, mem)) {
				t.Errorf("%s: the start altered the folder", name)
			}
			put(mem, name, []byte(good))
			if got := reopen(t, mem); got.State != filled || got.Damage != nil {
				t.Errorf("%s: state %+v, damage %q", name, got.State, got.Damage)
			}
		}
	}
	if damaged < 8 {
		t.Errorf("only %d cases were damage", damaged)
	}
}

// A badSector folder cannot read one byte of one file, under whatever name, until that file is removed or cut short of it.
type badSector struct {
	vfs.FS
	name *string
	at   int64
}

type badSectorFile struct {
	vfs.File
	folder badSector
}

func (b badSector) Open(name string) (vfs.File, error) {
	file, err := b.FS.Open(name)
	if err == nil && name == *b.name {
		file = badSectorFile{file, b}
	}
	return file, err
}

func (b badSector) Rename(from, to string) error {
	if to == *b.name {
		*b.name = ""
	} else if from == *b.name {
		*b.name = to
	}
	return b.FS.Rename(from, to)
}

func (b badSector) Remove(name string) error { return b.Rename(name, "") }

func (f badSectorFile) ReadAt(p []byte, at int64) (int, error) {
	if size, _ := f.Size(); at <= f.folder.at && f.folder.at < min(at+int64(len(p)), size) {
		return 0, &os.PathError{Op: "read", Path: *f.folder.name, Err: syscall.EIO}
	}
	return f.File.ReadAt(p, at)
}

func (f badSectorFile) Truncate(size int64) error {
	if size <= f.folder.at {
		*f.folder.name = ""
	}
	return f.File.Truncate(size)
}

func TestAnUnreadableSectorIsDamage(t *testing.T) {
	sound := vfs.NewMem()
	fill(t, sound, ones(5))
	for name, content := range contents(t, sound) {
		for at := 0; at < len(content); at += 512 {
			bad := name
			fs := badSector{sound.Clone(), &bad, int64(at)}
			s, got := open(t, fs)
			must(t, s.Close())
			if got.Damage == nil && got.State != filled {
				t.Fatalf("%s at %d: state %+v, and no damage", name, at, got.State)
			}
			_, err := repair(fs, true)
			must(t, err)
			if again := reopen(t, fs); again.Damage != nil || got.Damage != nil && wal.Owns(bad) {
				t.Fatalf("%s at %d: after the repair the sector is in %q, with damage %q", name, at, bad, again.Damage)
			}
		}
	}
}

func TestDamagedFilesGiveWayOnASmallDisk(t *testing.T) {
	const bytes = 5 << 20
	for name, c := range map[string]struct {
		free          int64
		damaged, kept bool
	}{
		"ample room":      {free: 4 * bytes, kept: true},
		"short of room":   {free: bytes},
		"awaiting repair": {free: bytes, damaged: true, kept: true},
	} {
		mem := vfs.NewMem()
		fill(t, mem, ones(5))
		put(mem, "damaged-checkpoint", make([]byte, bytes))
		put(mem, "damaged-log", make([]byte, 100))
		if c.damaged {
			must(t, mem.Remove(identityName))
		}
		mem.SetCapacity(mem.Used() + c.free)
		s, _, err := Open(mem, self, small, &machine{})
		must(t, err)
		capacity := s.Capacity()
		names, _ := mem.List()
		if slices.Contains(names, "damaged-checkpoint") != c.kept || slices.Contains(names, "damaged-log") != c.kept || !c.kept && capacity < bytes*3/2 {
			t.Errorf("%s: the capacity is %d, with files %q", name, capacity, names)
		}
		must(t, s.Close())
	}
}

// What is left is a log that once was whole, and a cluster of one has nobody to tell it otherwise.
func TestLosingTheNewestSegmentsIsDamage(t *testing.T) {
	for _, alsoLost := range []string{"", "newest-log-"} {
		for kept := 1; ; kept++ {
			mem := vfs.NewMem()
			fill(t, mem, ones(5))
			names, _ := mem.List()
			segments := vfs.Numbers(names, "log-")
			if kept == len(segments) {
				break
			}
			for _, n := range segments[kept:] {
				must(t, mem.Remove(vfs.NumberedName("log-", n)))
			}
			for _, n := range vfs.Numbers(names, alsoLost) {
				must(t, mem.Remove(vfs.NumberedName(alsoLost, n)))
			}
			if got := reopen(t, mem); got.State.NoKnownLoss || len(got.Damage) == 0 {
				t.Errorf("with %d of %d segments and without %q, the folder passes for whole with %d of %d committed entries",
					kept, len(segments), alsoLost, got.State.Commit, filled.Commit)
			}
		}
	}
}
