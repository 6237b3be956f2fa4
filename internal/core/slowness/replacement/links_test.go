package replacement

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
)

func TestOnlyTwoLeadersInARowHandOverForSlowLinks(t *testing.T) {
	var voters []Voter
	roster := &wire.Roster{Members: []*wire.Member{{Id: 1}}}
	for id := uint64(2); id <= 5; id++ {
		voters = append(voters, Voter{id, &wire.Report{Standing: wire.Standing_STANDING_CONFIRMED}})
		roster.Members = append(roster.Members, &wire.Member{Id: id})
	}
	r := New(Config{Self: 1, Health: health.NewDetector(1, []uint64{1, 2, 3, 4, 5}, 0), WakeAt: func(time.Duration) {}})
	view := View{Role: raft.StateLeader, Leader: 1, Roster: roster, Quorum: 3}
	two, three := []uint64{2, 3}, []uint64{2, 3, 4}
	for _, term := range []struct {
		after     time.Duration
		slowLinks []uint64
		handsOver bool
	}{
		{time.Second, two, false}, {time.Second, three, true}, {time.Second, three, true},
		{time.Second, three, false}, {slowLinkMemory / 2, three, false}, {slowLinkMemory, three, true},
	} {
		view.Term++
		view.Now, view.SlowLinks = view.Now+term.after, term.slowLinks
		if heir := r.Step(view, voters).HandOverTo; (heir != 0) != term.handsOver || slices.Contains(term.slowLinks, heir) {
			t.Errorf("in term %d the heir is %d", view.Term, heir)
		}
	}
}
