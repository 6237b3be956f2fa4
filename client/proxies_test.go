package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
)

func TestCallsSayThatTheEndpointSpeaksOnlyHTTP(t *testing.T) {
	web := httptest.NewServer(http.NotFoundHandler())
	defer web.Close()
	secure := httptest.NewTLSServer(http.NotFoundHandler())
	defer secure.Close()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	for _, cfg := range []clientv3.Config{
		{Endpoints: []string{web.URL, listener.Addr().String()}},
		{Endpoints: []string{secure.URL}, TLS: secure.Client().Transport.(*http.Transport).TLSClientConfig},
	} {
		cfg.Logger = zap.NewNop()
		cli, err := New(cfg)
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		_, putErr := cli.Put(ctx, "k", "v")
		ended := <-cli.Watch(ctx, "k")
		if !errors.Is(putErr, ErrNotNative) || !errors.Is(ended.Err(), ErrNotNative) {
			t.Errorf("at %v a put got %v, and a watch %v", cfg.Endpoints, putErr, ended.Err())
		}
		cancel()
		cli.Close()
	}
}
