package direct

const (
	// maxPolls bounds the polls that are open. Further reads ask the leader. At the default of
	// one round in 400 µs, it is enough for a round trip of 400 ms.
	maxPolls = 1024
	// pollTimeout, in round trips to the leader, is longer than a read through the leader takes, which is two.
	pollTimeout = 3
)
