// Package cgroup reads the limits of this process's control groups, of either version. A limit of
// any ancestor holds too.
package cgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
)

// A Group is where one controller keeps the limits on this process. The zero value has none.
type Group struct {
	root    fs.FS
	folders []string // its own, and those of the ancestors that are mounted
}

// Mounts are the places in a file system where control groups can be read.
type Mounts struct {
	root   fs.FS
	mounts []mount
}

type mount struct {
	group, folder string
	controllers   []string
}

// unified is the name that /proc/self/cgroup gives to all of version 2's controllers.
const unified = ""

var unescape = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// Mounted lists the mounts under the root of a file system.
func Mounted(root fs.FS) Mounts {
	all := Mounts{root: root}
	table, _ := fs.ReadFile(root, "proc/self/mountinfo") // Find reports a group that has no mount.
	for line := range strings.Lines(string(table)) {
		before, after, _ := strings.Cut(line, " - ")
		place, kind := strings.Fields(before), strings.Fields(after)
		if len(place) < 5 || len(kind) < 2 || !strings.HasPrefix(kind[0], "cgroup") {
			continue
		}
		m := mount{group: unescape.Replace(place[3]), folder: unescape.Replace(place[4]), controllers: []string{unified}}
		if kind[0] == "cgroup" {
			m.controllers = strings.Split(kind[len(kind)-1], ",")
		}
		all.mounts = append(all.mounts, m)
	}
	return all
}

// Find returns the process's group for a controller, such as "memory". It fails if there is one that cannot be seen.
func (all Mounts) Find(controller string) (Group, error) {
	groups, err := memberships(all.root)
	if err != nil {
		return Group{}, err
	}
	if groups[controller] == "" {
		controller = unified
	}
	own := groups[controller]
	if own == "" {
		return Group{}, nil
	}
	g := Group{root: all.root}
	for _, m := range all.mounts {
		if slices.Contains(m.controllers, controller) {
			g.folders = append(g.folders, m.foldersOf(own)...)
		}
	}
	if len(g.folders) == 0 {
		return Group{}, fmt.Errorf("the cgroup %s is not mounted", own)
	}
	return g, nil
}

// memberships returns the path of the process's group for each controller.
func memberships(root fs.FS) (map[string]string, error) {
	text, err := fs.ReadFile(root, "proc/self/cgroup")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	groups := map[string]string{}
	for line := range strings.Lines(string(text)) {
		if fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3); len(fields) == 3 { // A path may have colons.
			for controller := range strings.SplitSeq(fields[1], ",") {
				groups[controller] = fields[2]
			}
		}
	}
	return groups, nil
}

// foldersOf returns the folders from the mount's own down to a group's, or none if the group lies elsewhere.
func (m mount) foldersOf(group string) []string {
	below, within := strings.CutPrefix(group+"/", strings.TrimSuffix(m.group, "/")+"/")
	if !within || strings.HasPrefix(below, "../") {
		return nil
	}
	folders := []string{path.Join(".", m.folder)}
	for name := range strings.FieldsFuncSeq(below, func(r rune) bool { return r == '/' }) {
		folders = append(folders, path.Join(folders[len(folders)-1], name))
	}
	return folders
}

// MemoryBytes returns the least memory at which the process is killed or throttled, or zero if there is no such limit.
func (g Group) MemoryBytes() (bytes int64, err error) {
	const unlimited = 1 << 60 // Version 1 has no word for it.
	for _, folder := range g.folders {
		words, limitsErr := g.words(folder, "memory.max", "memory.high", "memory.limit_in_bytes")
		// Version 1 also tells of the ancestors that a container cannot see.
		stat, statErr := g.words(folder, "memory.stat")
		if i := slices.Index(stat, "hierarchical_memory_limit"); i >= 0 && i+1 < len(stat) {
			words = append(words, stat[i+1])
		}
		for _, word := range words {
			if limit, _ := strconv.ParseInt(word, 10, 64); limit < unlimited {
				bytes = tighter(bytes, limit)
			}
		}
		err = errors.Join(err, limitsErr, statErr)
	}
	return bytes, err
}

// Cores returns the tightest CPU quota that can be read, or zero if there is none.
func (g Group) Cores() (cores float64) {
	for _, folder := range g.folders {
		words, _ := g.words(folder, "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us")
		if len(words) != 2 {
			continue
		}
		allowed, _ := strconv.ParseFloat(words[0], 64) // -1 or "max" without a quota
		if period, _ := strconv.ParseFloat(words[1], 64); period > 0 {
			cores = tighter(cores, allowed/period)
		}
	}
	return cores
}

// words returns the contents of those of the files that exist.
func (g Group) words(folder string, files ...string) (words []string, _ error) {
	for _, name := range files {
		text, err := fs.ReadFile(g.root, path.Join(folder, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return words, err
		}
		words = append(words, strings.Fields(string(text))...)
	}
	return words, nil
}

// tighter returns the lower of two limits. One that is not positive is no limit.
func tighter[N int64 | float64](limit, other N) N {
	if other > 0 && (limit <= 0 || other < limit) {
		return other
	}
	return limit
}
