// Package localtest starts real clusters for tests, from a binary built once for each test
// process, with the race detector if the tests have it.
package localtest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local"
)

const startTimeout = time.Minute

// buildDir is set by Main.
var buildDir string

// Main runs a package's tests and removes the binary afterwards. A package that uses Binary or
// Start needs
//
//	func TestMain(m *testing.M) { localtest.Main(m) }
func Main(m *testing.M) {
	var err error
	if buildDir, err = os.MkdirTemp("", "steadyhand-test-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(buildDir)
	// Or every run of a program with the race detector would end with a second's sleep.
	os.Setenv("GORACE", os.Getenv("GORACE")+" atexit_sleep_ms=0")
	m.Run()
}

// LastRelease is the commit from which an upgrade must roll, and to which it must roll back.
const LastRelease = "6af32f7c"

// outdatedRelease is the one before LastRelease. An upgrade from it needs a full stop.
const outdatedRelease = "dd9a6d4a"

// A Program is one of the builds of steadyhand that tests run.
type Program string

const (
	Current  Program = "current"  // the working tree, with assertions
	Previous Program = "previous" // the same, without the newest cluster version
	Released Program = "released" // LastRelease
	Outdated Program = "outdated" // the release before that
)

// PrebuiltVariable is the environment variable that may name a folder which Build has filled. Test
// processes then share its programs, and build only those that it lacks. scripts/test sets it.
const PrebuiltVariable = "STEADYHAND_TEST_PROGRAMS"

var (
	current  = sync.OnceValues(Current.obtain)
	previous = sync.OnceValues(Previous.obtain)
	released = sync.OnceValues(Released.obtain)
	outdated = sync.OnceValues(Outdated.obtain)
)

// obtain returns the program's path. It has the race detector if this process does, since beside
// peers without the detector, a replica with it would be judged slow.
func (p Program) obtain() (string, error) {
	if shared := os.Getenv(PrebuiltVariable); shared != "" {
		path := p.path(shared, racing())
		if _, err := os.Stat(path); err == nil {
			return path, nil
		}
	}
	return p.path(buildDir, racing()), p.Build(buildDir, racing())
}

func (p Program) path(dir string, race bool) string {
	return filepath.Join(dir, fmt.Sprintf("%s-race-%t", p, race), "steadyhand")
}

// Build compiles the program to its own place under dir, which must be an absolute path.
func (p Program) Build(dir string, race bool) error {
	source, err := mainModule()
	if err != nil {
		return err
	}
	binary, option := p.path(dir, race), "-tags=assertions"
	switch p {
	case Previous:
		option = "-tags=assertions,previous"
	case Released, Outdated:
		repository, commit := source, map[Program]string{Released: LastRelease, Outdated: outdatedRelease}[p]
		// The folder is new each time, and -trimpath keeps its name out of the keys of Go's cache.
		source, option = filepath.Join(filepath.Dir(binary), "source"), "-trimpath"
		if err := exportRelease(repository, commit, source); err != nil {
			return err
		}
	}
	return run(source, "go", "build", fmt.Sprintf("-race=%t", race), option, "-o", binary, "./cmd/steadyhand")
}

// mainModule is where to build, even for another module's tests, to get the program's own dependencies.
func mainModule() (dir string, err error) {
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/quarrystone/steadyhand").Output()
	if err != nil {
		return "", fmt.Errorf("finding the main module: %w", err)
	}
	return strings.TrimSpace(string(out)), nil
}

// exportRelease writes the files of a commit to dir.
func exportRelease(repository, commit, dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	if err := run(repository, "git", "archive", "-o", dir+".tar", commit); err != nil {
		return fmt.Errorf("%w: %w", ErrNoHistory, err)
	}
	return run(dir, "tar", "-xf", dir+".tar")
}

// ErrNoHistory is why a release cannot be built in a copy of the source without that commit.
var ErrNoHistory = errors.New("earlier releases are built from the repository's history")

func run(dir, program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", cmd, err, out)
	}
	return nil
}

func racing() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// Binary returns the path of the steadyhand program.
func Binary(t testing.TB) string {
	t.Helper()
	return built(t, current)
}

// PreviousBinary returns the path of a program that is built without the newest cluster version.
func PreviousBinary(t testing.TB) string {
	t.Helper()
	return built(t, previous)
}

// ReleasedBinary returns the path of the program of LastRelease. It skips the test in a copy of the source without that commit.
func ReleasedBinary(t testing.TB) string {
	t.Helper()
	return built(t, released)
}

// OutdatedBinary is like ReleasedBinary, for the release before LastRelease.
func OutdatedBinary(t testing.TB) string {
	t.Helper()
	return built(t, outdated)
}

func built(t testing.TB, build func() (string, error)) string {
	t.Helper()
	if buildDir == "" {
		t.Fatal("this package's TestMain must call localtest.Main")
	}
	binary, err := build()
	if errors.Is(err, ErrNoHistory) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	return binary
}

// Start returns a cluster whose replicas are all serving, and stops it when the test ends.
// The test fails if a replica has crashed by then, as it does on a data race. A failed test
// shows the replicas' logs.
func Start(t testing.TB, replicas int, flags ...string) *local.Cluster {
	t.Helper()
	return Found(t, replicas, func(int) []string { return nil }, flags...)
}

// Found is like Start, but first runs the command, if any, that makes each replica's data folder.
func Found(t testing.TB, replicas int, command func(i int) []string, flags ...string) *local.Cluster {
	t.Helper()
	return StartWith(t, local.Config{
		Prepare: func(i int, identity []string) error {
			if args := command(i); args != nil {
				if out, err := exec.Command(Binary(t), slices.Concat(args, identity)...).CombinedOutput(); err != nil {
					return fmt.Errorf("%q: %w\n%s", args, err, out)
				}
			}
			return nil
		},
		Replicas: replicas,
		Flags:    flags,
	})
}

// StartWith is like Start, for any configuration. It supplies the binary, if that has none.
func StartWith(t testing.TB, cfg local.Config) *local.Cluster {
	t.Helper()
	if cfg.Binary == "" {
		cfg.Binary = Binary(t)
	}
	cfg.Env = append(cfg.Env, "GORACE=halt_on_error=1")
	c, err := local.Start(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := c.Crashed(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			for i := range c.Endpoints() {
				t.Logf("log of %s:\n%s", c.Name(i), c.Log(i))
			}
		}
		if err := c.Stop(); err != nil {
			t.Error(err)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	if err := c.WaitServing(ctx); err != nil {
		t.Fatal(err)
	}
	return c
}
