package feeds

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
	hub "github.com/quarrystone/steadyhand/internal/core/watch"
	"github.com/quarrystone/steadyhand/routing"
	"github.com/quarrystone/steadyhand/routing/watching"
)

const wholeStream = api.WholeStream

var progressRequest = watching.ProgressRequest

// A bench is a set whose two replicas are one real hub. The test is the loop, and carries the frames when it likes.
type bench struct {
	*Set
	t        testing.TB
	rng      *rand.Rand
	now      time.Duration
	inbox    []func()
	replicas [2]*replica

	store   *store.Store
	index   uint64
	hub     *hub.Hub
	hubNow  time.Duration
	keys    []string // the key that was written at each revision
	outlets map[uint64]*outlet
}

func (b *bench) Post(do func())                 { b.inbox = append(b.inbox, do) }
func (b *bench) Now() time.Duration             { return b.now }
func (*bench) Retain([]byte, api.Scope)         {}
func (*bench) Release([]byte, api.Scope)        {}
func (*bench) Receipt([]byte, api.Scope) []byte { return nil }

func (*bench) Accepted(credential []byte) share.Tenant {
	token, _ := api.ParseToken(credential)
	return share.User(token.User)
}

// A replica is a Link, with the frames that are on their way.
type replica struct {
	b     *bench
	state routing.State
	up    []*api.WatchControl
	down  []*api.WatchData
	last  []byte // the events that it has last sent whole

	controls, creations int // ever carried up
}

func (r *replica) State() routing.State        { return r.state }
func (r *replica) Control(c *api.WatchControl) { r.up = append(r.up, c) }
func (r *replica) Fail(err error)              { r.b.t.Fatal(err) }

// An outlet is a stream at a replica.
type outlet struct {
	*hub.Stream
	at     *replica
	id     uint64
	shared bool
}

func (o *outlet) Send(head, events []byte) bool {
	data := &api.WatchData{Stream: o.id, Response: head, RepeatedBytes: uint32(len(events))}
	if len(events) > api.WatchWindowBytes/2 || len(events) == 0 || !slices.Equal(events, o.at.last) {
		data.Response, data.RepeatedBytes, o.at.last = slices.Concat(head, events), 0, events
	}
	o.at.down = append(o.at.down, data)
	return true
}

func (o *outlet) End(err error) {
	o.at.last = nil
	o.at.down = append(o.at.down, &api.WatchData{Stream: o.id, End: api.NewFailure(err)})
}

func newBench(t testing.TB, seed uint64) *bench {
	b := &bench{t: t, rng: rand.New(rand.NewPCG(seed, 0)), store: store.New(), keys: []string{"", ""}, outlets: map[uint64]*outlet{}}
	t.Cleanup(b.store.Close)
	b.Set = New(b, len(b.replicas))
	b.hub = hub.NewHub(b.store, func() (uint64, uint64, uint64) { return 1, 2, 3 })
	for i := range b.replicas {
		b.connect(i)
	}
	return b
}

func (b *bench) connect(i int) {
	b.replicas[i] = &replica{b: b}
	b.Connected(b.replicas[i])
}

// reconnect loses a link, with all that is on it.
func (b *bench) reconnect(i int) {
	b.Lost(b.replicas[i])
	for id, o := range b.outlets {
		if o.at == b.replicas[i] {
			o.Close()
			delete(b.outlets, id)
		}
	}
	b.connect(i)
}

// apply runs a command as root.
func (b *bench) apply(op api.Op, request proto.Message) {
	body, _ := proto.Marshal(request)
	entry := &wire.Entry{Batches: []*wire.Batch{{Commands: []*api.Command{{Op: op, Body: body, Credential: api.Vouch("root")}}}}}
	b.index++
	b.store.Apply(b.index, 1, entry, func(_ *wire.Batch, _ int, result store.Result) {
		if result.Err != nil {
			b.t.Fatalf("%v: %v", op, result.Err)
		}
	})
}

func (b *bench) put(key string) { b.putBytes(key, 0) }

func (b *bench) putBytes(key string, size int) {
	b.apply(api.Op_OP_PUT, &pb.PutRequest{Key: []byte(key), Value: make([]byte, size)})
	b.keys = append(b.keys, key)
}

// carryUp gives a replica some of what was sent to it.
func (b *bench) carryUp(r *replica, frames int) {
	for ; frames > 0 && len(r.up) > 0; frames-- {
		control, request := queue.TakeFirst(&r.up), new(pb.WatchRequest)
		if err := proto.Unmarshal(control.Request, request); err != nil {
			b.t.Fatal(err)
		}
		r.controls++
		if request.GetCreateRequest() != nil {
			r.creations++
		}
		if control.Open {
			o := &outlet{at: r, id: control.Stream, shared: control.Shared}
			o.Stream, b.outlets[o.id] = b.hub.Open(o).As(control.Credential), o
		}
		switch o := b.outlets[control.Stream]; {
		case control.Close:
			o.Close()
			delete(b.outlets, o.id)
		case control.OwnCredential:
			o.RequestAs(control.Credential, request)
		default:
			o.Request(request)
		}
	}
	b.hubNow += time.Second // so that no crowd rests
	for b.hub.Pump(b.hubNow, 1000) {
	}
}

func (b *bench) carryDown(r *replica, frames int) {
	for ; frames > 0 && len(r.down) > 0; frames-- {
		b.Receive(r, queue.TakeFirst(&r.down))
	}
}

// drain is one pass of the loop.
func (b *bench) drain() (due time.Duration) {
	for len(b.inbox) > 0 {
		queue.TakeFirst(&b.inbox)()
	}
	return b.Step()
}

func (b *bench) tick() {
	b.now += shortShun
	b.drain()
}

// carry passes frames until none is left, while no time passes.
func (b *bench) carry() (due time.Duration) {
	for busy := true; busy; {
		due = b.drain()
		busy = due <= b.now
		for _, r := range b.replicas {
			b.carryUp(r, 1<<30)
		}
		for _, r := range b.replicas {
			busy = busy || len(r.down) > 0
			b.carryDown(r, 1<<30)
		}
	}
	return due
}

// run steps the set only when it has asked for that.
func (b *bench) run(d time.Duration) {
	for end := b.now + d; b.now < end; {
		b.now = min(b.carry(), end)
	}
}

func (b *bench) settle() { b.run(15 * time.Second) }

func creating(r *pb.WatchCreateRequest) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}}
}

// expectEmpty is for when all streams have been closed.
func (b *bench) expectEmpty() {
	b.settle()
	left := b.watchRoom.Total() + b.requestRoom.Total() + b.heldRoom.Total() + b.feedRoom.Total() + b.unread.room.Total()
	for _, l := range b.links {
		left += int64(l.load)
	}
	if left != 0 || b.visits.Len()+len(b.linked)+len(b.pools.open)+len(b.outlets) > 0 {
		b.t.Errorf("%d is still counted, for %d feeds", left, b.visits.Len())
	}
}
