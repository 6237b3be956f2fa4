package reconfig

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
)

// This file decides when a standby takes the vote of a slow voter. Package members says what each step does to the roster.
//
// Only a voter's slowness begins a swap, so none is ever undone because the former voter has recovered. A leader never
// demotes itself. It hands over, and its successor reads in the roster what is left to do.
//
// For example, the disk of r2 has had a verdict for 30 s. Tend logs that r6 is to take its vote, then promotes r6 once
// that is in step, and then demotes r2 once the voters that stay have acknowledged an entry that shows the promotion committed.

// stepSwap returns the roster that begins a swap or takes it further, if one is due. Or else it reports whether this leader is in the way.
func (pl *Planner) stepSwap(v group.View) (next *wire.Roster, mustHandOver bool) {
	swap := members.UnderWay(v.Roster())
	if swap == nil {
		return pl.beginSwap(v)
	}
	promoted := slices.Contains(v.Voters(), swap.To)
	next, view := members.Next(v.Roster()), pl.membersView(v)
	heard := func(id uint64) bool { return pl.hasHeard(v, id) }
	var hindrance string
	switch {
	case swap.From == v.ID():
		mustHandOver, hindrance = true, swap.FromName+" could not hand over the lead"
	case !promoted:
		if heard(swap.To) && members.Promote(next, members.Find(next, swap.To), view) == nil {
			return next, false
		}
		hindrance = swap.ToName + " did not keep up with the log"
	default:
		if view.Active = func(id uint64) bool { return heard(id) && pl.knowsCommitted(v, id) }; members.FinishSwap(next, view) {
			return next, false
		}
		hindrance = "too few voters acknowledged the promotion"
	}
	if !pl.isOverdue(v, swap, promoted) {
		return nil, mustHandOver
	} else if swap.To == v.ID() {
		return nil, true
	}
	next = members.Next(v.Roster())
	members.AbandonSwap(next, hindrance)
	return next, false
}

// isOverdue reports whether a swap should be abandoned. Its age is by the logged clock, which changes of leader do not set back.
// A promotion at the last moment, and a leader that has only just been elected, still get time for acknowledgements.
func (pl *Planner) isOverdue(v group.View, swap *api.Swap, promoted bool) bool {
	timeout := swapTimeout
	if promoted {
		timeout += standbyLag
	}
	return v.Store.Clock-swap.BeganMs >= timeout.Milliseconds() && v.Now-pl.term.settledAt >= standbyLag
}

// hasHeard reports whether a member is working, and has the latest change of the roster on its disk. Reports would not do:
// a standby's may be from before it lost its disk.
func (pl *Planner) hasHeard(v group.View, id uint64) bool {
	return isActive(v, id) && pl.acknowledged(id, v.Roster().Lineage.GetCommittedIndex())
}

// knowsCommitted reports whether a member has acknowledged an entry that was logged after the latest change took effect, and so
// tells of its commit. Such a member helps no election by the roster before, which election's isBeingDemoted relies on from version.Fifth on.
func (pl *Planner) knowsCommitted(v group.View, id uint64) bool {
	return v.ClusterVersion() < version.Fifth || pl.acknowledged(id, pl.rollCallFor(v, new(api.Command)).index)
}

func (pl *Planner) beginSwap(v group.View) (next *wire.Roster, mustHandOver bool) {
	voter, obstacle := pl.dueVoter(v)
	if voter == 0 || obstacle != "" || !v.Health.Accused(voter) {
		return nil, false
	}
	// The load of leading may be what makes this replica slow. If so, its successor will find nothing against it.
	if voter == v.ID() {
		return nil, true
	}
	next, verdict := members.Next(v.Roster()), v.Health.Verdict(voter)
	swap := &api.Swap{From: voter, Reason: verdict.Resource.String(), Evidence: verdict.Evidence()}
	if members.BeginSwap(next, swap, pl.membersView(v)) != nil {
		return nil, false
	}
	return next, false
}

// dueVoter returns the voter that has been slow for long enough to lose its vote next, or zero, and why it keeps it for now, or "".
func (pl *Planner) dueVoter(v group.View) (voter uint64, obstacle string) {
	roster := v.Roster()
	if members.Standbys(roster) == nil || members.UnderWay(roster) != nil {
		return 0, ""
	}
	// One that has missed swaps or is silent goes first, since it stands in the way of the others.
	urgency := func(m *wire.Member) uint32 {
		if v.Health.Verdict(m.Id).Resource == health.Silent {
			return 2*m.MissedSwaps + 1
		}
		return 2 * m.MissedSwaps
	}
	// But one whose vote no standby may take must not hold up another.
	view := members.View{Active: func(id uint64) bool { return isActive(v, id) }, Ready: pl.readyStandbys(v), NamesUpTo: pl.namesUpTo(v)}
	canGo := func(m *wire.Member) bool {
		return slices.ContainsFunc(view.Ready(m.Id), func(id uint64) bool { return !pl.isSuspect(v, id) && members.MayTakeVote(roster, m.Id, id, view) })
	}
	goesBefore := func(a, b *wire.Member) bool {
		if canGo(a) != canGo(b) {
			return canGo(a)
		}
		return urgency(a) > urgency(b)
	}
	var due *wire.Member
	for _, m := range roster.Members {
		if !m.Learner && *pl.slow.of(v, m.Id) >= members.SwapDelay(roster.Swaps) && (due == nil || goesBefore(m, due)) {
			due = m
		}
	}
	switch wait := members.SwapBudgetWait(roster.Swaps, v.Store.Clock); {
	case due == nil:
		return 0, ""
	case roster.Swaps.GetSettings().GetPaused():
		return due.Id, "an operator has paused swaps"
	case wait > 0:
		return due.Id, fmt.Sprintf("the budget of %d swaps an hour is spent for another %v", members.SwapBudget, wait.Round(time.Second))
	}
	if standby, err := members.ChooseStandby(roster, due.Id, 0, view); err != nil {
		return due.Id, strings.TrimPrefix(status.Convert(err).Message(), "steadyhand: ")
	} else if pl.isSuspect(v, standby) {
		return due.Id, "every standby that is ready has lately been slow, or has failed in a swap"
	}
	return due.Id, ""
}

// SwapObstacle says, for an operator, why a voter that is due to lose its vote keeps it. Otherwise it returns "". Any replica may ask.
func (pl *Planner) SwapObstacle(v group.View) string {
	voter, obstacle := pl.dueVoter(v)
	if voter == 0 || obstacle == "" {
		return ""
	}
	return fmt.Sprintf("%s is slow and keeps its vote: %s", v.Name(voter), obstacle)
}

// HeldSwaps is members.DescribeHeld, as far as this replica has heard of the others' flags.
func (pl *Planner) HeldSwaps(v group.View) string {
	return members.DescribeHeld(v.Roster(), members.View{NamesUpTo: pl.namesUpTo(v)})
}

// readyStandbys returns members.View.Ready. Suspects come last. Of the rest, those in the voter's own zone come first, which keeps
// the votes spread as the operator left them. Then come those whose last swap is earliest.
func (pl *Planner) readyStandbys(v group.View) func(voter uint64) []uint64 {
	roster := v.Roster()
	return func(voter uint64) []uint64 {
		var near, far, suspects []uint64
		for _, id := range members.Standbys(roster) {
			fit := isActive(v, id) && faultOf(v, id) == health.None
			switch p := v.Peer(id); {
			case !fit || p != nil && (p.Report.CannotLead || v.LagOf(p.Report.Applied) >= standbyLag):
			case pl.isSuspect(v, id):
				suspects = append(suspects, id)
			case members.SameZone(members.Find(roster, voter), members.Find(roster, id)):
				near = append(near, id)
			default:
				far = append(far, id)
			}
		}
		byLastSwap := func(a, b uint64) int { return cmp.Compare(lastSwapOf(v, a), lastSwapOf(v, b)) }
		slices.SortStableFunc(near, byLastSwap)
		slices.SortStableFunc(far, byLastSwap)
		return slices.Concat(near, far, suspects)
	}
}

// lastSwapOf returns the place of a member's last swap among the roster's recent ones, or -1.
func lastSwapOf(v group.View, id uint64) int {
	for i, swap := range slices.Backward(v.Roster().Swaps.GetRecent()) {
		if swap.From == id || swap.To == id {
			return i
		}
	}
	return -1
}

// isSuspect reports whether only an operator may give a standby a vote. It has yet to be well for as long as it was slow, or its
// last swap was lately abandoned. So one standby that never keeps up takes no more than half of the budget.
func (pl *Planner) isSuspect(v group.View, id uint64) bool {
	i, wasSlow := lastSwapOf(v, id), *pl.slow.of(v, id) > 0
	if i < 0 || wasSlow {
		return wasSlow
	}
	swaps := v.Roster().Swaps
	ago := time.Duration(v.Store.Clock-swaps.Recent[i].BeganMs) * time.Millisecond
	return swaps.Recent[i].State == api.SwapState_SWAP_STATE_ABANDONED && ago < 2*time.Hour/members.SwapBudget
}

// chooseTransferee returns the healthy voter that has most of the log, or zero if there is none or it is too soon to try again.
// Each attempt holds writes up for a moment.
func (pl *Planner) chooseTransferee(v group.View) (transferee uint64) {
	if v.Now < pl.term.handOverAt {
		return 0
	}
	swap := members.UnderWay(v.Roster())
	for _, p := range v.Peers() {
		fit := !p.Learner && isActive(v, p.ID) && !p.Report.CannotLead && !v.Health.Slow(p.ID) && p.ID != swap.GetFrom()
		if fit && (transferee == 0 || pl.cfg.Progress(p.ID).Match > pl.cfg.Progress(transferee).Match) {
			transferee, pl.term.handOverAt = p.ID, v.Now+lately
		}
	}
	return transferee
}
