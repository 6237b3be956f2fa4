package rejoin

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/replication/walqueue"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

func TestADiskHoldsTheRecordedVoteOnlyIfItCannotGiveAnother(t *testing.T) {
	found := &wire.RunRecord{Term: 5, Vote: 1}
	for _, c := range []struct {
		name                 string
		term, vote, lastTerm uint64
		holds                bool
	}{
		{"the same vote", 5, 1, 4, true},
		{"a later term", 6, 0, 4, true},
		{"rebuilt by that term's leader (B2101)", 5, 0, 5, true},
		{"from just before the vote", 5, 0, 4, false},
		{"another vote", 5, 2, 5, false},
		{"an earlier term", 4, 0, 4, false},
	} {
		disk := walqueue.DiskState{Term: c.term, Vote: c.vote, Last: wal.Position{Term: c.lastTerm, Index: 9}}
		if got := holdsVote(disk, found); got != c.holds {
			t.Errorf("%s: holdsVote is %v", c.name, got)
		}
	}
}
