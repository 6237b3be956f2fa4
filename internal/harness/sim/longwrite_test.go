package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// The write reaches one follower. At the others it is for ever arriving, while heartbeats pass it.
func TestANewLeaderSendsOnALargeWriteOnceAndSaysSo(t *testing.T) {
	t.Parallel()
	const writeBytes = 100 << 10
	c := founded(t, Config{})
	first, second, rest := c.Leader(), followers(c)[0], followers(c)[1:]
	sent, said := 0, false
	c.overhear = func(from, to *Machine, m *wire.Message) {
		if from == second && m.Report != nil {
			said = m.Report.LongWrite
		}
		if m.Raft.SizeVT() > writeBytes && to != second {
			m.Raft = nil
			if from == second {
				sent++
			}
		}
	}
	offer(c, first, service.Call{Command: putOf(1, writeBytes)})
	c.Run(50 * ms)
	first.Kill()
	within(t, c, time.Second, "the election", func() bool { return c.Leader() == second })
	for range 200 {
		for _, m := range rest {
			noteArriving(second, m, wire.Log)
		}
		c.Run(10 * ms)
	}
	if sent != len(rest) || !said {
		t.Errorf("it was sent %d times to %d followers, and the leader says that it is sending one: %v", sent, len(rest), said)
	}
}

func TestALargeWriteIsCrossingUntilTheLastFollowerHasIt(t *testing.T) {
	t.Parallel()
	const writeBytes = 100 << 10
	c := founded(t, Config{})
	leader, last, said := c.Leader(), followers(c)[0], false
	c.overhear = func(from, to *Machine, m *wire.Message) {
		if from == leader && m.Report != nil {
			said = m.Report.LongWrite
		}
		if m.Raft.SizeVT() > writeBytes && to == last {
			m.Raft = nil
		}
	}
	offer(c, leader, service.Call{Command: putOf(1, writeBytes)})
	for range 200 {
		noteArriving(leader, last, wire.Log)
		c.Run(10 * ms)
	}
	whileArriving := said
	if c.Run(2 * time.Second); !whileArriving || said {
		t.Errorf("the leader said %v while it was arriving, and %v once nothing was", whileArriving, said)
	}
}
