package replica

import "time"

// A tally counts one second's traffic, for the debug log.
type tally struct {
	since          time.Duration
	applied        int
	filled, missed int // gaps in appends; those asked of the leader
}

func (r *Replica) stepTally() {
	if t := &r.tally; r.now-t.since >= time.Second {
		calls := r.frontend.TakeTally()
		r.log.Debug("traffic", "received", calls.Received, "refused", calls.Refused, "twins", calls.Duplicates, "resent", calls.Resent,
			"timed_out", calls.TimedOut, "applied", t.applied, "gaps_filled", t.filled, "gaps_missed", t.missed,
			"door_bytes", r.frontend.HeldBytes(), "backlog_bytes", r.walQueue.BacklogBytes(),
			"unapplied_bytes", r.memLog.bytesAfter(r.applied()), "loop_delay", r.loopDelay(),
			"overloaded", r.frontend.Overloaded(r.now), "window_bytes", r.frontend.Window())
		*t = tally{since: r.now}
	}
}
