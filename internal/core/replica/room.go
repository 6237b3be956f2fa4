package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// This file keeps the state within what the disks can hold. Only a base frees a disk, and it has to fit
// beside the last one, so a state that has outgrown half of a disk could never be shrunk again. Each replica
// says what its own disk holds. The leader goes by a quorum's, and puts what it decides in its entries.

const (
	// shortageLasts is how long a loss of room must last to be acted on. Until then calls wait, as for a disk that hangs.
	shortageLasts    = 15 * time.Second
	shortageMeasures = int(shortageLasts / measureEvery)
	// absenceLasts is how long puts wait for a voter with room, before the quorum makes do with one that has none.
	absenceLasts = time.Second
	// hangLasts is how long a sync takes before its disk counts as hung. Until then puts are slow, but are served.
	hangLasts = 3 * time.Second
	// leastCapacity is less than any disk has, unless something else has filled it.
	leastCapacity    = 1 << 20
	measureEvery     = 100 * time.Millisecond
	warnOfDisksEvery = time.Minute
)

// A diskMeasure is what a replica knows of its own disk. It counts measurements and not time, so that a pause proves nothing.
type diskMeasure struct {
	measuredAt time.Duration
	capacity   int64 // it rises at once, and falls to the highest of many measurements
	highest    int64
	lower      int // the measurements since it was last reached

	baseMayFit bool
	ranOut     bool // a file has failed for want of room, none has been written since, and room is still short
	tight      int  // the measurements since there was room for a base
}

// A diskLimit is what the leader has decided.
type diskLimit struct {
	noGrowth, noPuts bool
	historyBytes     int64
}

// minLogBytes is the least log between two checkpoints. It must be small beside the disk.
func (r *Replica) minLogBytes() int64 {
	return min(r.limits.MinLogBytes, max(r.checkpoints.disk.capacity/16, int64(r.limits.BatchBytes)))
}

// diskHolds returns the largest base of which this disk can hold two and a short log, or zero if the state is far from it.
func (r *Replica) diskHolds() int64 {
	capacity := r.checkpoints.disk.capacity
	// A window of entries may be taken after the log has become too long, and the state may grow by as much.
	holds := (capacity - r.minLogBytes() - min(2*int64(r.limits.WindowBytes), capacity/8)) / 2
	if holds/4 > r.summary.ExportBytes+r.limits.HistoryBytes+int64(r.limits.WindowBytes) {
		return 0
	}
	return max(holds, 1)
}

// startMeasuringDisk doubts a disk that is nearly full, as it would a fall.
func (r *Replica) startMeasuringDisk() {
	d := &r.checkpoints.disk
	d.capacity, d.measuredAt = r.cfg.Effects.DiskCapacity(), r.now
	if r.cfg.Effects.DiskRoom() < d.capacity/3 || d.capacity < leastCapacity {
		d.capacity = math.MaxInt64
	}
}

func (r *Replica) measureDisk() {
	c, d := &r.checkpoints, &r.checkpoints.disk
	needed := r.summary.Bytes
	if c.exporting || len(c.queued) > 0 {
		needed -= c.file.bytes
	}
	d.ranOut = d.ranOut && r.roomShort() // With ample room, puts need not wait for a long file to prove it.
	if d.baseMayFit = r.cfg.Effects.DiskRoom() >= needed; d.baseMayFit && !d.ranOut {
		d.tight = 0
	}
	if r.now/measureEvery == d.measuredAt/measureEvery {
		return
	}
	d.measuredAt, d.tight, d.lower = r.now, d.tight+1, d.lower+1
	if d.highest = max(d.highest, r.cfg.Effects.DiskCapacity()); d.highest >= d.capacity || d.lower > shortageMeasures {
		d.capacity, d.highest, d.lower = d.highest, 0, 0
	}
}

// noRoomForBase reports whether the state has outgrown the disk all the same, as when another program has taken its space.
func (r *Replica) noRoomForBase() bool { return r.checkpoints.disk.tight > shortageMeasures }

// awaitsRoom reports whether checkpoints should wait. Increments would use up the room for a delete while puts are still taken.
func (r *Replica) awaitsRoom() bool {
	return !r.checkpoints.disk.baseMayFit && !r.noRoomForBase() && r.cfg.Effects.DiskRoom() > 2*r.minLogBytes()
}

// surveyDisks returns the largest base that a quorum's disks hold, or zero if no quorum is heard; how many
// voters have room for a base now; and whether any has none.
// With everyone, a voter that is absent or cannot acknowledge counts as it last reported.
func (r *Replica) surveyDisks(everyone bool) (most int64, withRoom int, short bool) {
	var room [8]int64
	holds := room[:0]
	count := func(bytes int64, noRoom, acknowledges bool) {
		holds, short = append(holds, cmp.Or(bytes, math.MaxInt64)), short || noRoom
		if !noRoom && (everyone || acknowledges) {
			withRoom++
		}
	}
	count(r.diskHolds(), r.noRoomForBase(), true)
	for _, p := range r.peers {
		if p.attends(r.now) || everyone && !p.Learner {
			count(p.report.DiskHolds, p.report.NoRoomForBase, p.acknowledges())
		}
	}
	if len(holds) < r.quorum {
		return 0, withRoom, short
	}
	slices.Sort(holds)
	return holds[len(holds)-r.quorum], withRoom, short
}

// baseBytes is what the state counts for against the disks, with a margin.
func (r *Replica) baseBytes() int64 {
	state := r.summary.ExportBytes
	return state + state/24
}

// limitByDisks is what a quorum's disks allow. Less history is kept first, then growth is refused, and
// if the log is all that can still be written, its room is saved for deletes and renewals.
func (r *Replica) limitByDisks(everyone bool) diskLimit {
	most, withRoom, short := r.surveyDisks(everyone)
	if most == 0 {
		return diskLimit{historyBytes: r.limits.HistoryBytes}
	}
	state := r.summary.ExportBytes
	history := min(max(state/64, int64(r.limits.BatchBytes)), r.limits.HistoryBytes) // the least
	if short && withRoom < r.quorum {
		return diskLimit{noGrowth: true, noPuts: true, historyBytes: history}
	}
	// The history's limit lags by a tick, so it has only half of what is left.
	limit := diskLimit{noGrowth: r.baseBytes() >= most, historyBytes: min(max((most-state)/2, history), r.limits.HistoryBytes)}
	if short && !everyone && r.commitsAwaitShortDisk() {
		limit.noGrowth, limit.noPuts = true, true // The history stays, since a disk that seems hung may only be very slow.
	}
	return limit
}

// acknowledges reports whether p, by its last report, can help to commit an entry.
func (p *peer) acknowledges() bool {
	return p.report.Standing != wire.Standing_STANDING_UNCONFIRMED && !p.report.Importing
}

// commitsAwaitShortDisk reports whether, with the hung disks left out, a quorum needs a voter that takes no
// entries for want of room. Such a voter takes them once puts are refused, and would stop again if they were not.
func (r *Replica) commitsAwaitShortDisk() bool {
	logging, holdingBack := 0, 0
	count := func(delay time.Duration, noRoom, unfit bool) {
		switch {
		case noRoom && (unfit || r.leaderState.diskLimit.noPuts):
			holdingBack++ // whatever its delay, which may be that of a sync long ago
		case delay < hangLasts:
			logging++
		}
	}
	count(r.diskDelay(), r.noRoomForBase(), r.unfit())
	for _, p := range r.peers {
		if p.attends(r.now) && p.acknowledges() {
			count(time.Duration(p.report.DiskDelay), p.report.NoRoomForBase, p.report.Unfit)
		}
	}
	return logging < r.quorum && logging+holdingBack >= r.quorum
}

// decideDiskLimit is patient when a small disk matters only because another voter is out.
// Puts are refused soon, since renewals may be waiting for that disk. History cannot be had back, so it goes last.
func (r *Replica) decideDiskLimit() diskLimit {
	o := &r.leaderState
	limit, all := r.limitByDisks(false), r.limitByDisks(true)
	if limit == all || limit == (diskLimit{historyBytes: r.limits.HistoryBytes}) {
		o.fewerDisksSince = 0
		return limit
	}
	o.fewerDisksSince = cmp.Or(o.fewerDisksSince, r.now)
	switch lasted := r.now - o.fewerDisksSince; {
	case lasted < absenceLasts:
		return all
	case lasted < shortageLasts:
		limit.historyBytes = all.historyBytes
	}
	return limit
}

func (r *Replica) stepDiskLimit() {
	o := &r.leaderState
	limit := r.decideDiskLimit()
	if limit.noGrowth && !o.diskLimit.noGrowth && r.now >= o.warnOfDisksAt {
		o.warnOfDisksAt = r.now + warnOfDisksEvery
		r.log.Warn("a quorum's disks are too small for more data, so growth is refused: delete some, or give them room",
			"state_bytes", r.summary.ExportBytes)
	}
	r.gossip.urgent = r.gossip.urgent || limit.noPuts != o.diskLimit.noPuts
	o.diskLimit = limit
}

// historyCrowdsDisks reports whether a tick is needed soon, to lower the history's limit.
func (r *Replica) historyCrowdsDisks() bool {
	limit := r.leaderState.diskLimit.historyBytes
	return limit < r.limits.HistoryBytes && min(r.summary.HistoryBytes, r.summary.HistoryLimit) > limit+limit/8
}

// historyOverflows reports whether ticks are needed soon, since each trims a little of a history that is far over its limit.
func (r *Replica) historyOverflows() bool {
	limit := r.summary.HistoryLimit
	return r.summary.HistoryBytes-limit > limit/8
}

// putsRefused reports whether the leader is logging nothing that adds to the state.
func (r *Replica) putsRefused() bool {
	leader := r.reportedLeader()
	return r.leaderState.diskLimit.noPuts || leader != nil && leader.report.RefusingPuts
}

// othersHaveItAll reports whether a quorum works without this replica, and has committed more than it holds.
// Each of them then has on its disk every write that this one has.
func (r *Replica) othersHaveItAll() bool {
	confirmed, leader := 0, r.reportedLeader()
	for _, p := range r.peers {
		if p.attends(r.now) && p.report.Standing == wire.Standing_STANDING_CONFIRMED && !p.report.Importing {
			confirmed++
		}
	}
	return confirmed >= r.quorum && leader != nil && leader.report.Applied > r.memLog.last().Index
}

// stuckForRoom reports whether only a copy can help. This replica takes no entries until it has written a base
// that does not fit, so it would never hear of a delete.
func (r *Replica) stuckForRoom() bool {
	return r.noRoomForBase() && r.logCrowdsCheckpoint() && r.othersHaveItAll() && r.chainTakesTheRoom()
}

// chainTakesTheRoom is false for a disk with next to no room. Something else has filled that, which may pass.
func (r *Replica) chainTakesTheRoom() bool {
	room, needed := r.cfg.Effects.DiskRoom(), r.summary.Bytes
	return r.checkpoints.chainBytes > 0 && room > needed/4 && room > needed-r.checkpoints.chainBytes
}

// shouldDiscardChain reports whether a copy needs the room of this replica's own checkpoints, and may have it.
func (r *Replica) shouldDiscardChain() bool {
	return r.checkpoints.disk.ranOut && r.noRoomForBase() && r.chainTakesTheRoom() && r.othersHaveItAll()
}
