// Package disklimit keeps the state within what the disks can hold. Only a base frees a disk, and it has to fit
// beside the last one, so a state that has outgrown half of a disk could never be shrunk again. Each replica
// says what its own disk holds. The leader goes by a quorum's, and puts what it decides in its entries.
//
// Invariants:
//   - A minority's disks limit nothing while the other voters work.
//   - Less history and fewer results are kept first, then growth is refused, and last every put. Deletes and renewals never are.
package disklimit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// absenceLasts is how long puts wait for a voter with room, before the quorum makes do with one that has none.
	absenceLasts = time.Second
	// hangLasts is how long a sync takes before its disk counts as hung. Until then puts are slow, but are served.
	hangLasts = 3 * time.Second
)

// A Voter is what one last said of its disk.
type Voter struct {
	Holds         int64 // the largest base, or zero if the state is far from it
	NoRoomForBase bool
	LogRoom       int64 // from soon after no base fits, which is before NoRoomForBase; an older program does not say
	SyncDelay     time.Duration
	Unfit         bool
	Present       bool
	Acknowledges  bool // it can help to commit an entry
}

// A View is what the leader knows at the time of a call.
type View struct {
	Voters     []Voter // itself too
	Quorum     int
	StateBytes int64 // in a base, without the history
	KeptBytes  int64 // the results for retries, among those
	// The history's limit lies between these.
	LeastHistory, MostHistory int64
}

// A Limit is what the leader has decided.
type Limit struct {
	NoGrowth     bool
	NoPuts       bool // none is logged in full; see PutsMayWait
	HistoryBytes int64
	KeptBytes    int64 // of results for retries, or zero for the usual limit
}

// A Limiter serves one leader for one term. The zero value is ready.
type Limiter struct {
	limit        Limit
	tighterSince time.Duration // for want of a voter, or zero
}

// Limit returns the latest decision.
func (l *Limiter) Limit() Limit { return l.limit }

// Decide is patient when a small disk matters only because another voter is out.
// Puts are refused soon, since renewals may be waiting for that disk. History cannot be had back, so it goes last.
func (l *Limiter) Decide(v View, now time.Duration) {
	limit, withEveryone := l.allowed(v, false), l.allowed(v, true)
	l.limit = limit
	if limit == withEveryone || limit == (Limit{HistoryBytes: v.MostHistory}) {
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
func (l *Limiter) allowed(v View, everyone bool) Limit {
	s := v.survey(everyone)
	limit := v.allowedBy(s)
	if s.holds > 0 && l.commitsAwaitShortDisk(v, everyone) {
		// The history stays, since a disk that seems hung may only be very slow, and a new shortage may pass.
		limit.NoGrowth = limit.NoGrowth || s.anyShort
		limit.NoPuts = true
	}
	return limit
}

// commitsAwaitShortDisk reports whether, with the hung disks left out, a quorum needs a voter that takes no
// entries for want of room. Such a voter takes them once puts are refused, and would stop again if they were not.
func (l *Limiter) commitsAwaitShortDisk(v View, everyone bool) bool {
	logging, holdingBack := 0, 0
	for _, voter := range v.Voters {
		switch {
		case !everyone && (!voter.Present || !voter.Acknowledges):
		case (voter.NoRoomForBase || voter.LogRoom > 0) && (voter.Unfit || l.limit.NoPuts):
			holdingBack++ // whatever its delay, which may be that of a sync long ago
		case everyone || voter.SyncDelay < hangLasts:
			logging++
		}
	}
	return logging < v.Quorum && logging+holdingBack >= v.Quorum
}

// PutsMayWait reports whether every shortage is so new that it may pass. Under NoPuts, puts then wait, or are to be tried again.
func (v View) PutsMayWait() bool { return !v.survey(false).anyShort }

// BaseBytes is what the state counts for against the disks, with a margin.
func (v View) BaseBytes() int64 { return v.StateBytes + v.StateBytes/24 }

// QuorumHolds returns the largest base that a quorum's disks hold, or zero if no quorum is present.
func (v View) QuorumHolds() int64 { return v.survey(false).holds }

type survey struct {
	holds    int64 // as QuorumHolds
	withRoom int   // how many voters have room for a base now
	anyShort bool
}

// survey with everyone counts a voter that is absent, or cannot acknowledge, as it last reported.
func (v View) survey(everyone bool) (s survey) {
	holds := make([]int64, 0, 8)
	for _, voter := range v.Voters {
		if !voter.Present && !everyone {
			continue
		}
		holds = append(holds, cmp.Or(voter.Holds, math.MaxInt64))
		if voter.NoRoomForBase {
			s.anyShort = true
		} else if everyone || voter.Acknowledges {
			s.withRoom++
		}
	}
	if len(holds) >= v.Quorum {
		slices.Sort(holds)
		s.holds = holds[len(holds)-v.Quorum]
	}
	return s
}

func (v View) allowedBy(s survey) Limit {
	if s.holds == 0 {
		return Limit{HistoryBytes: v.MostHistory}
	}
	left := s.holds - v.StateBytes + v.KeptBytes
	if s.anyShort && s.withRoom < v.Quorum {
		return Limit{NoGrowth: true, NoPuts: true, HistoryBytes: v.LeastHistory, KeptBytes: v.keptLimit(min(left, v.LogRoom()))}
	}
	// The history's limit lags by a tick, so it has only half of what is left.
	history := min(max((s.holds-v.StateBytes)/2, v.LeastHistory), v.MostHistory)
	return Limit{NoGrowth: v.BaseBytes() >= s.holds, HistoryBytes: history, KeptBytes: v.keptLimit(left)}
}

// keptLimit gives results a quarter of the room that is left, which the newest may pass by half. They cannot be refused as growth is.
func (v View) keptLimit(left int64) int64 {
	if kept := max(left/4, v.LeastHistory/2, 1); kept < store.MaxKeptResultBytes {
		return kept
	}
	return 0
}
