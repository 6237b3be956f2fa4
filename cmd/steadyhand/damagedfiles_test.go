package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// B2306.
func TestASoleMemberRestartsAsSoonAsStatusStopsReportingDamage(t *testing.T) {
	t.Parallel()
	const piece = "damage " // Some copy lies whole between the stamps that the log has in each sector.
	flip := func(path string) error {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		data, err := os.ReadFile(path)
		if at := bytes.Index(data, []byte(piece)); at >= 0 {
			_, err = file.WriteAt([]byte{data[at] ^ 1}, int64(at))
		}
		return errors.Join(err, file.Close())
	}
	for name, harm := range map[string]func(path string) error{
		"flipped": flip, "removed": os.Remove, "cut": func(path string) error { return os.Truncate(path, 100_000) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := localtest.Start(t, 1, "--corrupt-check-time=1s")
			putValue(t, c, 0, strings.Repeat(piece, 15_000)) // The log's last page would be written again.
			segments, err := filepath.Glob(filepath.Join(c.DataDir(0), "log-*"))
			must(t, err)
			for _, path := range segments {
				must(t, harm(path))
			}
			const found, replaced = "a file in the data folder is damaged", "has replaced the damaged file"
			eventually(t, func() error {
				if !strings.Contains(c.Log(0), replaced) {
					return errors.Join(errors.New("it has not replaced the file"), c.Crashed())
				}
				return nil
			})
			awaitStatus(t, c, 0)
			putValue(t, c, 0, "last")
			must(t, c.Crashed())
			c.Kill(0)
			if said := c.Log(0); strings.LastIndex(said, found) > strings.Index(said, replaced) {
				t.Errorf("it found damage after it had reported the repair:\n%s", said)
			}
			must(t, c.Restart(0))
			must(t, c.WaitServing(patient(t)))
			requireValue(t, c, "last", 0)
		})
	}
}
