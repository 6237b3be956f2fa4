package handover

import "time"

const (
	// attemptLasts bounds what a failed move of the leader costs, beyond the network's own delay.
	// It is time for a healthy transferee to take the last entries and for two syncs.
	attemptLasts = 60 * time.Millisecond
	// inviteEvery is how often the invitation is repeated, since the transferee ignores it until it has the whole log.
	// It is about one sync, and so adds little to the pause.
	inviteEvery = 2 * time.Millisecond

	// LeavingLasts is how long a replica keeps clients away after the leader last said that it is about to be removed.
	// The removal may never come. It spans a handover and the election that follows.
	LeavingLasts = 500 * time.Millisecond
)
