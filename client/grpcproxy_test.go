//go:build unix

package client_test

import (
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
		_, err := connect(t, startProxy(t, replica, withHTTP1).URL).Put(patience(t), "k", "v")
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

// Otherwise the replica would read it only at the pace that all strangers share.
func TestATunnelIsOpenedAgainWithTheTokenOfALogin(t *testing.T) {
	replica := localtest.Start(t, 1, "--bcrypt-cost", "4").Endpoints()[0]
	must := func(_ any, err error) { t.Helper(); check(t, err) }
	ctx, root, proxy := patience(t), connect(t, replica), startProxy(t, replica, true)
	must(root.UserAdd(ctx, "root", "root"))
	must(root.UserGrantRole(ctx, "root", "root"))
	must(root.AuthEnable(ctx))
	cli, err := client.New(clientv3.Config{Endpoints: []string{proxy.URL}, Username: "root", Password: "root", Logger: zap.NewNop()})
	check(t, err)
	defer cli.Close()
	for proxy.withToken.Load() == 0 { // even while the client is idle
		check(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	must(cli.Put(ctx, "k", "v"))
	if _, err := connect(t, proxy.URL).Get(ctx, "k"); !errors.Is(err, rpctypes.ErrUserEmpty) {
		t.Errorf("a stranger on the proxy's connection got %v", err)
	}
}
