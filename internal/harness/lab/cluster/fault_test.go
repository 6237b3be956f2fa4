//go:build linux

package cluster

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

func TestNoMoreThanAMinorityOfDisksIsDamaged(t *testing.T) {
	c := &Cluster{Config: Config{Scenario: &scenario.Scenario{Replicas: 5}}}
	for range 5 {
		c.replicas = append(c.replicas, &replica{member: true})
	}
	c.leader = c.replicas[3]
	wiped, err := c.claim(scenario.Fault{Kind: scenario.Wipe, Target: scenario.Leader, Count: 2})
	if err != nil || wiped[0] != c.leader {
		t.Fatalf("the first wipe took %v: %v", wiped, err)
	}
	c.release(wiped, false) // the fault is over, but they have not caught up
	rollback := scenario.Fault{Kind: scenario.Rollback, Target: scenario.Follower}
	if _, err := c.claim(rollback); err == nil {
		t.Fatal("a third disk was damaged")
	}
	wiped[1].damages--
	if _, err := c.claim(rollback); err != nil {
		t.Fatalf("after one has caught up: %v", err)
	}
}
