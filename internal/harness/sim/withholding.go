package sim

import (
	"io"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// This file has the faults of a replica that looks healthy, since its reports arrive, and yet gives nothing.

// A withholding is shown a message as that arrives. It may alter the message, and reports whether to lose it.
type withholding func(m *wire.Message) (lost bool)

// withheld applies the withholdings of a message's sender, its author and its recipient.
func (c *Cluster) withheld(from, to *Machine, m *wire.Message) bool {
	loses := func(from *Machine, m *wire.Message) bool {
		return from != nil && from.withholds != nil && from.withholds(m) || to.ignores != nil && to.ignores(m)
	}
	if d := m.Detour; d != nil && d.To == to.id && d.Message != nil && loses(c.machine(d.From), d.Message) {
		return true
	}
	return loses(from, m)
}

// A messageKind is one of the things that replicas send each other.
type messageKind struct {
	name string
	is   withholding
}

func raftKind(name string, types ...raftpb.MessageType) messageKind {
	return messageKind{name, func(m *wire.Message) bool {
		return m.Raft != nil && slices.Contains(types, raftpb.MessageType(m.Raft.Type))
	}}
}

var (
	requestsForVotes = raftKind("requests for votes", raftpb.MsgVote, raftpb.MsgPreVote)
	votes            = raftKind("votes", raftpb.MsgVoteResp, raftpb.MsgPreVoteResp)
)

// messageKinds has all but reports, without which a peer does not look healthy.
var messageKinds = []messageKind{
	raftKind("appends", raftpb.MsgApp),
	raftKind("acknowledgements", raftpb.MsgAppResp),
	raftKind("heartbeats", raftpb.MsgHeartbeat),
	raftKind("answers to heartbeats", raftpb.MsgHeartbeatResp),
	requestsForVotes,
	votes,
	{"forwarded batches", func(m *wire.Message) bool { return m.Forward != nil }},
	{"requests for reads", func(m *wire.Message) bool { return m.ReadRequest != nil }},
	{"replies for reads", func(m *wire.Message) bool { return m.ReadReply != nil }},
	{"polls", func(m *wire.Message) bool { return m.Poll != nil }},
	{"answers to polls", func(m *wire.Message) bool { return m.Durable != nil }},
	{"echoes", func(m *wire.Message) bool { return m.Echo != nil || m.LinkEcho != nil }},
	{"fetches", func(m *wire.Message) bool { return m.Fetch != nil }},
	{"pieces", func(m *wire.Message) bool { return m.Piece != nil }},
	{"invitations", func(m *wire.Message) bool { return m.Invitation != nil }},
	{"copies of batches", func(m *wire.Message) bool { return m.Copy != nil }},
	{"requests for copies", func(m *wire.Message) bool { return m.Want != nil }},
	{"detours", func(m *wire.Message) bool { return m.Detour != nil }},
	// The whole log lane, as when that one connection is stuck.
	{"the log lane", func(m *wire.Message) bool {
		isVote := requestsForVotes.is(m) || votes.is(m)
		return !isVote && m.Piece == nil && m.Fetch == nil && (m.Report == nil || m.Report.Probe)
	}},
}

// withhold loses every message of one kind that m sends, or that it is sent if it is deaf.
func (c *Cluster) withhold(m *Machine, kind messageKind, deaf bool) {
	c.trace("--", "%s loses %s, deaf: %v", m.name, kind.name, deaf)
	if deaf {
		m.ignores = kind.is
	} else {
		m.withholds = kind.is
	}
}

func (c *Cluster) stopWithholding() {
	for _, m := range c.Machines {
		m.withholds, m.ignores = nil, nil
	}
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
		m.withholds = func(message *wire.Message) bool {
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
