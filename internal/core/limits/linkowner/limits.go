package linkowner

import "time"

const (
	// step is the time that one piece takes on the link. The quorum's messages find at most five steps of other bytes
	// ahead of them. The last class may hand down two before it must sleep, which lasts as long as a timer's 1 ms.
	step = 500 * time.Microsecond
	// mostBacklog is also the most delay that the detector excuses. It is twice the queue at which frontends halve their windows.
	mostBacklog = 100 * time.Millisecond

	// A packet carries up to packetBytes, and Ethernet, IP and TCP add headerBytes to it.
	packetBytes = 1448
	headerBytes = 66

	// LookEvery is how often a link that is in use should be looked at. A look costs a few system calls for each peer.
	LookEvery = 4 * time.Millisecond
	// FullWindow is how long the link must be busy without a break to be measured. Looks are 4 ms apart, so a measure
	// may be a fifth out. A longer window would be more exact, but the queue grows until the first one has ended.
	FullWindow = 20 * time.Millisecond
	// On a slow link the window lasts for fullBytes, so that one packet more or less for each of four peers is no greater an error.
	fullBytes = 20 * packetBytes
	// A rate counts as carried over two of carriedWindow. Packets that a busy host holds up for 20 ms, and
	// a shaper's burst of 128 KB, then add only a seventh to a rate of 100 Mbit/s.
	carriedWindow = 100 * time.Millisecond
	// Wider is how many times one rate must be of another to be a different rate, and not an error of measurement.
	Wider = 1.5
	// underShare of the capacity is the rate at which the owner begins to send. The rest is for acknowledgements, which it cannot count.
	underShare = 0.9
	// While clients' work is held back and no queue forms, the rate grows by growth a second. A queue then shows after
	// 0.3 s, at a tenth over the capacity, and a limit that has gone is forgotten in 0.7 s.
	growth = 0.75
	// Background work can afford to wait, so it looks for the limit, and makes that queue, less often.
	backgroundGrowth = growth / 8
	// lapseAfter is how long nothing has waited, here or in the device, before the owner stands aside.
	lapseAfter = time.Second

	// A frontend sends fewer writes as the wait for its link nears ownIntakeWait. It is a look, which the writes
	// may fill, on top of the backlog that answers may make.
	ownIntakeWait = LookEvery + 4*step
	// The same for the leader's link, which it hears of later. At a much shorter wait the followers would swing between all and nothing.
	// It is also about how long answers may wait before new writes get only their floor.
	leaderIntakeWait = 25 * time.Millisecond
	// leastIntake is the floor of new writes. It is a leader's fair share among five, when the others' writes fill its link.
	leastIntake = 0.2

	// A catch-up can only end by outrunning the writes, which can be half of what a link sends. So its floor
	// is its demand, up to mostCatchUp.
	mostCatchUp = 0.5
)

// floors are the shares of the rate that each class gets, however much the earlier ones have to send. With two
// receivers, the least of them gives each a piece in 20 ms, which is well within a fetcher's patience.
func floors() []float64 {
	return []float64{Quorum: 0, Renewals: 0.05, Answers: 0.25, Events: 0.1, CatchUp: 0.05, Spare: 0.05}
}
