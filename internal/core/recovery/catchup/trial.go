package catchup

import "time"

// This file judges a donor by what it gives. There is one rule: a donor makes progress, or the fetcher moves on.
//
// The donor is always on trial, and trials follow one another by the clock, whether or not anything arrives. A donor fails if it
// gives next to nothing in one, for any reason. A lost race, a refusal and rejected data only end it early. A failure is
// forgiven when it is old and the catch-up is going well, so a round of useless followers always ends at the leader.
//
// A donor that is to be left gets no more credit, and the next is asked once all that was granted has come. So a change
// wastes nothing, even if every donor fails because the narrow link is this replica's own. If the rest is slow to come, see race.go.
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
	// longStall is longer than a sound machine is held up. A donor whose read of its log takes so long gives up on that,
	// and one that has begun the small state is borne with for so long, since another would have to begin it again.
	longStall = 2 * time.Second
)

// A trial counts what the donor has given since some time.
type trial struct {
	donor *Peer // nil while the fetcher is not waiting for any
	since time.Duration
	bytes int
	next  *Peer // the donor to go on with, once nothing is on its way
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

// leaving reports whether the donor should be asked for no more.
func (f *Fetcher) leaving(v *View) bool {
	if f.donor == nil || (f.trial.next == nil && !f.worthLeaving(v)) {
		f.contentAt = v.Now
		return false
	}
	return !f.copy.tied() || f.host.Due(f.contentAt+max(longStall, f.tiedTimeout))
}

// leave goes on to the next donor, now that this one has nothing on its way.
func (f *Fetcher) leave(v *View) {
	next := f.trial.next
	switch {
	case next == nil:
		next = f.nextDonor(v)
	case f.donor.yield.failed && !f.scoreTrial(v).failed: // It has done well enough after all.
		next = f.donor
	}
	f.trial = trial{}
	if next != f.donor {
		f.stream.open = false
		f.changeDonor(v, next, v.Now-f.contentAt)
	}
	f.contentAt = v.Now
}

// changeDonor is told for how long the last one was borne with.
func (f *Fetcher) changeDonor(v *View, next *Peer, waited time.Duration) {
	if f.copy.tied() {
		f.tiedTimeout = 2 * max(f.tiedTimeout, min(waited, longStall))
	}
	if f.donor = next; next != nil && next.Near {
		f.nearerAt = v.Now + trialStands*trialLasts
	}
	f.contentAt = v.Now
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
	f.fail(v, f.donor, why, min(v.Now-f.stream.pieceAt, maxSilence))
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

// forgiveIfMended forgets the trials that were held while this replica was slow, since they show nothing about the donors.
func (f *Fetcher) forgiveIfMended(v *View) {
	if f.wasFaulty && !v.Faulty {
		for _, p := range v.Peers {
			p.yield.until = v.Now
		}
		f.forgive(v)
	}
	f.wasFaulty = v.Faulty
}
