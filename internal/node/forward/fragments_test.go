package forward

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// B1280.
func TestAStreamThatMovesAmidFragmentsLooksUnbroken(t *testing.T) {
	for seed := range uint64(12) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		fragmented, other := int64(seed%2), int64(1-seed%2)
		want := map[int64][]string{other: {"other"}, 2: {"late"}}
		for i := range 8 {
			want[fragmented] = append(want[fragmented], fmt.Sprint("k", i))
			r.apply(api.Op_OP_PUT, &pb.PutRequest{Key: fmt.Append(nil, "k", i), Value: make([]byte, 1<<20)})
			r.revision++
		}
		for id := range int64(2) {
			if id == other {
				r.watch("other")
				continue
			}
			create := &pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l"), PrevKv: true, Fragment: true}
			r.stream.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
		}
		r.replica.step(allTasks)
		r.full = true
		r.apply(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})
		r.revision++
		read := func(responses int) {
			for range responses {
				r.stream.Resume()
				r.replica.step(allTasks)
				r.peers.step(allTasks)
			}
		}
		read(1 + random.IntN(3))
		if !r.responses[len(r.responses)-1].Fragment {
			t.Fatal("no response is incomplete")
		}
		r.put("other")
		r.replica.hub.EndAll(api.ErrNotServing)
		r.setBehind(true)
		r.watch("late")
		r.put("late")
		r.stream.Request(watching.ProgressRequest)
		read(random.IntN(3))
		r.setBehind(seed%3 > 0)
		read(40)
		for id, keys := range want {
			if got := r.keysOf(t, id); !slices.Equal(got, keys) || r.ended != nil {
				t.Fatalf("seed %d: watch %d got %v; the stream's end: %v", seed, id, got, r.ended)
			}
		}
	}
}

// keysOf also requires that nothing has come between two fragments.
func (r *rig) keysOf(t *testing.T, id int64) (keys []string) {
	t.Helper()
	for i, response := range r.responses {
		if i > 0 && r.responses[i-1].Fragment && (response.WatchId != r.responses[i-1].WatchId || len(response.Events) == 0) {
			t.Fatalf("a response for watch %d follows another's fragment", response.WatchId)
		}
		for _, e := range response.Events {
			if response.WatchId == id {
				keys = append(keys, string(e.Kv.Key))
			}
		}
	}
	return keys
}

func TestACreationIsAnsweredThoughAnotherWatchIsCanceledAmidFragments(t *testing.T) {
	r := newRig(t)
	for i := range 8 {
		r.apply(api.Op_OP_PUT, &pb.PutRequest{Key: fmt.Append(nil, "k", i), Value: make([]byte, 1<<20)})
	}
	create := &pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l"), PrevKv: true, Fragment: true}
	r.stream.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	r.replica.step(allTasks)
	r.full = true
	r.apply(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})
	r.watch("other")
	r.replica.step(allTasks)
	r.cancel(0)
	r.replica.step(allTasks)
	r.full = false
	r.stream.Resume()
	r.replica.step(allTasks)
	if last := r.responses[len(r.responses)-3:]; !last[0].Fragment || !last[1].Created || !last[2].Canceled {
		t.Error("a fragment is not followed by the creation and the cancellation")
	}
}

// amidFragments returns a rig whose client has had one fragment of watch 0's response. Watch 1 is of the key "other".
// The peers have applied nothing.
func amidFragments(t *testing.T) *rig {
	r := newRig(t)
	for i := range 4 {
		r.apply(api.Op_OP_PUT, &pb.PutRequest{Key: fmt.Append(nil, "k", i), Value: make([]byte, 1<<20)})
		r.revision++
	}
	create := &pb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l"), PrevKv: true, Fragment: true, ProgressNotify: true}
	r.stream.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	r.watch("other")
	r.replica.step(allTasks)
	r.full = true
	r.apply(api.Op_OP_DELETE_RANGE, &pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l")})
	r.revision++
	r.replica.step(allTasks)
	if !r.responses[len(r.responses)-1].Fragment {
		t.Fatal("no response is incomplete")
	}
	r.full = false
	return r
}

// B1403.
func TestNoNoticeOvertakesTheWatchesThatWaitForResentFragments(t *testing.T) {
	r := amidFragments(t)
	r.put("other")
	r.stream.Request(watching.ProgressRequest)
	r.setBehind(true)
	r.setBehind(false)
	r.responses = nil
	for range 2 { // The second is for the requests that were deferred.
		r.peers.step(allTasks)
	}
	var order []int64
	for _, response := range r.responses {
		order = append(order, response.WatchId)
	}
	if order = slices.Compact(order); !slices.Equal(order, []int64{0, 1, api.WholeStream}) {
		t.Errorf("the responses are for %v", order)
	}
	r.setBehind(false)
	r.peers.step(allTasks)
	if r.setBehind(false); len(r.local.some(1)) == 0 {
		t.Error("the stream has not come back")
	}
}

func TestALaggingPeersNoticeDoesNotEndAResentResponse(t *testing.T) {
	r := amidFragments(t)
	r.peers.step(len(r.peers.tasks) - 1)
	deletion := r.peers.tasks
	r.peers.tasks = nil
	r.setBehind(true)
	r.peers.step(allTasks)
	for hour := range time.Duration(3) {
		r.peers.hub.Pump(hour*time.Hour, 1000)
	}
	r.peers.tasks = slices.Concat(deletion, r.peers.tasks)
	r.peers.step(allTasks)
	if got := r.keysOf(t, 0); !slices.Equal(got, []string{"k0", "k1", "k2", "k3"}) {
		t.Errorf("got %v", got)
	}
}
