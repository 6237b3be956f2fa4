package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// This file chooses the donor. The order is: a healthy follower that has not failed its trial (see trial.go), then the leader,
// then any other peer that has not failed, and last those that have. So no peer is asked for ever, whatever its reports say.
// Among healthy followers, those that serve no other laggard come first, and then those in this replica's zone.

// askedPeers have been asked for the entries after one index, which at least one of them has called too old.
type askedPeers struct {
	after uint64
	peers []uint64
}

func (r *askedPeers) note(p *Peer, after uint64) {
	if after != r.after {
		*r = askedPeers{after: after}
	}
	if !r.include(p) {
		r.peers = append(r.peers, p.ID)
	}
}

func (r *askedPeers) include(p *Peer) bool { return slices.Contains(r.peers, p.ID) }

// worthLeaving reports whether the reports call for another donor.
func (f *Fetcher) worthLeaving(v *View) bool {
	return !f.donor.Present || (!f.eligible(v, f.donor) && f.suitable(v, f.nextDonor(v))) || f.nearerDonorIsDue(v) || f.freeDonorIsDue(v)
}

// taken reports whether p serves a laggard that has the first claim on it. Of two that ask one donor, the one with the lower ID keeps it.
func (v *View) taken(p *Peer) bool {
	return slices.ContainsFunc(v.Peers, func(other *Peer) bool { return other.Present && other.Report.Donor == p.ID && other.ID < v.ID })
}

// freeDonorIsDue reports whether this replica shares its donor's link and disk, while another follower's stand idle.
func (f *Fetcher) freeDonorIsDue(v *View) bool {
	return f.Donor() != 0 && v.taken(f.donor) && !f.copy.tied() &&
		slices.ContainsFunc(v.Peers, func(p *Peer) bool { return !v.taken(p) && f.suitable(v, p) })
}

// Donor is the member from which this replica is catching up, or zero. A standby that is level has none.
func (f *Fetcher) Donor() uint64 {
	if !f.stream.open || f.stream.level {
		return 0
	}
	return f.donor.ID
}

// nearerDonorIsDue reports whether the donor is in another zone, while one in this zone would do and has not lately been tried.
// That one may only refuse, so the fetcher does not go back to it again at once.
func (f *Fetcher) nearerDonorIsDue(v *View) bool {
	return !f.donor.Near && !f.copy.tied() && v.Now >= f.nearerAt && slices.ContainsFunc(v.Peers, func(p *Peer) bool {
		return p.Near && !v.taken(p) && !p.yield.stands(v.Now) && f.suitable(v, p)
	})
}

// suitable is false for a peer that should be asked only for want of anyone better, and for nil.
func (f *Fetcher) suitable(v *View, p *Peer) bool {
	return p != nil && !p.yield.failed && f.eligible(v, p)
}

// eligible reports whether p would be a good donor, to judge by the reports.
func (f *Fetcher) eligible(v *View, p *Peer) bool {
	needed := f.Applied(v.Summary)
	if v.Standby && !f.Copying() {
		if p.Standby { // Each would add a hop, and two could wait for each other.
			return false
		}
		needed = 0 // A standby that keeps up is ahead of every report.
	}
	if v.Leader != nil {
		leader := v.Leader.Report
		needed = max(needed, leader.FirstIndex-1) // or lagging replicas could ask each other for ever
		if leader.YouAreBehind && !f.Copying() && !v.Standby && leader.Applied > v.Commit {
			needed = max(needed, v.Commit+1) // likewise, while the leader withholds entries that it still has
		}
	}
	return p.inService() && !p.Slow && !p.Report.LacksHistory &&
		p.Report.Applied >= needed && f.ofUse(v, p) && (!p.Report.Leading || f.needsLeader(v))
}

func (p *Peer) inService() bool {
	return p.Present && !p.Report.CannotLead && p.Report.Standing == wire.Standing_STANDING_CONFIRMED
}

// needsLeader reports whether a catch-up cannot spare the leader, since no follower is suitable. For entries, some follower
// must also be slow or have failed: near the end of the log, every follower's last report often seems to offer nothing new.
func (f *Fetcher) needsLeader(v *View) bool {
	atFault := func(p *Peer) bool { return p.inService() && (p.Slow || p.yield.failed) }
	wouldDo := func(p *Peer) bool { return !p.Report.Leading && f.suitable(v, p) }
	return (f.Copying() || slices.ContainsFunc(v.Peers, atFault)) && !slices.ContainsFunc(v.Peers, wouldDo)
}

// ofUse is false if p could offer only state while the leader has the entries, only state that would start
// the copy again, or only a hollow history while the leader has a whole one.
func (f *Fetcher) ofUse(v *View, p *Peer) bool {
	switch {
	case !f.Copying():
		return p.Report.FirstIndex <= v.Commit+1 || !v.leaderCanSend()
	case v.Leader != nil:
		lacksMore := p.Report.LacksHistory && !v.Leader.Report.LacksHistory
		return !f.host.Outdated(p.Lineage) && !lacksMore
	}
	// Nobody says which epoch is wanted, so the copy keeps to its own, but only for as long as chunks arrive.
	return !f.copy.ofAnotherEpoch(p) || v.Now-f.copy.importedAt > longStall
}

// nextDonor goes round the peers, starting at a different one on each replica. It may return nil.
func (f *Fetcher) nextDonor(v *View) *Peer {
	return f.bestPeer(v, func(*Peer) bool { return true })
}

// bestPeer is nextDonor among some of the peers.
func (f *Fetcher) bestPeer(v *View, among func(*Peer) bool) (fallback *Peer) {
	start := v.firstChoice()
	var far, shared *Peer // the first that are suitable, should no better one be
	for i, p := range v.Peers {
		if p == f.donor {
			start = i + 1
		}
	}
	for i := range v.Peers {
		p := v.Peers[(start+i)%len(v.Peers)]
		if !among(p) {
			continue
		}
		switch {
		case !f.suitable(v, p):
		case v.taken(p):
			if shared == nil || p.Near && !shared.Near {
				shared = p
			}
		case p.Near:
			return p
		default:
			far = cmp.Or(far, p)
		}
		usable := p.Present && !p.Report.Importing && f.ofUse(v, p)
		if usable && (fallback == nil || p.outranks(fallback, f.Applied(v.Summary), v.Now)) {
			fallback = p
		}
	}
	return cmp.Or(far, shared, fallback)
}

// outranks compares two peers that are not suitable. One that has applied no more than this replica comes last: it answers
// at once with nothing, and so would never fail a trial. Of those that have failed, it prefers one that is due for
// another trial, the leader first, and then the one that gave most. If they gave nothing, they take turns.
func (p *Peer) outranks(other *Peer, applied uint64, now time.Duration) bool {
	a, b := p.yield, other.yield
	switch hasMore := p.Report.Applied > applied; {
	case hasMore != (other.Report.Applied > applied):
		return hasMore
	case a.failed != b.failed:
		return b.failed
	case !a.failed && p.Report.Applied == other.Report.Applied:
		return other.Report.Leading
	case !a.failed:
		return p.Report.Applied > other.Report.Applied
	case a.stands(now) != b.stands(now):
		return b.stands(now)
	case !a.stands(now) && p.Report.Leading != other.Report.Leading:
		return p.Report.Leading
	case a.stands(now) && p.worth() != other.worth():
		return p.worth() > other.worth()
	}
	return a.at < b.at
}

// worth discounts the leader's yield, since every quorum waits for the leader's link. When this replica's own
// link or processor is the limit, all donors yield about the same, and a follower should do the work.
func (p *Peer) worth() float64 {
	if p.Report.Leading {
		return p.yield.bytesASecond / 2
	}
	return p.yield.bytesASecond
}

// fasterDonor returns a peer that is untried, or else the one that has most exceeded a rate, or nil.
func (f *Fetcher) fasterDonor(v *View, toBeat float64) (best *Peer) {
	for _, p := range v.Peers {
		tooFar := toBeat*p.Path.RoundTrip().Seconds() > float64(f.limits.FetchBytes) // for a socket's buffer
		switch {
		case tooFar || v.taken(p) || !f.suitable(v, p):
		case !p.yield.stands(v.Now):
			return p
		case p.yield.bytesASecond > toBeat:
			best = p
			toBeat = p.yield.bytesASecond
		}
	}
	return best
}
