package replica

import "time"

// A tally counts one second's traffic, for the debug log.
type tally struct {
	since   time.Duration
	applied int
}

func (r *Replica) stepTally() {
	if t := &r.tally; r.now-t.since >= time.Second {
		calls := r.frontend.TakeTally()
		gaps := r.restorer.TakeTally()
		r.log.Debug("traffic", "received", calls.Received, "refused", calls.Refused, "twins", calls.Duplicates, "resent", calls.Resent,
			"timed_out", calls.TimedOut, "applied", t.applied, "gaps_filled", gaps.Filled, "gaps_missed", gaps.Missed,
			"door_bytes", r.frontend.HeldBytes(), "backlog_bytes", r.walQueue.BacklogBytes(),
			"unapplied_bytes", r.memLog.BytesAfter(r.applied()), "loop_delay", r.monitor.LoopDelay(r.now),
			"overloaded", r.frontend.Overloaded(r.now), "window_bytes", r.frontend.Window())
		*t = tally{since: r.now}
	}
}
