package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

func TestAPutGoesThroughAGRPCProxy(t *testing.T) {
	replica, err := url.Parse("http://" + localtest.Start(t, 1).Endpoints()[0])
	if err != nil {
		t.Fatal(err)
	}
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	upstream := &http.Transport{Protocols: new(protocols)}
	defer upstream.CloseIdleConnections()
	proxy := httptest.NewUnstartedServer(&httputil.ReverseProxy{Transport: upstream, Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(replica) }})
	protocols.SetHTTP1(true)
	proxy.Config.Protocols = &protocols
	proxy.Start()
	defer proxy.Close()
	cli, err := client.New(clientv3.Config{Endpoints: []string{proxy.URL}, Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	defer cli.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err = cli.Put(ctx, "k", "v")
	knownbug.Expect(t, "B951", "speaks only HTTP", err)
}
