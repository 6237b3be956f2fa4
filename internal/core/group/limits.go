package group

import "time"

const (
	// HeartbeatInterval is the leader's, and the unit in which other packages allow for a round trip.
	// Twenty make a LeaderTimeout, so that a few lost ones depose nobody.
	HeartbeatInterval = 50 * time.Millisecond
	// LeaderTimeout is how long a follower believes in a silent leader, and a leader in a silent quorum.
	// It is etcd's default, and only the fallback: a verdict normally acts thirty times sooner.
	LeaderTimeout = time.Second

	// StalledAfter is how long the log, or one sync, may stand still before an operator is told.
	// It is the time within which the cluster promises to have recovered from a slow minority.
	StalledAfter = 5 * time.Second

	// LongAgo is earlier than any event, and far enough from overflow to subtract from.
	LongAgo = -1000 * time.Hour

	// MaxFormerProcesses bounds the memory for a peer that keeps restarting. A report from a process
	// that has been forgotten passes for one more restart, which is safe.
	MaxFormerProcesses = 8
	// A process is taken for a duplicate once it has gone on reporting for duplicateAfter, and until it is silent for as long.
	// That is longer than a report stays fresh, so reports that were merely late raise no alarm.
	duplicateAfter = 2 * time.Second
)
