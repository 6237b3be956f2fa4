package replacement

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
)

// successors has members 2 to 5, whose logs are equal, replace member 1. Each given link has lost one packet.
func successors(losses ...[2]uint64) (campaigning []uint64) {
	const now = time.Millisecond
	ids := []uint64{1, 2, 3, 4, 5}
	roster := new(wire.Roster)
	reports, replacers := map[uint64]*wire.Report{}, map[uint64]*Replacer{}
	for _, id := range ids {
		roster.Members = append(roster.Members, &wire.Member{Id: id})
		reports[id] = &wire.Report{Term: 1, Standing: wire.Standing_STANDING_CONFIRMED, CannotLead: id == 1}
		detector := health.NewDetector(id, ids, 0)
		for _, link := range losses {
			if end := slices.Index(link[:], id); end >= 0 {
				detector.Carried(link[1-end], 10, 1, now)
			}
		}
		replacers[id] = New(Config{Self: id, Health: detector, Log: slog.New(slog.DiscardHandler), WakeAt: func(time.Duration) {}})
	}
	view := View{Now: now, Term: 1, Leader: 1, LeaderReport: reports[1], Roster: roster, Quorum: 3, Votes: true, Confirmed: true}
	for range 3 { // to want a change, to fence, and to choose
		campaigning = nil
		for _, id := range ids[1:] {
			var voters []Voter
			for _, other := range ids {
				if other != id {
					voters = append(voters, Voter{other, reports[other]})
				}
			}
			if replacers[id].Step(view, voters).Campaign {
				campaigning = append(campaigning, id)
			}
			replacers[id].Describe(reports[id], now)
		}
	}
	return campaigning
}

func TestAFollowerThatHasBegunToLosePacketsDoesNotSucceed(t *testing.T) {
	for name, c := range map[string]struct {
		losses [][2]uint64
		want   uint64
	}{
		"no loss":             {nil, 2},
		"one packet":          {[][2]uint64{{2, 3}}, 4},
		"on all its links":    {[][2]uint64{{2, 3}, {2, 4}, {2, 5}}, 3},
		"on all the leader's": {[][2]uint64{{1, 2}, {1, 3}, {1, 4}, {1, 5}}, 2},
	} {
		if got := successors(c.losses...); !slices.Equal(got, []uint64{c.want}) {
			t.Errorf("%s: %v campaign, want only %d", name, got, c.want)
		}
	}
}
