package cgroup

import (
	"testing"
	"testing/fstest"
)

const (
	version2 = "30 20 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw,nsdelegate\n"
	hybrid   = "31 20 0:27 / /sys/fs/cgroup/unified rw - cgroup2 cgroup2 rw\n" +
		"32 20 0:28 / /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n" +
		"33 20 0:29 / /sys/fs/cgroup/cpu rw - cgroup cgroup rw,cpu\n"
	container = "32 20 0:28 /docker/abc /sys/fs/cgroup/memory ro - cgroup cgroup rw,memory\n" +
		"33 20 0:29 /docker/abc /sys/fs/cgroup/cpu,cpuacct ro - cgroup cgroup rw,cpuacct,cpu\n"
)

type files map[string]string

var machines = map[string]struct {
	mounts, groups string
	files          files // under /sys/fs/cgroup
	bytes          int64
	cores          float64
	unknown        bool
}{
	"no cgroups":          {},
	"none mounted":        {groups: "0::/a\n", unknown: true},
	"outside a namespace": {mounts: version2, groups: "0::/../a\n", files: files{"memory.max": "1"}, unknown: true},
	"version 2, no limit": {mounts: version2, groups: "0::/a\n", files: files{"a/cpu.max": "max 100000", "a/memory.max": "max"}},
	"version 2, a tighter parent": {mounts: version2, groups: "0::/a/b\n", bytes: 500, cores: 1.5, files: files{
		"a/b/cpu.max": "400000 100000", "a/cpu.max": "150000 100000", "a/b/memory.max": "900", "a/memory.max": "500"}},
	"version 2, throttled": {mounts: version2, groups: "0::/\n", bytes: 700, files: files{"memory.max": "900", "memory.high": "700"}},
	"version 1, no limit": {mounts: hybrid, groups: "2:memory:/\n1:cpu:/\n0::/\n", files: files{
		"cpu/cpu.cfs_quota_us": "-1", "cpu/cpu.cfs_period_us": "100000", "memory/memory.limit_in_bytes": "9223372036854771712"}},
	"version 1, colons": {mounts: hybrid, groups: "2:memory:/a.slice:cri:b\n0::/\n", bytes: 700, files: files{
		"memory/a.slice:cri:b/memory.limit_in_bytes": "700"}},
	"version 1, in a container": {mounts: container, groups: "4:memory:/docker/abc\n3:cpuset:/x\n2:cpu,cpuacct:/docker/abc\n",
		bytes: 600, cores: 0.5, files: files{
			"cpu,cpuacct/cpu.cfs_quota_us": "50000", "cpu,cpuacct/cpu.cfs_period_us": "100000",
			"memory/memory.limit_in_bytes": "900", "memory/memory.stat": "rss 5\nhierarchical_memory_limit 600"}},
	"version 1, a service in a container": {mounts: container, groups: "4:memory:/docker/abc/s\n2:cpuacct,cpu:/docker/abc/s\n",
		bytes: 300, cores: 2, files: files{
			"cpu,cpuacct/s/cpu.cfs_quota_us": "200000", "cpu,cpuacct/s/cpu.cfs_period_us": "100000", "memory/s/memory.limit_in_bytes": "300"}},
	"an escaped name": {mounts: `30 20 0:26 /a\134x2db /sys/fs/cgroup rw - cgroup2 cgroup2 rw`, groups: `0::/a\x2db`,
		bytes: 400, files: files{"memory.max": "400"}},
}

func TestLimits(t *testing.T) {
	for name, m := range machines {
		root := fstest.MapFS{"proc/self/mountinfo": {Data: []byte(m.mounts)}}
		if m.groups != "" {
			root["proc/self/cgroup"] = &fstest.MapFile{Data: []byte(m.groups)}
		}
		for file, text := range m.files {
			root["sys/fs/cgroup/"+file] = &fstest.MapFile{Data: []byte(text + "\n")}
		}
		memory, err := Mounted(root).Find("memory")
		if (err != nil) != m.unknown {
			t.Errorf("%s: %v", name, err)
		}
		if got, err := memory.MemoryBytes(); got != m.bytes || err != nil {
			t.Errorf("%s: %d bytes and %v, want %d", name, got, err, m.bytes)
		}
		if cpu, _ := Mounted(root).Find("cpu"); cpu.Cores() != m.cores {
			t.Errorf("%s: %v cores, want %v", name, cpu.Cores(), m.cores)
		}
	}
}
