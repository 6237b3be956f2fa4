package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/checkpointer"
)

// This file keeps the state within what the disks can hold. Only a base frees a disk, and it has to fit
// beside the last one, so a state that has outgrown half of a disk could never be shrunk again. Each replica
// says what its own disk holds. The leader goes by a quorum's, and puts what it decides in its entries.

const (
	// absenceLasts is how long puts wait for a voter with room, before the quorum makes do with one that has none.
	absenceLasts = time.Second
	// hangLasts is how long a sync takes before its disk counts as hung. Until then puts are slow, but are served.
	hangLasts = 3 * time.Second

	warnOfDisksEvery = time.Minute
)

// A diskLimit is what the leader has decided.
type diskLimit struct {
	noGrowth, noPuts bool
	historyBytes     int64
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
	count(r.checkpoints.DiskHolds(), r.checkpoints.NoRoomForBase(), true)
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
	ceiling := r.limits.historyCeiling(r.summary.Footprint)
	if most == 0 {
		return diskLimit{historyBytes: ceiling}
	}
	state := r.summary.ExportBytes
	history := min(max(state/64, int64(r.limits.BatchBytes)), r.limits.HistoryBytes) // the least
	if short && withRoom < r.quorum {
		return diskLimit{noGrowth: true, noPuts: true, historyBytes: history}
	}
	// The history's limit lags by a tick, so it has only half of what is left.
	limit := diskLimit{noGrowth: r.baseBytes() >= most, historyBytes: min(max((most-state)/2, history), ceiling)}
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
	count(r.diskDelay(), r.checkpoints.NoRoomForBase(), r.unfit())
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
	if limit == all || limit == (diskLimit{historyBytes: r.limits.historyCeiling(r.summary.Footprint)}) {
		o.fewerDisksSince = 0
		return limit
	}
	o.fewerDisksSince = cmp.Or(o.fewerDisksSince, r.now)
	switch lasted := r.now - o.fewerDisksSince; {
	case lasted < absenceLasts:
		return all
	case lasted < checkpointer.ShortageLasts:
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
	return limit < r.limits.historyCeiling(r.summary.Footprint) && min(r.summary.HistoryBytes, r.summary.HistoryLimit) > limit+limit/8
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
	return r.checkpoints.StuckForRoom() && r.othersHaveItAll()
}
