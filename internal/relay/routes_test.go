package relay

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/api/dial"
)

var own, other = api.History{Cluster: 1}, api.History{Cluster: 2}

// What the voters of the relay's own cluster may be saying. Member 9 is the slow one.
var (
	fit      = &api.Notice{MemberId: 8, Serving: true, Leader: 1}
	slow     = &api.Notice{MemberId: 9, Serving: true, Leader: 1, Slow: []uint64{9}}
	cutOff   = &api.Notice{MemberId: 7, Serving: true}
	unusable = &api.Notice{MemberId: 6}
)

// offline returns a context under which a dial looks up no name, and waits until it is given up.
func offline(ctx context.Context) context.Context {
	return dial.WithFunc(ctx, func(ctx context.Context, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
}

// unlinked returns a relay whose dials all fail, and which has found some voters beside its endpoints.
func unlinked(t *testing.T, endpoints []string, found int) *Relay {
	r, err := New(Config{Endpoints: endpoints, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	r.ctx, r.history, r.ledAt = offline(ctx), own, r.now
	for range found {
		if err := r.addVoter("found:1", r.policy.Add); err != nil {
			t.Fatal(err)
		}
	}
	r.policy.Plan(0)
	return r
}

func TestARelayLeavesItsClusterOnlyForAMajorityAndWithoutALeader(t *testing.T) {
	for name, c := range map[string]struct {
		strangers int
		links     []*api.Notice // to its own cluster
		want      api.History
	}{
		"half of the endpoints":        {2, []*api.Notice{unusable}, own},
		"its own has a leader":         {3, []*api.Notice{fit}, own},
		"its own is slow":              {3, []*api.Notice{slow}, own},
		"one is slow, and one cut off": {3, []*api.Notice{cutOff, slow}, own},
		"its own has no leader":        {3, []*api.Notice{cutOff}, other},
		"its own is gone":              {3, []*api.Notice{unusable}, other},
	} {
		r := unlinked(t, []string{"a:1", "b:1", "c:1", "d:1"}, len(c.links))
		for i, n := range c.links {
			attach(r, r.voters[4+i], n)
		}
		r.policy.Plan(0)
		var err error
		for _, v := range r.voters[:c.strangers] {
			err = r.meetStranger(v, other)
		}
		if r.history != c.want || (err == nil) != (c.want == other) {
			t.Errorf("%s: it serves %v, want %v; the error is %v", name, r.history, c.want, err)
		}
	}
}

func TestOnlyConfiguredEndpointsInOneClusterMoveARelay(t *testing.T) {
	for name, clusters := range map[string][]uint64{ // of the three configured, and then of two found; 0 is not heard from
		"they are in different clusters": {2, 3, 4, 0, 0},
		"the others were only found":     {2, 0, 0, 2, 2},
	} {
		r := unlinked(t, []string{"a:1", "b:1", "c:1"}, 2)
		for i, v := range r.voters {
			if clusters[i] != 0 && r.meetStranger(v, api.History{Cluster: clusters[i]}) == nil {
				t.Errorf("%s: voter %d moved it to %v", name, i, r.history)
			}
		}
	}
}

func TestOneConfiguredEndpointWithALeaderKeepsARelay(t *testing.T) {
	r := unlinked(t, []string{"a:1", "b:1", "c:1"}, 0)
	attach(r, r.voters[2], fit)
	r.policy.Plan(0)
	for i, v := range r.voters[:2] {
		if r.meetStranger(v, other) == nil {
			t.Errorf("voter %d moved it to %v", i, r.history)
		}
	}
}

func TestARelaysOwnPauseIsNoVotersSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := unlinked(t, []string{"a:1"}, 0)
		l := attach(r, r.voters[0], fit)
		l.side = &link{voter: l.voter, main: l}
		r.reroute()
		r.epoch, r.now = r.epoch.Add(-time.Minute), r.now.Add(-time.Minute)
		r.handle(nil)
		r.tendSideLinks()
		if r.reroute(); !r.suitable(l) {
			t.Error("it gave up a link before it had looked at it")
		}
	})
}

func TestARelaySaysWhenItIsCutOff(t *testing.T) {
	for notice, want := range map[*api.Notice]bool{fit: false, slow: false, cutOff: true, unusable: true} {
		r := unlinked(t, []string{"a:1", "b:1"}, 0)
		attach(r, r.voters[0], notice)
		r.now = r.now.Add(time.Second)
		r.reroute()
		if status, _ := r.Status(); status.CutOff != want {
			t.Errorf("with a voter that says %v, CutOff is %v", notice, status.CutOff)
		}
	}
}

func TestARelayIsStalledWhenItsBestInformedVoterIs(t *testing.T) {
	for _, stalled := range []bool{false, true} {
		r := unlinked(t, []string{"a:1"}, 0)
		attach(r, r.voters[0], &api.Notice{MemberId: 8, Serving: true, Leader: 1, Stalled: stalled})
		r.policy.Plan(0)
		r.publish()
		if s, _ := r.Status(); !s.Serving || s.Stalled != stalled {
			t.Errorf("with a voter that says %t, the status is %+v", stalled, s)
		}
	}
}
