package sim

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestAFolderThatNamesNoOwnerIsEmptiedAndLosesNothing(t *testing.T) {
	cfg := tight()
	cfg.Replicas = 3
	cfg.Load = Load{ValueBytes: 1000}
	c := founded(t, cfg)
	value := putMany(t, c, 1, 300)
	m := c.Machines[2]
	m.PowerOff()
	ruined := m.Disk
	names, err := ruined.List()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		if strings.HasPrefix(name, "checkpoint") {
			continue
		}
		file, err := ruined.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.WriteAt([]byte(strings.Repeat("rot", 200)), 0)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			t.Fatal(err)
		}
		m.flips++
	}
	m.lost = true
	m.Start()
	within(t, c, 10*time.Second, "the return", c.Whole)
	if m.Disk == ruined {
		t.Error("the replica took a folder that may be another's")
	}
	requireValue(t, c, 1, value)
}
