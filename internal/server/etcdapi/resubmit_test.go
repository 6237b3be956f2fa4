package etcdapi

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

var noRoom = service.Answer{
	Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused, RetryAfter: time.Millisecond,
}

func putOfSize(ctx context.Context, kv pb.KVClient, bytes int) <-chan error {
	request := &pb.PutRequest{Key: []byte("k"), Value: make([]byte, bytes)}
	return async(func() (*pb.PutResponse, error) { return kv.Put(ctx, request) })
}

func TestOnlyALargeWriteThatCertainlyDidNotRunIsSubmittedAgain(t *testing.T) {
	f := start(t)
	kv := pb.NewKVClient(f.dial(t))
	unknown := noRoom
	unknown.Outcome = service.Unknown
	for bytes, answer := range map[int]service.Answer{100: noRoom, largeWriteBytes: unknown} {
		done := putOfSize(t.Context(), kv, bytes)
		(<-f.calls).Done(answer)
		select {
		case <-done:
		case <-f.calls:
			t.Fatalf("a write of %d bytes was submitted again after %+v", bytes, answer)
		}
	}

	done := putOfSize(t.Context(), kv, largeWriteBytes)
	for range 3 {
		call := <-f.calls
		if call.Command.Session != 0 {
			t.Fatal("the write kept an identity that was lent to a refused copy")
		}
		call.Command.Session = 7
		call.Done(noRoom)
	}
	(<-f.calls).Done(service.Answer{Body: encode(&pb.PutResponse{Header: new(pb.ResponseHeader)})})
	if err := <-done; err != nil {
		t.Error(err)
	}
}

func TestWritesThatWaitForRoomShareALimit(t *testing.T) {
	const limit = 4 << 20
	f := start(t, withMemory(limit, defaultCallBytes))
	kv := pb.NewKVClient(f.dial(t))
	f.server.resubmitAt.Store(int64(f.server.callGate.now() + time.Hour))
	const writes = 2 * limit / largeWriteBytes
	for range writes {
		putOfSize(t.Context(), kv, largeWriteBytes)
	}
	waiting := 0
	for ; waiting == 0 || f.server.limits.Bytes.Total() < limit/2; waiting++ {
		(<-f.calls).Done(noRoom)
	}
	for quiet := time.After(200 * time.Millisecond); quiet != nil; {
		select {
		case call := <-f.calls:
			call.Done(noRoom)
			waiting++
		case <-quiet:
			quiet = nil
		}
	}
	if waiting*largeWriteBytes > limit {
		t.Errorf("%d writes wait, with a limit of %d bytes", waiting, limit)
	}
	if held := f.server.limits.Bytes.Total(); held < limit/2 || held > limit {
		t.Errorf("%d bytes are held, with a limit of %d", held, limit)
	}
}

func TestAWriteWhoseTurnWouldComeTooLateIsRefused(t *testing.T) {
	f := start(t)
	f.server.resubmitAt.Store(int64(f.server.callGate.now() + time.Hour))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
	defer cancel()
	done := putOfSize(ctx, pb.NewKVClient(f.dial(t)), largeWriteBytes)
	(<-f.calls).Done(noRoom)
	if err := <-done; !errors.Is(err, noRoom.Err) {
		t.Error(err)
	}
}

func TestABurstThatFillsTheDoorIsWaitedOut(t *testing.T) {
	const writes = 500
	f := start(t)
	kv, full := pb.NewKVClient(f.dial(t)), noRoom
	full.Full = true
	var outcomes []<-chan error
	for i := range writes {
		outcomes = append(outcomes, putOfSize(t.Context(), kv, []int{100, 16_000, 20_000}[i%3]))
	}
	for refused := 0; refused < writes; {
		if call := <-f.calls; call.Repeat {
			call.Done(service.Answer{})
		} else {
			call.Done(full)
			refused++
		}
	}
	f.answerAll(t, service.Answer{})
	for _, done := range outcomes {
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	}
}

func TestABurstBeyondTheLimitOnMessagesIsWaitedOut(t *testing.T) {
	const limit, writes = 4 << 20, 1000
	f := start(t, withMemory(limit, limit/3))
	kv, outcomes := pb.NewKVClient(f.dial(t)), make(chan error, writes)
	for range writes {
		go func() { outcomes <- <-putOfSize(t.Context(), kv, 20_000) }()
	}
	var refusal error
	select {
	case refusal = <-outcomes: // Nothing has been answered yet.
	case <-time.After(30 * time.Second):
	}
	f.answerAll(t, service.Answer{})
	for range writes - 1 {
		<-outcomes
	}
	knownbug.Expect(t, "B170", "too many requests|REFUSED_STREAM", refusal)
}

func TestANewStreamOfRenewalsDoesNotWaitBehindOtherCalls(t *testing.T) {
	const limit, writes = 4 << 20, 1000
	f := start(t, withMemory(limit, defaultCallBytes))
	conn := f.dial(t)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for i := range writes {
		putOfSize(t.Context(), pb.NewKVClient(conn), 1)
		select {
		case call := <-f.calls:
			defer call.Done(service.Answer{})
		case <-ctx.Done():
			t.Fatalf("with %d calls unanswered, the client can open no stream", i)
		}
	}
	f.answerAll(t, service.Answer{Body: encode(&pb.LeaseKeepAliveResponse{Header: new(pb.ResponseHeader), ID: 1, TTL: 5})})
	renewals, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx)
	if err != nil {
		t.Fatal(err)
	}
	if err := renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}); err != nil {
		t.Fatal(err)
	}
	if renewed, err := renewals.Recv(); renewed.GetTTL() != 5 {
		t.Error(renewed, err)
	}
}

func TestStreamsDoNotCountAgainstABurst(t *testing.T) {
	const limit, streams = 4 << 20, 1000
	f := start(t, withMemory(limit, defaultCallBytes))
	f.answerAll(t, service.Answer{})
	conn := f.dial(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range streams {
		if _, err := pb.NewLeaseClient(conn).LeaseKeepAlive(ctx); err != nil {
			t.Fatal(err)
		}
	}
	if err := <-putOfSize(ctx, pb.NewKVClient(conn), 1); err != nil {
		t.Error(err)
	}
}

func TestACallThatFindsTheDoorFullWaitsForMostOfItsTimeout(t *testing.T) {
	const timeout = 8 * time.Second
	f, full := start(t), noRoom
	full.Full = true
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	done, began := putOfSize(ctx, pb.NewKVClient(f.dial(t)), 20_000), time.Now()
	for {
		select {
		case call := <-f.calls:
			if time.Since(began) < timeout/3 {
				call.Done(full)
			} else {
				call.Done(service.Answer{})
			}
		case err := <-done:
			if err != nil {
				t.Error(err)
			}
			return
		}
	}
}
