package replica

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// A roster from a peer is stored beside the log, and the next run begins with it. Otherwise former
// voters would only have to restart, while the present ones are down, to elect a leader among themselves.

// firstRoster returns the newest that this run starts with, and whether it has yet to be stored.
func (r *Replica) firstRoster() (first *wire.Roster, unstored bool) {
	first = r.cfg.Roster
	if stored := r.summary.Roster; stored.GetVersion() > first.GetVersion() {
		first = stored
	}
	heard := new(wire.Roster)
	if heard.UnmarshalVTUnsafe(r.cfg.HeardRoster) == nil && heard.Version > first.GetVersion() && members.WellFormed(heard) && !r.isForeign(heard) {
		return heard, false
	}
	return first, first == r.cfg.Roster
}

// keepRoster stores the present roster, if the state lacks it and it has other members than the one before.
func (r *Replica) keepRoster(before *wire.Roster) {
	sameSeat := func(a, b *wire.Member) bool { return a.Id == b.Id && a.Learner == b.Learner }
	known := r.roster.Version <= max(r.summary.Roster.GetVersion(), members.Founders)
	if known || r.cfg.KeepRoster == nil || slices.EqualFunc(before.GetMembers(), r.roster.Members, sameSeat) {
		return
	}
	if r.lineage().JustRestored() {
		return // It may be from a forgotten member of an earlier restore of the same file.
	}
	encoded, _ := r.roster.MarshalVT() // it cannot fail
	r.cfg.KeepRoster(encoded)
}
