package members

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A swap gives a standby the vote of a voter, which becomes a standby. It takes three rosters:
//
//  1. BeginSwap records the intent, and has the leader feed the standby itself.
//  2. Promote gives the standby its vote, once it is in step. There is now one voter more than usual.
//  3. FinishSwap demotes the old voter.
//
// AbandonSwap may take the place of the second or the third. So no set of voters on the way tolerates fewer faults than the
// first, and any leader can tell from the roster what is left to do. Nothing else changes the voters meanwhile.
//
// Package reconfig decides when each step is taken. model/swaps.pml checks the rules, and journal/standbys.md explains them.

// ByOperator is the reason for a swap that was asked for.
const ByOperator = "operator"

var (
	errSwapUnderWay = status.Error(codes.FailedPrecondition, "steadyhand: a swap is under way; try again in a few seconds")
	errNoSlack      = status.Error(codes.FailedPrecondition,
		"steadyhand: too many of the voters that would stay are unreachable or catching up; swap the one that has been away longest first")
	errSwapDelay = status.Errorf(codes.InvalidArgument, "steadyhand: the delay before a swap must be from %v to %v", minSwapDelay, maxSwapDelay)
)

// SwapDelay is how long a voter must have been slow before a standby takes its vote unasked.
func SwapDelay(s *api.Swaps) time.Duration {
	return cmp.Or(time.Duration(s.GetSettings().GetDelayMs())*time.Millisecond, DefaultSwapDelay)
}

// SwapBudgetWait is how long it is until the budget allows another swap, or zero.
func SwapBudgetWait(s *api.Swaps, clockMillis int64) time.Duration {
	if spent := s.GetSpentMs(); len(spent) >= SwapBudget {
		return max(0, time.Hour-time.Duration(clockMillis-spent[0])*time.Millisecond)
	}
	return 0
}

// UnderWay returns the swap that has begun and not ended, or nil.
func UnderWay(r *wire.Roster) *api.Swap {
	if last := lastSwap(r); last != nil && last.State == api.SwapState_SWAP_STATE_UNDER_WAY {
		return last
	}
	return nil
}

func swapsEnded(r *wire.Roster) uint64 {
	return r.GetSwaps().GetFinished() + r.GetSwaps().GetAbandoned()
}

func lastSwap(r *wire.Roster) *api.Swap {
	if recent := r.GetSwaps().GetRecent(); len(recent) > 0 {
		return recent[len(recent)-1]
	}
	return nil
}

func parseSwap(body []byte) (*api.SwapRequest, error) {
	r := new(api.SwapRequest)
	switch {
	case proto.Unmarshal(body, r) != nil:
		return nil, errMalformed
	case r.From == 0 && r.To != 0:
		return nil, status.Error(codes.InvalidArgument, "steadyhand: the swap names a standby, but no voter")
	case r.DelayMs != 0 && (r.DelayMs < minSwapDelay.Milliseconds() || r.DelayMs > maxSwapDelay.Milliseconds()):
		return nil, errSwapDelay
	}
	if err := api.CheckZone(r.GetLeaderZone()); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "steadyhand: %v", err)
	}
	return r, nil
}

// decideSwap grants an operator's request, which neither a pause nor the budget holds back.
func decideSwap(next *wire.Roster, r *api.SwapRequest, view View) error {
	next.Swaps = cmp.Or(next.Swaps, new(api.Swaps))
	settings := cmp.Or(next.Swaps.Settings, new(api.SwapSettings))
	if settings.DelayMs = cmp.Or(r.DelayMs, settings.DelayMs); r.Paused != nil {
		settings.Paused = *r.Paused
	}
	if r.LeaderZone != nil {
		if err := checkLeaderZone(next, *r.LeaderZone); err != nil {
			return err
		}
		settings.LeaderZone = *r.LeaderZone
	}
	if next.Swaps.Settings = settings; r.From == 0 {
		return nil
	}
	return BeginSwap(next, &api.Swap{From: r.From, To: r.To, Reason: ByOperator}, view)
}

// ChooseStandby returns the standby that may take a voter's vote now: the one named, or the best if to is zero. Otherwise it says
// why none may. Of the view it needs only Active, Ready and NamesUpTo.
func ChooseStandby(r *wire.Roster, from, to uint64, view View) (uint64, error) {
	refuse := func(format string, args ...any) (uint64, error) {
		return 0, status.Errorf(codes.FailedPrecondition, "steadyhand: "+format, args...)
	}
	ready := view.Ready(from)
	best := slices.IndexFunc(ready, func(id uint64) bool { return (to == 0 || id == to) && MayTakeVote(r, from, id, view) })
	switch voters := Voters(r); {
	case UnderWay(r) != nil:
		return 0, errSwapUnderWay
	case !slices.Contains(voters, from):
		return refuse("%s is not a voter", Name(r, from))
	case len(voters) < 3:
		return refuse("a swap needs three voters or more")
	case to != 0 && !Find(r, to).GetStandby():
		return refuse("%s is not a standby", Name(r, to))
	case to != 0 && !slices.Contains(ready, to):
		return refuse("%s is unreachable, slow or catching up", Name(r, to))
	case len(ready) == 0:
		return refuse("no standby is healthy and caught up")
	case best < 0 && isHeld(r, from, cmp.Or(to, ready[0]), view):
		return refuse("%s", DescribeHeld(r, view))
	case best < 0:
		standby := cmp.Or(to, ready[0])
		return refuse("a vote for %s would give the zone %s a quorum", Name(r, standby), Find(r, standby).Zone)
	case !enoughHaveHeard(r, from, len(voters), view.Active):
		return 0, errNoSlack
	}
	return ready[best], nil
}

// MayTakeVote reports whether the zones and the members' flags let the standby to take the vote of from.
func MayTakeVote(r *wire.Roster, from, to uint64, view View) bool {
	return !GivesZoneQuorum(r, from, to) && !isHeld(r, from, to, view)
}

// BeginSwap records a swap in next, which is from Next, or says why it may not begin. The caller sets the swap's From, Reason
// and Evidence, and may set To.
func BeginSwap(next *wire.Roster, swap *api.Swap, view View) (err error) {
	if swap.To, err = ChooseStandby(next, swap.From, swap.To, view); err != nil {
		return err
	}
	// The names are cut, since the roster must fit in a greeting however long they are.
	swap.FromName, swap.ToName = fmt.Sprintf("%.64s", Name(next, swap.From)), fmt.Sprintf("%.64s", Name(next, swap.To))
	swap.BeganMs, swap.BeganUnixMs = view.ClockMillis, view.UnixMillis()
	Find(next, swap.To).WantsVote = true

	next.Swaps = cmp.Or(next.Swaps, new(api.Swaps))
	s := next.Swaps
	s.Recent = append(s.Recent[max(0, len(s.Recent)+1-swapsKept):], swap)
	if swap.Reason != ByOperator {
		s.SpentMs = append(s.SpentMs[max(0, len(s.SpentMs)+1-SwapBudget):], view.ClockMillis)
	}
	return nil
}

// FinishSwap demotes the old voter in next, whose standby has been promoted, and reports whether it may. The view's Active
// must count only members that have acknowledged the promotion.
//
// A former voter keeps running, and may lose its disk at any time. So an earlier set of voters could elect a leader again,
// unless one of those that stayed remembers a swap. That is why a quorum of acknowledgements is not enough.
func FinishSwap(next *wire.Roster, view View) bool {
	swap := UnderWay(next)
	if !view.Active(swap.To) || !enoughHaveHeard(next, swap.From, len(Voters(next))-1, view.Active) {
		return false
	}
	demote(Find(next, swap.From))
	for _, m := range next.Members {
		if m.MissedSwaps++; m.Learner || view.Active(m.Id) {
			m.MissedSwaps = 0
		}
	}
	swap.State = api.SwapState_SWAP_STATE_FINISHED
	next.Swaps.Finished++
	return view.quorumWithout(next, swap.From, view.Active)
}

// enoughHaveHeard reports whether a swap may end with so many voters, if only those that have heard of it count. With f
// faults tolerated, at most f-j of the voters that stay may have missed the last j swaps, this one included.
//
// Take the voters from before those j swaps. Every present voter must be kept out of their way: by a lost disk, of which there
// are f at most; by having missed all j swaps; or by being one of the j newcomers, and cut off. That leaves one
// of the 2f+1. Beyond f swaps the newcomers alone could do it, and an election waits for them: see rejoin's evidenceOfSwaps.
func enoughHaveHeard(r *wire.Roster, leaving uint64, voters int, heard func(id uint64) bool) bool {
	f := (voters - 1) / 2
	for j := 1; j <= f; j++ {
		missed := 0
		for _, m := range r.Members {
			if !m.Learner && m.Id != leaving && !heard(m.Id) && int(m.MissedSwaps)+1 >= j {
				missed++
			}
		}
		if missed > f-j {
			return false
		}
	}
	return true
}

// AbandonSwap puts the voters of next back as they were before the swap. Any quorum that commits that holds a quorum of them.
func AbandonSwap(next *wire.Roster, because string) {
	swap := UnderWay(next)
	demote(Find(next, swap.To))
	swap.State, swap.AbandonedBecause = api.SwapState_SWAP_STATE_ABANDONED, because
	next.Swaps.Abandoned++
}

func demote(m *wire.Member) { m.Learner, m.Standby, m.WantsVote = true, true, false }

// DescribeSwap says in a sentence what a swap did or is doing, and why.
func DescribeSwap(s *api.Swap) string {
	why := "an operator asked for it"
	if s.Reason != ByOperator {
		why = fmt.Sprintf("%s was slow (%s: %s)", s.FromName, s.Reason, s.Evidence)
	}
	switch s.State {
	case api.SwapState_SWAP_STATE_FINISHED:
		return fmt.Sprintf("%s took the vote of %s, because %s", s.ToName, s.FromName, why)
	case api.SwapState_SWAP_STATE_ABANDONED:
		return fmt.Sprintf("%s was to take the vote of %s, because %s; that was abandoned, since %s", s.ToName, s.FromName, why, s.AbandonedBecause)
	}
	return fmt.Sprintf("%s is taking the vote of %s, because %s", s.ToName, s.FromName, why)
}

// SwapNews describes the latest swap of next, if it has begun or ended since the roster before. Otherwise it returns "".
func SwapNews(before, next *wire.Roster) string {
	if last := lastSwap(next); last != nil && before.Version != 0 && !proto.Equal(last, lastSwap(before)) {
		return DescribeSwap(last)
	}
	return ""
}
