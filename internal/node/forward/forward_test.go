package forward

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
	hub "github.com/quarrystone/steadyhand/internal/core/watch"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// A side is a source with a real store and hub, which runs only when the test steps it. It leaves calls for the test to answer.
type side struct {
	store  *store.Store
	hub    *hub.Hub
	index  uint64
	status service.Status
	tasks  []func()
	calls  []*service.Call

	givesNoPlaces bool // like a relay
}

func newSide(t testing.TB) *side {
	s := &side{store: store.New(), index: 1, status: service.Status{Serving: true, HistoryID: 1}}
	t.Cleanup(s.store.Close)
	s.hub = hub.NewHub(s.store, func() (uint64, uint64, uint64) { return 1, 2, 3 })
	s.store.Apply(1, 1, &wire.Entry{Tick: &wire.Tick{HistoryBytes: 1 << 20}}, nil)
	return s
}

func (s *side) Submit(c *service.Call)                      { s.calls = append(s.calls, c) }
func (s *side) Status() (*service.Status, <-chan struct{})  { return &s.status, nil }
func (s *side) FreshStatus(context.Context) *service.Status { return &s.status }
func (s *side) Run(context.Context)                         {}
func (s *side) SetEndpoints([]string)                       {}
func (s *side) later(do func())                             { s.tasks = append(s.tasks, do) }

func (s *side) step(tasks int) {
	for range min(tasks, len(s.tasks)) {
		queue.TakeFirst(&s.tasks)()
		for s.hub.Pump(0, 1000) {
		}
	}
}

type sideStream struct {
	side   *side
	stream *hub.Stream
}

func (s *side) OpenWatch(sink service.WatchSink, _ []byte, _ share.Holder) service.WatchStream {
	if s.givesNoPlaces {
		sink = struct{ service.WatchSink }{sink}
	}
	return sideStream{s, s.hub.Open(sink)}
}

func (s sideStream) Request(r *pb.WatchRequest) { s.side.later(func() { s.stream.Request(r) }) }
func (s sideStream) Resume()                    { s.side.later(s.stream.Resume) }
func (s sideStream) Close()                     { s.side.later(s.stream.Close) }

// A rig is a Switch, its two sides, and one client's stream.
type rig struct {
	*Switch
	replica, peers *side
	revision       int64

	stream    service.WatchStream
	full      bool
	responses []*pb.WatchResponse
	ended     error
}

func newRig(t testing.TB) *rig {
	r := &rig{replica: newSide(t), peers: newSide(t), revision: 1}
	r.peers.givesNoPlaces = true
	r.Switch = New(Config{
		Replica: r.replica, Peers: func() []string { return nil }, Log: slog.New(slog.DiscardHandler), WatchRequestBytes: 1 << 20,
		NewRelay: func([]string) (Relay, error) { return r.peers, nil },
	})
	r.stream = r.OpenWatch(r, nil, share.Holder{Tenant: share.User(1)})
	return r
}

func (r *rig) End(err error) { r.ended = err }

func (r *rig) Send(head, events []byte) bool {
	response := new(pb.WatchResponse)
	if err := proto.Unmarshal(slices.Concat(head, events), response); err != nil {
		panic(err)
	}
	r.responses = append(r.responses, response)
	return !r.full
}

func (r *rig) setBehind(behind bool) {
	r.replica.status.Behind, r.replica.status.Forwarding = behind, behind
	r.review(context.Background(), &r.replica.status, r.undecided.Take(nil))
}

func (r *rig) apply(op api.Op, request proto.Message) {
	body, _ := proto.Marshal(request)
	for _, s := range []*side{r.replica, r.peers} {
		s.later(func() {
			s.index++
			entry := &wire.Entry{Batches: []*wire.Batch{{Commands: []*api.Command{{Op: op, Body: body}}}}}
			s.store.Apply(s.index, 1, entry, func(*wire.Batch, int, store.Result) {})
		})
	}
}

func (r *rig) put(key string) int64 {
	r.apply(api.Op_OP_PUT, &pb.PutRequest{Key: []byte(key)})
	r.revision++
	return r.revision
}

func (r *rig) watch(key string) {
	create := &pb.WatchCreateRequest{Key: []byte(key), StartRevision: r.revision + 1}
	r.stream.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
}

func (r *rig) cancel(id int) {
	r.stream.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: int64(id)}}})
}

const allTasks = 1 << 20

// A course is what one watch got, or should have.
type course struct {
	key               string
	created, canceled int
	events            []int64
}

func (r *rig) play(random *rand.Rand) (want []course) {
	for range 300 {
		key := string(rune('a' + random.IntN(3)))
		switch n := random.IntN(100); {
		case n < 25:
			revision := r.put(key)
			for id := range want {
				if want[id].key == key {
					want[id].events = append(want[id].events, revision)
				}
			}
		case n < 32:
			r.watch(key)
			want = append(want, course{key: key, created: 1})
		case n < 36 && len(want) > 0:
			id := random.IntN(len(want))
			r.cancel(id)
			want[id].canceled = 1
		case n < 39:
			r.stream.Request(watching.ProgressRequest)
		case n < 45:
			r.full = !r.full
			r.stream.Resume()
		case n < 47:
			r.replica.hub.EndAll(api.ErrNotServing)
			r.setBehind(true)
		case n < 60:
			r.setBehind(n < 51)
		case n < 80:
			r.replica.step(random.IntN(8))
		default:
			r.peers.step(random.IntN(8))
		}
	}
	r.full = false
	r.stream.Resume()
	r.replica.step(allTasks)
	r.peers.step(allTasks)
	return want
}

func TestAStreamThatMovesLooksUnbroken(t *testing.T) {
	for seed := range uint64(200) {
		r := newRig(t)
		want := r.play(rand.New(rand.NewPCG(seed, 0)))
		got := make([]course, len(want))
		for _, response := range r.responses {
			if response.WatchId == api.WholeStream {
				continue
			}
			c := &got[response.WatchId]
			if response.Created {
				c.created++
			}
			if response.Canceled {
				c.canceled++
			}
			for _, e := range response.Events {
				c.events = append(c.events, e.Kv.ModRevision)
			}
		}
		for id, w := range want {
			g := got[id]
			if w.canceled > 0 {
				w.events = w.events[:min(len(w.events), len(g.events))]
			}
			if g.created != w.created || g.canceled != w.canceled || !slices.Equal(g.events, w.events) || r.ended != nil {
				t.Fatalf("seed %d, watch %d: got %v, want %v; the stream's end: %v", seed, id, g, w, r.ended)
			}
		}
		if r.stream.Close(); r.requestRoom.Total() != 0 {
			t.Fatalf("seed %d: %d bytes are still charged", seed, r.requestRoom.Total())
		}
	}
}

func TestAQuietWatchLeavesAStuckLoopFromWhereItHadGotToAndComesBack(t *testing.T) {
	r := newRig(t)
	r.watch("quiet")
	next := func() int64 { return r.stream.(*stream).watches.byID[0].cursor.Next }
	delivered := r.put("other")
	r.replica.step(allTasks)
	last := r.put("other")
	if r.setBehind(true); next() != delivered+1 {
		t.Errorf("it left at %d, after %d", next(), delivered)
	}
	r.setBehind(false)
	r.peers.step(allTasks)
	r.setBehind(false)
	if next() != last+1 || len(r.forwarded.some(1)) > 0 || len(r.responses) != 1 {
		t.Errorf("it came back at %d, after %d, and its client saw %v", next(), last, r.responses)
	}
}

func TestAWatchDoesNotGoOnInAnotherHistory(t *testing.T) {
	r := newRig(t)
	r.watch("k")
	r.replica.step(allTasks)
	r.peers.status.HistoryID++
	if r.setBehind(true); r.ended == nil {
		t.Error("it went on")
	}
}

func TestRequestsThatAStuckLoopDoesNotAnswerAreLimited(t *testing.T) {
	r := newRig(t)
	for range 10_000 {
		r.watch("k")
	}
	if r.ended == nil {
		t.Error("they are all kept")
	}
}

func TestOnlyAWriteThatWasRefusedIsForwardedAfterTheReplicaHadIt(t *testing.T) {
	for name, preventHedge := range map[string]func(*rig, *service.Call){
		"with authentication": func(r *rig, _ *service.Call) { r.replica.status.AuthEnabled = true },
		"large":               func(_ *rig, c *service.Call) { c.Command.Body = make([]byte, maxHedgedBytes+1) },
		"lasting":             func(_ *rig, c *service.Call) { c.Lasting = true },
		"named by its client": func(_ *rig, c *service.Call) { c.Command.Session = 1 },
	} {
		t.Run(name, func(t *testing.T) { forwardsOnlyTheRefusedWrite(t, preventHedge) })
	}
}

func forwardsOnlyTheRefusedWrite(t *testing.T, preventHedge func(*rig, *service.Call)) {
	r := newRig(t)
	answers := map[api.Op]int{}
	for _, op := range []api.Op{api.Op_OP_DELETE_RANGE, api.Op_OP_PUT, api.Op_OP_RANGE, api.Op_OP_LEASE_RENEW} {
		call := &service.Call{Command: &api.Command{Op: op}, Done: func(service.Answer) { answers[op]++ }}
		if op == api.Op_OP_PUT {
			preventHedge(r, call)
		}
		r.Submit(call)
	}
	r.replica.calls[0].Done(service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
	r.setBehind(true)
	var forwarded []api.Op
	for _, c := range r.peers.calls {
		forwarded = append(forwarded, c.Command.Op)
		c.Done(service.Answer{})
	}
	if len(forwarded) != 3 || slices.Contains(forwarded, api.Op_OP_PUT) {
		t.Errorf("it forwarded %v", forwarded)
	}
	for _, c := range r.replica.calls[1:] {
		c.Done(service.Answer{})
	}
	for _, c := range r.replica.calls {
		if n := answers[c.Command.Op]; n != 1 {
			t.Errorf("%v was answered %d times", c.Command.Op, n)
		}
	}
}

// These are what the Switch adds at a replica that keeps up.

func BenchmarkALocalCall(b *testing.B) {
	r := newRig(b)
	call, done := &service.Call{Command: &api.Command{Op: api.Op_OP_RANGE}, Timeout: connectWait}, func(service.Answer) {}
	for b.Loop() {
		call.Done, r.replica.calls = done, r.replica.calls[:0]
		r.Submit(call)
		call.Done(service.Answer{})
	}
}

func BenchmarkALocalWrite(b *testing.B) {
	r := newRig(b)
	put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 1000)}}}
	body, _ := proto.Marshal(&pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte("k")}}, Success: []*pb.RequestOp{put}})
	call, done := &service.Call{Command: &api.Command{Op: api.Op_OP_TXN, Body: body}, Timeout: connectWait}, func(service.Answer) {}
	for b.Loop() {
		call.Done, r.replica.calls = done, r.replica.calls[:0]
		call.Command.Session = 0
		r.Submit(call)
		call.Done(service.Answer{})
	}
}

type discard struct{}

func (discard) Send(_, _ []byte) bool { return true }
func (discard) End(error)             {}

func BenchmarkALocalResponse(b *testing.B) {
	r := newRig(b)
	r.stream = r.OpenWatch(discard{}, nil, share.Holder{})
	r.watch("k")
	r.replica.step(allTasks)
	head := encode(new(pb.WatchResponse), 2)
	for b.Loop() {
		r.stream.(*stream).leg.Send(head, head)
	}
}
