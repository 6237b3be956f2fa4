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

// noteWrites pays the copies half again as much as one step added to the log or to the records, so
// that they always gain. They keep all of that, even if it is more than they could otherwise save.
func (r *Replica) noteWrites(bytes int) {
	pay := bytes + bytes/2
	r.checkpoints.pacer.earn(pay, max(pay, r.limits.BatchBytes))
	r.donor.pacer.earn(pay, max(pay, donorSaves*r.limits.BatchBytes))
	r.maintenance.pacer.earn(pay, max(pay, r.limits.BatchBytes))
}

// earn adds to the credit, until that has reached most.
func (p *pacer) earn(bytes, most int) { p.credit = max(p.credit, min(p.credit+bytes, most)) }

// mayCopy reports whether the next piece of a checkpoint or a backup may go. It yields as this
// replica's loop, and so its clients, are kept waiting.
func (r *Replica) mayCopy(p *pacer) bool { return r.pace(p, r.loopDelay(), r.limits.BatchBytes) }

// mayDonate is the same for a catch-up, but goes by how late this replica's probes are now, which
// shows a full link as well as a busy loop. The loop's own figure is the worst of a second, by
// which a shared machine is always busy, and a quorum may be waiting for this copy.
func (r *Replica) mayDonate() bool {
	return r.pace(&r.donor.pacer, r.health.UsualQueueing(r.now), donorSaves*r.limits.BatchBytes)
}

// pace pays p for the time that has passed, less as delay grows, and reports whether it is in credit.
func (r *Replica) pace(p *pacer, delay time.Duration, most int) bool {
	const tolerableDelay = 4 * time.Millisecond
	rate := float64(r.limits.CopyBytesASecond)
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
