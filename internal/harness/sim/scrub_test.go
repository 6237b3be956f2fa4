package sim

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// rot flips a bit near the start of the first file with a prefix, while the process runs.
func rot(t *testing.T, m *Machine, prefix string) {
	t.Helper()
	const at = 200
	names, _ := m.Disk.List()
	file, err := m.Disk.Open(vfs.NumberedName(prefix, vfs.Numbers(names, prefix)[0]))
	if err != nil {
		t.Fatal(err)
	}
	b, _ := io.ReadAll(io.NewSectionReader(file, at, 1))
	if _, err := file.WriteAt([]byte{b[0] ^ 1}, at); err != nil || file.Sync() != nil {
		t.Fatal(err)
	}
	m.flips++
}

// B1541. Without the repair, the cluster waits for an operator after the power cut.
func TestFilesThatRotOnEveryDiskAreReplacedBeforeARestartNeedsThem(t *testing.T) {
	for _, prefix := range []string{"checkpoint-", "log-"} {
		t.Run(prefix, func(t *testing.T) {
			t.Parallel()
			cfg := tight()
			cfg.Replicas, cfg.Load = 3, Load{}
			c := founded(t, cfg)
			mustPutAll(t, func(key int) error { return persist(t, c, putOf(key, 10<<10)) }, 10)
			c.Run(time.Second)
			want := mustPut(t, c, c.Leader(), 1)
			for _, m := range c.Machines {
				rot(t, m, prefix)
				m.Fsync = 30 * ms // so that the repair lasts long enough to be seen
			}
			told := func() bool {
				return slices.ContainsFunc(c.Machines[0].Status().Troubles, func(s string) bool { return strings.Contains(s, "damaged") })
			}
			within(t, c, 15*time.Second, "the warning", told)
			c.Run(15 * time.Second)
			if found := c.Reached["damage found while running"]; told() || found != len(c.Machines) {
				t.Errorf("damage was found %d times, and is still told of: %v", found, told())
			}
			for _, m := range c.Machines {
				m.flips = 0 // so that any damage now fails the run
				m.PowerOff()
				m.Start()
			}
			within(t, c, 5*time.Second, "the return", c.Whole)
			requireValue(t, c, 1, want)
		})
	}
}
