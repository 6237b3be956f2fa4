package relay

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
	hub "github.com/quarrystone/steadyhand/internal/core/watch"
)

// A bench is a relay whose two voters are one real hub. The test is the loop, and carries the frames when it likes.
type bench struct {
	*Relay
	t       *testing.T
	rng     *rand.Rand
	store   *store.Store
	hub     *hub.Hub
	keys    []string // the key that was written at each revision
	streams map[uint64]*outlet
	sent    map[*link][]*api.WatchData
}

// An outlet is a stream at a voter.
type outlet struct {
	*hub.Stream
	b    *bench
	link *link
	id   uint64
}

func (o *outlet) Send(head, events []byte) bool {
	o.b.sent[o.link] = append(o.b.sent[o.link], &api.WatchData{Stream: o.id, Response: slices.Concat(head, events)})
	return true
}

func (o *outlet) End(err error) {
	o.b.sent[o.link] = append(o.b.sent[o.link], &api.WatchData{Stream: o.id, End: api.NewFailure(err)})
}

func newBench(t *testing.T, seed uint64) *bench {
	b := &bench{Relay: unlinked(t, []string{"a:1", "b:1"}, 0), t: t, rng: rand.New(rand.NewPCG(seed, 0)), store: store.New()}
	t.Cleanup(b.store.Close)
	b.hub = hub.NewHub(b.store, func() (uint64, uint64, uint64) { return 1, 2, 3 })
	b.keys, b.streams, b.sent = []string{"", ""}, map[uint64]*outlet{}, map[*link][]*api.WatchData{}
	for _, v := range b.voters {
		attach(b.Relay, v, fit)
	}
	b.reroute()
	return b
}

func (b *bench) put(key string) {
	body, _ := proto.Marshal(&pb.PutRequest{Key: []byte(key)})
	entry := &wire.Entry{Batches: []*wire.Batch{{Commands: []*api.Command{{Op: api.Op_OP_PUT, Body: body}}}}}
	b.store.Apply(uint64(len(b.keys)-1), 1, entry, func(*wire.Batch, int, store.Result) {})
	b.keys = append(b.keys, key)
}

// carryUp gives a voter all that was sent to it.
func (b *bench) carryUp(l *link) {
	for len(l.out) > 0 {
		var kind api.Kind
		var message []byte
		kind, message, l.out, _ = api.CutFrame(l.out)
		control, request := new(api.WatchControl), new(pb.WatchRequest)
		if kind != api.Kind_KIND_WATCH_CONTROL || control.UnmarshalVTUnsafe(message) != nil || proto.Unmarshal(control.Request, request) != nil {
			continue
		}
		if control.Open {
			o := &outlet{b: b, link: l, id: control.Stream}
			o.Stream, b.streams[o.id] = b.hub.Open(o), o
		}
		if b.streams[control.Stream].Request(request); control.Close {
			b.streams[control.Stream].Close()
		}
	}
	for b.hub.Pump(0, 1000) {
	}
}

func (b *bench) carryDown(l *link, frames int) {
	for ; frames > 0 && len(b.sent[l]) > 0; frames-- {
		data := b.sent[l][0]
		b.sent[l] = b.sent[l][1:]
		if err := b.watched(l, data); err != nil {
			b.t.Fatal(err)
		}
	}
}

func (b *bench) tick() {
	b.now = b.now.Add(shortShun)
	b.tendFeeds()
}

func (b *bench) fault(v *voter) {
	old := v.link
	switch b.rng.IntN(3) {
	case 0:
		old.closed, old.out, v.link = true, nil, &link{voter: v, notice: fit, cancel: func() {}}
		b.moveFeeds()
	case 1:
		b.hub.EndAll(api.ErrNotServing)
	}
}

// A reader is a client that holds each response to what one unbroken stream would have said.
type reader struct {
	service.WatchStream
	b        *bench
	room     int
	asked    []*pb.WatchCreateRequest // and not yet answered
	watches  map[int64]*pb.WatchCreateRequest
	nextID   int64
	canceled map[int64]bool
	progress int64 // the least that an answer must yet say
}

func (c *reader) End(err error) { c.b.t.Fatalf("a stream ended with %v", err) }

func (c *reader) Send(head, events []byte) bool {
	t, resp := c.b.t, new(pb.WatchResponse)
	if err := proto.Unmarshal(slices.Concat(head, events), resp); err != nil || c.room == 0 {
		t.Fatalf("with room for %d, got %v and %v", c.room, resp, err)
	}
	switch w := c.watches[resp.WatchId]; {
	case resp.Created:
		c.takeCreation(resp)
	case resp.WatchId == wholeStream:
		for _, w := range c.watches {
			c.pass(w, resp.Header.Revision+1)
		}
		if resp.Header.Revision >= c.progress {
			c.progress = 0
		}
	case w == nil || resp.Canceled && !c.canceled[resp.WatchId]:
		t.Fatalf("unexpected: %v", resp)
	case resp.Canceled:
		delete(c.watches, resp.WatchId)
	}
	for _, e := range resp.Events {
		w := c.watches[resp.WatchId]
		if c.pass(w, e.Kv.ModRevision); string(e.Kv.Key) != string(w.Key) {
			t.Fatalf("a watch of %s got %v", w.Key, e)
		}
		w.StartRevision++
	}
	c.room--
	return c.room > 0
}

func (c *reader) takeCreation(resp *pb.WatchResponse) {
	w := takeFirst(&c.asked)
	if w.StartRevision < 0 && resp.Canceled {
		return
	}
	if resp.Canceled || c.watches[resp.WatchId] != nil || w.WatchId != 0 && resp.WatchId != w.WatchId {
		c.b.t.Fatalf("%v was answered with %v", w, resp)
	}
	if w.StartRevision == 0 {
		w.StartRevision = resp.Header.Revision + 1
	}
	c.watches[resp.WatchId] = w
}

// pass moves a watch up to a revision, before which it must have had every event.
func (c *reader) pass(w *pb.WatchCreateRequest, revision int64) {
	if revision < w.StartRevision || slices.Contains(c.b.keys[w.StartRevision:revision], string(w.Key)) {
		c.b.t.Fatalf("a watch of %s went from revision %d to %d", w.Key, w.StartRevision, revision)
	}
	w.StartRevision = revision
}

func (c *reader) create(w *pb.WatchCreateRequest) {
	c.asked = append(c.asked, proto.CloneOf(w))
	c.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: w}})
}

func (c *reader) act() {
	switch rng := c.b.rng; rng.IntN(6) {
	case 0, 1:
		c.nextID++
		w := &pb.WatchCreateRequest{Key: fmt.Append(nil, rng.IntN(3)), StartRevision: rng.Int64N(4) - 1, WatchId: rng.Int64N(2) * (1000 + c.nextID)}
		c.create(w)
	case 2:
		id := rng.Int64N(4)
		c.canceled[id] = true
		c.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
	default:
		c.Request(progressRequest)
	}
}

func (c *reader) read(room int) {
	c.room = room
	c.Resume()
}

func (b *bench) step(readers []*reader) {
	v, c := b.voters[b.rng.IntN(2)], readers[b.rng.IntN(len(readers))]
	switch n := b.rng.IntN(100); {
	case n < 15:
		b.put(fmt.Sprint(b.rng.IntN(4)))
	case n < 40:
		b.carryUp(v.link)
	case n < 65:
		b.carryDown(v.link, b.rng.IntN(30))
	case n < 75:
		b.tick()
	case n < 93:
		c.read(1 + b.rng.IntN(20))
	case n < 95:
		b.fault(v)
	case c != readers[0] && c != readers[1] && c != readers[2]: // These go on sharing.
		c.act()
	}
	b.drain()
}

// drain is handle without the real clock.
func (b *bench) drain() {
	for _, e := range b.inbox.Take(nil) {
		e.do()
	}
}

func (b *bench) settle() {
	for range 30 {
		b.drain()
		b.tick()
		for _, v := range b.voters {
			b.carryUp(v.link)
			b.carryDown(v.link, 1<<30)
		}
	}
}

func TestAStreamIsUnbrokenHoweverItsFeedMoves(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			b := newBench(t, seed)
			var readers []*reader
			for range 6 {
				c := &reader{b: b, room: 10, watches: map[int64]*pb.WatchCreateRequest{}, canceled: map[int64]bool{}}
				c.WatchStream = b.OpenWatch(c, nil, share.Holder{Party: 10})
				c.create(&pb.WatchCreateRequest{Key: []byte("0")})
				readers = append(readers, c)
			}
			for range 1500 {
				b.step(readers)
			}
			for _, c := range readers {
				c.read(1 << 30)
			}
			b.settle()
			b.put("unwatched")
			for _, c := range readers {
				c.progress = b.store.Revision()
				c.Request(progressRequest)
			}
			b.settle()
			if readers[0].WatchStream.(*stream).feed != readers[1].WatchStream.(*stream).feed {
				t.Error("two streams that are alike were not merged")
			}
			for i, c := range readers {
				if len(c.asked) > 0 || len(c.watches) > 0 && c.progress != 0 {
					t.Errorf("stream %d still waits for %d watches, or for progress to %d", i, len(c.asked), c.progress)
				}
				c.Close()
			}
			b.drain()
			if left := b.watchRoom.Total() + b.requestRoom.Total() + b.heldRoom.Total() + b.feedRoom.Total(); left != 0 || len(b.feeds)+len(b.linked)+len(b.shared) > 0 {
				t.Errorf("%d is still counted, for %d feeds", left, len(b.feeds))
			}
		})
	}
}
