package node

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const smallMemoryBytes = 4 << 20

// twinStores take the same entries. One has little memory.
type twinStores struct {
	small, large *store.Store
	overflow     *overflowFile
}

func newTwinStores(t *testing.T, dir string) twinStores {
	t.Helper()
	w := twinStores{small: store.New(), large: store.New(), overflow: &overflowFile{dir: dir, log: slog.New(slog.DiscardHandler)}}
	t.Cleanup(w.small.Close)
	t.Cleanup(w.large.Close)
	w.small.LimitMemory(store.MemoryLimits{ArenaBytes: smallMemoryBytes / 2, SlackBytes: smallMemoryBytes / 4})
	w.small.OverflowTo(w.overflow, smallMemoryBytes)
	return w
}

func (w twinStores) apply(e *wire.Entry) {
	for _, s := range []*store.Store{w.small, w.large} {
		index, _ := s.Applied()
		s.Apply(index+1, 1, e, nil)
		for more := true; more; {
			more = s.CollectGarbage(1000)
		}
	}
}

func (w twinStores) put(t *testing.T, count, valueBytes int) {
	t.Helper()
	for i := range count {
		body, err := proto.Marshal(&pb.PutRequest{Key: fmt.Append(nil, i%(count/50)), Value: bytes.Repeat([]byte{byte(i)}, valueBytes)})
		if err != nil {
			t.Fatal(err)
		}
		w.apply(&wire.Entry{Batches: []*wire.Batch{{Incarnation: 1, Commands: []*api.Command{{Op: api.Op_OP_PUT, Body: body}}}}})
	}
}

func (w twinStores) requireSame(t *testing.T) {
	t.Helper()
	for want := (store.Chunk{}); !want.Final; {
		got, err := w.small.Export(want.Next, nil)
		if err == nil {
			want, err = w.large.Export(want.Next, nil)
		}
		if err != nil || !bytes.Equal(got.Data, want.Data) {
			t.Fatalf("the exports differ: %v", err)
		}
	}
}

// B1032.
func TestAHistoryBeyondTheMemoryWaitsOnTheDiskUntilItIsTrimmed(t *testing.T) {
	dir := t.TempDir()
	w := newTwinStores(t, dir)
	for _, load := range []struct{ puts, valueBytes int }{{150_000, 8}, {500, 40_000}, {20_000, 1000}} {
		w.put(t, load.puts, load.valueBytes)
		if all := w.small.ResidentBytes(); all < 3*smallMemoryBytes || all-w.overflow.length > smallMemoryBytes*5/4+200*int64(load.valueBytes) {
			t.Errorf("of %d bytes, %d are on the disk", all, w.overflow.length)
		}
		if names, err := os.ReadDir(dir); err != nil || len(names) != 0 {
			t.Errorf("a crash would leave %v (%v)", names, err)
		}
		w.requireSame(t)
		w.apply(&wire.Entry{Tick: &wire.Tick{TrimTo: w.small.Revision()}})
		if w.overflow.file != nil {
			t.Errorf("after the trim, %d bytes are on the disk", w.overflow.length)
		}
		w.requireSame(t)
	}
}

func TestAStoreThatCannotOverflowStaysInMemory(t *testing.T) {
	w := newTwinStores(t, filepath.Join(t.TempDir(), "missing"))
	w.put(t, 20_000, 1000)
	if !w.overflow.failing || w.overflow.length != 0 {
		t.Errorf("the file has %d bytes, and failing is %v", w.overflow.length, w.overflow.failing)
	}
	w.requireSame(t)
}

// A replica that has shed history serves nothing until the leader trims it, which one with more memory need never do.
func TestAFollowerShedsNoHistoryThatItsOverflowFileHolds(t *testing.T) {
	w := newTwinStores(t, t.TempDir())
	w.put(t, 500, 40_000)
	if w.overflow.failing || w.overflow.length == 0 {
		t.Fatalf("the file has %d bytes, and failing is %v", w.overflow.length, w.overflow.failing)
	}
	n := &node{cluster: &cluster{roster: &wire.Roster{Members: []*wire.Member{{Id: 1}, {Id: 2}, {Id: 3}}}}}
	limits := &n.cfg.Budget.Limits
	limits.HistoryBytes, limits.Memory.ArenaBytes = smallMemoryBytes/8, smallMemoryBytes/2
	n.canOverflow = func() bool { return !w.overflow.failing }
	n.shedHistory(w.small)
	if revision := w.small.Shedder().TrimTo(); revision != 0 {
		t.Errorf("it waits for a trim to revision %d", revision)
	}
	w.overflow.failing = true
	if n.shedHistory(w.small); w.small.Shedder().TrimTo() == 0 {
		t.Error("it sheds nothing though the disk is full too")
	}
}

// B1283.
func TestDamageToTheOverflowFileGivesNoWrongAnswer(t *testing.T) {
	const keys = 20_000
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	get := func(s *store.Store, key int) (answer []byte, noticed bool) {
		defer func() { noticed = recover() != nil }()
		body, _ := proto.Marshal(&pb.RangeRequest{Key: fmt.Appendf(nil, "%0200d", key)})
		result, _ := s.Read(api.Op_OP_RANGE, body).Step(1000)
		return result.Body, false
	}
	for name, damage := range map[string][]byte{"a sector of zeros": make([]byte, 512), "another's sector": bytes.Repeat([]byte("x"), 512)} {
		w := newTwinStores(t, t.TempDir())
		for key := range keys {
			body, _ := proto.Marshal(&pb.PutRequest{Key: fmt.Appendf(nil, "%0200d", key), Value: bytes.Repeat([]byte("v"), 700)})
			w.apply(&wire.Entry{Batches: []*wire.Batch{{Incarnation: 1, Commands: []*api.Command{{Op: api.Op_OP_PUT, Body: body}}}}})
		}
		for at := int64(0); at < w.overflow.length; at += 50 << 10 {
			if _, err := w.overflow.file.WriteAt(damage, at); err != nil {
				t.Fatal(err)
			}
		}
		stops := 0
		for key := range keys {
			want, _ := get(w.large, key)
			if got, noticed := get(w.small, key); noticed {
				stops++
			} else if !bytes.Equal(got, want) {
				t.Fatalf("after %s, key %d has a wrong answer of %d bytes", name, key, len(got))
			}
		}
		if stops == 0 || stops > keys/4 {
			t.Errorf("after %s, %d reads noticed", name, stops)
		}
	}
}
