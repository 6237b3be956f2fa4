package feeds

import (
	"runtime"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

// A tally is a sink that counts refusals.
type tally struct{ refused int }

func (s *tally) End(error) { s.refused++ }

func (s *tally) Send(head, events []byte) bool {
	var resp pb.WatchResponse
	if proto.Unmarshal(slices.Concat(head, events), &resp) != nil || resp.Canceled {
		s.refused++
	}
	return true
}

func heapBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestWatchesCountAgainstTheirPartyForAsLongAsTheyAreKept(t *testing.T) {
	const watches, keyBytes = 200, 1 << 20
	for name, answer := range map[string]*pb.WatchResponse{
		"denied":  {WatchId: -1, Created: true, Canceled: true, CancelReason: "denied"},
		"created": {Created: true},
	} {
		r := newBench(t, 0)
		l := r.replicas[0]
		r.Lost(r.replicas[1])
		response, _ := proto.Marshal(answer)
		watch := func(party share.Tenant, sink *tally) {
			create := &pb.WatchCreateRequest{Key: make([]byte, keyBytes)}
			r.Open(sink, nil, share.Holder{Tenant: party}).Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
			if r.tick(); slices.ContainsFunc(l.up, func(c *api.WatchControl) bool { return len(c.Request) > keyBytes }) {
				r.Receive(l, &api.WatchData{Stream: r.lastStream, Response: response})
			}
			l.up = nil
		}
		before, greedy, modest := heapBytes(), new(tally), new(tally)
		for range watches {
			watch(10, greedy)
		}
		if held := heapBytes() - before; held > watches*keyBytes/2 {
			t.Errorf("%s: the relay holds %d MiB for one party", name, held>>20)
		}
		if watch(11, modest); modest.refused > 0 && !answer.Canceled {
			t.Errorf("%s: another party's watch was refused", name)
		}
	}
}

func TestAStreamCountsAgainstItsUserOnceAVoterHasAcceptedIt(t *testing.T) {
	r := newBench(t, 0)
	l := r.replicas[0]
	r.Lost(r.replicas[1])
	created, _ := proto.Marshal(&pb.WatchResponse{Created: true})
	sink := new(tally)
	var streams []service.WatchStream
	for user := range uint32(4000) { // more than strangers may have
		s := r.Open(sink, []byte(api.Token{User: user + 1}.String()), share.Holder{Tenant: share.Unauthenticated, Client: uint64(user)})
		s.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: new(pb.WatchCreateRequest)}})
		r.now += time.Millisecond
		r.drain()
		s.Request(progressRequest)
		r.Receive(l, &api.WatchData{Stream: r.lastStream, Response: created})
		streams = append(streams, s)
	}
	if sink.refused > 0 {
		t.Errorf("%d were refused", sink.refused)
	}
	for _, s := range streams {
		s.Close()
	}
	if r.drain(); r.watchRoom.Total() != 0 || r.requestRoom.Total() != 0 || r.feedRoom.Total() != 0 {
		t.Error("something is still counted")
	}
}
