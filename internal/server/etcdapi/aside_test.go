package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// asEtcdClient lets a test make the calls of etcd's Go client one by one.
func asEtcdClient(t *testing.T, token string) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return metadata.AppendToOutgoingContext(ctx, rpctypes.MetadataClientAPIVersionKey, "3.7", rpctypes.TokenFieldNameGRPC, token)
}

func renewOnce(ctx context.Context, leases pb.LeaseClient) error {
	stream, err := leases.LeaseKeepAlive(ctx)
	if err != nil {
		return err
	}
	if err := stream.Send(&pb.LeaseKeepAliveRequest{ID: 1}); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	_, err = stream.Recv()
	return err
}

func TestAReplicaThatCannotServeStepsAsideForAClientThatLoggedInElsewhere(t *testing.T) {
	streams := map[string]func(context.Context, *clientv3.Client){
		"renewals": func(ctx context.Context, cli *clientv3.Client) {
			_ = renewOnce(ctx, pb.NewLeaseClient(cli.ActiveConnection()))
		},
		"watch": func(ctx context.Context, cli *clientv3.Client) {
			_, _ = pb.NewWatchClient(cli.ActiveConnection()).Watch(ctx)
		},
	}
	for state, stance := range map[string]Mode{"removed": Welcoming, "cut off": CutOff} {
		for kind, open := range streams {
			t.Run(state+", "+kind, func(t *testing.T) {
				t.Parallel()
				f := start(t)
				f.update(func(s *service.Status) { s.Serving = stance == CutOff })
				f.answerAll(t, service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
				f.server.Adopt(stance) // and not again, so that the lobby keeps whoever comes
				cli := stockClient(t, f)
				ctx, cancel := context.WithCancel(asEtcdClient(t, "confirmed"))
				passedOn, giveUp := context.WithTimeout(ctx, time.Second)
				defer giveUp()
				_, _ = cli.Authenticate(passedOn, "u", "p")
				opened := async(func() (any, error) {
					open(ctx, cli)
					return nil, nil
				})
				defer func() { cancel(); <-opened }()
				for deadline := time.Now().Add(20 * time.Second); f.inLobby() == 0; time.Sleep(time.Millisecond) {
					if time.Now().After(deadline) {
						t.Fatal("the replica stayed in the client's rotation")
					}
				}
				f.keepAdopting(t, stance)
				for deadline := time.Now().Add(maxParkTime / 2); f.inLobby() > 0; time.Sleep(time.Millisecond) {
					if time.Now().After(deadline) {
						t.Fatal("the client was not let in again")
					}
				}
			})
		}
	}
}

func TestWithoutAQuorumAnywhereNoClientIsSentAway(t *testing.T) {
	f := start(t)
	f.server.Adopt(CutOff)
	leases := pb.NewLeaseClient(f.dial(t))
	for _, token := range []string{"", "token" + service.Unconfirmed, ""} {
		if err := renewOnce(asEtcdClient(t, token), leases); !errors.Is(err, errTryElsewhere) || f.inLobby() > 0 {
			t.Fatalf("got %v, with %d in the lobby", err, f.inLobby())
		}
	}
}

func TestAReplicaThatCannotServeTakesNoTwoLoginsInARow(t *testing.T) {
	for state, stance := range map[string]Mode{"removed": Welcoming, "cut off": CutOff} {
		t.Run(state, func(t *testing.T) {
			f := start(t)
			f.update(func(s *service.Status) { s.Serving = stance == CutOff })
			f.answerAll(t, tokenAnswer("old"))
			f.server.Adopt(stance)
			conn, ctx := f.dial(t), asEtcdClient(t, "")
			for taken, last := 0, false; taken < 3; {
				_, err := pb.NewAuthClient(conn).Authenticate(ctx, &pb.AuthenticateRequest{})
				if err != nil && !errors.Is(err, errTryElsewhere) || err == nil && last {
					t.Fatalf("after %d were taken, a login got %v", taken, err)
				}
				if last = err == nil; last {
					taken++
					// A stream in between takes no login's turn. Once it has a context, gRPC does not repeat it.
					if stream, err := pb.NewLeaseClient(conn).LeaseKeepAlive(asEtcdClient(t, "old"+service.Unconfirmed)); err == nil {
						_ = stream.Context()
					}
				}
			}
		})
	}
}

func TestARenewalFailsForItsTokenOnlyIfAQuorumConfirmedTheLogin(t *testing.T) {
	f := start(t)
	f.answerAll(t, service.Answer{Err: rpctypes.ErrGRPCInvalidAuthToken})
	token := api.Token{User: 7, Expires: math.MaxInt32}.String()
	for token, want := range map[string]error{token: rpctypes.ErrGRPCInvalidAuthToken, token + service.Unconfirmed: errTryElsewhere} {
		if err := renewOnce(asEtcdClient(t, token), pb.NewLeaseClient(f.dial(t))); !errors.Is(err, want) {
			t.Errorf("with %s, got %v, want %v", token, err, want)
		}
	}
}

func TestRenewalsWithAPasswordGetPastACutOffMemberWhileUsersAreOff(t *testing.T) {
	healthy, cutOff := start(t), start(t)
	healthy.answerAll(t, service.Answer{Err: rpctypes.ErrGRPCAuthNotEnabled})
	cutOff.answerAll(t, service.Answer{Err: rpctypes.ErrGRPCAuthNotEnabled, Outcome: service.Refused})
	if err := renewalsGetPast(t, cutOff, healthy.address, cutOff.address); err != nil {
		t.Error(err)
	}
}

func TestRenewalsGetPastACutOffMemberThoughLoginsAreSlowWhileUsersAreOff(t *testing.T) {
	t.Parallel()
	healthy, cutOff := start(t), start(t)
	off := service.Answer{Err: rpctypes.ErrGRPCAuthNotEnabled}
	cutOff.answerAll(t, off)
	go func() {
		for takes := time.Duration(0); ; takes = 1500 * time.Millisecond {
			select {
			case c := <-healthy.calls:
				time.Sleep(takes)
				c.Done(off)
			case <-t.Context().Done():
				return
			}
		}
	}()
	if err := renewalsGetPast(t, cutOff, healthy.address, cutOff.address); err != nil {
		t.Error(err)
	}
}

func TestRenewalsWithAPasswordGetPastACutOffMemberThatHasSeenNoLogin(t *testing.T) {
	t.Parallel()
	healthy, cutOff := start(t), start(t)
	healthy.answerAll(t, tokenAnswer("confirmed"))
	cutOff.answerAll(t, tokenAnswer("old"))
	if err := renewalsGetPast(t, cutOff, healthy.address, cutOff.address); err != nil {
		t.Error(err)
	}
}

// keepLoggingIn returns the first error of clients that have one attempt and three healthy endpoints.
func keepLoggingIn(ctx context.Context, t *testing.T, alsoPut bool) (err error) {
	replicas := []*fixture{start(t), start(t), start(t)}
	for _, f := range replicas {
		f.answerAll(t, service.Answer{})
	}
	clients := make([]*clientv3.Client, 10)
	for i := range clients {
		clients[i] = configuredClient(t, clientv3.Config{MaxUnaryRetries: 1}, replicas[0])
		clients[i].SetEndpoints(replicas[0].address, replicas[1].address, replicas[2].address)
		reach(t, clients[i], clients[i].Endpoints()...) // Each new connection changes the order of its turns.
	}
	for _, cli := range slices.Repeat(clients, 24) {
		time.Sleep(loginRound / 25)
		if _, err = cli.Authenticate(ctx, "u", "p"); err == nil && alsoPut {
			_, err = cli.Put(ctx, "k", "v")
		}
		if err != nil {
			break
		}
	}
	return err
}

func TestHealthyReplicasFailNoLoginOfAClientWithOneAttempt(t *testing.T) {
	t.Parallel()
	requiringLeader := clientv3.WithRequireLeader(t.Context())
	if err := errors.Join(keepLoggingIn(t.Context(), t, false), keepLoggingIn(requiringLeader, t, true)); err != nil {
		t.Error(err)
	}
	// These are the very calls of a client whose renewals are stuck at its next endpoint.
	knownbug.Expect(t, "B126", "no connection available", keepLoggingIn(requiringLeader, t, false))
}

func TestOtherStreamsWithAPasswordGetPastAMemberThatCannotServe(t *testing.T) {
	t.Parallel()
	streams := map[string]func(context.Context, *clientv3.Client){
		"one renewal": func(ctx context.Context, cli *clientv3.Client) { _, _ = cli.KeepAliveOnce(ctx, 1) },
		"watch":       func(ctx context.Context, cli *clientv3.Client) { <-cli.Watch(ctx, "k") },
	}
	for state, stance := range map[string]Mode{"removed": Welcoming, "cut off": CutOff} {
		for kind, open := range streams {
			t.Run(state+", "+kind, func(t *testing.T) {
				t.Parallel()
				healthy, useless := start(t), start(t)
				useless.answerAll(t, service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
				go func() { (<-healthy.calls).Done(tokenAnswer("confirmed")) }()
				cli := inStepWith(t, healthy.address, useless.address)
				useless.update(func(s *service.Status) { s.Serving = stance == CutOff })
				useless.server.Adopt(stance)
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				go open(ctx, cli)
				for {
					select {
					case <-healthy.watches:
						return
					case call := <-healthy.calls:
						if call.Command.Op != api.Op_OP_AUTHENTICATE {
							call.Done(service.Answer{Err: context.Canceled})
							return
						}
						call.Done(tokenAnswer("confirmed"))
					case <-ctx.Done():
						t.Fatal("no stream reached the healthy member")
					}
				}
			})
		}
	}
}

func TestAWatchOutlastsALoginThatFindsNoRoom(t *testing.T) {
	t.Parallel()
	f := start(t)
	go func() { (<-f.calls).Done(tokenAnswer("first")) }()
	cli := configuredClient(t, clientv3.Config{Username: "u", Password: "p"}, f)
	ended := async(func() (any, error) {
		last := <-cli.Watch(t.Context(), "k")
		return nil, last.Err()
	})
	(<-f.calls).Done(service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused, RetryAfter: time.Millisecond})
	f.answerAll(t, tokenAnswer("second"))
	select {
	case <-f.watches:
	case err := <-ended:
		t.Errorf("the watch ended with %v", err)
	}
}

// A login that is refused for want of a leader costs the client half a second.
func TestALoginThatRequiresALeaderIsPassedOnBeforeItIsRefused(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.update(func(s *service.Status) { s.Leader = 0 })
	f.keepAdopting(t, CutOff)
	<-*f.server.streamLeader.lost.Load()
	auth, ctx := pb.NewAuthClient(f.dial(t)), clientv3.WithRequireLeader(asEtcdClient(t, ""))
	_, err := auth.Authenticate(ctx, new(pb.AuthenticateRequest))
	if !errors.Is(err, errTryElsewhere) {
		t.Errorf("the first attempt got %v", err)
	}
	for errors.Is(err, errTryElsewhere) {
		_, err = auth.Authenticate(ctx, new(pb.AuthenticateRequest))
	}
	if !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
		t.Errorf("the last attempt got %v", err)
	}
}

func TestAClientWithNowhereElseIsLeftAloneForTheRestOfAnOutage(t *testing.T) {
	for name, token := range map[string]string{"a fixed token": "confirmed", "no token": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t)
			f.keepAdopting(t, CutOff)
			leases := pb.NewLeaseClient(f.dial(t))
			// Each connection has an address of its own. A busy machine may cost the client another.
			const enough, mostConnections = 5, 4
			streams := map[string]int{}
			for from := ""; streams[from] < enough; streams[from]++ {
				stream, err := leases.LeaseKeepAlive(asEtcdClient(t, token))
				if err != nil {
					t.Fatal(err)
				}
				_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: 1})
				_, _ = stream.Recv()
				p, _ := peer.FromContext(stream.Context())
				if from = p.LocalAddr.String(); len(streams) == mostConnections {
					t.Fatalf("the client keeps being sent away: %v", streams)
				}
			}
		})
	}
}

func TestAClientWithNowhereElseIsNeverSentAwayInAnOutage(t *testing.T) {
	f := start(t)
	f.server.Adopt(CutOff)
	cli := configuredClient(t, clientv3.Config{Token: "confirmed"}, f)
	_ = renewOnce(t.Context(), pb.NewLeaseClient(cli.ActiveConnection()))
	read := async(func() (any, error) { return cli.Get(t.Context(), "k", clientv3.WithSerializable()) })
	f.answerAll(t, service.Answer{})
	var waits error
	for waits == nil && len(read) == 0 {
		if time.Sleep(time.Millisecond); f.inLobby() > 0 {
			waits = errors.New("the client's only connection waits in the lobby")
		}
	}
	if waits != nil {
		t.Error(waits)
	}
}

func TestAWatchEndsWhenAnUnconfirmedTokenThatItsClientCannotReplaceIsRevoked(t *testing.T) {
	f := start(t)
	token := api.Token{User: 7, Expires: math.MaxInt32}.String() + service.Unconfirmed
	cli, err := clientv3.New(clientv3.Config{Endpoints: []string{f.address}, Token: token, Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	defer cli.Close()
	ended := async(func() (any, error) { return <-cli.Watch(t.Context(), "k"), nil })
	refusal := &pb.WatchResponse{
		Header: new(pb.ResponseHeader), WatchId: -1, Created: true, Canceled: true, CancelReason: rpctypes.ErrGRPCInvalidAuthToken.Error(),
	}
	const refusals = 5
	err = fmt.Errorf("the watch was refused %d times, and its program was not told", refusals)
	for i := 0; i <= refusals && err != nil; i++ {
		select {
		case w := <-f.watches:
			<-w.requests
			w.sink.Send(encode(refusal), nil)
		case <-ended:
			err = nil
		}
	}
	if err != nil {
		t.Error(err)
	}
}

func TestAVoidTokenIsFinalOnlyIfItsClientNeverLogsInAgain(t *testing.T) {
	token := api.Token{User: 7, Expires: math.MaxInt32}.String() + service.Unconfirmed
	for logsIn, want := range map[bool]error{true: errTryElsewhere, false: rpctypes.ErrGRPCInvalidAuthToken} {
		t.Run(fmt.Sprint(logsIn), func(t *testing.T) {
			t.Parallel()
			f := start(t)
			f.answerAll(t, service.Answer{Err: rpctypes.ErrGRPCInvalidAuthToken})
			conn, ctx := f.dial(t), asEtcdClient(t, token)
			var err error
			for range secondChances + 1 {
				if logsIn {
					_, _ = pb.NewAuthClient(conn).Authenticate(ctx, new(pb.AuthenticateRequest))
				}
				err = renewOnce(ctx, pb.NewLeaseClient(conn))
			}
			if !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
}

func TestAWatchStreamIsNotEndedBeforeItsFirstRequest(t *testing.T) {
	t.Parallel()
	f := start(t)
	began := time.Now()
	stream, err := pb.NewWatchClient(f.dial(t)).Watch(asEtcdClient(t, ""))
	if err != nil {
		t.Fatal(err)
	}
	w := <-f.watches
	w.sink.End(api.ErrNotServing)
	<-w.closed
	time.Sleep(50 * time.Millisecond)
	if err := stream.Send(new(pb.WatchRequest)); err != nil && time.Since(began) < shortestStream {
		t.Errorf("the request got %v", err)
	}
	if _, err := stream.Recv(); !errors.Is(err, api.ErrNotServing) {
		t.Errorf("the stream ended with %v", err)
	}
}

func TestACutOffReplicaPassesOnACallAboutUsers(t *testing.T) {
	f := start(t)
	f.server.Adopt(CutOff)
	f.keepAdopting(t, CutOff)
	conn, ctx := f.dial(t), asEtcdClient(t, "")
	answered := async(func() (any, error) { return pb.NewAuthClient(conn).UserGet(ctx, &pb.AuthUserGetRequest{Name: "u"}) })
	var waits error
	select {
	case call := <-f.calls:
		waits = errors.New("the call waits for a quorum that its replica cannot reach")
		call.Done(service.Answer{})
		<-answered
	case err := <-answered:
		if !errors.Is(err, errTryElsewhere) {
			t.Fatal(err)
		}
	}
	if waits != nil {
		t.Error(waits)
	}
}

func TestACutOffReplicaPassesOnOnlyWhatNeedsAQuorum(t *testing.T) {
	f := start(t)
	f.answerAll(t, service.Answer{Err: context.Canceled})
	f.server.Adopt(CutOff)
	conn, ctx := f.dial(t), asEtcdClient(t, "")
	for _, c := range []struct {
		method   string
		request  proto.Message
		passedOn bool
	}{
		{pb.KV_Compact_FullMethodName, new(pb.CompactionRequest), true},
		{pb.Maintenance_Alarm_FullMethodName, new(pb.AlarmRequest), true},
		{pb.Cluster_MemberList_FullMethodName, &pb.MemberListRequest{Linearizable: true}, true},
		{v3lockpb.Lock_Lock_FullMethodName, &v3lockpb.LockRequest{Lease: 1}, true},
		{pb.Cluster_MemberList_FullMethodName, new(pb.MemberListRequest), false},
		{pb.Maintenance_Status_FullMethodName, new(pb.StatusRequest), false},
		{pb.Maintenance_HashKV_FullMethodName, new(pb.HashKVRequest), false},
		{healthpb.Health_Check_FullMethodName, new(healthpb.HealthCheckRequest), false},
	} {
		if err := conn.Invoke(ctx, c.method, c.request, new(emptypb.Empty)); errors.Is(err, errTryElsewhere) != c.passedOn {
			t.Errorf("%s(%v) got %v", c.method, c.request, err)
		}
	}
}

// A stream that gRPC repeats may be refused too: by another replica, or by this one if a third has come in between.
func TestAWatchStreamIsNotRefusedBeforeItsFirstRequest(t *testing.T) {
	t.Parallel()
	f := start(t)
	f.update(func(s *service.Status) { s.Serving = false })
	began := time.Now()
	stream, err := pb.NewWatchClient(f.dial(t)).Watch(asEtcdClient(t, ""))
	if err != nil {
		t.Fatal(err)
	}
	stream.Context() // gRPC will not repeat it now, as it does not a second time.
	time.Sleep(50 * time.Millisecond)
	if err := stream.Send(new(pb.WatchRequest)); err != nil && time.Since(began) < shortestStream {
		t.Errorf("the request got %v", err)
	}
	if _, err := stream.Recv(); !strings.Contains(fmt.Sprint(err), "REFUSED_STREAM") {
		t.Errorf("the stream ended with %v", err)
	}
}

// gRPC repeats all that the client has sent, such as requests for progress, and reports io.EOF if the stream ends amid them.
func TestAWatchStreamOutlastsTheRequestsThatGRPCRepeats(t *testing.T) {
	t.Parallel()
	for _, refused := range []bool{true, false} {
		f := start(t)
		f.update(func(s *service.Status) { s.Serving = !refused })
		began := time.Now()
		stream, err := pb.NewWatchClient(f.dial(t)).Watch(asEtcdClient(t, ""))
		if err != nil {
			t.Fatal(err)
		}
		if stream.Context(); !refused {
			(<-f.watches).sink.End(api.ErrNotServing)
		}
		sent := time.Now()
		if err := stream.Send(new(pb.WatchRequest)); err != nil {
			continue // This test was kept from running for a second.
		}
		if _, err := stream.Recv(); time.Since(sent) < h2.ReplayTime && time.Since(began) < shortestStream {
			t.Errorf("the stream ended after %v, with %v", time.Since(sent), err)
		}
	}
}
