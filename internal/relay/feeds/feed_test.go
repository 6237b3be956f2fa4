package feeds

import (
	"fmt"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/routing"
)

func (b *bench) fault(i int) {
	switch b.rng.IntN(3) {
	case 0:
		b.reconnect(i)
	case 1:
		b.hub.EndAll(api.ErrNotServing)
	case 2:
		b.replicas[i].state = routing.Slow - b.replicas[i].state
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

	events    int
	revokedAt int64 // unless zero, it may read no later revision of the key "0"
	ended     bool
}

func (b *bench) newReader(credential []byte, party share.Tenant) *reader {
	c := &reader{b: b, room: 10, watches: map[int64]*pb.WatchCreateRequest{}, canceled: map[int64]bool{}}
	c.WatchStream = b.Open(c, credential, share.Holder{Tenant: party})
	return c
}

func (c *reader) stream() *stream { return c.WatchStream.(*stream) }

func (c *reader) End(err error) {
	if c.ended = true; c.revokedAt == 0 {
		c.b.t.Fatalf("a stream ended with %v", err)
	}
}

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
		if c.revokedAt != 0 && e.Kv.ModRevision > c.revokedAt && string(e.Kv.Key) == "0" {
			t.Fatalf("a user who was revoked at %d got %v", c.revokedAt, e)
		}
		w.StartRevision++
		c.events++
	}
	c.room--
	return c.room > 0
}

func (c *reader) takeCreation(resp *pb.WatchResponse) {
	w := queue.TakeFirst(&c.asked)
	if resp.Canceled && (w.StartRevision < 0 || c.revokedAt != 0 && string(w.Key) == "0") {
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
	i, c := b.rng.IntN(2), readers[b.rng.IntN(len(readers))]
	switch n := b.rng.IntN(100); {
	case n < 15:
		b.put(fmt.Sprint(b.rng.IntN(4)))
	case n < 40:
		b.carryUp(b.replicas[i], b.rng.IntN(30))
	case n < 65:
		b.carryDown(b.replicas[i], b.rng.IntN(30))
	case n < 75:
		b.tick()
	case n < 93:
		c.read(1 + b.rng.IntN(20))
	case n < 95:
		b.fault(i)
	case c != readers[0] && c != readers[1] && c != readers[2]: // These go on sharing.
		c.act()
	}
	b.drain()
}

func TestAStreamIsUnbrokenHoweverItsFeedMoves(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			b := newBench(t, seed)
			var readers []*reader
			for range 6 {
				c := b.newReader(nil, 10)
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
			b.expectCurrent(readers)
			if readers[0].stream().watches[0].topic != readers[1].stream().watches[0].topic {
				t.Error("two streams that are alike were not merged")
			}
			for _, c := range readers {
				c.Close()
			}
			b.expectEmpty()
		})
	}
}
