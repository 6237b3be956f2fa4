package store

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// checkUntil is rapid.Check, with a few more rounds if chance has left out a kind of case that the test needs.
func checkUntil(t *testing.T, metEveryKind func() bool, property func(*rapid.T)) {
	t.Helper()
	const mostRounds = 8
	for range mostRounds {
		if rapid.Check(t, property); metEveryKind() {
			return
		}
	}
}

func TestAnswersMatchTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, m := New(), newModel()
		defer s.Close()
		history := rapid.SampledFrom([]int64{1, 800, 3000, 1 << 20}).Draw(t, "history")
		setLimits(s, history, 0)
		apply(s, &wire.Entry{DeleteSliceKeys: rapid.Int64Range(0, 2).Draw(t, "slice")})
		var slow *Reading // stays under way while other requests run
		var slowWant proto.Message
		for range 300 {
			g := generator{t, m.rev}
			switch n := g.pick(12); {
			case n == 0:
				millis := int64(g.pick(900))
				apply(s, &wire.Entry{Tick: &wire.Tick{FromMs: s.Clock(), ElapsedMs: millis}})
				m.tick(millis)
			case n < 3:
				s.CollectGarbage(1 + g.pick(8))
			case n < 5 && slow == nil:
				request := g.get()
				if slowWant, _ = m.run(request); slowWant != nil {
					slow = s.Read(api.Op_OP_RANGE, command(request).Body)
				}
			default:
				request := g.request()
				got, err := run(t, s, request)
				if err == rpctypes.ErrGRPCDuplicateKey {
					continue
				}
				if want, wantErr := m.run(request); err != wantErr || !proto.Equal(got, want) {
					t.Fatalf("%T %v\n got %v, %v\nwant %v, %v", request, request, got, err, want, wantErr)
				}
			}
			if slow != nil {
				if result, done := slow.Step(1); done {
					if got, err := decode(t, result, new(pb.RangeResponse)); !proto.Equal(got, slowWant) {
						t.Fatalf("slow read\n got %v, %v\nwant %v", got, err, slowWant)
					}
					slow = nil
				}
			}
			// The history may pass its limit only if nothing can be trimmed: it is empty, or begins with
			// a deletion that is not settled.
			stuck := s.historySeq == s.nextSeq ||
				slices.ContainsFunc(s.table.deletions, func(d *deletion) bool { return d.first == s.historySeq })
			untrimmed := s.spent-s.compactedSpent > history && !stuck
			if s.Compacted() != m.compacted && history == 1<<20 || untrimmed {
				t.Fatalf("compacted to %d, keeping %d of %d bytes", s.Compacted(), s.spent-s.compactedSpent, history)
			}
			m.compacted = s.Compacted()
		}
		settle(s)
		audit(t, s)
		var live int64
		for _, kv := range m.keys([]byte{0}, []byte{0}, m.rev) {
			live += int64(len(kv.Key) + len(kv.Value))
		}
		if s.Bytes() != live {
			t.Fatalf("Bytes = %d, want %d", s.Bytes(), live)
		}
	})
}

// A cluster is a log and replicas that follow it, each at its own pace.
type cluster struct {
	t        *rapid.T
	log      []*wire.Entry
	hashes   []uint64
	costs    []int64
	results  []Result
	replicas [3]*Store // the first writes the log
	sequence uint64

	sliceKeys, maxKeys, maxCost int64
}

func (c *cluster) extend() {
	first := c.replicas[0]
	g := generator{c.t, first.rev}
	e := new(wire.Entry)
	if g.oneIn(8) {
		e.Tick = &wire.Tick{FromMs: first.Clock(), ElapsedMs: 500, HistoryBytes: g.sometimes(6, int64(1+g.pick(4000)))}
	} else {
		cmd := command(g.request())
		c.sequence++
		cmd.Session, cmd.Sequence = uint64(g.pick(3)), c.sequence-uint64(g.sometimes(6, int64(g.pick(5))))
		cmd.LowestUnanswered = max(c.sequence, 6) - 6
		e = entryOf(cmd)
	}
	e.DeleteSliceKeys, e.MaxWriteKeys = c.sliceKeys, c.maxKeys
	e.MaxCost = c.maxCost
	for _, b := range e.Batches {
		b.CostAllowance = c.maxCost
	}
	defer first.table.writeAllMarkers() // the others write theirs as late as they may
	c.log, c.results, c.hashes = append(c.log, e), append(c.results, apply(first, e)), append(c.hashes, 0)
	c.hashes[len(c.log)-1] = first.Hash()
	c.costs = append(c.costs, first.meter.spent)
}

func (c *cluster) follow(s *Store, entries int) {
	for ; entries > 0 && s.Whole() && int(s.index) < len(c.log); entries-- {
		i := s.index
		got, want := apply(s, c.log[i]), c.results[i]
		if s.meter.spent != c.costs[i] && len(c.log[i].Batches) > 0 {
			c.t.Fatalf("entry %d cost %d, want %d", i+1, s.meter.spent, c.costs[i])
		}
		if !errors.Is(got.Err, want.Err) || !bytes.Equal(got.Body, want.Body) || s.Hash() != c.hashes[i] {
			c.t.Fatalf("entry %d gave %v and hash %x; want %v and %x", i+1, got, s.Hash(), want, c.hashes[i])
		}
	}
}

// sameHistory compares all that reads and watches can see.
func sameHistory(t failer, a, b *Store) {
	t.Helper()
	for rev := max(a.compacted, 1); rev <= a.rev; rev++ {
		request := everything()
		request.Revision = rev
		if got, want := must[proto.Message](t, a, request), must[proto.Message](t, b, request); !proto.Equal(got, want) {
			t.Fatalf("at revision %d: %v, want %v", rev, got, want)
		}
	}
	events := func(s *Store) (b []byte) {
		s.table.writeAllMarkers()
		for c := range s.Changes(s.PositionOf(max(s.compacted, 1))) {
			b = c.AppendEvent(b, c.Revision() > s.compacted)
		}
		return b
	}
	if !bytes.Equal(events(a), events(b)) {
		t.Fatalf("the events differ")
	}
}

// sameSurveys checks that whatever an importer claims to know of the past is true.
func sameSurveys(t failer, s *Store, truth []position, keys []string) {
	t.Helper()
	for from := int64(1); from <= s.rev; from += 3 {
		for _, key := range []string{"a", "e", "j"} {
			v := s.Survey([]byte(key), nil, from)
			for done := false; !done; {
				_, done = v.Step(2)
			}
			changes, _, ok := v.Result(nil)
			want := 0
			for i, p := range truth {
				if keys[i] == key && p.rev >= from && p.rev <= s.rev {
					want++
				}
			}
			if ok && len(changes) != want || !ok && from >= s.compacted {
				t.Fatalf("survey of %q from %d found %d changes (ok %v), want %d", key, from, len(changes), ok, want)
			}
		}
	}
}

func TestTransferEndsWithTheExportersState(t *testing.T) {
	var finals, sweeps, missed, unsettled int
	checkUntil(t, func() bool { return unsettled > 0 && finals > sweeps && sweeps > missed && missed > 0 }, func(t *rapid.T) {
		c := &cluster{t: t, replicas: [3]*Store{New(), New(), New()}}
		c.sliceKeys = rapid.Int64Range(0, 2).Draw(t, "slice")
		c.maxKeys = rapid.SampledFrom([]int64{0, 0, 2}).Draw(t, "limit")
		c.maxCost = rapid.SampledFrom([]int64{0, 0, 14_000}).Draw(t, "cost")
		for _, s := range c.replicas {
			defer s.Close()
		}
		var at Cursor        // of the importer, replicas[2], which may well be ahead of it
		var unsafeStart bool // the transfer began from nothing, but the importer was not empty
		var current uint64   // the entry that the transfer is to end at
		var rewound bool     // the transfer was overtaken from its start, and not by a forgotten deletion
		var truth []position
		var keys []string
		for range 500 {
			g := generator{t, int64(len(c.log))}
			importer, donor := c.replicas[2], c.replicas[g.pick(2)]
			switch n := g.pick(20); {
			case n < 10:
				c.extend()
				for change := range c.replicas[0].Changes(uint64(len(truth) + 1)) {
					truth, keys = append(truth, position{rev: change.Revision()}), append(keys, string(change.Key()))
				}
			case n < 12:
				c.follow(c.replicas[1], g.pick(20))
			case n < 13:
				c.follow(importer, g.pick(10))
			case n < 16:
				c.replicas[g.pick(3)].CollectGarbage(1 + g.pick(30))
			case n == 16 && g.oneIn(8):
				importer.Reset()
				at, rewound = nil, false
			case n == 16 && importer.Whole():
				at, unsafeStart, rewound = importer.Cursor(), false, false
			case n == 17 && g.oneIn(8):
				at, unsafeStart, rewound = importer.Rewind(), false, true
			case donor.index >= importer.index:
				chunk, err := donor.Export(at, make([]byte, 0, 100+g.pick(600)))
				if errors.Is(err, ErrCursorAhead) {
					continue
				} else if err != nil {
					t.Fatalf("Export: %v", err)
				}
				if chunk.Current {
					current = donor.index
				}
				if at == nil {
					unsafeStart = importer.nextSeq > 1
				}
				next, final, err := importer.Import(chunk.Data)
				// A refusal needs a reason: a forgotten deletion that the importer has not seen.
				if errors.Is(err, ErrNotEmpty) && unsafeStart && donor.gc.forgotten.seq >= importer.nextSeq {
					importer.Reset()
					at = nil
					continue
				}
				if err != nil || final != chunk.Final || final != importer.Whole() || !bytes.Equal(next, chunk.Next) {
					t.Fatalf("Import: final %v, %v", final, err)
				}
				if at = next; final {
					finals++
					if importer.importer.held.Horizon == overtaken {
						sweeps++
						missed += int(boolInt(!rewound))
					}
					unsettled += len(importer.table.deletions)
					unsafeStart, rewound = false, false
					if importer.index != current || current > 0 && importer.Hash() != c.hashes[current-1] {
						t.Fatalf("the importer is at entry %d, and should be just as after entry %d", importer.index, current)
					}
					sameSurveys(t, importer, truth, keys)
					c.follow(importer, int(donor.index-importer.index)) // applied while the small state was sent
					sameHistory(t, importer, donor)
					sameSurveys(t, importer, truth, keys)
					audit(t, importer)
				}
			}
		}
		c.follow(c.replicas[2], len(c.log))
	})
	if unsettled == 0 {
		t.Errorf("no transfer ended during a deletion")
	}
	if finals == sweeps || sweeps == missed || missed == 0 {
		t.Errorf("%d transfers finished, %d of them with a sweep, and %d of those for a missed deletion; "+
			"the test needs every kind", finals, sweeps, missed)
	}
}
