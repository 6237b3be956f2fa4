package cgroup

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// A machine has one version or the other, so both are tested on a folder that looks like one.
func TestLimitsAreWrittenAsEachVersionWants(t *testing.T) {
	for file, test := range map[string]struct{ controllers, limited, lifted string }{
		"cpu/g/cpu.cfs_quota_us": {"", "50000", "-1"},
		"g/cpu.max":              {"cpuset cpu io", "50000 1000000", "max 100000"},
	} {
		root := t.TempDir()
		os.Mkdir(filepath.Join(root, "cpu"), 0o700)
		os.WriteFile(filepath.Join(root, "cgroup.controllers"), []byte(test.controllers), 0o600)
		g, err := Create(root, "g")
		if err != nil {
			t.Fatal(err)
		}
		g.Limit(5, time.Second)
		limited, _ := os.ReadFile(filepath.Join(root, file))
		g.Limit(0, 0)
		lifted, _ := os.ReadFile(filepath.Join(root, file))
		if string(limited) != test.limited || string(lifted) != test.lifted {
			t.Errorf("%s held %q and then %q", file, limited, lifted)
		}
	}
}

func TestAMemoryLimitIsWrittenAsEachVersionWants(t *testing.T) {
	for file, controllers := range map[string]string{"memory/g/memory.limit_in_bytes": "", "g/memory.max": "cpu memory"} {
		root := t.TempDir()
		os.Mkdir(filepath.Join(root, "cpu"), 0o700)
		os.Mkdir(filepath.Join(root, "memory"), 0o700)
		os.WriteFile(filepath.Join(root, "cgroup.controllers"), []byte(controllers), 0o600)
		Create(root, "g")
		_, err := CreateForMemory(root, "g", 4096)
		if limit, _ := os.ReadFile(filepath.Join(root, file)); err != nil || string(limit) != "4096" {
			t.Errorf("%s holds %q: %v", file, limit, err)
		}
	}
}
