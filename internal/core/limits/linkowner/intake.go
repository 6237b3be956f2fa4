package linkowner

import (
	"math"
	"time"
)

// An Intake says when a frontend may send new writes. A write that has been sent soon belongs to the quorum's traffic, which
// never waits. So writes must wait before that, in the frontend, where they can still be refused and delay no probe.
//
// It runs on the consensus loop, and knows the links only by their latest Loads. Its zero value, and nil, hold nothing back.
type Intake struct {
	own, leader allowance
	followers   int
	at          time.Duration
}

// An allowance is what may be sent over one link, in bytes.
type allowance struct {
	limited bool
	credit  float64
	idle    time.Duration // since it was last used
}

// earn adds the share of a link's rate that its queue leaves: all of it, until the wait is within span of most.
func (a *allowance) earn(link Load, most, span, elapsed time.Duration) {
	share := min(max(float64(most-link.QuorumWait)/float64(span), leastIntake), 1)
	rate := share * float64(link.Rate)
	a.limited = rate > 0
	a.credit = min(a.credit+rate*elapsed.Seconds(), rate*LookEvery.Seconds())
	// A debt only stands in for a wait that has yet to be reported.
	if a.idle += elapsed; !a.limited || a.idle > most && link.QuorumWait < most {
		a.credit = max(a.credit, 0)
	}
}

func (a *allowance) spend(bytes int) {
	if a.limited && bytes > 0 {
		a.credit, a.idle = a.credit-float64(bytes), 0
	}
}

// Step is given this replica's Load, and the leader's if that is another.
func (i *Intake) Step(own, leader Load, followers int, now time.Duration) {
	own.QuorumWait += own.AnswerWait * LookEvery / leaderIntakeWait // Work that is done goes before work that has not begun.
	i.own.earn(own, ownIntakeWait, LookEvery, now-i.at)
	leader.Rate /= 2 // All the followers react to one wait, a round trip late.
	i.leader.earn(leader, leaderIntakeWait, leaderIntakeWait, now-i.at)
	i.followers, i.at = max(followers, 1), now
}

// ReviewAt returns when to call Step again. While writes need not wait, that is the time of the last.
func (i *Intake) ReviewAt() time.Duration {
	if i.Room() > 0 {
		return i.at
	}
	return i.at + 2*step
}

// Room is how many bytes of writes may be sent. While it is positive, a write of any size may go.
func (i *Intake) Room() int {
	switch {
	case i == nil:
	case i.leader.credit < 0:
		return 0
	case i.own.limited:
		return int(math.Ceil(i.own.credit / float64(i.followers)))
	}
	return math.MaxInt
}

// Sent is told of a batch, how many times this replica sends it, and how many times the leader must, if that is another.
func (i *Intake) Sent(bytes, byThis, byLeader int) {
	i.own.spend(byThis * bytes)
	i.leader.spend(byLeader * bytes)
}
