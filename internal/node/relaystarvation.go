package node

import "time"

const (
	// A relay is starved once pauses of relayPause or more have taken half of relayWindow. It takes relayPauses of them,
	// since a process that was frozen once is well again.
	relayPause  = 40 * time.Millisecond
	relayPauses = 3
	relayWindow = 2 * time.Second
	// With few clients left it may look well, so the verdict outlasts its cause. A relapse within
	// longestRelayProbation doubles that time.
	firstRelayProbation   = 5 * time.Second
	longestRelayProbation = 80 * time.Second
	// comparedAfter is time for relays that are starved together to hear of each other from the replicas.
	comparedAfter = 1500 * time.Millisecond
)

// relayStarvation judges a relay by how late its timers are. Unlike a replica, it has no peers that measure it.
type relayStarvation struct {
	pauses    []pause // that ended within relayWindow
	inARow    int
	probation time.Duration
	since     time.Time
	until     time.Time
}

type pause struct {
	length  time.Duration
	endedAt time.Time
}

// woke records how late a timer was.
func (s *relayStarvation) woke(late time.Duration, now time.Time) {
	if late >= relayPause {
		s.inARow++
		s.pauses = append(s.pauses, pause{late, now})
	} else {
		s.inARow = 0
	}
	for len(s.pauses) > 0 && now.Sub(s.pauses[0].endedAt) >= relayWindow {
		s.pauses = s.pauses[1:]
	}
	if late >= relayPause && s.hardlyRuns() {
		s.startProbation(now)
	}
}

func (s *relayStarvation) hardlyRuns() bool {
	var lost time.Duration
	for _, p := range s.pauses {
		lost += p.length
	}
	return max(len(s.pauses), s.inARow) >= relayPauses && lost >= relayWindow/2
}

func (s *relayStarvation) startProbation(now time.Time) {
	switch {
	case s.starved(now):
	case now.Sub(s.until) < longestRelayProbation:
		s.since, s.probation = now, min(2*s.probation, longestRelayProbation)
	default:
		s.since, s.probation = now, firstRelayProbation
	}
	s.until = now.Add(s.probation)
}

func (s *relayStarvation) starved(now time.Time) bool { return now.Before(s.until) }

// sheds is false unless other relays are well. Moving clients would then only add to the load, and a balancer would be left with no relay.
func (s *relayStarvation) sheds(othersAreWell bool, now time.Time) bool {
	return othersAreWell && s.starved(now) && now.Sub(s.since) >= comparedAfter
}

// longestPause is 0 if there has lately been none.
func (s *relayStarvation) longestPause() (longest time.Duration) {
	for _, p := range s.pauses {
		longest = max(longest, p.length)
	}
	return longest
}
