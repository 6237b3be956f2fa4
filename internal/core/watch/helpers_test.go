package watch

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A rig is a store and its hub.
type rig struct {
	*Hub
	index     uint64
	sliceKeys int64
}

func newRig(t interface{ Cleanup(func()) }, historyBytes int64) *rig {
	s := store.New()
	t.Cleanup(s.Close)
	r := &rig{Hub: NewHub(s, func() (uint64, uint64, uint64) { return 1, 2, 3 }), index: 1}
	s.Apply(1, 1, &wire.Entry{Tick: &wire.Tick{HistoryBytes: historyBytes}}, nil)
	return r
}

func (r *rig) apply(op api.Op, request proto.Message) (result store.Result) {
	body, _ := proto.Marshal(request)
	r.index++
	entry := &wire.Entry{Batches: []*wire.Batch{{Commands: []*api.Command{{Op: op, Body: body}}}}}
	entry.DeleteSliceKeys = r.sliceKeys
	r.store.Apply(r.index, 1, entry, func(_ *wire.Batch, _ int, got store.Result) { result = got })
	return result
}

func (r *rig) put(key string, size int) int64 {
	r.apply(api.Op_OP_PUT, &pb.PutRequest{Key: []byte(key), Value: make([]byte, size)})
	return r.store.Revision()
}

func (r *rig) delete(key, end string) int64 {
	r.apply(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)})
	return r.store.Revision()
}

// settle pumps and tidies until neither has more to do, and returns the number of pumps.
func (r *rig) settle() (pumps int) {
	for pumps = 1; r.Pump(r.now, 1000) || r.awaitCrowds(); pumps++ {
	}
	for r.store.CollectGarbage(1000) {
	}
	return pumps
}

// awaitCrowds moves the clock to when events that wait are due, and reports whether there are any.
func (r *rig) awaitCrowds() bool {
	due := r.DueAt()
	if due != latency.Never {
		r.now = due
	}
	return due != latency.Never
}

// A client is a stream and its sink, which has room for a number of responses.
type client struct {
	*Stream
	room      int
	responses []*pb.WatchResponse
	ended     error
}

func (r *rig) client() *client {
	c := &client{room: 1 << 30}
	c.Stream = r.Open(c)
	return c
}

func (c *client) Send(head, events []byte) bool {
	response := new(pb.WatchResponse)
	if err := proto.Unmarshal(slices.Concat(head, events), response); err != nil {
		panic(err)
	}
	if c.room <= 0 || c.ended != nil {
		panic("sent to a sink that is full or ended")
	}
	c.responses = append(c.responses, response)
	c.room--
	return c.room > 0
}

func (c *client) End(err error) { c.ended = err }

func (c *client) resume(room int) {
	c.room = room
	c.Resume()
}

func (c *client) watch(r *pb.WatchCreateRequest) {
	c.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}})
}

func (c *client) unwatch(id int64) {
	c.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
}

func (c *client) askProgress() {
	c.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}})
}

func (c *client) take() []*pb.WatchResponse {
	taken := c.responses
	c.responses = nil
	return taken
}

// expect compares the responses since the last call, apart from their headers.
func (c *client) expect(t *testing.T, want ...*pb.WatchResponse) {
	t.Helper()
	got := c.take()
	for _, r := range got {
		r.Header = nil
	}
	if !slices.EqualFunc(got, want, func(a, b *pb.WatchResponse) bool { return proto.Equal(a, b) }) {
		t.Fatalf("got %v, want %v", got, want)
	}
}
