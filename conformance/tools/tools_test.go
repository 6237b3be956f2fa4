// Package tools runs etcd's own command-line client, curl and clients in Python against real clusters.
package tools

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// patience is how long any one program may run. It only turns a hang into a failure.
const patience = time.Minute

// etcdctl is built from the version in go.mod, into Go's cache.
var etcdctl = sync.OnceValues(func() (string, error) {
	path, err := exec.Command("go", "tool", "-n", "go.etcd.io/etcd/etcdctl/v3").Output()
	return strings.TrimSpace(string(path)), err
})

// A tool is a program with its first arguments, pointed at a cluster.
type tool struct {
	t         *testing.T
	endpoints []string
	command   []string
	input     string
	logs      func() string // of the replicas, at the level debug; nil if the tool is never to be moved on
}

// newEtcdctl starts a cluster for one test, which runs beside the others.
func newEtcdctl(t *testing.T) tool {
	t.Parallel()
	path, err := etcdctl()
	if err != nil {
		t.Fatal("building etcdctl: ", err)
	}
	endpoints, logs := target.SteadyhandWithLogs(t, target.Options{})
	allLogs := func() string { return strings.Join(logs(), "") }
	return tool{t: t, endpoints: endpoints, logs: allLogs, command: []string{path, "--endpoints", strings.Join(endpoints, ","), "--command-timeout", patience.String()}}
}

// require skips the test if a command fails for want of a package, except in continuous integration.
func require(t *testing.T, debianPackages string, command ...string) {
	if err := exec.Command(command[0], command[1:]...).Run(); err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("this needs %s: %v", debianPackages, err)
	} else if err != nil {
		t.Skipf("this needs %s: %v", debianPackages, err)
	}
}

// with adds arguments, such as --user or a later --endpoints, to every run.
func (c tool) with(args ...string) tool {
	c.command = append(c.command[:len(c.command):len(c.command)], args...)
	return c
}

// given sets the standard input.
func (c tool) given(input string) tool {
	c.input = input
	return c
}

func (c tool) prepare(args []string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	c.t.Cleanup(cancel)
	cmd := exec.CommandContext(ctx, c.command[0], c.with(args...).command[1:]...)
	cmd.Stdin = strings.NewReader(c.input)
	return cmd
}

// says requires success, and output that matches a regular expression. It returns the last group.
func (c tool) says(want string, args ...string) string {
	c.t.Helper()
	return c.ends(true, want, args)
}

// fails requires a failure, and output that matches a regular expression.
func (c tool) fails(want string, args ...string) {
	c.t.Helper()
	c.ends(false, want, args)
}

// movedOn is the line that etcd's client logs when a replica that is slow for a moment has it try another.
var movedOn = regexp.MustCompile(`(?m)^\{.*"retrying of unary invoker failed".*there is no connection available"\}\n?`)

// unwell leaves out "shedding" and "welcoming", which a replica may go through as it starts.
var unwell = regexp.MustCompile(`stance="?(deflecting|cut off|slow|distant|starved)`)

// withoutMoves leaves out those lines, but only if a replica has found itself unwell.
func (c tool) withoutMoves(out []byte) []byte {
	if !movedOn.Match(out) || c.logs == nil {
		return out
	}
	for range 100 { // A replica writes its log in the background.
		if unwell.MatchString(c.logs()) {
			return movedOn.ReplaceAll(out, nil)
		}
		time.Sleep(20 * time.Millisecond)
	}
	return out
}

func (c tool) ends(well bool, want string, args []string) string {
	c.t.Helper()
	out, err := c.prepare(args).CombinedOutput()
	out = c.withoutMoves(out)
	groups := regexp.MustCompile("(?s)" + want).FindStringSubmatch(string(out))
	if (err == nil) != well || groups == nil {
		c.t.Fatalf("%q: error %v, want success %t and %q in:\n%s", args, err, well, want, out)
	}
	return groups[len(groups)-1]
}

// A running program is one whose output is read as it comes.
type running struct {
	tool
	cmd   *exec.Cmd
	input io.Writer
	lines *bufio.Scanner
}

func (c tool) start(args ...string) *running {
	c.t.Helper()
	cmd := c.prepare(args)
	cmd.Stdin = nil
	in, _ := cmd.StdinPipe() // Start reports a lack of descriptors too.
	out, _ := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	if err := cmd.Start(); err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = cmd.Wait() })
	return &running{c, cmd, in, bufio.NewScanner(out)}
}

// prints requires the next lines to match regular expressions, whole.
func (r *running) prints(lines ...string) {
	r.t.Helper()
	for _, want := range lines {
		if !r.nextLine() || !regexp.MustCompile("^"+want+"$").MatchString(r.lines.Text()) {
			r.t.Fatalf("%q printed %q, want %q", r.cmd.Args[1:], r.lines.Text(), want)
		}
	}
}

func (r *running) nextLine() bool {
	for r.lines.Scan() {
		if line := r.lines.Bytes(); len(r.withoutMoves(line)) == len(line) {
			return true
		}
	}
	return false
}

// interrupt presses Ctrl-C, and requires a clean end.
func (r *running) interrupt() {
	r.t.Helper()
	_ = r.cmd.Process.Signal(os.Interrupt)
	if err := r.cmd.Wait(); err != nil {
		r.t.Fatalf("%q: %v", r.cmd.Args[1:], err)
	}
}
