package etcdapi

import (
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

	"github.com/quarrystone/steadyhand/internal/service"
)

// balance starts a proxy that deals calls to servers in turn, and returns its address.
func balance(t *testing.T, servers ...*fixture) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	var turn atomic.Int64
	upstream := &http.Transport{Protocols: &protocols}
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
	ctx, cancel := context.WithTimeout(t.Context(), lobbyPatience*3/4)
	defer cancel()
	for n, began := 0, time.Now(); time.Since(began) < 2*time.Second; n++ {
		if _, err := cli.Get(ctx, fmt.Sprint(n)); err != nil {
			t.Fatalf("%v, with %d in the lobby", err, slow.inLobby())
		}
	}
}
