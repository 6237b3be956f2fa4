package relay

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/quarrystone/steadyhand/api"
)

var own, other = api.History{Cluster: 1}, api.History{Cluster: 2}

func TestARelayLeavesItsClusterOnlyForAMajorityAndWithoutALeader(t *testing.T) {
	for name, c := range map[string]struct {
		strangers int
		links     []grade // to its own cluster
		want      api.History
	}{
		"half of the endpoints":        {2, []grade{unusable}, own},
		"its own has a leader":         {3, []grade{fit}, own},
		"its own is slow":              {3, []grade{slow}, own},
		"one is slow, and one cut off": {3, []grade{cutOff, slow}, own},
		"its own has no leader":        {3, []grade{cutOff}, other},
		"its own is gone":              {3, []grade{unusable}, other},
	} {
		r, err := New(Config{Endpoints: []string{"a:1", "b:1", "c:1", "d:1"}, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		r.history, r.best = own, slices.Min(c.links)
		for _, g := range c.links {
			r.voters = append(r.voters, &voter{link: &link{grade: g, cancel: func() {}}})
		}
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
		r, err := New(Config{Endpoints: []string{"a:1", "b:1", "c:1"}, Log: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		r.history, r.best, r.voters = own, unusable, append(r.voters, new(voter), new(voter))
		for i, v := range r.voters {
			if clusters[i] != 0 && r.meetStranger(v, api.History{Cluster: clusters[i]}) == nil {
				t.Errorf("%s: voter %d moved it to %v", name, i, r.history)
			}
		}
	}
}

func TestOneConfiguredEndpointWithALeaderKeepsARelay(t *testing.T) {
	r, err := New(Config{Endpoints: []string{"a:1", "b:1", "c:1"}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	r.history, r.best, r.voters[2].link = own, fit, &link{grade: fit, cancel: func() {}}
	for i, v := range r.voters[:2] {
		if r.meetStranger(v, other) == nil {
			t.Errorf("voter %d moved it to %v", i, r.history)
		}
	}
}
