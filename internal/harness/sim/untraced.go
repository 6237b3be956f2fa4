package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// rememberedMarks is how many marks docs/guarantees.md says that a history remembers.
const rememberedMarks = 32

// rightlyUntraced reports whether a line of m's log tells of the one conflict that needs no second history: m or the peer
// that the line names is beyond the marks. If that is still a member, the operator does as the line says.
func (m *Machine) rightlyUntraced(line string) bool {
	if !strings.Contains(line, lineage.Untraced.String()) {
		return false
	}
	for _, old := range m.c.Machines {
		if (old == m || old.Member() != nil && strings.HasSuffix(line, "peer="+old.name)) && old.beyondTheMarks() {
			old.emptyWhenSafe(old.Disk)
			return true
		}
	}
	return false
}

// beyondTheMarks reports whether m's disk is older than all the marks that are remembered, and docs/guarantees.md lets it be
// refused: m has been removed, or its disk is a voter's, and more than swaps have changed the voters since.
func (m *Machine) beyondTheMarks() bool {
	if m.store == nil {
		return false
	}
	if applied, _ := m.store.Applied(); m.c.ledger.marksAfter(applied) < rememberedMarks {
		return false
	}
	then, now := m.store.Roster(), m.c.ledger.roster()
	onlySwaps := members.Pool(then) != nil && slices.Equal(members.Pool(then), members.Pool(now))
	return m.Member() == nil || slices.Contains(members.Voters(then), m.id) && !slices.Equal(members.Voters(then), members.Voters(now)) && !onlySwaps
}

// emptyWhenSafe gives a member an empty disk in place of one that was refused, once no more than a minority would be lost.
func (m *Machine) emptyWhenSafe(refused *vfs.Mem) {
	m.c.After(time.Second, func() {
		switch {
		case m.Disk != refused || m.Member() == nil:
		case m.c.minorityLost(m, m.c.operator.removals):
			m.c.Reached["disk beyond the marks emptied"]++
			m.Replace(vfs.NewMem())
			m.Start()
		default:
			m.emptyWhenSafe(refused)
		}
	})
}

// marksAfter counts the marks in the committed entries after an index.
func (l *ledger) marksAfter(index uint64) (marks int) {
	for _, e := range l.committed {
		decoded := new(wire.Entry)
		if e.Index > index && decoded.UnmarshalVTUnsafe(e.data) == nil && decoded.Tag != 0 {
			marks++
		}
	}
	return marks
}
