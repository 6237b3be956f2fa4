// Package cgroup limits a process's CPU or memory, with either version of Linux's control groups.
package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Root is where Linux mounts control groups.
const Root = "/sys/fs/cgroup"

const (
	defaultPeriod = 100 * time.Millisecond
	leastQuota    = time.Millisecond // the kernel takes no less
)

// A Group is one control group.
type Group struct {
	dir string
	v2  bool
}

// Create makes a group at the top of whichever hierarchy under root has the CPU controller.
func Create(root, name string) (*Group, error) { return create(root, name, "cpu") }

// CreateForMemory does so for the memory controller, and sets its limit. In version 2 a name has one group for both.
func CreateForMemory(root, name string, bytes int64) (*Group, error) {
	g, err := create(root, name, "memory")
	if err != nil {
		return nil, err
	}
	if g.v2 {
		return g, g.write("memory.max", fmt.Sprint(bytes))
	}
	return g, g.write("memory.limit_in_bytes", fmt.Sprint(bytes))
}

func create(root, name, controller string) (*Group, error) {
	g := &Group{dir: filepath.Join(root, controller, name)}
	unified, _ := os.ReadFile(filepath.Join(root, "cgroup.controllers"))
	if slices.Contains(strings.Fields(string(unified)), controller) {
		g = &Group{dir: filepath.Join(root, name), v2: true}
		if err := os.WriteFile(filepath.Join(root, "cgroup.subtree_control"), []byte("+"+controller), 0o644); err != nil {
			return nil, err
		}
	}
	if err := os.Mkdir(g.dir, 0o755); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	return g, nil
}

// RemoveAll removes the groups whose names begin with prefix, waiting a little for processes
// that are on their way out.
func RemoveAll(root, prefix string) (err error) {
	cpu, _ := filepath.Glob(filepath.Join(root, "cpu", prefix+"*"))
	memory, _ := filepath.Glob(filepath.Join(root, "memory", prefix+"*"))
	v2, _ := filepath.Glob(filepath.Join(root, prefix+"*"))
	for _, dir := range slices.Concat(cpu, memory, v2) {
		failure := os.Remove(dir)
		for tries := 0; failure != nil && tries < 100; tries++ {
			time.Sleep(100 * time.Millisecond)
			failure = os.Remove(dir)
		}
		err = errors.Join(err, failure)
	}
	return err
}

func (g *Group) write(file, text string) error {
	return os.WriteFile(filepath.Join(g.dir, file), []byte(text), 0o644)
}

// Add moves a process into the group.
func (g *Group) Add(pid int) error { return g.write("cgroup.procs", strconv.Itoa(pid)) }

// Enter returns the words that run a command in the group from its very start, so that it can see its limits.
func (g *Group) Enter() []string {
	return []string{"sh", "-c", `echo $$ >"$0" && exec "$@"`, filepath.Join(g.dir, "cgroup.procs")}
}

// Limit allows the group percent of one core in each period (0: 100 ms). A percent of 0 lifts the limit.
func (g *Group) Limit(percent float64, period time.Duration) error {
	if period == 0 {
		period = defaultPeriod
	}
	quota := strconv.FormatInt(max(leastQuota, time.Duration(float64(period)*percent/100)).Microseconds(), 10)
	if g.v2 {
		if percent == 0 {
			quota = "max"
		}
		return g.write("cpu.max", fmt.Sprint(quota, " ", period.Microseconds()))
	}
	if percent == 0 {
		quota = "-1"
	}
	return errors.Join(g.write("cpu.cfs_period_us", fmt.Sprint(period.Microseconds())), g.write("cpu.cfs_quota_us", quota))
}
