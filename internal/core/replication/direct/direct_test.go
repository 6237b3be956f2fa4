package direct

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

func TestOnlyAQuorumOfOneTermAndRosterCommitsWhatIsReleased(t *testing.T) {
	var count tally
	count.Enter(3, 2, []uint64{1, 2, 3, 4})
	for _, step := range []struct {
		what            string
		from, committed uint64
		word            *wire.Durable
	}{
		{"the leader", 1, 0, &wire.Durable{Term: 3, RosterVersion: 2, Index: 9, Committable: 7}},
		{"half of the voters", 2, 0, &wire.Durable{Term: 3, RosterVersion: 2, Index: 9}},
		{"a learner", 5, 0, &wire.Durable{Term: 3, RosterVersion: 2, Index: 9}},
		{"another term", 3, 0, &wire.Durable{Term: 4, RosterVersion: 2, Index: 9}},
		{"another roster", 3, 0, &wire.Durable{Term: 3, RosterVersion: 3, Index: 9}},
		{"a quorum", 3, 7, &wire.Durable{Term: 3, RosterVersion: 2, Index: 8}},
		{"a release", 1, 8, &wire.Durable{Term: 3, RosterVersion: 2, Index: 9, Committable: 9}},
	} {
		count.Count(step.from, step.word)
		if got := count.Committed(); got != step.committed {
			t.Errorf("after %s, %d is committed", step.what, got)
		}
	}
	count.Enter(3, 3, []uint64{1, 2, 3})
	if got := count.Committed(); got != 0 {
		t.Errorf("under new voters, the old words commit %d", got)
	}
}

func TestReadsGoToTheLeaderWhileAPollIsOverdue(t *testing.T) {
	var count tally
	count.Enter(1, 1, []uint64{1, 2, 3})
	if !count.Open(1, time.Second, 0) || count.Open(2, time.Second, 2*time.Second) {
		t.Error("it must poll at first, and not behind an overdue poll")
	}
	count.Close(2)
	if !count.Open(3, time.Second, 3*time.Second) {
		t.Error("it does not poll again once the leader has answered")
	}
}
