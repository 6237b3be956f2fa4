package node

import (
	"slices"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

const (
	// So many long pauses within starvedWindow mean that the process hardly runs at all. So do two
	// with no timer on time in between.
	longPause     = 70 * time.Millisecond
	longPauses    = 4
	starvedWindow = 2 * time.Second
	// A starved process reads its peers' reports only now and then.
	verdictLasts = 10 * time.Second
	// A loop that has stood still for hungAfter, in a process that has run all that time, is stuck.
	hungAfter = time.Second
)

// starvation notices that this process gets next to no CPU and that its peers have a verdict against
// it. The loop cannot be relied on for that: it then waits its turn behind a goroutine for
// every connection, for seconds, whereas a timer's goroutine goes to the front.
type starvation struct {
	self uint64

	mu        sync.Mutex
	quorum    int
	reports   map[uint64]verdictOnSelf
	starved   bool
	inARow    int
	pauses    []time.Time // the latest
	excusedAt time.Time   // when it was last paused, or had no verdict
}

type verdictOnSelf struct {
	incarnation uint64
	sentAt      int64
	hasVerdict  bool
	heardAt     time.Time
}

func (s *starvation) setQuorum(quorum int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quorum = quorum
}

// heard is shown each report as it arrives.
func (s *starvation) heard(from uint64, m *wire.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := s.reports[from]; last.incarnation != m.Boot || last.sentAt < m.Report.SentAt {
		s.reports[from] = verdictOnSelf{m.Boot, m.Report.SentAt, slices.Contains(m.Report.SlowMembers, s.self), time.Now()}
	}
}

type cpuState uint8

const (
	fed     cpuState = iota // or had no verdict
	paused                  // a moment ago
	starved                 // and it stays so until its peers release it
	hung                    // the process runs, but not its loop
)

// woke records how late a timer was. It is told for how long the loop has shown no sign of life.
func (s *starvation) woke(late, loopSilent time.Duration, now time.Time) cpuState {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.inARow++; late < longPause {
		s.inARow = 0
	} else {
		s.pauses = append(s.pauses[max(0, len(s.pauses)+1-longPauses):], now)
	}
	verdicts := 0
	for _, report := range s.reports {
		if report.hasVerdict && now.Sub(report.heardAt) < verdictLasts {
			verdicts++
		}
	}
	s.starved = verdicts >= s.quorum && (s.starved || s.inARow >= 2 || len(s.pauses) == longPauses && now.Sub(s.pauses[0]) < starvedWindow)
	if verdicts < s.quorum || s.inARow > 0 {
		s.excusedAt = now
	}
	switch {
	case s.starved:
		return starved
	case verdicts >= s.quorum && s.inARow > 0:
		return paused
	case verdicts > 0 && min(now.Sub(s.excusedAt), loopSilent) >= hungAfter:
		return hung
	}
	return fed
}
