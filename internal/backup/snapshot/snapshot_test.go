package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// sample returns a backup of several chunks, after alter has had its way with the summary.
func sample(t *testing.T, alter func(*Summary)) ([]byte, Summary) {
	st := store.New()
	defer st.Close()
	for rev := int64(2); rev < 20; rev++ {
		must(t, st.LoadChange(&mvccpb.KeyValue{Key: fmt.Append(nil, rev), Value: []byte("value"), CreateRevision: rev, ModRevision: rev, Version: 1}))
	}
	var file bytes.Buffer
	w := NewWriter(&file, Origin{ClusterID: 1, Member: "a"})
	for chunk := (store.Chunk{}); !chunk.Final; {
		var err error
		chunk, err = st.Export(chunk.Next, make([]byte, 0, 300))
		must(t, errors.Join(err, w.Append(chunk.Data)))
	}
	summary := Summarize(st)
	alter(&summary)
	must(t, w.Finish(summary))
	return file.Bytes(), summary
}

func load(file []byte, st *store.Store) (Summary, error) {
	st.Reset()
	r, err := NewReader(bytes.NewReader(file))
	if err != nil {
		return Summary{}, err
	}
	return r.Load(st)
}

func TestAnyDamageIsRefused(t *testing.T) {
	st := store.New()
	defer st.Close()
	file, want := sample(t, func(*Summary) {})
	if got, err := load(file, st); err != nil || got != want || len(file)%512 != 32 {
		t.Fatalf("got %v, %v from %d bytes; want %v", got, err, len(file), want)
	}
	refuse := func(what string, at int, damaged []byte) {
		_, err := load(damaged, st)
		if !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrNotABackup) && !errors.As(err, new(*version.FormatError)) {
			t.Fatalf("%s at byte %d of %d: %v", what, at, len(file), err)
		}
		if r, err := NewReader(bytes.NewReader(damaged)); err == nil {
			if _, err := r.Check(); err == nil {
				t.Fatalf("Check overlooks %s at byte %d", what, at)
			}
		}
	}
	for i := range file {
		flipped := bytes.Clone(file)
		flipped[i] ^= 1 << (i % 8)
		refuse("a flipped bit", i, flipped)
		refuse("an end", i, file[:i])
		refuse("an extra byte", i+1, slices.Insert(bytes.Clone(file), i+1, 'x'))
	}
	lying, _ := sample(t, func(s *Summary) { s.KeysHash++ })
	if _, err := load(lying, st); !errors.Is(err, ErrDamaged) {
		t.Errorf("a state that is not the one described: %v", err)
	}
}

func TestANewerFormatIsNotCalledDamaged(t *testing.T) {
	file, _ := sample(t, func(*Summary) {})
	file[len(magic)]++
	if _, err := NewReader(bytes.NewReader(file)); !errors.As(err, new(*version.FormatError)) {
		t.Error(err)
	}
}

func TestAShelfKeepsTheNewestAndTouchesNothingElse(t *testing.T) {
	s := Shelf{Dir: t.TempDir(), Prefix: "a-", Keep: 2}
	day := func(n int) time.Time { return time.Date(2030, 1, n, 0, 0, 0, 0, time.UTC) }
	name := func(n int) string { return filepath.Base(s.path(day(n))) }
	others := []string{"a-notes.snapshot", name(1) + ".gz", "a-b-20200101T000000Z.snapshot", "b-20200101T000000Z.snapshot.1.part"}
	for _, other := range append(others, name(1)+".123.part") {
		must(t, os.WriteFile(filepath.Join(s.Dir, other), nil, 0o600))
	}
	expect := func(names ...string) {
		t.Helper()
		var got []string
		entries, _ := os.ReadDir(s.Dir)
		for _, e := range entries {
			got = append(got, e.Name())
		}
		if want := slices.Sorted(slices.Values(append(names, others...))); !slices.Equal(got, want) {
			t.Fatalf("the folder has %q, want %q", got, want)
		}
	}
	add := func(n int, outcome error) {
		t.Helper()
		if _, err := s.Add(day(n), func(io.Writer) error { return outcome }); !errors.Is(err, outcome) {
			t.Fatal(err)
		}
	}
	must(t, s.Prepare())
	expect()
	add(2, nil)
	add(3, nil)
	add(4, nil)
	expect(name(3), name(4))
	add(5, io.ErrClosedPipe)
	expect(name(3), name(4))
	add(1, nil) // the clock has gone back
	expect(name(1), name(4))
}
