// Package disklimit keeps the state within what the disks can hold. Only a base, which is a checkpoint of the whole
// state, frees a disk. It has to fit beside the last one, so a state that has outgrown half of a disk could never be
// shrunk again. Each replica reports what its own disk holds. The leader goes by a quorum's, and puts what it decides in its entries.
//
// Invariants:
//   - A minority's disks limit nothing while the other voters work.
//   - The history gives way to the log, by the log's usual rate.
//   - Less history and fewer results are kept first, then growth is refused, and last every put. Deletes and renewals never are.
//
// For example, three of five disks hold a base of 4 GB. As the state nears that size the leader's ticks lower the limit on
// the history. At 3.84 GB its entries begin to refuse growth, and they allow it again once enough has been deleted.
package disklimit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

// A voter is what a voter last said of its disk.
type voter struct {
	Holds         int64 // the largest base, or zero if the state is far from it
	NoRoomForBase bool
	LogRoom       int64 // from soon after no base fits, which is before NoRoomForBase; otherwise zero
	SyncDelay     time.Duration
	CannotLead    bool
	Present       bool
	Acknowledges  bool // it can help to commit an entry
}

// disks is what the leader knows of the voters' disks at one moment.
type disks struct {
	Voters     []voter // itself too
	Quorum     int
	StateBytes int64 // in a base, without the history
	KeptBytes  int64 // the results for retries, among those
	LogNeeds   int64 // the room that the log takes during a base and a fault, at its usual rate
	// The history's limit lies between these.
	LeastHistory, MostHistory int64
}

// A decision is what the leader has decided.
type decision struct {
	NoGrowth     bool
	NoPuts       bool // none is logged in full; see putsMayWait
	HistoryBytes int64
	KeptBytes    int64 // of results for retries, or zero for the usual limit
}

// A limiter serves one leader for one term. The zero value is ready.
type limiter struct {
	limit        decision
	tighterSince time.Duration // for want of a voter, or zero
}

// decide is patient when a small disk matters only because another voter is out.
// Puts are refused soon, since renewals may be waiting for that disk. History cannot be had back, so it goes last.
func (l *limiter) decide(d disks, now time.Duration) {
	limit, withEveryone := l.allowed(d, false), l.allowed(d, true)
	l.limit = limit
	if limit == withEveryone || limit == (decision{HistoryBytes: d.MostHistory}) {
		l.tighterSince = 0
		return
	}
	l.tighterSince = cmp.Or(l.tighterSince, now)
	switch lasted := now - l.tighterSince; {
	case lasted < absenceLasts:
		l.limit = withEveryone
	case lasted < checkpointer.ShortageLasts:
		l.limit.HistoryBytes, l.limit.KeptBytes = withEveryone.HistoryBytes, withEveryone.KeptBytes
	}
}

// allowed takes everyone as survey does.
func (l *limiter) allowed(d disks, everyone bool) decision {
	s := d.survey(everyone)
	limit := d.allowedBy(s)
	if s.holds > 0 && l.commitsAwaitShortDisk(d, everyone) {
		// The history stays, since a disk that seems hung may only be very slow, and a new shortage may pass.
		limit.NoGrowth = limit.NoGrowth || s.anyShort
		limit.NoPuts = true
	}
	return limit
}

// commitsAwaitShortDisk reports whether, with the hung disks left out, a quorum needs a voter that takes no
// entries for want of room. Such a voter takes them once puts are refused, and would stop again if they were not.
func (l *limiter) commitsAwaitShortDisk(d disks, everyone bool) bool {
	logging, holdingBack := 0, 0
	for _, v := range d.Voters {
		switch {
		case !everyone && (!v.Present || !v.Acknowledges):
		case (v.NoRoomForBase || v.LogRoom > 0) && (v.CannotLead || l.limit.NoPuts):
			holdingBack++ // whatever its delay, which may be that of a sync long ago
		case everyone || v.SyncDelay < hangLasts:
			logging++
		}
	}
	return logging < d.Quorum && logging+holdingBack >= d.Quorum
}

// putsMayWait reports whether every shortage is so new that it may pass. Under NoPuts, puts then wait, or are to be tried again.
func (d disks) putsMayWait() bool { return !d.survey(false).anyShort }

// baseBytes is what the state counts for against the disks, with a margin.
func (d disks) baseBytes() int64 { return d.StateBytes + d.StateBytes/24 }

// quorumHolds returns the largest base that a quorum's disks hold, or zero if no quorum is present.
func (d disks) quorumHolds() int64 { return d.survey(false).holds }

type survey struct {
	holds    int64 // as quorumHolds
	withRoom int   // how many voters have room for a base now
	anyShort bool
}

// survey with everyone counts a voter that is absent, or cannot acknowledge, as it last reported.
func (d disks) survey(everyone bool) (s survey) {
	holds := make([]int64, 0, 8)
	for _, v := range d.Voters {
		if !v.Present && !everyone {
			continue
		}
		holds = append(holds, cmp.Or(v.Holds, math.MaxInt64))
		if v.NoRoomForBase {
			s.anyShort = true
		} else if everyone || v.Acknowledges {
			s.withRoom++
		}
	}
	if len(holds) >= d.Quorum {
		slices.Sort(holds)
		s.holds = holds[len(holds)-d.Quorum]
	}
	return s
}

func (d disks) allowedBy(s survey) decision {
	if s.holds == 0 {
		return decision{HistoryBytes: d.MostHistory}
	}
	left := s.holds - d.StateBytes + d.KeptBytes
	if s.anyShort && s.withRoom < d.Quorum {
		return decision{NoGrowth: true, NoPuts: true, HistoryBytes: d.LeastHistory, KeptBytes: d.keptLimit(min(left, d.logRoom()))}
	}
	history := min(max(d.historyWithin(s.holds-d.StateBytes), d.LeastHistory), d.MostHistory)
	return decision{NoGrowth: d.baseBytes() >= s.holds, HistoryBytes: history, KeptBytes: d.keptLimit(left)}
}

// historyWithin divides what a base could hold beyond the state between the history and the log. There are two bases on a disk,
// so each byte of history that is given up is two for the log, which then has twice what it needs: bases take up half of the time.
// The history's limit lags by a tick, so it never has over half. It keeps an eighth, so that a watch can resume after a failover.
func (d disks) historyWithin(spare int64) int64 { return min(max(spare-d.LogNeeds, spare/8), spare/2) }

// keptLimit gives results a quarter of the room that is left, which the newest may pass by half. They cannot be refused as growth is.
func (d disks) keptLimit(left int64) int64 {
	if kept := max(left/4, d.LeastHistory/2, 1); kept < session.MaxKeptBytes {
		return kept
	}
	return 0
}
