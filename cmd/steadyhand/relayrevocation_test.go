package main

import (
	"context"
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
)

func TestARelayRefusesACertificateThatTheReplicasHaveRevoked(t *testing.T) {
	t.Parallel()
	s, ctx := startSecured(t, 1, "--relay-cert-cn", "relay"), patient(t)
	stolen, write := issue(t, s.ca, "root"), attempts("key", 0)[0]
	thief, relay := s.ca.Trusting(stolen), s.startRelay("relay")
	open := s.connect(client.New, clientv3.Config{Endpoints: []string{relay}, TLS: thief})
	s.do(open.Put(ctx, "key", "before"))

	s.do(s.ca.Revoke(stolen))
	eventually(t, func() error {
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if byGRPC(brief, relay, thief, "", write) == nil || failure(open.Put(brief, "key", "after")) == nil {
			return errors.New("a revoked certificate writes through a relay")
		}
		return nil
	})
	later := s.startRelay("relay")
	if byGRPC(ctx, later, thief, "", write) == nil {
		t.Error("a revoked certificate writes through a relay that has just started")
	}
	must(t, byGRPC(ctx, later, s.as("root"), "", write))

	s.do(s.ca.Revoke())
	eventually(t, func() error { return byGRPC(ctx, relay, thief, "", write) })
}
