//go:build unix

package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// A grpcProxy passes HTTP/2 to a replica.
type grpcProxy struct {
	*httptest.Server
	withToken atomic.Int32 // streams
	misroute  atomic.Int32 // so many more go to a path that the replica does not know
}

// startProxy's proxy hangs up without a word on anything but HTTP/2, unless it also takes HTTP/1.
func startProxy(t *testing.T, replica string, withHTTP1 bool) *grpcProxy {
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	upstream := &http.Transport{Protocols: new(protocols)}
	t.Cleanup(upstream.CloseIdleConnections)
	proxy := new(grpcProxy)
	proxy.Server = httptest.NewUnstartedServer(&httputil.ReverseProxy{
		Transport: upstream, ErrorLog: zap.NewStdLog(zap.NewNop()),
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(&url.URL{Scheme: "http", Host: replica})
			if proxy.misroute.Add(-1) >= 0 {
				r.Out.URL.Path += "Unknown"
			}
			if r.In.Header.Get(rpctypes.TokenFieldNameGRPC) != "" {
				proxy.withToken.Add(1)
			}
		},
	})
	protocols.SetHTTP1(withHTTP1)
	proxy.Config.Protocols = &protocols
	proxy.Start()
	t.Cleanup(proxy.Close)
	return proxy
}

func TestAPutGoesThroughAGRPCProxy(t *testing.T) {
	replica := localtest.Start(t, 1).Endpoints()[0]
	for _, withHTTP1 := range []bool{true, false} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		_, err := connect(t, startProxy(t, replica, withHTTP1).URL).Put(ctx, "k", "v")
		cancel()
		check(t, err)
	}
}

func TestBehindAProxyWritesApplyOnceAndAWatchMissesNothing(t *testing.T) {
	const writers, each = 4, 100
	c := localtest.Start(t, 1)
	proxy := startProxy(t, c.Endpoints()[0], true)
	ctx, cli := patience(t), connect(t, proxy.URL)
	watch := cli.Watch(ctx, "k")
	var writing sync.WaitGroup
	defer writing.Wait()
	for range writers {
		writing.Go(func() {
			for range each {
				if _, err := cli.Put(ctx, "k", "v"); err != nil {
					t.Error(err)
					return
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	for version := int64(0); version < writers*each; {
		resp, open := <-watch
		if check(t, resp.Err()); !open {
			t.Fatal("the watch ended")
		}
		for _, event := range resp.Events {
			switch version++; {
			case event.Kv.Version != version:
				t.Fatalf("version %d came in place of %d", event.Kv.Version, version)
			case version == each:
				proxy.CloseClientConnections()
			case version == 2*each:
				check(t, c.Restart(0))
			}
		}
	}
	writing.Wait()
	got, err := cli.Get(ctx, "k")
	if check(t, err); got.Kvs[0].Version != writers*each {
		t.Errorf("%d puts made %d versions", writers*each, got.Kvs[0].Version)
	}
}

// enableRoot turns authentication on, and returns a token of root's.
func enableRoot(t *testing.T, replica string) string {
	must := func(_ any, err error) { t.Helper(); check(t, err) }
	ctx, cli := patience(t), connect(t, replica)
	must(cli.UserAdd(ctx, "root", "root"))
	must(cli.UserGrantRole(ctx, "root", "root"))
	must(cli.AuthEnable(ctx))
	login, err := cli.Authenticate(ctx, "root", "root")
	check(t, err)
	return login.Token
}

func TestATunnelIsKeptIfItsTokenIsOnlyNewToTheRelay(t *testing.T) {
	c := localtest.Start(t, 1, "--bcrypt-cost", "4")
	token := enableRoot(t, c.Endpoints()[0])
	relay, err := c.StartRelay("relay")
	check(t, err)
	defer relay.Close()
	ctx, proxy := patience(t), startProxy(t, relay.Endpoint(), true)
	if _, err := connect(t, relay.Endpoint()).Get(ctx, "k"); !errors.Is(err, rpctypes.ErrUserEmpty) { // It serves.
		t.Fatal(err)
	}
	cli, err := client.New(clientv3.Config{Endpoints: []string{proxy.URL}, Token: token, Logger: zap.NewNop()})
	check(t, err)
	defer cli.Close()
	for range 3 {
		_, err = cli.Put(ctx, "k", "v")
		check(t, err)
	}
	if n := proxy.withToken.Load(); n != 1 {
		t.Errorf("it opened %d tunnels", n)
	}
}

// Otherwise the replica would read it only at the pace that all strangers share.
func TestATunnelIsOpenedAgainWithTheTokenOfALogin(t *testing.T) {
	replica := localtest.Start(t, 1, "--bcrypt-cost", "4").Endpoints()[0]
	ctx, proxy := patience(t), startProxy(t, replica, true)
	enableRoot(t, replica)
	cli, err := client.New(clientv3.Config{Endpoints: []string{proxy.URL}, Username: "root", Password: "root", Logger: zap.NewNop()})
	check(t, err)
	defer cli.Close()
	for proxy.withToken.Load() == 0 { // even while the client is idle
		check(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	_, err = cli.Put(ctx, "k", "v")
	check(t, err)
	if _, err := connect(t, proxy.URL).Get(ctx, "k"); !errors.Is(err, rpctypes.ErrUserEmpty) {
		t.Errorf("a stranger on the proxy's connection got %v", err)
	}
}

// So it is while a proxy starts, or amid an upgrade.
func TestAProxyThatRefusesSomeTunnelsFailsNoCall(t *testing.T) {
	proxy := startProxy(t, localtest.Start(t, 1).Endpoints()[0], true)
	proxy.misroute.Store(1)
	ctx, cli := patience(t), connect(t, proxy.URL)
	_, err := cli.Put(ctx, "k", "v")
	check(t, err)
	proxy.misroute.Store(7)
	proxy.CloseClientConnections()
	_, err = cli.Put(ctx, "k", "v")
	check(t, err)
}
