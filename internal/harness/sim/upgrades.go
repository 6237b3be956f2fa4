package sim

import (
	"io"
	"net"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// A program is known by the newest cluster version that it can run.
const oldProgram, newProgram uint32 = version.Newest - 1, version.Newest

// upgrades is what the cluster version is checked against.
type upgrades struct {
	unrefused int  // requests to finalize that are open, or that succeeded
	owed      bool // one succeeded, or a program ended as if it had
	// outdated, if not nil, is told of a machine whose program has ended for being too old.
	outdated func(*Machine)
}

// SeedWithUpgrades is like Seed, but most founders have the old program. Among the faults an operator swaps the
// programs back and forth, and keeps trying to finalize. In every other seed the members change too.
func SeedWithUpgrades(seed uint64, trace io.Writer, verbose bool) Result {
	cfg := randomConfig(seed)
	cfg.Spares = int(seed%2) * 2
	cfg.OldPrograms = cfg.Replicas/2 + 1
	cfg.Load.LeaseHolders = 3
	return play(cfg, trace, verbose, func(c *Cluster) {
		x := newChaos(c)
		c.upgrades.outdated = func(m *Machine) {
			if x.now >= x.end || x.chance(0.5) { // or else its supervisor tries the same again
				m.program = newProgram
			}
			m.StartAfter(restartAfter)
		}
		x.After(x.upTo(time.Second), x.swapPrograms)
		x.run()
		c.Finish()
		if c.upgrades.owed && c.ledger.store.ClusterVersion() != newProgram {
			c.fail("upgrade", "it was taken to be finalized, and is not")
		}
	})
}

func (x *chaos) swapPrograms() {
	if x.now >= x.end {
		return
	}
	x.After(x.gap(200*time.Millisecond), x.swapPrograms)
	m := pick(x.rand, x.Machines...)
	switch n := x.rand.IntN(20); {
	case n < 13:
		m.Install(newProgram)
	case n < 14:
		m.Install(oldProgram)
	default:
		x.Finalize(func(error) {})
		if x.chance(0.5) { // about when the leader decides
			x.After(x.upTo(pick(x.rand, 20*time.Millisecond, 200*time.Millisecond)), func() { m.Install(oldProgram) })
		}
	}
}

// Install replaces the program, and kills and starts the process if there is one.
func (m *Machine) Install(program uint32) {
	if m.program == program {
		return
	}
	m.c.trace(m.name, "gets the program for version %d", program)
	m.program = program
	if m.process != nil {
		m.Kill()
		m.Start()
	}
}

// Finalize asks for the new program's cluster version.
func (c *Cluster) Finalize(done func(error)) {
	c.upgrades.unrefused++
	c.ask(api.Op_OP_FINALIZE_UPGRADE, &api.FinalizeRequest{AtLeast: newProgram}, func(err error) {
		if status.Code(err) == codes.FailedPrecondition {
			c.upgrades.unrefused--
		}
		c.upgrades.owed = c.upgrades.owed || err == nil
		done(err)
	})
}

func (p *process) endIfOutdated() bool {
	if p.replica.Outdated() == nil {
		return false
	}
	p.close()
	_ = p.files.Close()
	if p.store.Outdated() != nil {
		p.endOutdated("at the entry")
	} else {
		p.endOutdated("on a peer's word")
	}
	return true
}

func (m *Machine) endOutdated(when string) {
	m.c.Reached["old program ended "+when]++
	m.c.upgrades.owed = true
	m.Kill()
	if m.c.upgrades.outdated != nil {
		m.c.upgrades.outdated(m)
	}
}

// checkVersion is shown each newly committed roster.
func (c *Cluster) checkVersion(before, next *wire.Roster) {
	was, is := members.ClusterVersion(before), members.ClusterVersion(next)
	if is == was {
		return
	}
	if is < was || before.Version != members.Founders && c.upgrades.unrefused == 0 {
		c.fail("upgrade", "the cluster went from version %d to %d unasked", was, is)
	}
	for _, member := range next.Members {
		if m := c.machine(member.Id); m != nil && m.newestRun < is {
			c.fail("upgrade", "the cluster went to version %d, which %s has never been able to run", is, m.name)
		}
	}
}

// grantOf returns a grant as a server passes it on.
func grantOf(id int64) *api.Command {
	grant := command(api.Op_OP_LEASE_GRANT, &pb.LeaseGrantRequest{ID: id, TTL: leaseSeconds})
	grant.NameHolder(&net.TCPAddr{Port: int(id)})
	return grant
}
