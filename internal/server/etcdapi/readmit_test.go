package etcdapi

import (
	"context"
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func (f *fixture) refuseBadTokens(t *testing.T) {
	go func() {
		for {
			select {
			case c := <-f.calls:
				if service.IsBadToken(c.Command.Credential) {
					c.Done(service.Answer{Err: rpctypes.ErrGRPCInvalidAuthToken})
				} else {
					c.Done(service.Answer{})
				}
			case <-t.Context().Done():
				return
			}
		}
	}()
}

func TestAStreamThatABlipEndedIsTakenBackWithItsExpiredToken(t *testing.T) {
	t.Parallel()
	f, token := start(t), api.Token{User: 7, Expires: time.Now().Unix() + 4}
	f.refuseBadTokens(t)
	ctx, conn := asEtcdClient(t, token.String()), f.dial(t)
	leases := pb.NewLeaseClient(conn)
	if err := renewOnce(ctx, leases); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Until(token.Expiry()) + 10*time.Millisecond)
	refused := func(what string, err error) {
		t.Helper()
		if !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			t.Errorf("%s got %v", what, err)
		}
	}
	refused("before any fault, a new stream", renewOnce(ctx, leases))

	f.server.Adopt(CutOff)
	f.server.Adopt(Welcoming)
	err := renewOnce(ctx, leases)
	for errors.Is(err, errTryElsewhere) { // The recall is not instant.
		err = renewOnce(ctx, leases)
	}
	if err != nil {
		t.Errorf("the stream that came back got %v", err)
	}
	_, err = pb.NewKVClient(conn).Put(ctx, new(pb.PutRequest))
	refused("a put", err)
	refused("another connection", renewOnce(ctx, pb.NewLeaseClient(f.dial(t))))
	token.User++
	refused("another token", renewOnce(asEtcdClient(t, token.String()), leases))
}

func TestAWatchThatResumesWithAnExpiredTokenIsSentOnBeforeItIsRefused(t *testing.T) {
	t.Parallel()
	f := start(t)
	ctx, watches := asEtcdClient(t, api.Token{User: 7}.String()), pb.NewWatchClient(f.dial(t))
	sentOn := func(from int64) bool {
		stream, err := watches.Watch(ctx)
		if err != nil {
			t.Fatal(err)
		}
		_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{StartRevision: from}}})
		w := <-f.watches
		<-w.requests
		w.sink.Send(encode(&pb.WatchResponse{Created: true, Canceled: true, CancelReason: rpctypes.ErrGRPCInvalidAuthToken.Error()}), nil)
		_, err = stream.Recv()
		return errors.Is(err, errTryElsewhere)
	}
	if sentOn(0) {
		t.Error("a new watch was not refused at once")
	}
	for i := range secondChances + 1 {
		if got := sentOn(5); got != (i < secondChances) {
			t.Errorf("attempt %d was sent on: %t", i, got)
		}
	}
}

// expiredAfterRenewals returns a client's context and connection once the token that it has renewed with has expired.
func (f *fixture) expiredAfterRenewals(t *testing.T) (context.Context, *grpc.ClientConn) {
	token := api.Token{User: 7, Expires: time.Now().Unix() + 4}
	f.refuseBadTokens(t)
	ctx, conn := asEtcdClient(t, token.String()), f.dial(t)
	err := errTryElsewhere
	for errors.Is(err, errTryElsewhere) {
		err = renewOnce(ctx, pb.NewLeaseClient(conn))
	}
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Until(token.Expiry()) + 10*time.Millisecond)
	return ctx, conn
}

func TestAFaultBeforeAStreamBeganDoesNotReadmitIt(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.server.Adopt(CutOff) // as a relay is when it starts
	f.server.Adopt(Welcoming)
	ctx, conn := f.expiredAfterRenewals(t)
	if err := renewOnce(ctx, pb.NewLeaseClient(conn)); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Errorf("a new stream got %v", err)
	}
}

func TestAStrayWatchDoesNotCloseTheConnectionThatRenewalsCanComeBackTo(t *testing.T) {
	t.Parallel()
	f := start(t)
	ctx, conn := f.expiredAfterRenewals(t)
	f.server.Adopt(CutOff)
	// Half of the streams are refused unread, so several are sent.
	for range 4 {
		brief, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
		if stream, err := pb.NewWatchClient(conn).Watch(brief); err == nil {
			_, _ = stream.Recv()
		}
		cancel()
	}
	f.server.Adopt(Welcoming)
	err := errTryElsewhere
	for errors.Is(err, errTryElsewhere) {
		err = renewOnce(ctx, pb.NewLeaseClient(conn))
	}
	if err != nil {
		t.Errorf("the renewals that came back got %v", err)
	}
}
