package reconfig

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// A leaderZone returns the lead to the zone that an operator has named. It has no say in replacing a slow leader, or in choosing the
// successor, so slowness always overrides it. It only has a healthy leader elsewhere hand over, once a voter in the zone has been well
// for a whole wait. An election or an overload begins the wait again.
//
// The wait is at first the delay before a swap. A replica may be slow only while it leads, and so the wait doubles whenever the zone loses
// the lead within settledAfter, or fails to take it. Every replica keeps count, since any may be the next leader.
//
// For example, r1 is alone in the zone, and is replaced for a slow disk after a day as leader. It gets the lead back 30 s after its verdict ends.
// If it is replaced again at once, it waits 1 minute, then 2, and in the end 10.
type leaderZone struct {
	name    string
	wellFor group.PerPeer[time.Duration]

	term        uint64        // at the last look
	triedIn     uint64        // the term in which this replica last tried to hand over
	leads       bool          // the last known leader was in the zone
	since       time.Duration // it has had the lead since then
	backedOffTo time.Duration // the wait, unless the delay before a swap is longer
}

// observe is told how much time has passed since the last call.
func (z *leaderZone) observe(v group.View, elapsed time.Duration, overloaded bool) {
	if name := members.LeaderZone(v.Roster()); name != z.name {
		z.name, z.leads, z.backedOffTo = name, false, 0
	}
	if leader := members.Find(v.Roster(), v.Leader); leader != nil && z.name != "" {
		z.follow(v, leader.Zone == z.name)
	}
	calm := !overloaded && v.Term == z.term
	z.term = v.Term
	for _, p := range v.Peers() {
		if well := z.wellFor.Of(p); calm && fitToLead(v, p) {
			*well += elapsed
		} else {
			*well = 0
		}
	}
}

func (z *leaderZone) follow(v group.View, leads bool) {
	switch {
	case leads && !z.leads:
		z.since = v.Now
	case !leads && z.leads && v.Now-z.since < settledAfter:
		z.backOff(v)
	case !leads && z.leads:
		z.backedOffTo = 0
	}
	z.leads = leads
}

func (z *leaderZone) wait(v group.View) time.Duration {
	return max(z.backedOffTo, members.SwapDelay(v.Roster().Swaps))
}

func (z *leaderZone) backOff(v group.View) { z.backedOffTo = min(2*z.wait(v), settledAfter) }

// fitToLead is false for a peer that would soon be replaced, or would hand over again because of its links.
func fitToLead(v group.View, p *group.Peer) bool {
	working := func(id uint64) bool { return isActive(v, id) && slices.Contains(v.Voters(), id) && !v.Health.Slow(id) }
	badLink := slices.ContainsFunc(p.Report.Unheard, working) || slices.ContainsFunc(p.Report.SlowLinks, working)
	return working(p.ID) && !p.Report.CannotLead && !v.Health.HasLowerCapacity(p.ID) && !badLink
}

// transferee returns the voter to which this leader should hand over now, or zero. It takes the attempt as made.
func (z *leaderZone) transferee(v group.View) uint64 {
	if z.name == "" || z.term != v.Term || v.Self().GetZone() == z.name || members.UnderWay(v.Roster()) != nil {
		return 0
	}
	for _, p := range v.Peers() {
		well := z.wellFor.Of(p)
		if p.Zone == z.name && *well >= z.wait(v) && fitToLead(v, p) && v.Health.SyncsPromptly(p.ID, v.Now) {
			if *well = 0; z.triedIn == v.Term { // The last attempt failed, and each holds writes up.
				z.backOff(v)
			}
			z.triedIn = v.Term
			return p.ID
		}
	}
	return 0
}
