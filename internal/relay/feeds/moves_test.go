package feeds

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	hub "github.com/quarrystone/steadyhand/internal/core/watch"
	"github.com/quarrystone/steadyhand/routing"
)

// A resumer is the sink of a client that would open another stream.
type resumer struct {
	service.WatchStream
	responses []*pb.WatchResponse
	err       error
}

var _ service.ResumingSink = (*resumer)(nil)

func (c *resumer) Resumes() bool { return true }
func (c *resumer) Leaving() bool { return false }
func (c *resumer) End(err error) { c.err = err }

func (c *resumer) Send(head, events []byte) bool {
	resp := new(pb.WatchResponse)
	c.responses = append(c.responses, resp)
	return proto.Unmarshal(slices.Concat(head, events), resp) == nil
}

func (b *bench) watchFrom(start int64) *resumer {
	c := new(resumer)
	c.WatchStream = b.Open(c, nil, share.Holder{Tenant: 10})
	c.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), StartRevision: start}}})
	return c
}

// cutOff has replicas be without a leader for longer than an election is given.
func (b *bench) cutOff(replicas ...*replica) {
	for _, r := range replicas {
		r.state = routing.Leaderless
	}
	b.drain()
}

func TestAProgressRequestBehindTheFirstWatchIsAnswered(t *testing.T) {
	b := newBench(t, 0)
	c := b.watchFrom(0)
	c.Request(progressRequest)
	if b.settle(); len(c.responses) != 2 || c.responses[1].WatchId != wholeStream {
		t.Errorf("got %v", c.responses)
	}
}

// lag has the replicas lack a write that has been answered, until a linearizable read brings it. It returns a function that ends the waiting reads.
func (b *bench) lag() (endReads func(succeed bool)) {
	var reads []func(int64)
	b.hub.CatchUp = func(_ share.Holder, done func(int64)) { reads = append(reads, done) }
	return func(succeed bool) {
		var revision int64
		if succeed {
			b.put("k")
			revision = b.store.Revision()
		}
		for len(reads) > 0 {
			queue.TakeFirst(&reads)(revision)
		}
		b.settle()
	}
}

// B1050, B1400 and B1402.
func TestAWatchFromNowBeginsAfterEveryAnsweredWrite(t *testing.T) {
	for name, meanwhile := range map[string]func(_ *bench, endReads func(bool)){
		"nothing happens":       func(*bench, func(bool)) {},
		"a link connects":       func(b *bench, _ func(bool)) { b.reconnect(0) },
		"every link is lost":    func(b *bench, _ func(bool)) { b.reconnect(0); b.reconnect(1) },
		"no quorum is at first": func(_ *bench, endReads func(bool)) { endReads(false); endReads(false) },
	} {
		b := newBench(t, 0)
		endReads, written := b.lag(), int64(len(b.keys))
		c := b.watchFrom(0)
		b.settle()
		meanwhile(b, endReads)
		b.settle()
		endReads(true)
		b.put("k")
		b.settle()
		if got := c.responses; len(got) != 2 || got[0].Header.Revision != written || got[1].Events[0].Kv.ModRevision != written+1 {
			t.Errorf("%s: after a write at revision %d, got %v and %v", name, written, got, c.err)
		}
	}
}

// A replica ends a stream whose requests overrun its room while they wait for a read. The next would get the same requests.
func TestWatchesOfLongKeysDoNotOverrunAReplicaWhileTheyWait(t *testing.T) {
	const watches, keyBytes = 500, 16 << 10
	b := newBench(t, 0)
	limits := hub.DefaultLimits()
	limits.WatcherBytes = 3 * watches * keyBytes
	b.hub.Limit(limits)
	endReads, c := b.lag(), new(resumer)
	c.WatchStream = b.Open(c, nil, share.Holder{Tenant: 10})
	for i := range watches {
		c.Request(creating(&pb.WatchCreateRequest{Key: make([]byte, keyBytes), WatchId: int64(i + 1)}))
	}
	for range watches / 10 {
		endReads(true)
	}
	if len(c.responses) != watches || c.responses[watches-1].Canceled {
		t.Errorf("%d watches were answered", len(c.responses))
	}
}

func TestAWatchThatNamesItsStartOrItsFloorNeedsNoQuorum(t *testing.T) {
	b := newBench(t, 0)
	b.lag()
	named, forwarded, request := b.watchFrom(3), new(resumer), &pb.WatchCreateRequest{Key: []byte("k")}
	api.SetFloor(request, 2)
	b.Open(forwarded, nil, share.Holder{Tenant: 10}).Request(creating(request))
	b.settle()
	b.put("k")
	b.put("k")
	b.settle()
	for _, c := range []*resumer{named, forwarded} {
		if got := c.responses; len(got) != 2 || got[1].Events[0].Kv.ModRevision != 3 {
			t.Errorf("got %v", got)
		}
	}
}

func TestAPartingNoticeNamesNoFutureRevision(t *testing.T) {
	b := newBench(t, 0)
	b.put("other")
	for start, want := range map[int64]int{0: 2, 1000: 1} {
		c := b.watchFrom(start)
		b.settle()
		if c.WatchStream.(*stream).leave(api.ErrNotServing); len(c.responses) != want {
			t.Errorf("a watch from %d got %v", start, c.responses)
		}
	}
}

func TestARefusedWatchDoesNotHideAtAVoterWithoutALeader(t *testing.T) {
	b := newBench(t, 0)
	c := b.watchFrom(0)
	b.settle()
	b.cutOff(b.replicas[1])
	f := c.WatchStream.(*stream).feed
	f.part()
	f.proceed()
	b.drain()
	refusal, _ := proto.Marshal(&pb.WatchResponse{WatchId: wholeStream, Created: true, Canceled: true, CancelReason: "permission denied"})
	if b.Receive(b.replicas[0], &api.WatchData{Stream: f.id, Response: refusal}); c.err == nil {
		t.Error("the stream goes on")
	}
}

func TestAStreamLeavesACutOffRelayWhoseVoterIsBehindIt(t *testing.T) {
	b := newBench(t, 0)
	c := b.watchFrom(0)
	b.settle()
	b.cutOff(b.replicas[:]...)
	if b.settle(); c.err != nil {
		t.Fatalf("a stream whose probes are answered ended with %v", c.err)
	}
	for range 12 { // A voter answers no probe before it has reached the watch's place.
		b.tick()
	}
	if c.err == nil {
		t.Error("the stream stays")
	}
}

func TestAWatchMayHaveAnyIDThatAVoterAllows(t *testing.T) {
	b := newBench(t, 0)
	create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k"), WatchId: -1}}}
	direct, relayed := new(resumer), new(resumer)
	b.hub.Open(direct).Request(create)
	b.Open(relayed, nil, share.Holder{Tenant: 10}).Request(create)
	if b.settle(); len(direct.responses) != 1 || len(relayed.responses) != 1 {
		t.Fatalf("got %v and %v", direct.responses, relayed.responses)
	}
	if direct.responses[0].Canceled != relayed.responses[0].Canceled {
		t.Error("only the relay refuses the ID -1")
	}
}

// Its own notices look like those that speak for the whole stream.
func TestAWatchWithTheIDOfTheWholeStreamMovesLikeAnyOther(t *testing.T) {
	b, c := newBench(t, 0), recorder{}
	s := b.Open(c, nil, share.Holder{Tenant: 10})
	for _, id := range []int64{-1, 7, -1} {
		s.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: fmt.Append(nil, id), WatchId: id}}})
	}
	b.settle()
	b.put("-1")
	b.settle()

	f := s.(*stream).feed
	notice, _ := proto.Marshal(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 3}, WatchId: b.idAtReplica(-1)})
	b.Receive(f.link.Link, &api.WatchData{Stream: f.id, Response: notice})
	f.part()
	b.put("7")
	b.put("-1")
	b.settle()
	s.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: -1}}})
	b.settle()
	b.put("-1")
	b.settle()

	want := recorder{-1: {"created", "refused", "revision 2", "notice", "revision 4", "canceled"}, 7: {"created", "revision 3"}}
	if !reflect.DeepEqual(c, want) {
		t.Errorf("got %v, want %v", c, want)
	}
}

// A recorder is a sink that describes the responses for each ID.
type recorder map[int64][]string

func (recorder) End(error) {}

func (c recorder) Send(head, events []byte) bool {
	resp, what := new(pb.WatchResponse), "notice"
	switch err := proto.Unmarshal(slices.Concat(head, events), resp); {
	case err != nil:
		what = err.Error()
	case resp.Created && resp.Canceled:
		what = "refused"
	case resp.Created:
		what = "created"
	case resp.Canceled:
		what = "canceled"
	case len(resp.Events) > 0:
		what = fmt.Sprint("revision ", resp.Events[0].Kv.ModRevision)
	}
	c[resp.WatchId] = append(c[resp.WatchId], what)
	return true
}

func TestAPartingNoticeDoesNotNameTheWatchsLastEvent(t *testing.T) {
	b := newBench(t, 0)
	c := b.watchFrom(0)
	b.settle()
	b.put("k")
	b.settle()
	if c.WatchStream.(*stream).leave(api.ErrNotServing); len(c.responses) != 2 || len(c.responses[1].Events) != 1 {
		t.Errorf("got %v", c.responses)
	}
}

func TestAPartingNoticeDoesNotNameAMergedWatchsLastEvent(t *testing.T) {
	b := newBench(t, 0)
	b.put("k")
	b.settle()
	b.watchFrom(0)
	b.settle()
	c := b.watchFrom(2)
	b.settle()
	before := len(c.responses)
	var repeated error
	if c.WatchStream.(*stream).leave(api.ErrNotServing); len(c.responses) > before && len(c.responses[before-1].Events) == 1 {
		repeated = fmt.Errorf("got %v", c.responses)
	}
	if repeated != nil {
		t.Error(repeated)
	}
}

func TestAPartingNoticeGoesByWhatEachMergedStreamKnows(t *testing.T) {
	for name, test := range map[string]struct {
		start, joinerStart int64 // the key is written at revision 2
		others             int   // writes after that
		later              bool  // the key is written again once they have merged
		want               [2]int64
	}{
		"the joiner's event is old":    {start: 5, joinerStart: 2, others: 2, want: [2]int64{0, 4}},
		"the other's event is old":     {start: 2, joinerStart: 5, others: 2, want: [2]int64{4, 0}},
		"the joiner's event is newest": {start: 0, joinerStart: 2, want: [2]int64{2, 0}},
		"both have a later event":      {start: 5, joinerStart: 2, others: 2, later: true},
	} {
		for _, split := range []bool{false, true} {
			b := newBench(t, 0)
			b.put("k")
			for range test.others {
				b.put("other")
			}
			var clients [2]*resumer
			for i, start := range []int64{test.start, test.joinerStart} {
				clients[i] = b.watchFrom(start)
				b.settle()
			}
			if b.visits.Len() != 1 {
				t.Fatalf("%s: %d feeds", name, b.visits.Len())
			}
			if test.later {
				b.put("k")
				b.settle()
			}
			if s := clients[1].WatchStream.(*stream); split {
				s.split()
			}
			var got [2]int64
			for i, c := range clients {
				c.responses = nil
				if c.WatchStream.(*stream).leave(api.ErrNotServing); len(c.responses) > 0 {
					got[i] = c.responses[0].Header.Revision
				}
			}
			if got != test.want {
				t.Errorf("%s, split %v: notices of %v, want %v", name, split, got, test.want)
			}
		}
	}
}
