package etcdapi

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
)

func TestAStreamThatABlipEndedIsTakenBackWithItsExpiredToken(t *testing.T) {
	t.Parallel()
	f, token := start(t), api.Token{User: 7, Expires: time.Now().Unix() + 4}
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
