package store

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func (s *Store) asideBytes() (bytes int64) {
	for _, e := range s.exporter.unfinished {
		bytes += e.aside.bytes
	}
	return bytes
}

// The importer is brought up to date in place, so it may hold keys whose deletions have been forgotten.
func TestAFixedExportAndTheLogAfterItGiveTheSameState(t *testing.T) {
	var setAside, overtakenAside, dropped int64
	checkUntil(t, func() bool { return min(setAside, overtakenAside, dropped) > 0 }, func(t *rapid.T) {
		c := &cluster{t: t, replicas: [3]*Store{New(), New(), New()}}
		c.sliceKeys = rapid.Int64Range(0, 2).Draw(t, "slice")
		limit := rapid.SampledFrom([]int64{1000, 1 << 20}).Draw(t, "limit")
		for _, s := range c.replicas {
			defer s.Close()
		}
		from, to := c.replicas[0], c.replicas[1]
		var at Cursor
		for step := range 600 {
			g := generator{t, int64(len(c.log))}
			switch n := g.pick(10); {
			case n < 7 || step%200 < 60:
				c.extend()
			case n < 9:
				before := from.asideBytes()
				from.CollectGarbage(1 + g.pick(30))
				dropped += boolInt(from.asideBytes() < before)
				if from.asideBytes() > limit {
					t.Fatalf("%d bytes are set aside", from.asideBytes())
				}
			default:
				reached, _, _ := decodeCursor(at)
				setAside += from.asideBytes()
				overtakenAside += from.asideBytes() * boolInt(reached.Horizon == overtaken)
				buf := make([]byte, 0, 100+g.pick(400))
				chunk, err := from.ExportFixed(at, buf, limit)
				if g.oneIn(20) { // as from another donor
					chunk, err = from.Export(at, buf)
				}
				if err == nil {
					at, _, err = to.Import(chunk.Data)
				}
				if err != nil {
					t.Fatal(err)
				}
				if !chunk.Final {
					continue
				}
				if to.LacksHistory() || to.index > 0 && to.Hash() != c.hashes[to.index-1] {
					t.Fatalf("the copy is not the state after entry %d", to.index)
				}
				c.follow(to, len(c.log))
				sameHistory(t, to, from)
				audit(t, to)
				if at = to.Cursor(); g.oneIn(2) {
					at = to.Rewind()
				}
			}
		}
	})
	if min(setAside, overtakenAside, dropped) == 0 {
		t.Errorf("%d bytes were set aside, %d by overtaken exports, and %d exports were dropped; the test needs every kind", setAside, overtakenAside, dropped)
	}
}

// B2342. The history gains ten values for each one that is exported, and only a tenth of it may be set aside.
func TestAFixedExportEndsHoweverFastTheHistoryGrows(t *testing.T) {
	const valueBytes, historyBytes = 100_000, 10_000_000
	from, to := newStore(t), newStore(t)
	setLimits(from, historyBytes, 0)
	must[proto.Message](t, from, putOf(keyName(0), valueBytes))
	touch := func(count int) {
		for range count {
			must[proto.Message](t, from, &pb.PutRequest{Key: keyName(0), IgnoreValue: true})
		}
		setLimits(from, historyBytes, 0)
		tidy(from)
	}
	touch(2 * historyBytes / valueBytes)
	want, size := from.Hash(), 0
	for chunk := (Chunk{}); !chunk.Final; touch(10) {
		var err error
		if chunk, err = from.ExportFixed(chunk.Next, make([]byte, 0, valueBytes), historyBytes/10); err == nil {
			_, _, err = to.Import(chunk.Data)
		}
		if size += len(chunk.Data); err != nil || size > 2*historyBytes {
			t.Fatalf("after %d bytes: %v", size, err)
		}
	}
	if to.Hash() != want || size < historyBytes/2 || to.Revision() >= from.Compacted() {
		t.Errorf("after %d bytes the copy is at revision %d, and the donor is compacted to %d", size, to.Revision(), from.Compacted())
	}
}
