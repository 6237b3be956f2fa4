package replica

import "time"

// A pacer meters a background copy, a checkpoint or a catch-up, so that clients do not feel
// it. The copy earns credit with time, and with each byte of writes that it must outrun.
type pacer struct {
	credit   int // in bytes; negative after a large piece
	earnedAt time.Duration
}

// noteWrites pays the copies half again as much as was applied, so that they always gain.
func (r *Replica) noteWrites(bytes int) {
	r.checkpoints.pacer.earn(bytes+bytes/2, r.limits.BatchBytes)
	r.donor.pacer.earn(bytes+bytes/2, r.limits.BatchBytes)
	r.maintenance.pacer.earn(bytes+bytes/2, r.limits.BatchBytes)
}

func (p *pacer) earn(bytes, most int) { p.credit = min(p.credit+bytes, most) }

// mayCopy reports whether the next piece may go. The credit that time earns falls as this
// replica's loop, and so its clients, are kept waiting. A donor's also falls as its own probes
// come back late, which is how a full network link shows.
func (r *Replica) mayCopy(p *pacer) bool {
	const tolerableDelay = 4 * time.Millisecond
	rate := float64(r.limits.CopyBytesASecond)
	delay := r.loopDelay()
	if p == &r.donor.pacer {
		delay = max(delay, r.health.UsualReply(r.now))
	}
	if delay > tolerableDelay {
		rate *= max(0.25, float64(tolerableDelay)/float64(delay))
	}
	p.earn(int(rate*min(r.now-p.earnedAt, time.Second).Seconds()), r.limits.BatchBytes)
	p.earnedAt = r.now
	if p.credit <= 0 {
		r.due(r.now + time.Millisecond + time.Duration(float64(-p.credit)/rate*float64(time.Second)))
	}
	return p.credit > 0
}
