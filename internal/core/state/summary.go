package state

import (
	"slices"
	"sort"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
	"github.com/quarrystone/steadyhand/internal/core/store/quota"
)

// A Summary describes the store as it was after one entry. Nothing that it refers to ever
// changes, so any goroutine may keep it. Each field is what the store's method of that name returned.
type Summary struct {
	Index, Term uint64 // of the last entry applied
	Revision    int64
	Compacted   int64
	Clock       int64
	Leases      int
	Expired     uint64
	MissedTurns []*wire.MissedTurn

	Lineage      lineage.Lineage
	JumpDue      bool
	ShortJumpDue bool
	HasSkips     bool
	Roster       *wire.Roster
	SwapSettings *api.SwapSettings
	Auth         *auth.State
	Alarms       []service.Alarm

	UserQuotas   quota.Users
	QuotaFigures service.QuotaFigures

	ClusterVersion uint32
	HasTokenSecret bool

	Sizes
	Expiries Expiries
	Horizon  mvcc.Horizon

	Whole    bool
	Imported uint64
	Swept    int64

	LacksHistory bool
	// WholeExportBytes is about the size of a base, or of a whole copy.
	WholeExportBytes int64
	// ShedBefore and Misread are TrimTo and Misread of store.Shedder.
	ShedBefore int64
	Misread    bool
	PastReads  uint64
	Written    int64
}

// Sizes are the figures that may also change between entries, as the store is tidied.
type Sizes struct {
	Bytes        int64
	Quota        int64
	Footprint    int64
	ExportBytes  int64
	HistoryBytes int64
	HistoryLimit int64

	SmallStateBytes, KeptResultBytes int64
}

// Expiries describe the work that waits for a tick.
type Expiries struct {
	Behind bool    // as in store.Behind
	Due    int     // leases that had run out by the last tick's measure, and are still there
	Wanted []int64 // as in store.WantedLeases

	idleFrom int64 // the fewest milliseconds that a tick must spare to have no work
}

// OverdueAfter is the store's, for up to lease.LongestUnreadMillis.
func (e Expiries) OverdueAfter(spared int64) bool { return spared < e.idleFrom }

// Summary describes the store as it is now.
func (l *Loop) Summary() Summary { return summarize(l.store, l.applier.sparedMillis) }

func summarize(s *store.Store, sparedMillis int64) Summary {
	index, term := s.Applied()
	return Summary{
		Index: index, Term: term, Revision: s.Revision(), Compacted: s.Compacted(), Clock: s.Clock(), Leases: s.Leases(), Expired: s.LeaseView().ExpiredInAll(),

		Lineage: s.Lineage(), JumpDue: s.JumpDue(), ShortJumpDue: s.ShortJumpDue(), HasSkips: s.HasSkips(),
		Roster: s.Roster(), SwapSettings: s.SwapSettings(), Auth: s.Auth(), Alarms: slices.Clone(s.Alarms()), ClusterVersion: s.ClusterVersion(),
		HasTokenSecret: s.HasTokenSecret(), UserQuotas: s.UserQuotas(), QuotaFigures: s.QuotaFigures(),

		Sizes: sizesOf(s), Horizon: s.Horizon(), Expiries: expiriesOf(s, sparedMillis), MissedTurns: s.MissedTurns(),

		Whole: s.Whole(), Imported: s.Importer().Index(), Swept: s.Importer().Swept(),

		LacksHistory: s.LacksHistory(), PastReads: s.PastReads(), Written: s.Written(),
		ShedBefore: s.Shedder().TrimTo(), Misread: s.Shedder().Misread(), WholeExportBytes: s.WholeExportBytes(),
	}
}

func sizesOf(s *store.Store) Sizes {
	return Sizes{
		Bytes: s.Bytes(), Quota: s.Quota(), Footprint: s.Footprint(), ExportBytes: s.ExportBytes(),
		HistoryBytes: s.HistoryBytes(), HistoryLimit: s.HistoryLimit(),
		SmallStateBytes: s.SmallStateBytes(), KeptResultBytes: s.KeptResultBytes(),
	}
}

func expiriesOf(s *store.Store, sparedMillis int64) Expiries {
	if !s.Whole() || !s.OverdueAfter(0) {
		return Expiries{}
	}
	idleFrom := sort.Search(lease.LongestUnreadMillis+1, func(spared int) bool { return !s.OverdueAfter(int64(spared)) })
	return Expiries{Behind: s.LeaseView().Behind(), Due: s.LeaseView().Due(sparedMillis), Wanted: s.LeaseView().Wanted(), idleFrom: int64(idleFrom)}
}
