package replica

import (
	"slices"
	"time"
)

// A report with another boot number usually means a restart. But it may be late, or come from a twin: a
// second process under the member's name, which can send, though nothing reaches it. So a run that has been
// superseded is believed again only once it answers a probe that was sent since.

const (
	maxFormerRuns = 8
	// A run is taken for a twin once it has gone on reporting for twinAfter, and until it is silent for as long.
	twinAfter = 2 * time.Second
)

// A formerRun is one of a peer's that another has superseded.
type formerRun struct {
	incarnation  uint64
	supersededAt time.Duration
	// The latest spell of its reports since then.
	heardSince, heardAt time.Duration
}

// supersede is told that a report has come from a new run.
func (p *peer) supersede(now time.Duration) {
	if p.incarnation != 0 {
		p.former = append(p.former[max(0, len(p.former)+1-maxFormerRuns):], formerRun{p.incarnation, now, longAgo, longAgo})
	}
}

// hearsFormerRun notes a report, and reports whether it is from a run that has been superseded.
func (p *peer) hearsFormerRun(incarnation uint64, now time.Duration) bool {
	i := slices.IndexFunc(p.former, func(f formerRun) bool { return f.incarnation == incarnation })
	if i < 0 {
		return false
	}
	p.former[i].hear(now)
	return true
}

func (f *formerRun) hear(now time.Duration) {
	if now-f.heardAt >= twinAfter {
		f.heardSince = now
	}
	f.heardAt = now
}

// noteEcho is told that a run has answered the probe that was sent at some time.
func (p *peer) noteEcho(incarnation uint64, sentAt time.Duration) {
	p.former = slices.DeleteFunc(p.former, func(f formerRun) bool { return f.incarnation == incarnation && sentAt >= f.supersededAt })
}

func (p *peer) hasTwin(now time.Duration) bool {
	lasts := func(f formerRun) bool { return f.heardAt-f.heardSince >= twinAfter && now-f.heardAt < twinAfter }
	return lasts(p.ousted) || slices.ContainsFunc(p.former, lasts)
}
