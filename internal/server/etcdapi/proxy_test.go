package etcdapi

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/peer"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// balance starts a proxy that deals calls to servers in turn, and returns its address.
func balance(t *testing.T, servers ...*fixture) string {
	return balanceOver(t, new(http.Transport), servers...)
}

func balanceOver(t *testing.T, upstream *http.Transport, servers ...*fixture) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	var turn atomic.Int64
	upstream.Protocols = &protocols
	front := &http.Server{Protocols: &protocols, ReadHeaderTimeout: time.Minute, Handler: &httputil.ReverseProxy{
		Transport: upstream, ErrorLog: log.New(io.Discard, "", 0),
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", servers[int(turn.Add(1))%len(servers)].address
		},
	}}
	go func() { _ = front.Serve(l) }()
	t.Cleanup(func() {
		front.Close()
		upstream.CloseIdleConnections()
	})
	return l.Addr().String()
}

func TestASlowReplicaKeepsNoProxyInItsLobby(t *testing.T) {
	t.Parallel()
	healthy, slow := start(t), start(t)
	healthy.answerAll(t, service.Answer{})
	slow.answerAll(t, service.Answer{})
	cli := stockClient(t, &fixture{address: balance(t, healthy, slow)})
	slow.keepAdopting(t, Slow)
	ctx, cancel := context.WithTimeout(t.Context(), maxParkTime*3/4)
	defer cancel()
	for n, began := 0, time.Now(); time.Since(began) < 2*time.Second; n++ {
		if _, err := cli.Get(ctx, fmt.Sprint(n)); err != nil {
			t.Fatalf("%v, with %d in the lobby", err, slow.inLobby())
		}
	}
}

func TestASlowReplicaServesAProxyThatConnectsAnewForEachAttempt(t *testing.T) {
	t.Parallel()
	slow := start(t)
	slow.refuseBadTokens(t)
	cli := stockClient(t, &fixture{address: balanceOver(t, &http.Transport{DisableKeepAlives: true}, slow)})
	slow.keepAdopting(t, Slow)
	ctx, cancel := context.WithTimeout(t.Context(), maxParkTime)
	defer cancel()
	if _, err := cli.Put(ctx, "k", "v"); err != nil {
		t.Error("a put:", err)
	}
	if _, err := cli.KeepAliveOnce(ctx, 1); ctx.Err() != nil {
		t.Error("a renewal:", err)
	}
}

func TestAProxyDoesNotTakeThePlaceOfAClientThatWasSentAway(t *testing.T) {
	f := start(t)
	f.server.Adopt(Slow)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	f.server.expectBack(l.Addr(), true)
	for wantGuests, settings := range [][]http2.Setting{{{ID: http2.SettingHeaderTableSize}, {ID: http2.SettingEnablePush}}, nil} {
		client, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		opening := bytes.NewBufferString(http2.ClientPreface)
		_ = http2.NewFramer(opening, nil).WriteSettings(settings...)
		_, _ = opening.WriteTo(client)
		served, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		first := make([]byte, 1)
		_, _ = served.Read(first)
		if f.server.ServeConn(served, first, nil); f.inLobby() != wantGuests {
			t.Fatalf("after a connection with the settings %v, %d are in the lobby", settings, f.inLobby())
		}
	}
}

func TestRenewalsWithAPasswordGetPastACutOffMemberBehindAProxy(t *testing.T) {
	t.Parallel()
	healthy, cutOff := start(t), start(t)
	healthy.answerAll(t, tokenAnswer("confirmed"))
	cutOff.answerAll(t, tokenAnswer("old"))
	knownbug.Expect(t, "B233", "went to the member that is cut off", renewalsGetPast(t, cutOff, balance(t, healthy), balance(t, cutOff)))
}

// inStepWith returns etcd's client with a password and two endpoints, whose next call goes to the first.
func inStepWith(t *testing.T, first, second string) *clientv3.Client {
	cli, err := clientv3.New(clientv3.Config{Endpoints: []string{first}, Username: "u", Password: "p", Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cli.Close() })
	cli.SetEndpoints(first, second)
	reach(t, cli, second, first, second)
	return cli
}

// reach makes calls until one has gone to each endpoint, in order.
func reach(t *testing.T, cli *clientv3.Client, endpoints ...string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, endpoint := range endpoints {
		for reached := new(peer.Peer); fmt.Sprint(reached.Addr) != endpoint && ctx.Err() == nil; {
			_, _ = healthpb.NewHealthClient(cli.ActiveConnection()).Check(ctx, new(healthpb.HealthCheckRequest), grpc.Peer(reached))
		}
	}
}

// renewalsGetPast cuts off the member behind the second endpoint as a stream of renewals ends there. It opens the next few as
// etcd's client does, and returns nil once one goes to the first endpoint.
func renewalsGetPast(t *testing.T, cutOff *fixture, first, second string) error {
	cli := inStepWith(t, first, second)
	cutOff.keepAdopting(t, CutOff)
	return renewalsReach(t, cli, first, 3)
}

func renewalsReach(t *testing.T, cli *clientv3.Client, healthy string, attempts int) error {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(t.Context()))
	defer cancel()
	defer time.AfterFunc(time.Minute, cancel).Stop()
	const rest = 500 * time.Millisecond
	for range attempts {
		stream, err := pb.NewLeaseClient(cli.ActiveConnection()).LeaseKeepAlive(ctx)
		if err != nil {
			t.Fatal(err)
		}
		if reached, _ := peer.FromContext(stream.Context()); reached.Addr.String() == healthy {
			return nil
		}
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: 1})
		_, _ = stream.Recv()
		time.Sleep(rest)
	}
	return fmt.Errorf("%d streams in a row went to the member that is cut off", attempts)
}
