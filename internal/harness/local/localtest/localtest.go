// Package localtest starts real clusters for tests, from a binary built once for each test
// process, with the race detector if the tests have it.
package localtest

import (
	"context"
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

var (
	current  = sync.OnceValues(func() (string, error) { return build("") })
	previous = sync.OnceValues(func() (string, error) { return build("previous") })
)

func build(tag string) (string, error) {
	binary := filepath.Join(buildDir, tag, "steadyhand")
	cmd := exec.Command("go", "build", fmt.Sprintf("-race=%t", racing()), "-tags", tag, "-o", binary, "./cmd/steadyhand")
	// Build in the main module, even for another module's tests, to get its own dependencies.
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/quarrystone/steadyhand").Output()
	if err != nil {
		return "", fmt.Errorf("finding the main module: %w", err)
	}
	cmd.Dir = strings.TrimSpace(string(root))
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building steadyhand: %w\n%s", err, out)
	}
	return binary, nil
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

func built(t testing.TB, build func() (string, error)) string {
	t.Helper()
	if buildDir == "" {
		t.Fatal("this package's TestMain must call localtest.Main")
	}
	binary, err := build()
	if err != nil {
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
	// Unless a test names a folder, its replicas keep no record, so that each restart is like a reboot.
	cfg.Flags = append([]string{"--runtime-dir="}, cfg.Flags...)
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
