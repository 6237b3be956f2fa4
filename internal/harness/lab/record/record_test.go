package record

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

func write(t *testing.T, part int, ops ...checker.Op) string {
	path := filepath.Join(t.TempDir(), "record")
	w, err := Create(path, Header{Prefix: "/p/", Part: part, Parts: 2})
	if err != nil {
		t.Fatal(err)
	}
	for _, o := range ops {
		w.Add(o)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPartsAreCheckedTogether(t *testing.T) {
	// The second chunk's zero fields must not inherit the first's.
	var ops []checker.Op
	for i := range 2 * chunkOps {
		o := checker.Op{Kind: checker.Put, Key: 1, Value: uint64(i + 1), Outcome: checker.Refused}
		if i >= chunkOps {
			o.Outcome, o.Revision = checker.OK, int64(i)
		}
		ops = append(ops, o)
	}
	writer := write(t, 1, ops...)
	reader := write(t, 2, checker.Op{Kind: checker.Get, Key: 1, Value: chunkOps + 1, Modified: chunkOps, Revision: chunkOps, Sent: time.Second, Done: time.Second})

	if v, err := Check([]string{writer, reader}, Clocks{Error: 2 * time.Second}, checker.History{Exclusive: true}); err != nil || v.Violations > 0 || v.Writes != chunkOps {
		t.Errorf("within the clock error: %+v, %v", v, err)
	}
	if v, err := Check([]string{writer, reader}, Clocks{}, checker.History{Exclusive: true}); err != nil || v.Violations == 0 {
		t.Errorf("a stale read on the other machine: %+v, %v", v, err)
	}

	text, _ := os.ReadFile(writer)
	os.WriteFile(writer+"-cut", text[:len(text)-1], 0o600)
	os.WriteFile(writer+"-junk", []byte("junk"), 0o600)
	for _, paths := range [][]string{{writer}, {writer, writer}, {writer + "-cut", reader}, {writer + "-junk", reader}} {
		if _, err := Check(paths, Clocks{}, checker.History{Exclusive: true}); err == nil {
			t.Errorf("%v was accepted", paths)
		}
	}
}
