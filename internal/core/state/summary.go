package state

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/lineage"
)

// A Summary describes the store as it was after one entry. Nothing that it refers to ever
// changes, so any goroutine may keep it. Each field is what the store's method of that name returned.
type Summary struct {
	Index, Term uint64 // of the last entry applied
	Revision    int64
	Compacted   int64
	Clock       int64
	Leases      int

	Lineage  lineage.Lineage
	JumpDue  bool
	HasSkips bool
	Roster   *wire.Roster
	Auth     *auth.State
	Alarms   []service.Alarm

	Bytes        int64
	Quota        int64
	Footprint    int64
	ExportBytes  int64
	HistoryBytes int64
	HistoryLimit int64

	Whole    bool
	Imported uint64
	Swept    int64
}

// Summary describes the store as it is now.
func (l *Loop) Summary() Summary {
	s := l.store
	index, term := s.Applied()
	return Summary{
		Index: index, Term: term, Revision: s.Revision(), Compacted: s.Compacted(), Clock: s.Clock(), Leases: s.Leases(),

		Lineage: s.Lineage(), JumpDue: s.JumpDue(), HasSkips: s.HasSkips(),
		Roster: s.Roster(), Auth: s.Auth(), Alarms: slices.Clone(s.Alarms()),

		Bytes: s.Bytes(), Quota: s.Quota(), Footprint: s.Footprint(), ExportBytes: s.ExportBytes(),
		HistoryBytes: s.HistoryBytes(), HistoryLimit: s.HistoryLimit(),

		Whole: s.Whole(), Imported: s.Imported(), Swept: s.Swept(),
	}
}
