package sim

import (
	"io"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// This file has the faults of a replica that looks healthy, since its reports arrive, and yet gives nothing.

// A withholding is shown each message that its machine has sent, as that arrives. It may alter the message, and reports whether to lose it.
type withholding func(to *Machine, m *wire.Message) (lost bool)

// withheld applies the withholding of a message's author, even if the message took a detour.
func (c *Cluster) withheld(from, to *Machine, m *wire.Message) bool {
	if d := m.Detour; d != nil {
		if d.To != to.id {
			return false
		}
		from, m = c.machine(d.From), d.Message
	}
	return from != nil && from.withholds != nil && from.withholds(to, m)
}

// A donorFault makes a machine useless to those that catch up, for good.
type donorFault struct {
	name   string
	strike func(m *Machine)
}

const chunkDamaged = "chunk damaged on its way"

var donorFaults = []donorFault{
	{"silent", spoilPieces(func(*wire.Piece) bool { return true })},
	{"unable", spoilPieces(func(p *wire.Piece) bool {
		p.End, p.Entries, p.Chunk = wire.Piece_END_UNABLE, nil, nil
		return false
	})},
	{"too old", spoilPieces(func(p *wire.Piece) bool {
		p.End, p.Entries, p.Chunk = wire.Piece_END_TOO_OLD, nil, nil
		return false
	})},
	{"empty-handed", spoilPieces(func(p *wire.Piece) bool {
		if len(p.Entries) > 0 {
			p.End, p.Entries = wire.Piece_END_HEAD, nil
		}
		return len(p.Chunk) > 0
	})},
	{"first pieces lost", spoilPieces(func(p *wire.Piece) bool { return p.Number == 0 })},
	{"large pieces lost", spoilPieces(func(p *wire.Piece) bool { return p.SizeVT() > 300 })},
	{"damaged chunks", func(m *Machine) {
		spoilPieces(func(p *wire.Piece) bool {
			if len(p.Chunk) > 0 {
				m.c.Reached[chunkDamaged]++
				p.Chunk = append([]byte{^p.Chunk[0]}, p.Chunk[1:]...) // a duplicate shares the old bytes
			}
			return false
		})(m)
	}},
	{"trickle", func(m *Machine) {
		for _, to := range m.c.Machines {
			m.c.Link(m, to).followerBytesASecond = 100
		}
	}},
	{"hung read", func(m *Machine) { m.readsHungUntil = m.c.now + time.Hour }},
}

// spoilPieces spares a machine while it leads, so that there is always one sound donor.
func spoilPieces(spoil func(*wire.Piece) (lost bool)) func(*Machine) {
	return func(m *Machine) {
		m.withholds = func(_ *Machine, message *wire.Message) bool {
			return message.Piece != nil && !m.leads() && spoil(message.Piece)
		}
	}
}

func (m *Machine) leads() bool { return m.id != 0 && m.Status().Leader == m.id }

// SeedWithUselessDonors is like Seed, but some machines, or all, give nothing to a catch-up unless they lead.
// That fault is never mended, so the cluster must recover from the others in spite of it.
func SeedWithUselessDonors(seed uint64, trace io.Writer, verbose bool) Result {
	return play(randomConfig(seed), trace, verbose, func(c *Cluster) {
		share := pick(c.rand, 0.3, 0.7, 1)
		for _, m := range c.Machines {
			if f := pick(c.rand, donorFaults...); c.chance(share) {
				c.trace("--", "%s is a useless donor: %s", m.name, f.name)
				f.strike(m)
			}
		}
		newChaos(c).run()
		c.Finish()
	})
}
