package version

import "fmt"

// A cluster version says which messages, formats and rules a cluster uses. It rises at one entry of the log, and never
// falls. A program behaves as the cluster's version says, whichever newer ones it knows. CONTRIBUTING.md says how to add one.
const (
	// First is also the version of whatever names none.
	First = 1
	// LeaseHolders makes each new lease record its holder.
	LeaseHolders = 2
	// Third mends several rules, which journal/rolling-upgrades.md lists.
	Third = 3
	// Fourth brings standbys, quotas and sealed tokens. CHANGELOG.md lists its rules under 0.6.0.
	Fourth = 4
	// Fifth is not released yet, so it may still gain rules. docs/upgrades.md lists them.
	Fifth = 5

	// Oldest is the oldest at which this program can serve beside an older one. It replays the logs of any version,
	// and a cluster that was stopped at an earlier version moves to this one as soon as it has a leader.
	Oldest = Fourth
)

// The formats of the state that the cluster versions write. Each has its own, even if only the number differs:
// an older program refuses a format that it does not know, but would take a checkpoint of a newer cluster version for damaged.
const (
	FirstState   = 10 // the first that has jumps, stamps of renewals, withdrawable keys and sealed histories
	HoldersState = 11
	ThirdState   = 12
	FourthState  = 13
	FifthState   = 14
)

// StateOf returns the format of the state that a cluster version writes.
func StateOf(cluster uint32) uint8 {
	switch {
	case cluster >= Fifth:
		return FifthState
	case cluster >= Fourth:
		return FourthState
	case cluster >= Third:
		return ThirdState
	case cluster >= LeaseHolders:
		return HoldersState
	}
	return FirstState
}

// A Range is the cluster versions that a program can run.
type Range struct{ Oldest, Newest uint32 }

// Own is this program's range.
func Own() Range { return Range{Oldest, Newest} }

// Meets reports whether two programs could be in one cluster.
func (r Range) Meets(other Range) bool {
	return max(r.Oldest, other.Oldest) <= min(r.Newest, other.Newest)
}

func (r Range) String() string {
	switch r.Newest {
	case 0:
		return "no cluster version"
	case r.Oldest:
		return fmt.Sprint("cluster version ", r.Newest)
	}
	return fmt.Sprintf("cluster versions %d to %d", r.Oldest, r.Newest)
}

// An OutdatedError says that a cluster has moved to a version which a program cannot run.
type OutdatedError struct{ Cluster, Newest uint32 }

func (e *OutdatedError) Error() string {
	return fmt.Sprintf("the cluster is at version %d, and this program runs none beyond %d: "+
		"start a newer one, on the same data folder", e.Cluster, e.Newest)
}

// CheckCluster returns an OutdatedError if a cluster's version is beyond a program's newest.
func CheckCluster(cluster, newest uint32) error {
	if cluster > newest {
		return &OutdatedError{Cluster: cluster, Newest: newest}
	}
	return nil
}

// A BehindError says that a cluster is still below Oldest, while a member runs an older program.
type BehindError struct{ Cluster uint32 }

func (e *BehindError) Error() string {
	return fmt.Sprintf("it runs an older program at cluster version %d, and an upgrade rolls only from version %d: "+
		"run `steadyhand upgrade finalize` while every member has the previous release, or stop every member before you start this program", e.Cluster, Oldest)
}

// FirstRules is the edition of the Rules that the first cluster version logs. Entries of an earlier edition replay without sealed
// histories, withdrawable keys, or rings of results that grow.
const FirstRules = 3
