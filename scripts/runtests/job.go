package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// testTimeout only keeps a broken test from hanging.
const testTimeout = "70m"

// A job is one run of a stage or a build step. It runs their commands, and records what failed.
// Several of its commands may run at once, unless it is live.
type job struct {
	ctx     context.Context
	name    string
	scratch string
	live    io.Writer // where output goes as it comes, or nil to hold it until the job ends
	prefix  []string  // the start of every command line
	isolate []string  // the start of the command line of every test binary
	sharded bool      // whether it may run several test processes at once

	beganAt, took time.Duration

	mu       sync.Mutex
	cpu      time.Duration
	held     []string
	skipped  []string
	failures []string // the lines for the summary; the job has failed if there are any
}

// printf adds to the job's output.
func (j *job) printf(format string, args ...any) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.live != nil {
		fmt.Fprintf(j.live, format, args...)
	} else {
		j.held = append(j.held, fmt.Sprintf(format, args...))
	}
}

// failf fails the job, with a line for the summary.
func (j *job) failf(format string, args ...any) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.failures = append(j.failures, fmt.Sprintf(format, args...))
}

// skip records a check that this machine cannot make.
func (j *job) skip(why string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.skipped = append(j.skipped, why)
}

// require returns met. If that is false it skips, or fails in continuous integration, which has every tool.
func (j *job) require(met bool, why string) bool {
	if !met && os.Getenv("CI") == "true" {
		j.failf("%s", why)
	} else if !met {
		j.skip(why)
	}
	return met
}

// command prepares a command line to run in dir.
func (j *job) command(dir string, line ...string) *exec.Cmd {
	line = slices.Concat(j.prefix, line)
	cmd := exec.CommandContext(j.ctx, line[0], line[1:]...)
	cmd.Dir = dir
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.WaitDelay = 10 * time.Second // for a process that outlives the command, and holds its output open
	return cmd
}

// execute runs cmd, and adds its output to the job's. It leaves the verdict to the caller.
func (j *job) execute(cmd *exec.Cmd) (output string, err error) {
	var text bytes.Buffer
	cmd.Stderr = &text
	if j.live != nil {
		cmd.Stderr = io.MultiWriter(&text, j.live)
	}
	if cmd.Stdout == nil {
		cmd.Stdout = cmd.Stderr
	}
	err = cmd.Run()
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.live == nil {
		j.held = append(j.held, text.String())
	}
	if state := cmd.ProcessState; state != nil {
		j.cpu += state.UserTime() + state.SystemTime()
	}
	return text.String(), err
}

// culprit matches the lines of a failed command's output that say what failed: a test, a package or a fuzz
// target, a crash, a test that was running at the timeout, a planted bug, or a place in the source.
var culprit = regexp.MustCompile(`(?m)^(?: *--- FAIL: .*|FAIL[ \t].*|panic: .*|\t\tTest\S+ \(\S+\)|.*: (?:NOT CAUGHT|WITHIN THE SIMULATOR.S REACH|DOES NOT APPLY)|\S+\.go:\d+:\d+: .*)$`)

// mostCulprits keeps the summary short when one fault fails many subtests.
const mostCulprits = 25

// judge fails the job if err is not nil, and reports whether it is.
func (j *job) judge(what, output string, err error) bool {
	if err == nil {
		return true
	}
	j.failf("%.120s: %v", what, err)
	lines := culprit.FindAllString(output, -1)
	for _, line := range lines[:min(len(lines), mostCulprits)] {
		j.failf("  %.200s", strings.TrimSpace(line))
	}
	if len(lines) > mostCulprits {
		j.failf("  and %d more", len(lines)-mostCulprits)
	}
	return false
}

// run runs a command line in dir, and fails the job unless it succeeds.
func (j *job) run(dir string, line ...string) bool {
	output, err := j.execute(j.command(dir, line...))
	return j.judge(strings.Join(line, " "), output, err)
}

// output is like run, but returns the standard output instead of showing it.
func (j *job) output(dir string, line ...string) (stdout string, ok bool) {
	var text strings.Builder
	cmd := j.command(dir, line...)
	cmd.Stdout = &text
	stderr, err := j.execute(cmd)
	if err != nil {
		j.printf("%s", &text)
	}
	return text.String(), j.judge(strings.Join(line, " "), text.String()+stderr, err)
}

// goTest runs go test in a module. Only the test binaries are isolated, so Go can still fetch modules.
func (j *job) goTest(module string, args ...string) {
	line := []string{"go", "test", "-timeout=" + testTimeout}
	if j.isolate != nil {
		line = append(line, "-exec='"+strings.Join(j.isolate, "' '")+"'")
	}
	output, err := j.execute(j.command(module, append(line, args...)...))
	j.judge("go test "+strings.Join(args, " "), output, err)
}

// together runs the parts at once if the job is sharded, and otherwise in turn.
func (j *job) together(parts ...func()) {
	var running sync.WaitGroup
	for _, part := range parts {
		if j.sharded {
			running.Go(part)
		} else {
			part()
		}
	}
	running.Wait()
}
