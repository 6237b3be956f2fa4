package catchup

import (
	"testing"
	"time"
)

// B730. A follower is otherwise the first choice.
func TestACopyAvoidsADonorThatLacksHistory(t *testing.T) {
	for _, leaderLacks := range []bool{false, true} {
		c := newSlowCopy(2, time.Millisecond)
		follower, leader := c.view.Peers[0], c.view.Peers[1]
		follower.Report.LacksHistory = true
		follower.Report.Applied = 1 // Its report is the newer.
		leader.Report.LacksHistory = leaderLacks
		leader.Report.Leading = true
		leader.Report.FirstIndex = 1
		c.view.Leader = leader
		for ; c.view.Now < time.Second; c.view.Now += time.Millisecond {
			c.fetcher.Step(&c.view)
			for _, s := range c.sources {
				s.step()
			}
		}
		if asked := c.sources[follower.ID].receiver.served != nil; asked && !leaderLacks {
			t.Error("it copied a hollow history, though the leader has a whole one")
		}
		if c.chunks == 0 {
			t.Errorf("it copied nothing; the leader lacks history too: %v", leaderLacks)
		}
	}
}
