package feeds

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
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

// watchAfterWrite answers a write that the replicas have yet to apply, and then watches from now.
func watchAfterWrite(t *testing.T, between func(*bench)) error {
	b := newBench(t, 0)
	b.settle()
	written := int64(len(b.keys))
	b.Shown(written)
	between(b)
	c := b.watchFrom(0)
	b.settle()
	b.put("k")
	b.put("k")
	b.settle()
	if got := c.responses; len(got) != 2 || got[0].Header.Revision != written || got[1].Events[0].Kv.ModRevision != written+1 {
		return fmt.Errorf("after a write at revision %d, got %v", written, got)
	}
	return nil
}

func loseEveryLink(b *bench) {
	b.reconnect(0)
	b.reconnect(1)
}

func TestAWatchFromNowBeginsAfterWhatAnotherReplicaHasAnswered(t *testing.T) {
	for name, between := range map[string]func(*bench){
		"nothing happens": func(*bench) {},
		"a link connects, and the other is heard from": func(b *bench) {
			b.reconnect(0)
			b.Connected(b.replicas[1])
		},
		"a replica stops serving": func(b *bench) {
			b.replicas[0].state = routing.NotServing
			b.Connected(b.replicas[0])
		},
	} {
		if err := watchAfterWrite(t, between); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAWatchFromNowBeginsAfterAWriteThoughALinkHasJustConnected(t *testing.T) {
	for _, between := range []func(*bench){func(b *bench) { b.reconnect(0) }, loseEveryLink} {
		knownbug.Expect(t, "B1402", `revision 2, got .*mod_revision: *2\b`, watchAfterWrite(t, between))
	}
}

// A replica of cluster version 2 ignores the floor. One that lags then sends older events, perhaps in one response with newer.
func TestAWatchFromNowShowsNoEventFromBelowAFloorThatItsReplicaIgnores(t *testing.T) {
	const floor = 3
	events := func(fragment bool, revisions ...int64) *pb.WatchResponse {
		r := &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: slices.Max(revisions)}, Fragment: fragment}
		for _, revision := range revisions {
			r.Events = append(r.Events, &mvccpb.Event{Kv: &mvccpb.KeyValue{Key: []byte("k"), ModRevision: revision}})
		}
		return r
	}
	for name, sent := range map[string][]*pb.WatchResponse{
		"together":     {events(false, 2, 3, 4)},
		"in fragments": {events(true, 3), events(false, 3), events(false, 4)},
	} {
		b := newBench(t, 0)
		b.settle()
		b.Shown(floor)
		c := b.watchFrom(0)
		b.settle()
		for _, o := range b.outlets {
			for _, r := range sent {
				encoded, _ := proto.Marshal(r)
				o.Send(encoded, nil)
			}
		}
		b.carry()
		if got := c.responses; len(got) != 2 || got[0].Header.Revision != floor || !proto.Equal(got[1], events(false, floor+1)) {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestNoNoticeComesFromBelowAFloorThatTheReplicaIgnores(t *testing.T) {
	const floor = 3
	b := newBench(t, 0)
	b.settle()
	b.Shown(floor)
	c := b.watchFrom(0)
	b.settle()
	c.Request(progressRequest)
	early, _ := proto.Marshal(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: floor - 1}, WatchId: wholeStream})
	for range 2 { // The relay has asked for one of its own, too.
		for _, o := range b.outlets {
			o.Send(early, nil)
		}
		b.carry()
	}
	for range floor {
		b.put("other")
	}
	if b.settle(); len(c.responses) != 2 || c.responses[1].Header.Revision < floor {
		t.Errorf("got %v", c.responses)
	}
}

func TestAWatchFromNowMissesNothingOfAClusterThatWasPutBack(t *testing.T) {
	lingers := func(state routing.State) func(*bench) {
		return func(b *bench) {
			b.replicas[1].state = state
			b.reconnect(0)
		}
	}
	for name, putBack := range map[string]func(*bench){
		"every link is lost": loseEveryLink,
		"one is half open":   lingers(routing.Healthy),
		"one is only silent": lingers(routing.Silent),
		"one has no leader":  lingers(routing.Leaderless),
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, 0)
			b.Shown(1000)
			putBack(b)
			wantNextPutWatched(t, b)
		})
	}
}

// The other relay need show no sign of it.
func TestAWatchFromNowMissesNothingOfAClusterThatWasPutBackBehindAnotherRelay(t *testing.T) {
	b := newBench(t, 0)
	b.replicas[0].isRelay, b.replicas[1].isRelay = true, true
	b.Shown(1000)
	wantNextPutWatched(t, b)
}

func wantNextPutWatched(t *testing.T, b *bench) {
	t.Helper()
	c := b.watchFrom(0)
	b.settle()
	b.put("k")
	if b.settle(); len(c.responses) != 2 {
		t.Errorf("got %v", c.responses)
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
