package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

// One replica never sends, or never gets, one kind of message, while its reports say that all is well. The others must serve
// their clients, take back one that has been away, and replace a leader that dies. This holds docs/internals/waits.md true for such a peer.
func TestNoWaitOutlastsAPeerThatWithholdsOneKindOfMessage(t *testing.T) {
	for _, kind := range messageKinds {
		for _, role := range []string{"leader", "follower"} {
			for _, deaf := range []bool{false, true} {
				for _, direct := range []bool{false, true} {
					t.Run(fmt.Sprintf("%s/%s/deaf=%v/direct=%v", kind.name, role, deaf, direct), func(t *testing.T) {
						t.Parallel()
						c := founded(t, withholdingConfig(direct))
						c.Run(time.Second)
						faulty := c.Leader()
						if role == "follower" {
							faulty = followers(c)[0]
						}
						c.withhold(faulty, kind, deaf)
						err := serveBeside(c, faulty)
						if ignoresFrontends(kind, deaf, direct) {
							knownbug.Expect(t, "B1641", "has not served", err)
						} else if err != nil {
							t.Fatal(err)
						}
						c.stopWithholding()
						c.Finish()
					})
				}
			}
		}
	}
}

// ignoresFrontends reports whether the faulty replica, once it leads, leaves the other replicas' calls unanswered while its own go well.
func ignoresFrontends(kind messageKind, deaf, direct bool) bool {
	switch kind.name {
	case "forwarded batches":
		return deaf
	case "requests for reads":
		return deaf && !direct
	case "replies for reads":
		return !deaf && !direct
	}
	return false
}

// withholdingConfig has followers bypass the leader if direct is set: they copy their batches to each other, and poll for reads.
func withholdingConfig(direct bool) Config {
	cfg := smallPieces(5, 0)
	cfg.Records = true
	cfg.Load = Load{Every: 20 * ms, MaxOutstanding: 1000, ValueBytes: 2000, HedgeAfter: 50 * ms}
	if direct {
		cfg.Limits.LinkBytesASecond, cfg.Limits.DirectFrom = 1, 0
	}
	return cfg
}

// serveBeside takes the other machines through a restart and the death of their leader, and requires service of them at each stage.
func serveBeside(c *Cluster, faulty *Machine) error {
	others := slices.DeleteFunc(slices.Clone(c.Machines), func(m *Machine) bool { return m == faulty })
	if err := serveSoon(c, others, "with all running"); err != nil {
		return err
	}
	away := others[slices.IndexFunc(others, func(m *Machine) bool { return m != c.Leader() })]
	away.Kill()
	c.Run(3 * time.Second)
	away.Start()
	err := serveSoon(c, others, "after a restart")
	if leader := c.Leader(); err == nil && leader != faulty {
		leader.Kill()
		defer leader.Start()
		return serveSoon(c, slices.DeleteFunc(others, func(m *Machine) bool { return m == leader }), "after the leader's death")
	}
	return err
}

// serveSoon requires that each machine in turn answers a write and a linearizable read.
func serveSoon(c *Cluster, machines []*Machine, when string) error {
	const limit = 20 * time.Second
	began := c.Now()
	for _, m := range machines {
		serves := func() bool {
			_, answered := c.Get(m, 1)
			return answered && c.Put(m, 1) != 0
		}
		for !serves() {
			if c.Run(10 * ms); c.Now()-began > limit {
				return fmt.Errorf("%s, %s has not served within %v%s", when, m.name, limit, c.describe())
			}
		}
	}
	return nil
}
