package direct

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

func TestOnlyAQuorumOfOneTermAndRosterCommitsWhatIsReleased(t *testing.T) {
	var tally Tally
	tally.Enter(3, 2, []uint64{1, 2, 3, 4})
	for _, step := range []struct {
		what            string
		from, committed uint64
		word            *wire.Durable
	}{
		{"the leader", 1, 0, &wire.Durable{Term: 3, RosterVersion: 2, Index: 9, Released: 7}},
		{"half of the voters", 2, 0, &wire.Durable{Term: 3, RosterVersion: 2, Index: 9}},
		{"a learner", 5, 0, &wire.Durable{Term: 3, RosterVersion: 2, Index: 9}},
		{"another term", 3, 0, &wire.Durable{Term: 4, RosterVersion: 2, Index: 9}},
		{"another roster", 3, 0, &wire.Durable{Term: 3, RosterVersion: 3, Index: 9}},
		{"a quorum", 3, 7, &wire.Durable{Term: 3, RosterVersion: 2, Index: 8}},
		{"a release", 1, 8, &wire.Durable{Term: 3, RosterVersion: 2, Index: 9, Released: 9}},
	} {
		tally.Count(step.from, step.word)
		if got := tally.Committed(); got != step.committed {
			t.Errorf("after %s, %d is committed", step.what, got)
		}
	}
	tally.Enter(3, 3, []uint64{1, 2, 3})
	if got := tally.Committed(); got != 0 {
		t.Errorf("under new voters, the old words commit %d", got)
	}
}

func TestReadsGoToTheLeaderWhileAPollIsOverdue(t *testing.T) {
	var tally Tally
	tally.Enter(1, 1, []uint64{1, 2, 3})
	if !tally.Open(1, time.Second, 0) || tally.Open(2, time.Second, 2*time.Second) {
		t.Error("it must poll at first, and not behind an overdue poll")
	}
	tally.Close(2)
	if !tally.Open(3, time.Second, 3*time.Second) {
		t.Error("it does not poll again once the leader has answered")
	}
}
