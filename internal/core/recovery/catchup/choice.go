package catchup

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// This file chooses the donor.

const (
	// A donor is timed over probeLasts, or over probeRoundTrips, in which its window has time to grow.
	// The result stands for probeStands times as long.
	probeLasts      = 250 * time.Millisecond
	probeRoundTrips = 16
	probeStands     = 20
	// A donor that gives under one part in poorPart of the idle pace is held up by more than its own load.
	poorPart = 16
	// refusalStands is how long a peer that was unable is the last resort.
	refusalStands = time.Second
)

// A probe measures the throughput of a donor of state. One that is in good standing can still be a poor donor,
// behind a link that carries the log but little more, and nothing but trying it shows that.
type probe struct {
	donor  *Peer
	since  time.Duration
	bytes  int
	better *Peer // the donor to go on with, once nothing is on its way
}

// A yield is the result of a peer's latest probe.
type yield struct {
	bytesASecond float64
	until        time.Duration
}

// refusals are the peers that have called the entries after one index too old.
type refusals struct {
	after uint64
	peers []uint64
}

func (r *refusals) note(p *Peer, after uint64) {
	if after != r.after {
		*r = refusals{after: after}
	}
	if !r.include(p) {
		r.peers = append(r.peers, p.ID)
	}
}

func (r *refusals) include(p *Peer) bool { return slices.Contains(r.peers, p.ID) }

// worthLeaving reports whether to give up what the donor has under way.
func (f *Fetcher) worthLeaving(v *View) bool {
	return !f.donor.Present || (!f.suitable(v, f.donor) && f.suitable(v, f.nextDonor(v)))
}

// suitable is false for a peer that should be asked only for want of anyone better, and for nil.
func (f *Fetcher) suitable(v *View, p *Peer) bool {
	if p == nil || !p.Present {
		return false
	}
	needed := f.Applied(v.Summary)
	if v.Leader != nil {
		leader := v.Leader.Report
		needed = max(needed, leader.FirstIndex-1) // or laggards could ask each other for ever
		if leader.YouAreBehind && !f.Copying() && leader.Applied > v.Commit {
			needed = max(needed, v.Commit+1) // likewise, while the leader withholds entries that it still has
		}
	}
	healthy := !p.Report.Unfit && !p.Slow && !p.Report.LacksHistory && p.Report.Standing == wire.Standing_STANDING_CONFIRMED
	return healthy && p.Report.Applied >= needed && f.ofUse(v, p) && (!p.Report.Leading || f.needsLeader(v, p))
}

// needsLeader reports whether a catch-up cannot spare it, since every follower is unsuitable or has given next to nothing.
// Commits are then waiting for those followers too. A leader that does better is kept.
func (f *Fetcher) needsLeader(v *View, leader *Peer) bool {
	poor := float64(f.limits.CopyBytesASecond) / poorPart
	doesBetter := leader == f.donor && v.Now < leader.yield.until && leader.yield.bytesASecond >= poor
	onlySlow := func(p *Peer) bool {
		return p.Slow && p.Present && !p.Report.Unfit && p.Report.Standing == wire.Standing_STANDING_CONFIRMED
	}
	return (f.Copying() || slices.ContainsFunc(v.Peers, onlySlow)) && !slices.ContainsFunc(v.Peers, func(p *Peer) bool {
		timed := v.Now < p.yield.until || doesBetter && p.yield.until > f.copy.course.began
		return !p.Report.Leading && f.suitable(v, p) && (!timed || p.yield.bytesASecond >= poor)
	})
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
	// Nobody says which era is wanted, so the copy keeps to its own, but only for as long as chunks arrive.
	return !f.copy.ofAnotherEra(p) || v.Now-f.copy.importedAt > orphanedAfter
}

// nextDonor goes round the peers, starting at a different one on each replica. It may return nil.
func (f *Fetcher) nextDonor(v *View) (fallback *Peer) {
	start := v.Rank
	for i, p := range v.Peers {
		if p == f.donor {
			start = i + 1
		}
	}
	for i := range v.Peers {
		p := v.Peers[(start+i)%len(v.Peers)]
		if f.suitable(v, p) {
			return p
		}
		usable := p.Present && !p.Report.Importing && f.ofUse(v, p)
		if usable && (fallback == nil || p.outranks(fallback, v.Now)) {
			fallback = p
		}
	}
	return fallback
}

// outranks compares two peers that are not suitable.
func (p *Peer) outranks(other *Peer, now time.Duration) bool {
	if able := now >= p.unableUntil; able != (now >= other.unableUntil) {
		return able
	}
	return p.Report.Applied > other.Report.Applied
}

// timeDonor is told of each piece of state. It leaves a donor that has fallen short of the idle pace for one that is untried or was faster.
func (f *Fetcher) timeDonor(v *View, bytes int) {
	t := &f.probe
	if t.donor != f.donor {
		*t = probe{donor: f.donor, since: f.stream.openedAt}
	}
	t.bytes += bytes
	lasts := max(probeLasts, probeRoundTrips*f.donor.Path.RoundTrip())
	if v.Now-t.since < lasts || t.better != nil {
		return
	}
	rate := float64(t.bytes) / (v.Now - t.since).Seconds()
	f.donor.yield = yield{rate, v.Now + probeStands*lasts}
	*t = probe{donor: f.donor, since: v.Now}
	if rate < 0.9*float64(f.limits.CopyBytesASecond) {
		t.better = f.fasterDonor(v, 1.25*rate) // a change costs a few round trips
	}
}

// fasterDonor returns a peer that is untried, or else the one that has most exceeded a rate, or nil.
func (f *Fetcher) fasterDonor(v *View, toBeat float64) (best *Peer) {
	for _, p := range v.Peers {
		tooFar := toBeat*p.Path.RoundTrip().Seconds() > float64(f.limits.FetchBytes) // for a socket's buffer
		switch {
		case tooFar || !f.suitable(v, p):
		case v.Now >= p.yield.until:
			return p
		case p.yield.bytesASecond > toBeat:
			best = p
			toBeat = p.yield.bytesASecond
		}
	}
	return best
}
