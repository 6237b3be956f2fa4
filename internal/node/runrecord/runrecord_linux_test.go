package runrecord

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func inMemory(t testing.TB) string {
	dir, err := os.MkdirTemp(DefaultDir, "runrecord-test-")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	return dir
}

// run is one process, which must find one record, and leaves another. It returns the file's path.
func run(t *testing.T, dir string, owner Owner, want, leave string) string {
	t.Helper()
	f, found, err := Open(dir, owner)
	must(t, err)
	if string(found) != want {
		t.Errorf("%+v found %q, want %q", owner, found, want)
	}
	must(t, f.Keep([]byte(leave)))
	must(t, f.Close())
	return f.file.Name()
}

func TestEachOwnerFindsItsOwnLastRecord(t *testing.T) {
	dir := inMemory(t)
	owners := map[string]Owner{"first": {1, 1, "/a"}, "cluster": {2, 1, "/a"}, "member": {1, 2, "/a"}, "folder": {1, 1, "/a b"}}
	for name, owner := range owners {
		run(t, dir, owner, "", "a long one of "+name)
	}
	for name, owner := range owners {
		run(t, dir, owner, "a long one of "+name, name)
		run(t, dir, owner, name, name)
	}
	Forget(dir, "/a b")
	run(t, dir, owners["folder"], "", "")
	run(t, dir, owners["first"], "first", "")
}

func TestARecordInUseIsNotShared(t *testing.T) {
	dir, owner := inMemory(t), Owner{1, 1, "/a"}
	f, _, err := Open(dir, owner)
	must(t, err)
	defer f.Close()
	must(t, f.Keep([]byte("mine")))
	if run(t, dir, owner, "", "the twin's") == f.file.Name() {
		t.Error("two processes wrote one file")
	}
}

func TestADoubtfulFileIsNeitherBelievedNorInTheWay(t *testing.T) {
	spoilers := map[string]func(path string) error{
		"writable by others": func(path string) error { return os.Chmod(path, 0o666) },
		"cut short":          func(path string) error { return os.Truncate(path, 17) },
		"a link": func(path string) error {
			target := filepath.Join(filepath.Dir(path), "target")
			return errors.Join(os.Rename(path, target), os.Symlink(target, path))
		},
		"a pipe": func(path string) error { return errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)) },
		"another member's": func(path string) error {
			return os.Rename(run(t, filepath.Dir(path), Owner{1, 2, "/a"}, "", "theirs"), path)
		},
	}
	if os.Geteuid() == 0 {
		spoilers["another user's"] = func(path string) error { return os.Chown(path, 12345, 12345) }
	}
	for name, spoil := range spoilers {
		t.Run(name, func(t *testing.T) {
			dir, owner := inMemory(t), Owner{1, 1, "/a"}
			must(t, spoil(run(t, dir, owner, "", "doubtful")))
			run(t, dir, owner, "", "sound")
			run(t, dir, owner, "sound", "")
		})
	}
}

func TestOnlyAbandonedRecordsAreRemoved(t *testing.T) {
	dir, longAgo := inMemory(t), time.Now().Add(-2*abandonedAfter)
	stopped, recent := Owner{1, 1, t.TempDir()}, Owner{1, 2, "/no/such/folder"}
	abandoned := run(t, dir, Owner{1, 3, "/no/such/folder"}, "", "abandoned")
	must(t, os.Chtimes(run(t, dir, stopped, "", "stopped"), longAgo, longAgo))
	must(t, os.Chtimes(abandoned, longAgo, longAgo))
	run(t, dir, recent, "", "recent")
	if _, err := os.Stat(abandoned); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the abandoned record: %v", err)
	}
	run(t, dir, stopped, "stopped", "")
	run(t, dir, recent, "recent", "")
}

func TestAFolderThatIsNotInMemoryIsRefused(t *testing.T) {
	if err := checkInMemory("/proc"); err == nil || !strings.Contains(err.Error(), "not in memory") {
		t.Error(err)
	}
}

func BenchmarkKeep(b *testing.B) {
	f, _, err := Open(inMemory(b), Owner{1, 1, "/var/lib/steadyhand"})
	must(b, err)
	defer f.Close()
	record := make([]byte, 150)
	for b.Loop() {
		if err := f.Keep(record); err != nil {
			b.Fatal(err)
		}
	}
}
