package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/disk"
)

// An election that cannot do without a very slow disk must wait for it, not start again for ever.
func TestElectionWaitsForNeededSlowVoter(t *testing.T) {
	faults := map[string]func(leader *Machine, followers []*Machine){
		"power cut": func(leader *Machine, followers []*Machine) {
			leader.PowerOff()
			for _, m := range followers {
				m.PowerOff()
			}
		},
		"two wiped": func(leader *Machine, followers []*Machine) {
			leader.Replace(disk.NewMem())
			followers[1].Replace(disk.NewMem())
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			c := New(Config{Replicas: 5, Fail: func(v Violation) { t.Fatal(v) }})
			defer c.Close()
			if !c.RunUntil(patience, c.Whole) {
				t.Fatal("the cluster was not founded", c.describe())
			}
			leader := c.Leader()
			followers := slices.DeleteFunc(slices.Clone(c.Machines), func(m *Machine) bool { return m == leader })
			followers[0].Fsync = 2 * time.Second
			fault(leader, followers)
			for _, m := range c.Machines {
				m.Start()
			}
			if !c.RunUntil(time.Minute, c.Whole) {
				t.Fatal("the cluster did not return", c.describe())
			}
		})
	}
}
