package catchup

import (
	"time"

	"google.golang.org/protobuf/proto"
)

// This file judges a donor by what it gives. There is one rule: a donor makes progress, or the fetcher moves on.
//
// The donor is always on trial, and trials follow one another by the clock, whether or not anything arrives. A donor fails if it
// gives next to nothing in one, for any reason. Silence, a refusal and rejected data only end the trial early. A failure is
// forgiven when it is old and the catch-up is going well, so a round of useless followers always ends at the leader.
//
// For example, large packets are lost between this replica and both other followers. Each is silent and fails, and the leader
// gives the log. Some seconds later the followers are forgiven and asked again, in case the leader can be spared.

const (
	// A trial takes trialLasts, or trialRoundTrips, in which the window has time to grow.
	trialLasts      = 250 * time.Millisecond
	trialRoundTrips = 16
	// A result stands for trialStands times as long as it took to get, so a useless donor wastes little of a catch-up's time.
	trialStands = 20
	// A donor that gives under one part in poorPart of its best rate is held up by more than its own load.
	poorPart = 16
	// A donor that has failed may still deliver what it was asked for: for leastDrain, or for maxSilence once a piece has come.
	// To ask another sooner would have those bytes cross twice, and the narrow link may be this replica's own.
	leastDrain = 2 * time.Second
)

// A trial counts what the donor has given since some time.
type trial struct {
	donor *Peer // nil while the fetcher is not waiting for any
	since time.Duration
	bytes int
	// flowing says that entries or state have come with more to follow, even of an abandoned stream, behind which the donor's may be waiting.
	flowing bool
	// donorHeard says that some of the donor's own bytes have come. Without either, a longer wait would not have helped.
	donorHeard bool

	next      *Peer // the donor to go on with, once nothing is on its way
	decidedAt time.Duration
}

// A yield is the result of a peer's latest trial.
type yield struct {
	bytesASecond float64
	failed       bool
	leading      bool // when it failed
	at, until    time.Duration
}

func (y yield) stands(now time.Duration) bool { return now < y.until }

// reviewTrial judges the donor if its time is up. It is called only while the fetcher has room for more.
func (f *Fetcher) reviewTrial(v *View) {
	t := &f.trial
	if f.donor == nil || t.donor == f.donor && t.next != nil {
		return
	}
	lasts := max(trialLasts, trialRoundTrips*f.donor.Path.RoundTrip())
	if paused := v.Now-t.since > 2*lasts; paused || t.donor != f.donor { // This replica's own pause is no fault of the donor.
		*t = trial{donor: f.donor, since: v.Now}
	}
	if !f.host.Due(t.since + lasts) {
		return
	}
	if s := &f.stream; s.open && s.nextPiece == 0 {
		f.send(proto.CloneOf(s.request)) // It may have been lost, while another peer's bytes hide the silence. A donor ignores a repeat.
	}
	var next *Peer
	switch y := f.scoreTrial(v); {
	case y.failed:
		next = f.nextDonor(v)
	case f.Copying() && !f.copy.tied() && y.bytesASecond < 0.9*float64(f.limits.CopyBytesASecond):
		next = f.fasterDonor(v, 1.25*y.bytesASecond) // a change costs a few round trips
	}
	if next == nil || next == f.donor {
		*t = trial{donor: f.donor, since: v.Now}
		return
	}
	t.next = next
	t.decidedAt = v.Now
	t.flowing = false // What came at once was the tail of a fast stream, and no sign of a queue.
}

// scoreTrial records what the donor has given in the trial so far.
func (f *Fetcher) scoreTrial(v *View) yield {
	took := v.Now - f.trial.since
	rate := float64(f.trial.bytes) / took.Seconds()
	if rate == 0 || rate < f.bestRate(f.donor)/poorPart {
		f.fail(v, f.donor, "it gave too little", took)
	} else {
		f.donor.yield = yield{at: v.Now, until: v.Now + trialStands*took}
		f.forgive(v)
	}
	f.donor.yield.bytesASecond = rate
	return f.donor.yield
}

// bestRate is the idle pace, or less if the window cannot carry that over p's distance.
func (f *Fetcher) bestRate(p *Peer) float64 {
	return min(float64(f.limits.CopyBytesASecond), float64(f.limits.FetchBytes)/p.Path.Distance().Seconds())
}

// followTrial leaves the donor if a trial has decided so. It waits for what is on its way, and for the end of the small state, which
// another donor would begin again. The wait doubles each time that it loses the small state, or that every peer has failed, so both end at last.
func (f *Fetcher) followTrial(v *View) {
	t := &f.trial
	if t.next == nil || t.donor != f.donor || f.copy.jobs > 0 {
		return
	}
	wasteful := f.stream.outstanding() > 0 || f.copy.tied()
	drain := max(leastDrain, f.drain, f.grace.lasts)
	if t.flowing {
		drain = max(drain, maxSilence)
	}
	if wasteful && !f.host.Due(t.decidedAt+drain) {
		return
	}
	if f.donor.yield.failed && !f.scoreTrial(v).failed || wasteful && !f.donor.yield.failed {
		f.trial = trial{} // It has done well enough after all.
		return
	}
	if wasteful {
		f.copy.course.abandoned++
	}
	allFailed := t.next.yield.failed && !t.next.Report.Leading // The leader's failure may be old, so its next trial comes first.
	if wasteful && (allFailed || f.copy.tied()) && (t.flowing || t.donorHeard) {
		f.drain = 2 * drain
	}
	if wasteful && !t.donorHeard && !f.donor.Report.Leading && v.Leader != nil {
		f.passOverFollowers(v)
		t.next = v.Leader
	}
	f.closeStream(v.Now)
	f.donor = t.next
	f.trial = trial{}
}

// passOverFollowers is for when an abandoned stream hides a donor's silence. Each further follower could then cost a whole wait.
func (f *Fetcher) passOverFollowers(v *View) {
	for _, p := range v.Peers {
		if !p.Report.Leading && (!p.yield.failed || !p.yield.stands(v.Now)) {
			f.fail(v, p, "another's bytes would hide its silence", 0)
		}
	}
}

// pass ends a trial whose donor has given all that the fetcher can use for now.
func (f *Fetcher) pass(v *View) {
	if f.trial.donor != nil {
		f.trial.donor.yield.failed = false
		f.forgive(v)
	}
	f.trial = trial{}
}

// fail records that p has taken some time to give nothing of use.
func (f *Fetcher) fail(v *View, p *Peer, why string, wasted time.Duration) {
	if !p.yield.failed {
		f.log.Info("a donor is passed over", "donor", p.Name, "fault", why)
	}
	if p.Report.Leading || wasted < trialLasts { // One lost message must not put the last resort out of reach for minutes.
		wasted = trialLasts
	}
	p.yield = yield{failed: true, leading: p.Report.Leading, at: v.Now, until: v.Now + trialStands*wasted}
}

// moveOn fails the donor without waiting for the end of its trial, and chooses another.
func (f *Fetcher) moveOn(v *View, why string) {
	f.fail(v, f.donor, why, min(v.Now-f.stream.heardAt, maxSilence))
	f.donor = f.nextDonor(v)
	f.trial = trial{}
}

// forgive makes the peers whose failures are old suitable again. Amid the small state, to go back to one would lose that.
func (f *Fetcher) forgive(v *View) {
	for _, p := range v.Peers {
		if !p.yield.stands(v.Now) && !f.copy.tied() {
			p.yield.failed = false
		}
	}
}
