package disklimit

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/group"
)

const (
	// absenceLasts is how long puts wait for a voter with room, before the quorum makes do with one that has none.
	// It is as long as a silent leader is waited for.
	absenceLasts = group.LeaderTimeout
	// hangLasts is how long a sync takes before its disk counts as hung. Until then puts are slow, but are served.
	// With absenceLasts it leaves renewals time to be logged within a call's default timeout of 7 s.
	hangLasts = 3 * time.Second
	// resignAfter is how long a leader lets a copy block the quorum. A voter that has its record resumes sooner,
	// after two leader timeouts (package rejoin).
	resignAfter = 3 * group.LeaderTimeout

	// roomLasts is how long the room that is left would last at the rate that it allows. That rate falls with
	// the room, which so never runs out. It is meant to be time enough for an operator to answer an alert.
	roomLasts = 30 * time.Minute
	// burstLasts is how much of a ration a burst may take at once: a fifteenth of the room.
	burstLasts = 2 * time.Minute
	// stayAway is how long a sender should wait after a refusal.
	stayAway = time.Second
	// loneCommandBytes is the log that a command takes beyond its body and credential, if it has an entry to itself.
	// That is twice memlog.EntryOverhead: once for the entry, and once for its record.
	loneCommandBytes = 256
	// leastRationedRoom is a frontend's share of a disk that has no room. The log still has the rest of its segments.
	// It allows a burst of some sixty small deletes.
	leastRationedRoom = 256 << 10
)
