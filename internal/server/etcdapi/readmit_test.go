package etcdapi

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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
	first := openRenewals(ctx, t, leases)
	time.Sleep(time.Until(token.Expiry()) + 10*time.Millisecond)
	refused := func(what string, err error) {
		t.Helper()
		if !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
			t.Errorf("%s got %v", what, err)
		}
	}
	refused("before any fault, a new stream", renewOnce(ctx, leases))

	f.blip(t, first)
	err := renewOnce(ctx, leases)
	if err != nil {
		t.Errorf("the stream that came back got %v", err)
	}
	_, err = pb.NewKVClient(conn).Put(ctx, new(pb.PutRequest))
	refused("a put", err)
	refused("another connection", renewOnce(ctx, pb.NewLeaseClient(f.dial(t))))
	token.User++
	refused("another token", renewOnce(asEtcdClient(t, token.String()), leases))
}

func TestAClientThatFetchedItsOwnTokenIsTakenBackAfterACutOff(t *testing.T) {
	t.Parallel()
	f, token := start(t), api.Token{User: 7, Expires: time.Now().Unix() + 4}
	f.refuseBadTokens(t)
	ctx, conn := asEtcdClient(t, token.String()), f.dial(t)
	if _, err := pb.NewAuthClient(conn).Authenticate(ctx, new(pb.AuthenticateRequest)); err != nil {
		t.Fatal(err)
	}
	leases := pb.NewLeaseClient(conn)
	first := openRenewals(ctx, t, leases)
	time.Sleep(time.Until(token.Expiry()) + 10*time.Millisecond)
	f.blip(t, first)
	f.server.Adopt(CutOff)
	_ = renewOnce(ctx, leases) // It is to try again.
	f.server.Adopt(Welcoming)
	err := renewOnce(ctx, leases)
	for status.Code(err) == codes.Unavailable {
		err = renewOnce(ctx, leases)
	}
	if err != nil {
		t.Errorf("the stream that came back got %v", err)
	}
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

// blip cuts the server off until it has ended a stream of renewals.
func (f *fixture) blip(t *testing.T, stream pb.Lease_LeaseKeepAliveClient) {
	t.Helper()
	f.server.Adopt(CutOff)
	if _, err := stream.Recv(); !errors.Is(err, errTryElsewhere) {
		t.Fatalf("the stream ended with %v", err)
	}
	f.server.Adopt(Welcoming)
}

func openRenewals(ctx context.Context, t *testing.T, leases pb.LeaseClient) pb.Lease_LeaseKeepAliveClient {
	t.Helper()
	stream, err := leases.LeaseKeepAlive(ctx)
	if err == nil {
		err = stream.Send(&pb.LeaseKeepAliveRequest{ID: 1})
	}
	if err == nil {
		_, err = stream.Recv()
	}
	if err != nil {
		t.Fatal(err)
	}
	return stream
}

func TestOnlyTheStreamsThatTheServerEndedAreTakenBack(t *testing.T) {
	t.Parallel()
	f, token := start(t), api.Token{User: 7, Expires: time.Now().Unix() + 4}
	f.refuseBadTokens(t)
	ctx, conn := asEtcdClient(t, token.String()), f.dial(t)
	leases := pb.NewLeaseClient(conn)
	brief, cancel := context.WithCancel(ctx)
	openRenewals(brief, t, leases)
	cancel()
	if err := openRenewals(ctx, t, leases).CloseSend(); err != nil {
		t.Fatal(err)
	}
	lasting := openRenewals(ctx, t, leases)
	time.Sleep(time.Until(token.Expiry()) + 10*time.Millisecond)
	f.blip(t, lasting)
	openRenewals(ctx, t, leases)
	if err := renewOnce(ctx, leases); !errors.Is(err, rpctypes.ErrGRPCInvalidAuthToken) {
		t.Errorf("one stream was ended, and a second in its place got %v", err)
	}
}

func TestAPlaceIsForOneKindOfStreamAndLapses(t *testing.T) {
	var p places
	now, watches := time.Now(), streamKind{token: "token"}
	p.take(watches, true, now)
	p.leave(watches, true, now)
	if p.take(streamKind{token: "token", renews: true}, false, now) {
		t.Error("renewals took the place of a watch")
	}
	if p.find(watches, now.Add(readmitFor-time.Second)) == nil {
		t.Error("the place lapsed early")
	}
	if p.take(watches, false, now.Add(readmitFor+time.Second)) || len(p.kinds) != 0 {
		t.Error("the place did not lapse")
	}
}

type receiptKeeper struct{ service.Backend }

func (receiptKeeper) KeepReceipt([]byte, api.Scope) func() { return func() {} }

func TestAWaitAtARelayEndsWhileItsLastReceiptServes(t *testing.T) {
	text, relay := unsignedJWT(time.Now().Unix()), &Server{backend: receiptKeeper{}}
	token, _ := api.ParseToken(text)
	ctx, release := relay.outlast(context.WithValue(t.Context(), credentialKey{}, text), api.ScopeOf([]byte("lock/1")))
	defer release()
	if deadline, ends := ctx.Deadline(); !ends || token.LastLapse().Sub(deadline) != api.ReceiptLife {
		t.Errorf("it ends at %v, and receipts at %v", deadline, token.LastLapse())
	}
}

// unsignedJWT is enough for a server, which leaves signatures to its backend.
func unsignedJWT(expires int64) []byte {
	text, _ := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"username": "u", "exp": expires}).SigningString()
	return []byte(text + ".")
}
