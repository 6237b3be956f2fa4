package uses

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

func TestAnExpiryIsCertainOnlyOnceAMajorityHasBeenInTouchSince(t *testing.T) {
	table, used, unused := newTable(1), tokenOf(1), tokenOf(2)
	table.SetQuorum([]uint64{1, 2, 3, 4}, 2)
	table.Use(used, at(90))
	for _, step := range []struct {
		now     time.Time
		heard   []uint64
		inDoubt bool
	}{
		{at(110), []uint64{1, 2}, true},
		{at(300), nil, true},
		{at(400), []uint64{1, 2}, true}, // as after a pause
		{at(400).Add(catchUpTime), []uint64{1}, true},
		{at(400).Add(catchUpTime), []uint64{2}, false},
	} {
		for _, member := range step.heard {
			table.Receive(member, new(wire.TokenUses), step.now)
		}
		table.Tick(step.now)
		if table.MayHaveMissedUse(used, step.now) != step.inDoubt || table.MayHaveMissedUse(unused, step.now) {
			t.Errorf("a token was misjudged after %+v", step)
		}
	}
}
