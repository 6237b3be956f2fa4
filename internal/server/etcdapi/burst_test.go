package etcdapi

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

var (
	getConfig = &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("config")}}}
	putOwnKey = &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("own")}}}
)

func rangeOfSize(bytes int) *pb.RangeResponse {
	return &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: 5}, Kvs: []*mvccpb.KeyValue{{Key: []byte("k"), Value: make([]byte, bytes)}}}
}

func txnOfSize(bytes int) []byte {
	return encode(&pb.TxnResponse{Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: rangeOfSize(bytes)}}}})
}

// answerInBatches lets calls gather, as a replica does, and counts them.
func (b *fakeBackend) answerInBatches(t *testing.T, body []byte) *atomic.Int32 {
	count := new(atomic.Int32)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			for range len(b.calls) {
				count.Add(1)
				(<-b.calls).Done(service.Answer{Body: body})
			}
		}
	}()
	return count
}

func TestABurstOfLargeMessagesIsWaitedOut(t *testing.T) {
	const limit, calls, length = 8 << 20, 60, 512 << 10
	for name, c := range map[string]struct {
		method  string
		request any
		answer  []byte
		write   bool
	}{
		"writes that read":         {pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: []*pb.RequestOp{putOwnKey, getConfig}}, txnOfSize(length), true},
		"large requests that read": {pb.KV_Put_FullMethodName, &pb.PutRequest{Value: make([]byte, length/2), PrevKv: true}, encode(&pb.PutResponse{PrevKv: rangeOfSize(length).Kvs[0]}), true},
		"reads":                    {pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: []*pb.RequestOp{getConfig}}, txnOfSize(length), false},
		"large requests":           {pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("k"), Value: make([]byte, length)}, nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, withMemory(limit, defaultCallBytes))
			conn, submitted := f.dial(t), f.answerInBatches(t, c.answer)
			var burst sync.WaitGroup
			for range calls {
				burst.Go(func() {
					if err := conn.Invoke(t.Context(), c.method, c.request, new(emptypb.Empty)); err != nil {
						t.Error(err)
					}
				})
			}
			if burst.Wait(); c.write && submitted.Load() != calls {
				t.Errorf("%d writes were submitted %d times", calls, submitted.Load())
			}
		})
	}
}

// hog leaves a response unread that takes half of the limit.
func (f *fixture) hog(t *testing.T, limit int) {
	stream, _ := f.dial(t).NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, pb.KV_Range_FullMethodName)
	_ = stream.SendMsg(new(pb.RangeRequest))
	(<-f.calls).Done(service.Answer{Body: encode(rangeOfSize(limit))})
}

func TestAWriteWhoseResponseCannotBeHeldIsNotRepeated(t *testing.T) {
	const limit = 8 << 20
	f := start(t, withMemory(limit, defaultCallBytes))
	f.hog(t, limit)
	f.server.limits.Room.Overdraw(share.Holder{Tenant: 1}, limit, true)
	kv := pb.NewKVClient(f.dial(t))
	done := async(func() (any, error) {
		return kv.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{putOwnKey, getConfig}})
	})
	(<-f.calls).Done(service.Answer{Body: txnOfSize(3 << 20)})
	if err := <-done; status.Code(err) != codes.DataLoss {
		t.Errorf("a write that ran ended with %v", err)
	}
}

func TestOneLargeEventEndsNoWatch(t *testing.T) {
	const limit, watches, length = 8 << 20, 40, 512 << 10
	f := start(t, withMemory(limit, defaultCallBytes))
	client, event := pb.NewWatchClient(f.dial(t)), encode(&pb.WatchResponse{Events: []*mvccpb.Event{{Kv: rangeOfSize(length).Kvs[0]}}})
	var streams []pb.Watch_WatchClient
	for range watches {
		stream, _ := client.Watch(t.Context())
		streams = append(streams, stream)
		(<-f.watches).sink.Send(nil, event)
	}
	var readers sync.WaitGroup
	for _, stream := range streams {
		readers.Go(func() {
			if resp, err := stream.Recv(); len(resp.GetEvents()) != 1 {
				t.Error(err)
			}
		})
	}
	readers.Wait()
}

func TestUnreadStreamsHoldNoMoreThanTheirShare(t *testing.T) {
	const limit, streams, length = 32 << 20, 100, 1 << 20
	page := rangeOfSize(length)
	page.More = true
	event := encode(&pb.WatchResponse{Events: []*mvccpb.Event{{Kv: page.Kvs[0]}}})
	for name, request := range map[string]any{
		pb.KV_RangeStream_FullMethodName:             &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z")},
		v3electionpb.Election_Observe_FullMethodName: &v3electionpb.LeaderRequest{Name: []byte("e")},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, withMemory(limit, defaultCallBytes))
			conn, before := f.dial(t), heapBytes()
			for range streams {
				stream, _ := conn.NewStream(t.Context(), &grpc.StreamDesc{ServerStreams: true}, name)
				_ = stream.SendMsg(request)
			}
			for answered, quiet := 0, false; !quiet; answered++ {
				select {
				case call := <-f.calls:
					page.Kvs[0].ModRevision++
					call.Done(service.Answer{Body: encode(page)})
				case w := <-f.watches:
					w.sink.Send(nil, event)
				case <-time.After(300 * time.Millisecond):
					quiet = answered >= streams
				}
			}
			if held := heapBytes() - before; held > limit+streams*128<<10 {
				t.Errorf("%d MiB are held, with a limit of %d", held>>20, limit>>20)
			}
		})
	}
}

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// swap is how Kubernetes writes.
var swap = &pb.TxnRequest{Success: []*pb.RequestOp{putOwnKey}, Failure: []*pb.RequestOp{getConfig}}

// gather makes so many calls, and leaves them unanswered once they are submitted.
func (f *fixture) gather(t *testing.T, n int, conn *grpc.ClientConn, method string, request any) {
	for range n {
		go func() { _ = conn.Invoke(t.Context(), method, request, new(pb.TxnResponse)) }()
	}
	for range n {
		call := <-f.calls
		t.Cleanup(func() { call.Done(service.Answer{}) })
	}
}

func TestWritesWithSmallResponsesHoldRoomOnlyForTheirRequests(t *testing.T) {
	const limit, calls, length = 48 << 20, 20, 20 << 10
	f := start(t, withMemory(limit, defaultCallBytes))
	f.gather(t, calls, f.dial(t), pb.KV_Txn_FullMethodName, swap)
	if held := f.server.limits.Bytes.Total(); held > 0 {
		t.Fatalf("small transactions hold %d bytes", held)
	}
	f.gather(t, calls, f.dial(t), pb.KV_Put_FullMethodName, &pb.PutRequest{Value: make([]byte, length)})
	if held := f.server.limits.Bytes.Total(); held > 2*calls*length {
		t.Errorf("large puts hold %d bytes", held)
	}
}

func TestOnlyASwapThatFailedIsRunAgain(t *testing.T) {
	const limit = 8 << 20
	f := start(t, withMemory(limit, defaultCallBytes))
	hog := share.Holder{Tenant: 1}
	f.server.limits.Bytes.Force(hog, limit)
	kv := pb.NewKVClient(f.dial(t))
	done := async(func() (any, error) { return kv.Txn(t.Context(), swap) })
	(<-f.calls).Done(service.Answer{Body: txnOfSize(3 << 20)})
	f.server.limits.Bytes.Release(hog, limit)
	select {
	case call := <-f.calls:
		call.Done(service.Answer{Body: txnOfSize(3 << 20)})
	case err := <-done:
		t.Fatal(err)
	}
	if err := <-done; err != nil {
		t.Fatal(err)
	}

	f.server.limits.Bytes.Force(hog, limit)
	done = async(func() (any, error) { return kv.Txn(t.Context(), swap) })
	(<-f.calls).Done(service.Answer{Body: append(encode(&pb.TxnResponse{Header: &pb.ResponseHeader{Revision: 5}, Succeeded: true}), txnOfSize(3<<20)...)})
	if err := <-done; status.Code(err) != codes.DataLoss {
		t.Errorf("a swap that wrote ended with %v", err)
	}
}

// deleteBesidePromises has a delete return so many bytes, while nearly all of a limit of 8 MiB is promised to small writes.
func deleteBesidePromises(t *testing.T, bytes int, asksForRoom bool) error {
	const limit, promises = 8 << 20, 22
	f := start(t, withMemory(limit, defaultCallBytes))
	kv := pb.NewKVClient(f.dial(t))
	done := async(func() (any, error) { return kv.DeleteRange(t.Context(), &pb.DeleteRangeRequest{PrevKv: true}) })
	deletion := <-f.calls
	f.gather(t, promises, f.dial(t), pb.KV_Put_FullMethodName, &pb.PutRequest{PrevKv: true})
	if asksForRoom {
		reserve(t, deletion, bytes)
	}
	deletion.Done(service.Answer{Body: encode(&pb.DeleteRangeResponse{PrevKvs: rangeOfSize(bytes).Kvs})})
	return <-done
}

func TestPromisesLeaveRoomForTheResponseOfAWriteThatHasRun(t *testing.T) {
	if err := deleteBesidePromises(t, 1800<<10, false); err != nil {
		t.Error(err)
	}
}

func TestPromisesCostNoWriteAResponseOfAnySize(t *testing.T) {
	if err := deleteBesidePromises(t, 3<<20, true); err != nil {
		t.Error(err)
	}
}

// The backend asks for no room, as when another copy of the write has run it.
func TestPromisesCostNoWriteAResponseThatReservedNoRoom(t *testing.T) {
	if err := deleteBesidePromises(t, 3<<20, false); err != nil {
		t.Error(err)
	}
}

func TestAWriteIsAbandonedWithItsCall(t *testing.T) {
	f := start(t)
	kv := pb.NewKVClient(f.dial(t))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	async(func() (any, error) { return kv.DeleteRange(ctx, &pb.DeleteRangeRequest{PrevKv: true}) })
	call := <-f.calls
	defer call.Done(service.Answer{})
	if call.Room.Abandoned() {
		t.Error("it is abandoned while its client waits")
	}
	cancel()
	for began := time.Now(); !call.Room.Abandoned(); time.Sleep(time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("it is never abandoned")
		}
	}
}

func TestSwapsWithLargeRequestsDoNotWaitForEachOther(t *testing.T) {
	const limit, calls = 16 << 20, 60
	f := start(t, withMemory(limit, defaultCallBytes))
	large := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 1<<20)}}}
	swap := &pb.TxnRequest{Success: []*pb.RequestOp{large}, Failure: []*pb.RequestOp{getConfig}}
	f.answerInBatches(t, encode(&pb.TxnResponse{Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: rangeOfSize(4_000_000)}}}}))
	conn := f.dial(t)
	ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
	defer cancel()
	var burst sync.WaitGroup
	for range calls {
		burst.Go(func() { _ = conn.Invoke(ctx, pb.KV_Txn_FullMethodName, swap, new(emptypb.Empty)) })
	}
	if burst.Wait(); ctx.Err() != nil {
		t.Error("some calls were never answered")
	}
}

// reserve asks for room as a replica does, before it runs a costly write.
func reserve(t *testing.T, call *service.Call, bytes int) {
	t.Helper()
	for began := time.Now(); call.Room != nil && !call.Room.Reserve(bytes); time.Sleep(time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			t.Fatal("there is never room")
		}
	}
}

func TestCostlyWritesTakeTurnsAtRoomThatIsAllPromised(t *testing.T) {
	const limit, calls, length = 8 << 20, 22, 3 << 20
	f := start(t, withMemory(limit, defaultCallBytes))
	kv, result := pb.NewKVClient(f.dial(t)), encode(&pb.DeleteRangeResponse{PrevKvs: rangeOfSize(length).Kvs})
	var outcomes []<-chan error
	var submitted []*service.Call
	for range calls {
		outcomes = append(outcomes, async(func() (any, error) { return kv.DeleteRange(t.Context(), &pb.DeleteRangeRequest{PrevKv: true}) }))
		submitted = append(submitted, <-f.calls)
	}
	for _, call := range submitted {
		reserve(t, call, len(result))
		call.Done(service.Answer{Body: result})
	}
	for _, done := range outcomes {
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	}
}

func TestANestedTransactionThatOnlyReadsIsRunAgain(t *testing.T) {
	const limit = 8 << 20
	nested := func(op *pb.RequestOp) *pb.TxnRequest {
		return &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Failure: []*pb.RequestOp{op, getConfig}}}}}}
	}
	for name, c := range map[string]struct {
		request *pb.TxnRequest
		again   bool
	}{"reads": {nested(getConfig), true}, "writes": {nested(putOwnKey), false}} {
		f := start(t, withMemory(limit, defaultCallBytes))
		kv, hog := pb.NewKVClient(f.dial(t)), share.Holder{Tenant: 1}
		done := async(func() (any, error) { return kv.Txn(t.Context(), c.request) })
		call := <-f.calls
		f.server.limits.Bytes.Force(hog, limit)
		call.Done(service.Answer{Body: txnOfSize(3 << 20)})
		f.server.limits.Bytes.Release(hog, limit)
		again := false
		select {
		case call := <-f.calls:
			again = true
			call.Done(service.Answer{})
		case <-done:
		}
		if again != c.again {
			t.Errorf("one that %s was run again: %v", name, again)
		}
	}
}
