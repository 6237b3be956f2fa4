package etcdsuite

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

const suitePackage = "go.etcd.io/etcd/tests/v3/common"

// An outcome is how a case ended, in the words of "go test -json".
type outcome string

const (
	passed     outcome = "pass"
	failed     outcome = "fail"
	skipped    outcome = "skip"
	unfinished outcome = "unfinished" // its process crashed or timed out
)

// A result is what one case did. A case is a test or subtest that has no subtests.
type result struct {
	outcome outcome
	output  string
}

// A suite is etcd's test binary, ready to run.
type suite struct {
	binary string
	source string // where it must run, to find its certificates
	binDir string
	// isolate is the start of a command line that gives the rest a network of its own. The suite's
	// ports are fixed, so without it only one test can run at a time.
	isolate []string
}

func buildSuite(t *testing.T) *suite {
	t.Helper()
	s := &suite{
		binary:  filepath.Join(t.TempDir(), "common.test"),
		source:  output(t, "go", "list", "-f", "{{.Dir}}", suitePackage),
		binDir:  target.BinDir(t),
		isolate: networkIsolation(),
	}
	output(t, "go", "test", "-c", "-vet=off", "-tags", "e2e", "-o", s.binary, suitePackage)
	return s
}

// networkIsolation returns nil unless this process can make network namespaces, as root on Linux can.
func networkIsolation() []string {
	prefix := []string{"unshare", "--net", "sh", "-c", `ip link set lo up && exec "$@"`, "sh"}
	probe := exec.Command(prefix[0], slices.Concat(prefix[1:], []string{"true"})...)
	if probe.Run() != nil {
		return nil
	}
	return prefix
}

func output(t *testing.T, program string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Stderr = t.Output()
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s %q: %v", program, args, err)
	}
	return strings.TrimSpace(string(out))
}

// tests lists the suite's top-level tests.
func (s *suite) tests(t *testing.T) []string {
	t.Helper()
	return strings.Fields(output(t, s.binary, "-test.list", "^Test"))
}

// run runs one top-level test, and returns its cases by name. Each test has a process of its own,
// because one that times out leaves a goroutine behind, and the suite then skips all that follow.
func (s *suite) run(t *testing.T, test string) map[string]result {
	t.Helper()
	// The Go command chooses its toolchain by the module that it starts in, so a shell changes directory after it.
	args := slices.Concat(
		[]string{"tool", "test2json", "sh", "-c", `cd "$0" && exec "$@"`, s.source},
		s.isolate,
		[]string{s.binary, "-test.v=test2json", "-test.timeout=10m", "-test.run=^" + test + "$", "-bin-dir=" + s.binDir},
	)
	cmd := exec.CommandContext(t.Context(), "go", args...)
	cmd.Stderr = t.Output()
	cmd.Env = append(os.Environ(), "E2E_TEST_MINIMAL=false")
	events, exit := cmd.Output()
	cases, err := parseEvents(events)
	if err != nil {
		t.Fatal(err)
	}
	if exit != nil && count(cases, failed)+count(cases, unfinished) == 0 {
		t.Fatalf("no case failed, but the suite did: %v\n%s", exit, tail(string(events)))
	}
	return cases
}

// parseEvents reads the output of test2json. A test with subtests is no case, unless it came to
// grief by itself, which its subtests would not show.
func parseEvents(events []byte) (map[string]result, error) {
	all := map[string]result{}
	for decoder := json.NewDecoder(bytes.NewReader(events)); ; {
		var event struct{ Action, Test, Output string }
		err := decoder.Decode(&event)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, fmt.Errorf("reading the suite's events: %w", err)
		}
		if event.Test == "" {
			continue
		}
		r, started := all[event.Test]
		if !started {
			r.outcome = unfinished
		}
		r.output += event.Output
		if end := outcome(event.Action); end == passed || end == failed || end == skipped {
			r.outcome = end
		}
		all[event.Test] = r
	}

	cases := map[string]result{}
	for name, r := range all {
		below := map[string]result{}
		for other, o := range all {
			if strings.HasPrefix(other, name+"/") {
				below[other] = o
			}
		}
		unexplained := r.outcome == unfinished || r.outcome == failed && count(below, failed) == 0
		if len(below) == 0 || unexplained {
			cases[name] = r
		}
	}
	return cases, nil
}

func count(cases map[string]result, o outcome) (n int) {
	for _, r := range cases {
		if r.outcome == o {
			n++
		}
	}
	return n
}

// tail returns as much of the end of a case's output as is worth showing.
func tail(output string) string {
	const most = 8 << 10
	return output[max(0, len(output)-most):]
}
