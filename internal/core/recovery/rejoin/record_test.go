package rejoin

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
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

func TestARecordThatFailsMattersWhereARestartCouldWaitForIt(t *testing.T) {
	for _, c := range []struct {
		voters  uint64
		flags   members.Flags
		matters bool
	}{
		{3, members.Flags{}, true},
		{2, members.Flags{}, false},
		{2, members.Flags{Reachable: true}, true},
		{1, members.Flags{Reachable: true}, false},
		{1, members.Flags{Reachable: true, Existing: true}, true},
	} {
		p, v := confirmed(t, new([]byte))
		roster := &wire.Roster{Version: 2}
		for id := range c.voters {
			roster.Members = append(roster.Members, &wire.Member{Id: id + 1})
		}
		v.Adopt(roster, 1)
		p.cfg.Flags, p.cfg.KeepRecord = c.flags, func([]byte) bool { return true }
		if p.saveRecord(v); p.RecordFailed(v) != c.matters {
			t.Errorf("%+v is judged otherwise", c)
		}
	}
}
