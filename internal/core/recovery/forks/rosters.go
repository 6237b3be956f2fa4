package forks

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// A roster that was heard from a peer is stored beside the log, and the next process begins with it. Otherwise former
// voters would only have to restart, while the present ones are down, to elect a leader among themselves.

// FirstRoster returns the newest roster that a process starts with: the one that it was given, the store's, or the
// one that was last stored as heard. It also reports whether that is the given one, which may have yet to be stored.
func (g *Guard) FirstRoster(v group.View, given *wire.Roster, encodedHeard []byte) (first *wire.Roster, isGiven bool) {
	first = given
	if stored := v.Store.Roster; stored.GetVersion() > first.GetVersion() {
		first = stored
	}
	heard := new(wire.Roster)
	if heard.UnmarshalVTUnsafe(encodedHeard) == nil && heard.Version > first.GetVersion() && members.WellFormed(heard) && !g.IsForeign(v, heard) {
		return heard, false
	}
	return first, first == given
}

// StoreRoster passes the present roster to store, which may be nil, if the state lacks it and it has other members than the one before.
func (g *Guard) StoreRoster(v group.View, before *wire.Roster, store func(encoded []byte)) {
	sameSeat := func(a, b *wire.Member) bool { return a.Id == b.Id && a.Learner == b.Learner }
	known := v.Roster().Version <= max(v.Store.Roster.GetVersion(), members.Founders)
	if known || store == nil || slices.EqualFunc(before.GetMembers(), v.Roster().Members, sameSeat) {
		return
	}
	if g.Lineage(v).JustRestored() {
		return // It may be from a forgotten member of an earlier restore of the same file.
	}
	encoded, _ := v.Roster().MarshalVT() // it cannot fail
	store(encoded)
}
