package h2

import (
	"testing"
	"time"
)

// A busy client with three endpoints brings a third of its calls back by chance. One with no other brings them all.
func TestChanceDelaysATrialLittleAndALoneClientIsSeldomTried(t *testing.T) {
	c, began := new(conn), time.Now()
	c.failoverProbe.restEnds = began
	restedAfter := func(calls int) time.Duration {
		for range calls {
			c.failoverProbe.stream = 1
			c.cameBack(c.failoverProbe.call, c.failoverProbe.restEnds)
		}
		return c.failoverProbe.restEnds.Sub(began)
	}
	if rested := restedAfter(8); rested > time.Second {
		t.Errorf("after a run of bad luck a client stays for %v more", rested)
	}
	if rested := restedAfter(16); rested < 2*time.Minute {
		t.Errorf("a lone client has two dozen calls bounced in %v", rested)
	}
}
