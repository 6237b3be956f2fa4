package lease

import "time"

// A TickID is a tick's place in the log. The zero value names none.
type TickID struct{ Term, Index uint64 }

func (id TickID) after(other TickID) bool {
	return id.Term > other.Term || id.Term == other.Term && id.Index > other.Index
}

// A datedTick was proposed no later than at.
type datedTick struct {
	id TickID
	at time.Duration
}

// An Origin is the moment from which a new leader counts time. Times are offsets on the replica's monotonic clock.
//
// It is never before the last applied tick was proposed, so no time counts twice. That tick's arrival is one such
// moment, but a stall may have held it up. So its proposer reports its age, which the report's own delay can only understate.
type Origin struct {
	applied  datedTick
	proposed datedTick // this replica's latest
	reported datedTick // the latest that another has told of
}

// Applied is told of each tick, and when it entered the log here. A state that came in another way has the zero TickID.
func (o *Origin) Applied(id TickID, cameAt time.Duration) { o.applied = datedTick{id, cameAt} }

// Proposed is told of this replica's own ticks.
func (o *Origin) Proposed(id TickID, now time.Duration) { o.proposed = datedTick{id, now} }

// Own returns this replica's latest tick and when it was proposed, and whether a successor may yet count from it.
func (o *Origin) Own() (id TickID, at time.Duration, current bool) {
	return o.proposed.id, o.proposed.at, o.proposed.id != TickID{} && !o.applied.id.after(o.proposed.id)
}

// Reported is told how old a tick is, by the word of its proposer.
func (o *Origin) Reported(id TickID, age, now time.Duration) {
	at := now - age
	closer := id == o.reported.id && at < o.reported.at
	if closer || id.after(o.reported.id) {
		o.reported = datedTick{id, at}
	}
}

// At returns the origin, and whether a report has put it before the tick's arrival.
func (o *Origin) At() (at time.Duration, heldUp bool) {
	// One leader proposes its ticks in order, so the date of a later one holds too.
	covered := o.reported.id.Term == o.applied.id.Term && o.reported.id.Index >= o.applied.id.Index
	if covered && o.applied.id != (TickID{}) && o.reported.at < o.applied.at {
		return o.reported.at, true
	}
	return o.applied.at, false
}
