package replica

import "time"

// A tally counts one second's traffic, for the debug log.
type tally struct {
	since                                      time.Duration
	received, refused, twins, resent, timedOut int
	applied                                    int
	filled, missed                             int // gaps in appends; those asked of the leader
}

func (r *Replica) stepTally() {
	if t := &r.tally; r.now-t.since >= time.Second {
		r.log.Debug("traffic", "received", t.received, "refused", t.refused, "twins", t.twins, "resent", t.resent,
			"timed_out", t.timedOut, "applied", t.applied, "gaps_filled", t.filled, "gaps_missed", t.missed,
			"door_bytes", r.frontend.heldBytes(), "backlog_bytes", r.walQueue.backlog,
			"unapplied_bytes", r.memLog.bytesAfter(r.applied()), "loop_delay", r.loopDelay(),
			"overloaded", r.frontend.admission.Overloaded(r.now), "window_bytes", r.frontend.admission.Window())
		*t = tally{since: r.now}
	}
}
