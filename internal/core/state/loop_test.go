package state

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A driver stands in for the consensus loop.
type driver struct {
	loop     *Loop
	number   uint64
	now      time.Duration
	applied  []*Apply
	reads    []ReadResult
	barriers []Barrier
	bytes    int
}

func newDriver(t testing.TB) *driver {
	st := store.New()
	t.Cleanup(st.Close)
	cfg := Config{StepBytes: 1, CostUnit: store.DefaultMaxCost, Stopwatch: func() time.Duration { return 0 }}
	return &driver{loop: New(cfg, st)}
}

func (d *driver) deliver(results Results) {
	d.applied = append(d.applied, results.Applied...)
	d.reads = append(d.reads, results.Reads...)
	d.barriers = append(d.barriers, results.Barriers...)
	d.bytes += results.Bytes
}

// post gives the loop a batch, and steps it until it rests.
func (d *driver) post(batch Requests) {
	d.number++
	batch.Number = d.number
	d.loop.Take(batch, d.deliver)
	for d.loop.Step(d.now, d.deliver) <= d.now {
	}
}

func put(index uint64, valueBytes int) *Apply {
	body, _ := proto.Marshal(&pb.PutRequest{Key: []byte("k"), Value: make([]byte, valueBytes)})
	batch := &wire.Batch{Commands: []*api.Command{{Op: api.Op_OP_PUT, Body: body}}}
	return &Apply{Index: index, Term: 1, Bytes: len(body), Entry: &wire.Entry{Batches: []*wire.Batch{batch}}}
}

func gets(n int, after uint64) (reads []Read) {
	body, _ := proto.Marshal(&pb.RangeRequest{Key: []byte("k")})
	for i := range n {
		reads = append(reads, Read{Caller: i, Command: &api.Command{Op: api.Op_OP_RANGE, Body: body}, After: after, Deadline: time.Second})
	}
	return reads
}

func TestAReadWaitsForItsEntryAndEachEntryHasItsOwnSummary(t *testing.T) {
	d := newDriver(t)
	d.post(Requests{Entries: []*Apply{put(1, 1), put(2, 2), put(3, 3)}, Reads: gets(1, 3)})
	if len(d.applied) != 3 || len(d.reads) != 1 {
		t.Fatalf("%d entries and %d reads came back", len(d.applied), len(d.reads))
	}
	for i, e := range d.applied {
		if e.After.Index != uint64(i+1) || e.After.Revision != int64(i+2) || len(e.Outcomes) != 1 {
			t.Errorf("entry %d came back as %+v", i+1, e)
		}
	}
	var response pb.RangeResponse
	if err := proto.Unmarshal(d.reads[0].Body, &response); err != nil || response.GetHeader().GetRevision() != 4 {
		t.Errorf("the read got %v, %v", &response, err)
	}
}

func TestResultsThatAreNotTakenHoldUpReadsAndEachStillEndsOnce(t *testing.T) {
	const reads, valueBytes = 1000, 6000
	for name, test := range map[string]struct {
		then func(*driver)
		want error // for the last read
	}{
		"taken":   {func(d *driver) { d.post(Requests{FreedBytes: d.bytes}) }, nil},
		"refused": {func(d *driver) { d.post(Requests{Controls: []Control{RefuseReads{}}}) }, api.ErrNotServing},
		"expired": {func(d *driver) {
			d.now = time.Second
			d.post(Requests{})
		}, rpctypes.ErrGRPCTimeout},
	} {
		d := newDriver(t)
		d.post(Requests{Entries: []*Apply{put(1, valueBytes)}, Reads: gets(reads, 1)})
		if d.bytes < MaxResultBytes || d.bytes > MaxResultBytes+2*valueBytes {
			t.Fatalf("%d bytes of responses are on their way", d.bytes)
		}
		test.then(d)
		callers := map[any]bool{}
		for _, r := range d.reads {
			callers[r.Caller] = true
		}
		if last := d.reads[len(d.reads)-1]; len(d.reads) != reads || len(callers) != reads || last.Err != test.want {
			t.Errorf("%s: %d results for %d callers, the last with %v", name, len(d.reads), len(callers), last.Err)
		}
	}
}

func TestOneUserCannotTakeEveryPlaceForLongReads(t *testing.T) {
	var q reader
	for client := range uint64(100) {
		holder := share.Holder{Tenant: share.User(1), Client: client}
		if q.hasPlaceFor(holder) {
			q.long = append(q.long, running{Read: Read{Holder: holder}})
		}
	}
	if !q.hasPlaceFor(share.Holder{Tenant: share.User(2), Client: 100}) {
		t.Errorf("one user has %d places, and another gets none", len(q.long))
	}
}

type countingSink struct{ responses *int }

func (s countingSink) Send(_, _ []byte) bool { *s.responses++; return true }
func (countingSink) End(error)               {}

func TestACrowdOfLinearizableWatchesSharesABarrier(t *testing.T) {
	const crowd = 1000
	d, created := newDriver(t), 0
	create := &pb.WatchCreateRequest{Key: []byte("k")}
	api.MarkLinearizable(create)
	for range crowd {
		d.loop.watches.Open(countingSink{&created}).Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	}
	if d.post(Requests{}); len(d.barriers) != 1 || created != 0 {
		t.Fatalf("%d barriers were asked for, and %d watches did not wait", len(d.barriers), created)
	}
	d.barriers[0].Passed = true
	if d.post(Requests{Controls: []Control{d.barriers[0]}}); created != crowd {
		t.Errorf("%d watches were created", created)
	}
}

type recordingSink struct{ responses []*pb.WatchResponse }

func (s *recordingSink) Send(head, events []byte) bool {
	r := new(pb.WatchResponse)
	if err := proto.Unmarshal(slices.Concat(head, events), r); err != nil {
		panic(err)
	}
	s.responses = append(s.responses, r)
	return true
}

func (*recordingSink) End(error) {}

// B1700. A client that does not await a creation may write at once, and that is often applied before the barrier returns.
func TestALinearizableWatchBeginsAtItsReadsIndex(t *testing.T) {
	d, sink := newDriver(t), new(recordingSink)
	stream := d.loop.watches.Open(sink)
	for i := range uint64(2) { // The second must not wait for the first's barrier before it asks for its own.
		create := &pb.WatchCreateRequest{Key: []byte("k"), WatchId: int64(i + 1)}
		api.MarkLinearizable(create)
		stream.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
		d.post(Requests{Entries: []*Apply{put(i+1, 1)}}) // It was acknowledged elsewhere before that request.
	}
	if len(d.barriers) != 2 {
		t.Fatalf("%d barriers were asked for", len(d.barriers))
	}
	d.post(Requests{Entries: []*Apply{put(3, 1)}})
	for i, barrier := range d.barriers {
		barrier.Passed, barrier.Index = true, uint64(i+1)
		d.post(Requests{Controls: []Control{barrier}})
	}
	shown := map[int64][]int64{} // the creation's revision, and then those of the events
	for _, r := range sink.responses {
		if r.Created {
			shown[r.WatchId] = append(shown[r.WatchId], r.Header.Revision)
		}
		for _, e := range r.Events {
			shown[r.WatchId] = append(shown[r.WatchId], e.Kv.ModRevision)
		}
	}
	if !slices.Equal(shown[1], []int64{2, 3, 4}) || !slices.Equal(shown[2], []int64{3, 4}) {
		t.Errorf("the watches showed %v", shown)
	}
}

// BenchmarkScatteredGets reads values of 1 KB that no cache holds, in batches as a busy replica has them.
func BenchmarkScatteredGets(b *testing.B) {
	const keys, batch = 500_000, 100
	d := newDriver(b)
	reads := make([]Read, keys)
	for i, place := range rand.Perm(keys) {
		key := fmt.Appendf(nil, "/registry/%09d", i)
		body, _ := proto.Marshal(&pb.PutRequest{Key: key, Value: make([]byte, 1<<10)})
		entry := put(uint64(i+1), 0)
		entry.Entry.Batches[0].Commands[0].Body = body
		d.post(Requests{Entries: []*Apply{entry}})
		d.applied = nil
		body, _ = proto.Marshal(&pb.RangeRequest{Key: key})
		reads[place] = Read{Command: &api.Command{Op: api.Op_OP_RANGE, Body: body}, Deadline: time.Second, Allowance: math.MaxInt64}
	}
	b.ResetTimer()
	for i := 0; i < b.N; i += batch {
		freed := d.bytes
		d.reads, d.bytes = d.reads[:0], 0
		d.post(Requests{Reads: reads[i%keys:][:batch], FreedBytes: freed})
		if len(d.reads) != batch || len(d.reads[0].Body) < 1<<10 {
			b.Fatalf("%d reads came back", len(d.reads))
		}
	}
}
