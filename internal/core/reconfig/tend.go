package reconfig

import (
	"cmp"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// A Transferee is a voter to which the leader should try to hand over. The zero value is none.
type Transferee struct {
	ID     uint64
	Reason string // for the log
}

// Tend returns a change that nobody has to ask for, if one is due. Or else it may name a transferee, because this leader
// is to lose its vote, or is not in the zone that should lead.
func (pl *Planner) Tend(v group.View) (*wire.Change, Transferee) {
	if v.Now < pl.term.tendAt {
		return nil, Transferee{}
	}
	pl.term.tendAt, pl.term.settledAt = v.Now+tendEvery, cmp.Or(pl.term.settledAt, v.Now)
	if change := pl.upkeep(v); change != nil {
		return change, Transferee{}
	}
	next, mustHandOver := pl.stepSwap(v)
	if next != nil {
		return &wire.Change{Roster: next}, Transferee{}
	} else if mustHandOver {
		return nil, Transferee{pl.chooseTransferee(v), "handing over, since this replica is to become a standby"}
	}
	return nil, Transferee{pl.zone.transferee(v), "handing over to the zone that should lead"}
}

// upkeep logs the founders, so that newcomers find them in the state; records names, zones and client URLs, and that a voter
// has heard of the swaps that it missed; and promotes one learner.
func (pl *Planner) upkeep(v group.View) *wire.Change {
	roster := v.Roster()
	untraced := roster.Lineage.GetCommittedIndex() == 0 // an earlier version made it, and it would stop no fork
	due := untraced || members.IsBehind(roster) || v.Store.Roster.GetVersion() < max(roster.Version, v.Epoch())
	wantsVote := func(m *wire.Member) bool { return m.WantsVote && members.UnderWay(roster) == nil }
	caughtUp := func(m *wire.Member) bool { return m.MissedSwaps > 0 && pl.hasHeard(v, m.Id) }
	needsChange := func(m *wire.Member) bool { return wantsVote(m) || caughtUp(m) || pl.introductionOf(v, m) != nil }
	if !due && !slices.ContainsFunc(roster.Members, needsChange) {
		return nil
	}
	next, view := members.Next(roster), pl.membersView(v)
	for _, m := range next.Members {
		if said := pl.introductionOf(v, m); said != nil {
			m.Name, m.ClientUrls, m.Flags, due = said.Name, said.ClientUrls, said.Flags, true
			m.Zone = said.Zone
		}
		if caughtUp(m) {
			m.MissedSwaps, due = 0, true
		}
	}
	if i := slices.IndexFunc(next.Members, func(m *wire.Member) bool { return wantsVote(m) && view.InStep(m.Id) }); i >= 0 && !due {
		due = members.Promote(next, next.Members[i], view) == nil
	}
	if !due {
		return nil
	}
	return &wire.Change{Roster: next}
}

// Introduction returns what the roster should say of this replica, if it is a member and the roster says otherwise.
// Every replica puts that in its reports.
func (pl *Planner) Introduction(v group.View) *wire.Member {
	if v.Self() == nil || introduced(v.Self(), pl.cfg.Self) {
		return nil
	}
	return pl.cfg.Self
}

// introductionOf returns what a member says of itself, if the roster says otherwise.
func (pl *Planner) introductionOf(v group.View, m *wire.Member) *wire.Member {
	said := pl.Introduction(v)
	if p := v.Peer(m.Id); p != nil {
		said = p.Report.Introduction
	}
	if said == nil || introduced(m, said) || said.SizeVT() > members.MaxMemberBytes {
		return nil
	}
	return said
}

// introduced reports whether a roster's entry has what the member says of itself.
func introduced(m, said *wire.Member) bool {
	return said.Name == m.Name && slices.Equal(said.ClientUrls, m.ClientUrls) && said.Flags == m.Flags && said.Zone == m.Zone
}
