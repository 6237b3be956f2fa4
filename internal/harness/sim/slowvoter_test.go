package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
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
			leader.Replace(vfs.NewMem())
			followers[1].Replace(vfs.NewMem())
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

// Nor may it take much longer than that voter needs, whether it is far away or has a slow disk.
func TestAUnanimousElectionWaitsForItsSlowestVoter(t *testing.T) {
	faults := map[string]func(c *Cluster, m *Machine){
		"far away": func(c *Cluster, m *Machine) {
			for _, l := range c.Links(m) {
				l.Delay = 900 * ms
			}
		},
		"slow disk": func(_ *Cluster, m *Machine) { m.Fsync = time.Second },
	}
	for name, fault := range faults {
		for i := range 5 {
			t.Run(fmt.Sprint(name, i), func(t *testing.T) {
				c := founded(t, Config{Replicas: 5})
				for _, m := range c.Machines {
					m.PowerOff()
				}
				fault(c, c.Machines[i])
				for _, m := range c.Machines {
					m.Start()
				}
				near := c.Machines[(i+1)%5]
				within(t, c, 10*time.Second, "the election", func() bool { return near.Status().Serving && near.Status().Leader != 0 })
			})
		}
	}
}

func TestAnElectionBesideTwoWipedDisksTakesFewSlowSyncs(t *testing.T) {
	c := founded(t, Config{Replicas: 5})
	leader, others := c.Leader(), followers(c)
	others[0].Fsync = 1500 * ms
	c.Run(3 * time.Second)
	for _, m := range []*Machine{leader, others[1]} {
		m.Replace(vfs.NewMem())
		m.Start()
	}
	within(t, c, 8*time.Second, "the election", func() bool { return leader.Status().Serving })
}

func setDistance(c *Cluster, oneWay time.Duration) {
	for _, m := range c.Machines {
		for _, l := range c.Links(m) {
			l.Delay = oneWay
		}
	}
	c.Run(10 * time.Second)
}

func TestDistantSurvivorsDoNotKeepSplittingTheVote(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			c := founded(t, Config{Replicas: 3, Seed: seed + 1})
			setDistance(c, 400*ms)
			c.Leader().PowerOff()
			within(t, c, 8*time.Second, "the election", func() bool { return c.Leader() != nil })
		})
	}
}

func TestTheLeaderOfTwoIsRemovedThoughTheOtherIsDistant(t *testing.T) {
	for _, oneWay := range []time.Duration{150 * ms, 200 * ms, 400 * ms} {
		t.Run(oneWay.String(), func(t *testing.T) {
			c := founded(t, Config{Replicas: 1, Spares: 1})
			leader, last := c.Machines[0], c.Machines[1]
			add(t, c, last, false)
			last.Start()
			within(t, c, 5*time.Second, "the promotion", func() bool { return !last.Member().Learner })
			setDistance(c, oneWay)
			c.Remove(leader, func(error) {})
			within(t, c, 10*time.Second, "the removal", func() bool { return len(last.Status().Members) == 1 })
		})
	}
}

func TestTheDistantLeaderOfTwoIsRemovedWithinEtcdctlsTimeout(t *testing.T) {
	const timeout = 5 * time.Second
	remove := func(oneWay time.Duration) error {
		c := founded(t, Config{Replicas: 1, Spares: 1})
		leader, last := c.Machines[0], c.Machines[1]
		add(t, c, last, false)
		last.Start()
		within(t, c, 5*time.Second, "the promotion", func() bool { return !last.Member().Learner })
		setDistance(c, oneWay)
		c.Remove(leader, func(error) {})
		if !c.RunUntil(timeout, func() bool { return len(last.Status().Members) == 1 }) {
			return fmt.Errorf("with %v each way, the removal took over %v", oneWay, timeout)
		}
		return nil
	}
	if err := remove(150 * ms); err != nil {
		t.Error(err)
	}
	if err := remove(400 * ms); err != nil {
		t.Error(err)
	}
}

// With the round trip in which its caller is checked, that is within etcdctl's timeout at 800 ms.
func TestTheLeaderOfTwoIsRemovedInFiveRoundTripsThroughEitherDoor(t *testing.T) {
	for _, oneWay := range []time.Duration{400 * ms, 550 * ms} {
		for door := range 2 {
			t.Run(fmt.Sprint(oneWay, " through ", door), func(t *testing.T) {
				c := founded(t, Config{Replicas: 1, Spares: 1})
				leader, last := c.Machines[0], c.Machines[1]
				add(t, c, last, false)
				last.Start()
				within(t, c, 5*time.Second, "the promotion", func() bool { return !last.Member().Learner })
				setDistance(c, oneWay)
				request := command(api.Op_OP_MEMBER_REMOVE, &pb.MemberRemoveRequest{ID: leader.id})
				removal := offer(c, c.Machines[door], service.Call{Command: request})
				if within(t, c, 10*oneWay, "the removal", func() bool { return removal.done }); removal.Err != nil {
					t.Error(removal.Err)
				}
			})
		}
	}
}

func TestTheLeaderOfTwoKeepsItsClientsIfItsHeirCannotTakeOver(t *testing.T) {
	c := founded(t, Config{Replicas: 1, Spares: 1})
	leader, last := c.Machines[0], c.Machines[1]
	add(t, c, last, false)
	last.Start()
	within(t, c, 5*time.Second, "the promotion", func() bool { return !last.Member().Learner })
	c.Run(time.Second)
	last.HangDisk(9 * time.Second)
	offer(c, leader, service.Call{Command: command(api.Op_OP_MEMBER_REMOVE, &pb.MemberRemoveRequest{ID: leader.id})})
	if c.RunUntil(5*time.Second, func() bool { return !leader.Status().Serving }) {
		t.Errorf("it turned them away: %s", leader.Status().Waiting)
	}
}
