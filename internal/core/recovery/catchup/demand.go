package catchup

import (
	"slices"
	"time"
)

// This file states what a donor's catch-ups need. A piece passes the budget for background work, the disk's owner and the link's
// owner, and the slowest sets the pace. So all three are given one demand as their floor. It is the least rate at which every
// receiver gains, and is no limit: each owner also gives a catch-up all that it has spare.
//
// For example, the log grows by 30 MB a second and a receiver lacks 360 MB. The demand is 45 + 6 MB a second. If the receiver
// is held back all the same, it comes to lack more, and the demand rises.

const (
	// outrun is how much faster than the writes a catch-up must go. What a receiver missed is then made up in twice that time at most.
	outrun = 1.5
	// On top of that, the demand would send what is left in drainsIn. For a state of 2 GB, that takes a quarter of a cloud's least disk or link.
	drainsIn = time.Minute
)

// growth is the bytes a second that the log and the history have gained, over about the last longStall.
type growth struct {
	log, history float64
	at           time.Duration
}

func (g growth) asOf(now time.Duration) growth {
	decay := 1 + float64(now-g.at)/float64(longStall)
	return growth{g.log / decay, g.history / decay, now}
}

// amplified reports whether the log is much the cheaper way to send the writes. A copy then ends at a fixed point. Otherwise it
// follows the writes to its end, which costs as much as their log would, and needs no peer to keep that.
func (g growth) amplified() bool { return g.history > outrun*g.log }

// of returns the bytes a second that the writes add to what a stream has to send.
func (g growth) of(s *outStream) float64 {
	if s.state && !s.fixed {
		return max(g.log, g.history)
	}
	return g.log
}

// Wrote is told what some entries have added to the log, and to the history.
func (d *Donor) Wrote(logBytes, historyBytes int, now time.Duration) {
	d.growth = d.growth.asOf(now)
	d.growth.log += float64(logBytes) / longStall.Seconds()
	d.growth.history += float64(historyBytes) / longStall.Seconds()
}

// noteSending has a stream count towards the demand, until it ends, is level, or has long been given no credit.
func (d *Donor) noteSending(s *outStream, goesOn bool) {
	s.sentAt = d.spare.now
	d.sending = slices.DeleteFunc(d.sending, func(other *outStream) bool { return other.to == s.to })
	if goesOn {
		d.sending = append(d.sending, s)
	}
}

// Demand returns the bytes a second that the catch-ups under way need, or zero if there is none.
func (d *Donor) Demand(now time.Duration) (bytesASecond float64) {
	d.sending = slices.DeleteFunc(d.sending, func(s *outStream) bool { return now-s.sentAt >= longStall })
	g := d.growth.asOf(now)
	for _, s := range d.sending {
		left := d.source.LogBytesAfter(s.after)
		if s.state {
			left = max(d.source.StateBytes()-s.spent, 0)
		}
		bytesASecond += outrun*g.of(s) + float64(left)/drainsIn.Seconds()
	}
	return bytesASecond
}
