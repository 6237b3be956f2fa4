package group

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
)

func rosterOf(learner uint64, ids ...uint64) *wire.Roster {
	roster := &wire.Roster{Version: 1}
	for _, id := range ids {
		roster.Members = append(roster.Members, &wire.Member{Id: id, Learner: id == learner})
	}
	return roster
}

func TestOnlyVotersThatHearThisProcessMakeAQuorum(t *testing.T) {
	const incarnation = 7
	for _, c := range []struct {
		name        string
		learner, to uint64
		now         time.Duration
		want        bool
	}{
		{"a voter counts itself", 6, incarnation, 0, true},
		{"a learner does not", 1, incarnation, 0, false},
		{"nor does a learner's report count", 2, incarnation, 0, false},
		{"nor one for an earlier process", 6, incarnation + 2, 0, false},
		{"nor an old one", 6, incarnation, health.Freshness, false},
	} {
		g := New(1, incarnation)
		g.Adopt(rosterOf(c.learner, 1, 2, 3, 4, 5, 6), 1)
		for _, p := range g.Peers()[:2] {
			p.TakeReport(&wire.Message{ToBoot: c.to, Report: new(wire.Report)}, incarnation, 0)
		}
		if got := (View{Group: g, Now: c.now}).HearsQuorum(); got != c.want {
			t.Errorf("%s: HearsQuorum is %t", c.name, got)
		}
	}
}

func TestAPeersStateLastsAsLongAsItsMembership(t *testing.T) {
	g := New(1, 7)
	var counts PerPeer[int]
	g.Adopt(rosterOf(0, 1, 2, 3), 1)
	*counts.Of(g.Peer(2)), *counts.Of(g.Peer(3)) = 2, 3
	g.Adopt(rosterOf(0, 1, 2), 1)
	g.Adopt(rosterOf(2, 1, 2, 3), 1)
	if stayed, returned := *counts.Of(g.Peer(2)), *counts.Of(g.Peer(3)); stayed != 2 || returned != 0 || len(counts.slots) != 2 {
		t.Errorf("the peer that stayed has %d, the one that came back has %d, and %d are kept", stayed, returned, len(counts.slots))
	}
}

func TestLimitsAgree(t *testing.T) {
	if LeaderTimeout%HeartbeatInterval != 0 || LeaderTimeout < 10*HeartbeatInterval {
		t.Error("Raft counts its timeout in heartbeats, and should have at least ten")
	}
	if duplicateAfter <= health.Freshness {
		t.Error("a process's last reports could pass for a twin's")
	}
}
