package members

import "time"

const (
	// maxStandingLearners is etcd's default limit. Standbys, and those on their way to a vote, do not count.
	maxStandingLearners = 1
	// MaxStandbys lets a cluster of five outlast two slow voters, twice over.
	MaxStandbys = 4
	// MaxMembers lets the largest cluster, of seven, replace two at once, beside its standbys.
	MaxMembers = 9 + MaxStandbys
	// FewVoters is the most voters that could be a minority of a cluster which has grown to five.
	// Such voters may have gone on by themselves from old disks, and so take extra care in an election.
	FewVoters = 2
	// TelltaleGrowth is how many more voters it takes for a quorum of the former ones to be a minority.
	// Flags that name so many members beyond a disk's are evidence against that disk.
	TelltaleGrowth = 2
	// MaxMemberBytes bounds one member's name and URLs, and so the roster.
	MaxMemberBytes = 4 << 10
	// maxRemoved is how many former members are remembered. An earlier one that returns is
	// never heard either, but cannot be told why.
	maxRemoved = 256

	// DefaultSwapDelay outlasts a restart of a process, and most reboots of a virtual machine.
	DefaultSwapDelay = 30 * time.Second
	// An operator may choose any delay from the time that a verdict takes, to one that is as good as a pause.
	minSwapDelay, maxSwapDelay = time.Second, 24 * time.Hour

	// SwapBudget is how many swaps may begin unasked within an hour. That uses every standby once. If more voters seem slow,
	// the cause is more likely something that they share.
	SwapBudget = MaxStandbys
	// swapsKept is how many the roster remembers, for operators to read.
	swapsKept = 2 * SwapBudget
)
