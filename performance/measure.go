package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	baselineCommit = "492c113"
	keysPerGB      = 1_000_000
	// An experiment of one rate lasts long enough for a checkpoint of the largest state.
	rampSeconds, steadySeconds = 8, 23
)

var (
	experiments = []string{"load", "state", "clients", "replicas"}
	systems     = []string{"steadyhand", "baseline", "etcd"}
)

// A trial is one cluster's life.
type trial struct {
	experiment, system string
	x                  float64   // unless the rate is what varies
	rates              []float64 // one after another
	gigabytes          float64
	clients, replicas  int
}

func trials() (all []trial) {
	rates := []float64{5e3, 10e3, 20e3, 40e3, 60e3, 90e3, 120e3, 150e3}
	all = []trial{
		{"load", "steadyhand", 0, rates, 2, 3000, 5},
		{"load", "baseline", 0, rates, 2, 3000, 5},
		{"load", "etcd", 0, []float64{2500, 5e3, 7500, 10e3, 15e3, 20e3}, 2, 3000, 5},
	}
	steady := []float64{60e3}
	for _, gigabytes := range []float64{0.2, 2, 8} { // five copies of 8 GB, and their disks, would not fit in memory
		all = append(all, trial{"state", "steadyhand", gigabytes, steady, gigabytes, 3000, 3})
	}
	for _, clients := range []int{300, 3000, 9000} { // each has two connections, and one process holds them all
		all = append(all, trial{"clients", "steadyhand", float64(clients), steady, 0.2, clients, 5})
	}
	for _, replicas := range []int{3, 5, 7} {
		all = append(all, trial{"replicas", "steadyhand", float64(replicas), steady, 0.2, 3000, replicas})
	}
	return all
}

func choose(names []string) ([]trial, error) {
	var chosen []trial
	for _, name := range names {
		matches := slices.DeleteFunc(trials(), func(t trial) bool { return name != t.experiment && name != t.experiment+"/"+t.system })
		if len(matches) == 0 {
			return nil, fmt.Errorf("-only: %q is none of %v, or of load/ and one of %v", name, experiments, systems)
		}
		chosen = append(chosen, matches...)
	}
	return chosen, nil
}

type measurer struct {
	repeats        int
	scale          float64
	baseline, etcd string

	temporary, program string
	commits            map[string]string // by system
}

// measure goes on after a run that fails or breaks a promise. That one gives no rows, and an error.
func (m *measurer) measure(ctx context.Context, chosen []trial) (rows []row, failures error) {
	var err error
	if m.temporary, err = os.MkdirTemp("", "steadyhand-performance-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(m.temporary)
	if err := m.build(ctx, chosen); err != nil {
		return nil, err
	}
	for range m.repeats {
		for _, t := range chosen {
			began := time.Now()
			got, err := m.run(ctx, t)
			if ctx.Err() != nil {
				return rows, ctx.Err()
			}
			name := fmt.Sprintf("%s/%s, %g GB, %d clients, %d replicas", t.experiment, t.system, t.gigabytes, t.clients, t.replicas)
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
			}
			rows = append(rows, got...)
			fmt.Fprintf(os.Stderr, "# %s: %d rows in %.0f s\n", name, len(got), time.Since(began).Seconds())
		}
	}
	return rows, failures
}

func output(ctx context.Context, argv ...string) (string, error) {
	out, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%v: %w\n%s", argv, err, out)
	}
	return strings.TrimSpace(string(out)), nil
}

// build finds or makes every program before anything is timed.
func (m *measurer) build(ctx context.Context, chosen []trial) error {
	needs := func(system string) bool {
		return slices.ContainsFunc(chosen, func(t trial) bool { return t.system == system })
	}
	head, _ := output(ctx, "git", "rev-parse", "--short", "HEAD") // a copy without its history will do
	m.program, m.commits = filepath.Join(m.temporary, "steadyhand"), map[string]string{"steadyhand": cmp.Or(head, "unknown"), "baseline": baselineCommit}
	if needs("etcd") {
		version, err := output(ctx, m.etcd, "--version")
		if err != nil {
			return fmt.Errorf("name etcd's binary with -etcd, or leave it out with -only: %w", err)
		}
		first, _, _ := strings.Cut(version, "\n")
		m.commits["etcd"] = strings.TrimPrefix(first, "etcd Version: ")
	}
	if needs("baseline") && m.baseline == "" {
		const script = `mkdir "$2" && git archive "$1" | tar -x -C "$2" && cd "$2" && go build ./cmd/steadyhand`
		source := filepath.Join(m.temporary, "baseline")
		if _, err := output(ctx, "sh", "-c", script, "sh", baselineCommit, source); err != nil {
			return fmt.Errorf("name the baseline's binary with -baseline, or leave it out with -only: %w", err)
		}
		m.baseline = filepath.Join(source, "steadyhand")
	}
	_, err := output(ctx, "go", "build", "-o", m.program, "./cmd/steadyhand")
	return err
}

// scenario is the worst traffic: nothing but 1 KB writes, on skewed keys.
func (m *measurer) scenario(t trial) map[string]any {
	top, seconds := slices.Max(t.rates), steadySeconds
	var ramp []float64
	if len(t.rates) > 1 {
		seconds = rampSeconds
		for _, rate := range t.rates {
			ramp = append(ramp, rate/top)
		}
	}
	return map[string]any{
		"name": t.experiment, "seconds": seconds * len(t.rates), "window_s": seconds, "rate": top * m.scale, "ramp": ramp,
		"replicas": t.replicas, "clients": max(1, int(float64(t.clients)*m.scale)), "keys": max(1, int(t.gigabytes*keysPerGB*m.scale)),
		"value_bytes": 1024, "mix": map[string]int{"put": 1}, "watchers": 0,
	}
}

func (m *measurer) arguments(t trial, scenarioFile string) []string {
	args := []string{"lab", "run", scenarioFile}
	if cores := runtime.NumCPU(); cores >= 16 && m.scale == 1 {
		each := cores / 8
		if t.experiment == "replicas" { // seven must leave enough for the clients
			each = cores / 10
		}
		args = append(args, "--cores-per-replica", strconv.Itoa(each))
	}
	switch t.system {
	case "baseline":
		args = append(args, "--server", m.baseline+" serve")
	case "etcd":
		args = append(args, "--stock-client", "--server", m.etcd+" --log-level error --quota-backend-bytes 8589934592")
	}
	return args
}

func (m *measurer) run(ctx context.Context, t trial) (rows []row, err error) {
	file := filepath.Join(m.temporary, "scenario.json")
	text, err := json.Marshal(m.scenario(t))
	if err = errors.Join(err, os.WriteFile(file, text, 0o644)); err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, m.program, m.arguments(t, file)...)
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) } // so that the lab cleans up
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	lines := bytes.Split(bytes.TrimSpace(out), []byte("\n"))
	if err != nil {
		return nil, fmt.Errorf("%w\n%s\n%s", err, bytes.Join(lines[max(0, len(lines)-4):], []byte("\n")), &complaints)
	}
	var result struct{ Windows []window }
	if err := json.Unmarshal(lines[len(lines)-1], &result); err != nil || len(result.Windows) != len(t.rates) {
		return nil, fmt.Errorf("the lab did not report %d windows: %s", len(t.rates), lines[len(lines)-1])
	}
	for i, w := range result.Windows {
		rows = append(rows, row{t.experiment, t.system, m.commits[t.system], cmp.Or(t.x, t.rates[i]), w})
	}
	return rows, nil
}
