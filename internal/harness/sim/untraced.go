package sim

import (
	"strings"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// rememberedMarks is how many marks docs/guarantees.md says that a history remembers.
const rememberedMarks = 32

// rightlyUntraced reports whether a line of m's log tells of the one conflict that needs no second history:
// m has been removed, and its disk is older than all the marks that are remembered.
func (m *Machine) rightlyUntraced(line string) bool {
	if m.Member() != nil || !strings.Contains(line, lineage.Untraced.String()) {
		return false
	}
	applied, _ := m.store.Applied()
	return m.c.ledger.marksAfter(applied) >= rememberedMarks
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
