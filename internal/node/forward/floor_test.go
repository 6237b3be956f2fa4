package forward

import (
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/relay/feeds"
)

var staleGet = &pb.RangeRequest{Key: []byte("k"), Serializable: true}

// ask makes a call, which a side answers at its own revision if it may, and otherwise at the cluster's.
// It returns the revision that the client got, and how often the call ran.
func (r *rig) ask(op api.Op, request proto.Message, at *side, own, clusters int64) (got int64, runs int) {
	body, _ := proto.Marshal(request)
	r.Submit(&service.Call{Command: &api.Command{Op: op, Body: body}, Done: func(a service.Answer) {
		var response pb.RangeResponse
		_ = proto.Unmarshal(a.Body, &response)
		got += response.Header.GetRevision()
	}})
	for ; len(at.calls) > 0; runs++ {
		call, revision := queue.TakeFirst(&at.calls), clusters
		if kind, _ := store.Check(call.Command.Op, call.Command.Body); kind == store.StaleRead {
			revision = own
		}
		response, _ := proto.Marshal(&pb.RangeResponse{Header: &pb.ResponseHeader{Revision: revision}})
		call.Done(service.Answer{Body: response})
		r.setBehind(r.replica.status.Behind)
	}
	return got, runs
}

func TestASerializableReadNeverGoesBack(t *testing.T) {
	get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: staleGet}}
	for op, read := range map[api.Op]proto.Message{api.Op_OP_RANGE: staleGet, api.Op_OP_TXN: &pb.TxnRequest{Success: []*pb.RequestOp{get}}} {
		r := newRig(t)
		expect := func(what string, at *side, own, want int64) {
			if got, _ := r.ask(op, read, at, own, r.revision); got != want {
				t.Errorf("%v %s: revision %d, want %d", op, what, got, want)
			}
		}
		r.revision = 6
		expect("at the replica", r.replica, 5, 5)
		r.setBehind(true)
		expect("at a peer that is as far along", r.peers, 5, 5)
		expect("at a peer that is not", r.peers, 4, 6)
		r.revision++
		r.ask(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k")}, r.peers, 0, r.revision)
		expect("after a forwarded write", r.peers, 6, 7)
		r.setBehind(false)
		expect("back at the replica", r.replica, 6, 7)
		r.replica.status.CutOff = true
		expect("at a replica that is cut off, and must refuse", r.replica, 6, 0)
		expect("at one that is cut off, and has caught up", r.replica, 7, 7)
	}
}

func TestASerializableReadIsNoOlderThanAForwardedEvent(t *testing.T) {
	r := newRig(t)
	r.setBehind(true)
	r.watch("k")
	event := r.put("k")
	r.peers.step(allTasks)
	if got, _ := r.ask(api.Op_OP_RANGE, staleGet, r.peers, event-1, event); got != event {
		t.Errorf("revision %d, after an event at %d", got, event)
	}
}

func TestStatusIsNoOlderThanAForwardedAnswer(t *testing.T) {
	r := newRig(t)
	r.replica.status.Revision = 5
	r.replica.status.Applied = 50
	r.setBehind(true)
	r.ask(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k")}, r.peers, 0, 9)
	if got := r.FreshStatus(t.Context()); got.Revision != 9 || got.Applied != 50 {
		t.Errorf("revision %d at index %d, want 9 at 50", got.Revision, got.Applied)
	}
	if own := r.replica.status.Revision; own != 5 {
		t.Errorf("the replica's own status was changed to revision %d", own)
	}
}

// A retry of a write gets its first result, at that revision.
func TestAWriteWithAnOldResultIsNotRunAgain(t *testing.T) {
	r := newRig(t)
	r.ask(api.Op_OP_RANGE, staleGet, r.replica, 9, 9)
	txn := &pb.TxnRequest{
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: staleGet}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("k")}}}},
	}
	if got, runs := r.ask(api.Op_OP_TXN, txn, r.replica, 5, 5); got != 5 || runs != 1 {
		t.Errorf("revision %d, after %d runs", got, runs)
	}
}

func TestASerializableReadSeesADivertedWriteThoughTheReplicaIsCutOff(t *testing.T) {
	at := func(revision int64) service.Answer {
		return service.Answer{Body: encode(new(pb.WatchResponse), revision)}
	}
	for name, c := range map[string]struct {
		after time.Duration
		peers service.Answer
		want  int64
	}{
		"answer":   {0, at(7), 7},
		"refuse":   {0, service.Answer{Err: api.ErrNotServing, Outcome: service.Refused}, 0},
		"are late": {time.Second, at(7), 7},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(t)
			r.replica.status.CutOff = true
			r.DivertWrites(true)
			r.setBehind(false)
			r.ask(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k")}, r.peers, 0, 7)
			got := make(chan int64, 2)
			body, _ := proto.Marshal(staleGet)
			r.Submit(&service.Call{
				Command: &api.Command{Op: api.Op_OP_RANGE, Body: body},
				Done:    func(a service.Answer) { got <- feeds.RevisionOf(a.Body) },
			})
			r.replica.calls[0].Done(at(6))
			r.setBehind(false)
			time.Sleep(c.after)
			for _, call := range r.peers.calls {
				call.Done(c.peers)
			}
			if len(got) != 1 || <-got != c.want {
				t.Errorf("when the peers %s, the read is not answered once at revision %d", name, c.want)
			}
		})
	}
}

func TestAWatchFromNowBeginsAfterAnAnsweredWriteAtWhicheverSourceCreatesIt(t *testing.T) {
	for _, c := range []struct{ behindWhenAsked, behindWhenCreated bool }{{true, true}, {false, true}, {true, false}} {
		r := newRig(t)
		r.setBehind(c.behindWhenAsked)
		sources := map[bool]*side{false: r.replica, true: r.peers}
		written := r.put("k")
		r.ask(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k")}, sources[c.behindWhenAsked], 0, written)
		next := r.put("k")
		creator := sources[c.behindWhenCreated]
		lacked := creator.tasks
		creator.tasks = nil
		r.stream.Request(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}})
		r.setBehind(c.behindWhenCreated)
		creator.tasks = append(creator.tasks, lacked...)
		creator.step(allTasks)
		if got := r.responses; len(got) != 2 || got[0].Header.Revision != written || got[1].Events[0].Kv.ModRevision != next {
			t.Errorf("%+v: after a write at revision %d, got %v", c, written, got)
		}
	}
}

func TestAWatchFromNowBeginsAfterAWriteThatThePeersAnswered(t *testing.T) {
	r := newRig(t)
	r.replica.status.Revision = r.revision
	r.DivertWrites(true)
	r.setBehind(false)
	written := r.put("k")
	r.ask(api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k")}, r.peers, 0, written)
	next := r.put("k")
	lacked := r.replica.tasks
	r.replica.tasks = nil
	create := &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("k")}}}
	r.stream.Request(create)
	r.replica.tasks = append(r.replica.tasks, lacked...)
	r.replica.step(allTasks)
	if got := r.responses; len(got) != 2 || got[0].Header.Revision != written || got[1].Events[0].Kv.ModRevision != next {
		t.Fatalf("after a write at revision %d, got %v", written, got)
	}

	r.replica.status.Revision = next
	r.stream.Request(create)
	r.replica.step(allTasks)
	if got := r.responses[2:]; len(got) != 1 || got[0].Header.Revision != next {
		t.Errorf("at a replica that has passed that write, got %v", got)
	}
}
