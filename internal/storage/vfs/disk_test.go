package vfs

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func create(t *testing.T, folder FS, name, text string) File {
	t.Helper()
	f, err := folder.Create(name)
	must(t, err)
	_, err = f.WriteAt([]byte(text), 0)
	must(t, err, f.Sync(), folder.SyncDir())
	return f
}

func contents(t *testing.T, folder FS, name string) string {
	t.Helper()
	f, err := folder.Open(name)
	must(t, err)
	defer f.Close()
	b, err := io.ReadAll(io.NewSectionReader(f, 0, 1<<20))
	must(t, err)
	return string(b)
}

func seeded(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func TestMemBehavesLikeOS(t *testing.T) {
	folder, err := OS(filepath.Join(t.TempDir(), "new", "folder"))
	must(t, err)
	for _, folder := range []FS{folder, NewMem()} {
		a, b := create(t, folder, "a", "hello"), create(t, folder, "b", "old")
		must(t, a.Truncate(4), a.Allocate(6), a.DropCache(), folder.Rename("a", "b"), a.Close(), b.Close())
		if got := contents(t, folder, "b"); got != "hell\x00\x00" {
			t.Errorf("%T: contents %q", folder, got)
		}
		if names, _ := folder.List(); !slices.Equal(names, []string{"b"}) {
			t.Errorf("%T: names %q", folder, names)
		}
		must(t, folder.Remove("b"))
		if _, err := folder.Open("b"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%T: opening a removed file: %v", folder, err)
		}
		must(t, folder.Close())
	}
}

func TestFolderIsLockedUntilClosed(t *testing.T) {
	dir := t.TempDir()
	first, err := OS(dir)
	must(t, err)
	if _, err := OS(dir); !errors.Is(err, ErrLocked) {
		t.Fatalf("second open: %v", err)
	}
	must(t, first.Close())
	second, err := OS(dir)
	must(t, err, second.Close())
}

func TestCrashKeepsAnySubsetOfUnsyncedWork(t *testing.T) {
	mem := NewMem()
	f := create(t, mem, "a", string(bytes.Repeat([]byte("o"), 2*SectorBytes)))
	f.WriteAt(bytes.Repeat([]byte("n"), 2*SectorBytes), 0)
	must(t, mem.Rename("a", "b"))
	outcomes := map[string]bool{}
	for seed := range uint64(300) {
		outcome := func() string {
			c := mem.Clone()
			c.Crash(seeded(seed))
			names, _ := c.List()
			return names[0] + string(slices.Compact([]byte(contents(t, c, names[0]))))
		}
		first := outcome()
		if outcomes[first] = true; outcome() != first {
			t.Fatalf("seed %d is not repeatable", seed)
		}
	}
	if len(outcomes) != 8 { // two names, and two states of each sector
		t.Errorf("outcomes: %v", outcomes)
	}
}

func TestFailedWritesAreReadableButNeverDurable(t *testing.T) {
	mem := NewMem()
	f := create(t, mem, "a", "old")
	f.WriteAt([]byte("new"), 0)
	mem.FailNextSync()
	if f.Sync() == nil || f.Sync() != nil || contents(t, mem, "a") != "new" {
		t.Fatal("the failure should be reported once, and leave the cache as it was")
	}
	crashed := mem.Clone()
	crashed.Crash(seeded(1))
	must(t, f.DropCache())
	if contents(t, mem, "a") != "old" || contents(t, crashed, "a") != "old" {
		t.Error("a failed write reached the disk")
	}
}

func TestPlannedFaults(t *testing.T) {
	mem := NewMem()
	f := create(t, mem, "a", "12345")
	mem.SetCapacity(8)
	if err := f.Allocate(9); !errors.Is(err, ErrFull) {
		t.Errorf("beyond capacity: %v", err)
	}
	mem.CrashAt(2)
	if f.Sync() != nil || f.Sync() != ErrCrashed || mem.SyncDir() != ErrCrashed {
		t.Error("the crash should begin at the second operation")
	}
	mem.Kill()
	if mem.SyncDir() != nil || f.Sync() == nil {
		t.Error("the folder should outlive a kill, and open files should not")
	}
	if mem.FlipBit(seeded(1)) != "a" || contents(t, mem, "a") == "12345" {
		t.Error("no bit was flipped")
	}
}

func TestShrinkFreesAFileInSteps(t *testing.T) {
	mem := NewMem()
	file, err := mem.Create("old")
	if err != nil || file.Allocate(2*shrinkBytes+1) != nil {
		t.Fatal(err)
	}
	for _, want := range []int64{shrinkBytes + 1, 1, 0} {
		if left, err := Shrink(mem, "old"); err != nil || left != want || mem.Used() != want {
			t.Fatalf("%d bytes left and %d used, want %d; error %v", left, mem.Used(), want, err)
		}
	}
	if names, _ := mem.List(); len(names) > 0 {
		t.Errorf("%q remain", names)
	}
}
