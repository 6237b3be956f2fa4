package group

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/slowness/netpath"
)

// A report with another incarnation usually means a restart. But it may be late, or come from a duplicate: a second
// process under the member's name, which can send although nothing reaches it. So a process that has been
// replaced is believed again only once it answers a probe that was sent since.

// A formerProcess is a peer's process that another has replaced.
type formerProcess struct {
	incarnation uint64
	replacedAt  time.Duration
	// The latest unbroken series of its reports since then.
	heardSince, heardAt time.Duration
}

func (f *formerProcess) hear(now time.Duration) {
	if now-f.heardAt >= duplicateAfter {
		f.heardSince = now
	}
	f.heardAt = now
}

// Restarted is told that a report has come from a new process, which becomes p's present one.
func (p *Peer) Restarted(incarnation uint64, now time.Duration) {
	if p.Incarnation != 0 {
		kept := p.former[max(0, len(p.former)+1-MaxFormerProcesses):]
		p.former = append(kept, formerProcess{p.Incarnation, now, LongAgo, LongAgo})
	}
	p.Incarnation, p.Path = incarnation, netpath.Estimate{}
}

// HeardFormer notes a report, and reports whether it is from a process that has been replaced.
func (p *Peer) HeardFormer(incarnation uint64, now time.Duration) bool {
	i := slices.IndexFunc(p.former, func(f formerProcess) bool { return f.incarnation == incarnation })
	if i < 0 {
		return false
	}
	p.former[i].hear(now)
	return true
}

// HeardSuperseded notes a report that was dropped because a later process of p's has been admitted.
func (p *Peer) HeardSuperseded(now time.Duration) { p.superseded.hear(now) }

// Echoed is told that a process has answered the probe that was sent at sentAt.
func (p *Peer) Echoed(incarnation uint64, sentAt time.Duration) {
	p.former = slices.DeleteFunc(p.former, func(f formerProcess) bool { return f.incarnation == incarnation && sentAt >= f.replacedAt })
}

// HasDuplicateProcess reports whether a second process keeps claiming to be p.
func (p *Peer) HasDuplicateProcess(now time.Duration) bool {
	lasts := func(f formerProcess) bool {
		return f.heardAt-f.heardSince >= duplicateAfter && now-f.heardAt < duplicateAfter
	}
	return lasts(p.superseded) || slices.ContainsFunc(p.former, lasts)
}
