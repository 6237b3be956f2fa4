package replica

import "time"

// A pacer meters a background copy, a checkpoint or a catch-up, so that clients do not feel
// it. The copy earns credit with time, and with each byte of writes that it must outrun.
type pacer struct {
	credit   int // in bytes; negative after a large piece
	earnedAt time.Duration
}

// donorSaves is how many pieces' credit a donor may save up. It earns by whole entries, of up to
// batchesAnEntry, and also while it waits for the next fetch.
const donorSaves = 2 * batchesAnEntry

// noteWrites pays the copies half again as much as was applied, so that they always gain.
func (r *Replica) noteWrites(bytes int) {
	r.checkpoints.pacer.earn(bytes+bytes/2, r.limits.BatchBytes)
	r.donor.pacer.earn(bytes+bytes/2, donorSaves*r.limits.BatchBytes)
	r.maintenance.pacer.earn(bytes+bytes/2, r.limits.BatchBytes)
}

func (p *pacer) earn(bytes, most int) { p.credit = min(p.credit+bytes, most) }

// mayCopy reports whether the next piece may go. The credit that time earns falls as this
// replica's loop, and so its clients, are kept waiting. A donor goes instead by how late its
// probes are now, which shows a full link as well as a busy loop. The loop's own figure is the worst
// of a second, by which a shared machine is always busy, and a quorum may be waiting for this copy.
func (r *Replica) mayCopy(p *pacer) bool {
	const tolerableDelay = 4 * time.Millisecond
	rate := float64(r.limits.CopyBytesASecond)
	delay, most := r.loopDelay(), r.limits.BatchBytes
	if p == &r.donor.pacer {
		delay, most = r.health.UsualQueueing(r.now), donorSaves*most
	}
	if delay > tolerableDelay {
		rate *= max(0.25, float64(tolerableDelay)/float64(delay))
	}
	p.earn(int(rate*min(r.now-p.earnedAt, time.Second).Seconds()), most)
	p.earnedAt = r.now
	if p.credit <= 0 {
		r.due(r.now + time.Millisecond + time.Duration(float64(-p.credit)/rate*float64(time.Second)))
	}
	return p.credit > 0
}
