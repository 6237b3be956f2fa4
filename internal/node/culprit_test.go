package node

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/core/store"
)

func TestAFaultInTheMappedFileEndsNoRunAndBlamesNoCommand(t *testing.T) {
	var out strings.Builder
	cfg := Config{DataDir: t.TempDir()}
	tracker := newCulpritTracker(cfg, &out)
	tracker.observe(store.Place{Index: 1, Term: 1, Position: 1}, nil)
	recorded, err := os.ReadFile(tracker.path)
	if err != nil {
		t.Fatal(err)
	}
	// A write beyond the file's end raises the same signal as one for which a full disk has no room.
	if err := os.Truncate(tracker.path, 0); err != nil {
		t.Fatal(err)
	}
	stale, err := os.OpenFile(tracker.path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	tracker.observe(store.Place{}, nil)
	tracker.observe(store.Place{Index: 2, Term: 1}, nil)
	tracker.observe(store.Place{}, nil)
	tracker.close()
	_, err = stale.Write(recorded) // A full disk would have kept this.
	if err := errors.Join(err, stale.Close()); err != nil {
		t.Fatal(err)
	}

	newCulpritTracker(cfg, &out).reportLastRun()
	if said := out.String(); strings.Count(said, "\n") != 1 || !strings.Contains(said, "cannot be written") {
		t.Errorf("the two runs said %q", said)
	}
}
