package datadir

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// The checkpoint is at entry 9, and entries 10 and 11 of term 2 follow.
func TestASkipIsLiveOnlyIfItBearsOnTheReplay(t *testing.T) {
	skip := func(index, term uint64, positions ...uint64) *wire.Entry {
		e := &wire.Entry{LeaderApplied: 9}
		for _, position := range positions {
			e.LeaderSkips = append(e.LeaderSkips, &wire.Place{Index: index, Term: term, Position: position})
		}
		return e
	}
	none := skip(0, 0)
	for name, c := range map[string]struct {
		log  []*wire.Entry
		live bool
	}{
		"after the checkpoint":         {[]*wire.Entry{none, skip(10, 2, 1)}, true},
		"behind it":                    {[]*wire.Entry{none, skip(9, 2, 1)}, false},
		"left from another cluster":    {[]*wire.Entry{none, skip(10, 7, 1, 0)}, false},
		"in the older form":            {[]*wire.Entry{none, {LeaderSkipped: 10}}, true},
		"in the older form, behind":    {[]*wire.Entry{none, {LeaderSkipped: 9}}, false},
		"still using up revisions":     {[]*wire.Entry{none, skip(5, 2, 1, 0)}, true},
		"done with using up revisions": {[]*wire.Entry{skip(5, 2, 1, 0), skip(5, 2, 1, 0)}, false},
	} {
		var finder skipFinder
		for i, e := range c.log {
			data, _ := e.MarshalVT()
			finder.ApplyEntry(&raftpb.Entry{Index: new(uint64(10 + i)), Term: new(uint64(2)), Data: data})
		}
		if live := finder.live != 0; live != c.live {
			t.Errorf("%s: live is %v", name, live)
		}
	}
}
