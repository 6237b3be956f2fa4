package replica_test

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

func TestExpiryLagsWhileMostReplicasAreSaturated(t *testing.T) {
	const lasts, lag = 3 * time.Second, lease.LongestLagMillis * time.Millisecond
	for used, want := range map[float64]time.Duration{0.5: lasts, 1: lasts + lag} {
		s := newScript(t)
		s.processor = health.Processor{Limit: 1, Used: used}
		s.play(t, "cluster size=3")
		s.asRoot(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{TTL: 2})
		expired := func() bool { return s.node("r1").store.Leases() == 0 }
		if s.runUntil(want-600*time.Millisecond, expired) || !s.runUntil(800*time.Millisecond, expired) {
			t.Errorf("with %v of the quota used, an abandoned lease did not last about %v", used, want)
		}
	}
}

func TestLateRenewalsAtOneDoorSwampAnother(t *testing.T) {
	s := newScript(t)
	s.processor = health.Processor{Limit: 1, Used: 1}
	s.play(t, "cluster size=3")
	s.rules = append(s.rules, rule{filter{kinds: []string{"forward"}}, drop})
	submit := func(frontend string, client uint64, op api.Op, request proto.Message) {
		body, err := proto.Marshal(request)
		must(err)
		n := s.node(frontend)
		n.replica.Submit(&service.Call{Command: &api.Command{Op: op, Body: body}, Client: client, Done: func(service.Answer) {}}, store.Write, n.now)
	}
	for client := range uint64(100) {
		submit("r2", client, api.Op_OP_PUT, &pb.PutRequest{Key: []byte("k")})
	}
	swamped := func() bool { return s.node("r2").status.CPUOverloaded }
	if s.runUntil(time.Second, swamped) {
		t.Fatal("a door was swamped with no renewal anywhere")
	}
	submit("r3", 0, api.Op_OP_LEASE_RENEW, &pb.LeaseKeepAliveRequest{ID: 1})
	if s.runUntil(600*time.Millisecond, swamped) {
		t.Error("a door was swamped for a brief stall")
	}
	if !s.runUntil(400*time.Millisecond, swamped) {
		t.Error("a door with a crowd was not swamped, since it had no renewals of its own")
	}
}

func TestLeasesThatAreSparedForSaturationCauseNoStormOfTicks(t *testing.T) {
	s := newScript(t)
	s.processor = health.Processor{Limit: 1, Used: 1}
	s.play(t, "cluster size=3")
	s.asRoot(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{TTL: 2})
	never := func() bool { return false }
	s.runUntil(5*time.Second, never)
	before, _ := s.node("r1").store.Applied()
	s.runUntil(time.Second, never)
	if after, _ := s.node("r1").store.Applied(); after-before > 15 {
		t.Errorf("%d entries were logged in a second", after-before)
	}
}

func TestExpiryWaitsForWhatAFollowerHasNotRead(t *testing.T) {
	const lasts = 3 * time.Second
	for name, c := range map[string]struct {
		used, usedLater float64
		unread, lag     time.Duration
	}{
		"the others have time to spare": {0.5, 0.5, time.Minute, 0},
		"a short wait adds nothing":     {1, 1, 2 * time.Second, 5 * time.Second},
		"a long wait":                   {1, 1, 6 * time.Second, 12 * time.Second},
		"the others have caught up":     {1, 0.5, 20 * time.Second, 21500 * time.Millisecond},
		"there is a limit":              {1, 1, time.Hour, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.processor = health.Processor{Limit: 1, Used: c.used}
			s.unread = map[string]time.Duration{"r3": c.unread}
			s.play(t, "cluster size=3")
			s.asRoot(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{TTL: 2})
			s.processor.Used = c.usedLater
			expired := func() bool { return s.node("r1").store.Leases() == 0 }
			if s.runUntil(lasts+c.lag-600*time.Millisecond, expired) || !s.runUntil(800*time.Millisecond, expired) {
				t.Errorf("an abandoned lease did not last about %v", lasts+c.lag)
			}
		})
	}
}

func TestExpiryWaitsForRenewalsInARelay(t *testing.T) {
	const lasts = 3 * time.Second
	for waited, lag := range map[time.Duration]time.Duration{0: 0, 2 * time.Second: 2 * time.Second, time.Hour: 5 * time.Second} {
		s := newScript(t)
		s.play(t, "cluster size=3")
		s.asRoot(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: 1, TTL: 2})
		follower := s.node("r3")
		grantedAt := follower.now
		expired := func() bool { return s.node("r1").store.Leases() == 0 }
		for range 10 {
			renewal := &service.Call{Command: service.RenewalOf(2), RelayWait: waited, Done: func(service.Answer) {}}
			follower.replica.Submit(renewal, store.Write, follower.now)
			if s.runUntil(time.Second, expired) {
				break
			}
		}
		if lasted := follower.now - grantedAt; (lasted - lasts - lag).Abs() > 600*time.Millisecond {
			t.Errorf("while renewals waited %v in a relay, an abandoned lease lasted %v", waited, lasted)
		}
	}
}
