// Package group is what one replica knows of its Raft group: the roster of members, the latest report from each
// peer, and the questions about quorums that follow from those. It decides nothing.
//
// The replica's policies (restarts, elections, leases and so on) each take a View, which adds the replica's own
// Raft state to the Group. They read it, and change only their own state.
//
// Invariants: the roster is committed; there is one Peer for each other member, which lasts for as long as that
// member is in the roster; and a replica that is not a member has no peers.
//
// For example, with five voters and reports from two of them in the last health.Freshness, View.HearsQuorum is
// true for a voter, which counts itself, and false for a learner.
package group

import (
	"cmp"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// A Group is the newest committed roster that this process knows of, from its own store or from any peer.
//
// The roster may be ahead of this replica's log. That is safe for a campaign that begins afterwards: a quorum of its
// voters holds the entry that made it, and elects nobody who lacks that entry. Votes and acknowledgements from
// before must not be counted under it.
type Group struct {
	id, incarnation uint64

	roster  *wire.Roster
	self    *wire.Member
	removed bool
	peers   []*Peer
	voters  []uint64
	quorum  int
}

// New returns a group without members, for one process of the member id.
func New(id, incarnation uint64) *Group {
	return &Group{id: id, incarnation: incarnation, roster: new(wire.Roster), quorum: 1}
}

// ID is this replica's member ID.
func (g *Group) ID() uint64 { return g.id }

// Incarnation is the random, odd number that tells this process from every other process of the same member.
func (g *Group) Incarnation() uint64 { return g.incarnation }

// Roster is never nil, and must not be modified.
func (g *Group) Roster() *wire.Roster { return g.roster }

// Self is this replica's entry in the roster. It is nil before the replica is added, and after it is removed.
func (g *Group) Self() *wire.Member { return g.self }

// Removed reports whether this replica was once a member, and is one no longer.
func (g *Group) Removed() bool { return g.removed }

// Votes reports whether this replica is a voter.
func (g *Group) Votes() bool { return g.self != nil && !g.self.Learner }

// Fed reports whether followers feed this replica, and the leader sends it no entries. That is so of a standby, until it is to have a vote.
func (g *Group) Fed() bool { return fed(g.self) }

func fed(m *wire.Member) bool { return m.GetStandby() && !m.GetWantsVote() }

// Voters lists the voters' IDs, which may include this replica's.
func (g *Group) Voters() []uint64 { return g.voters }

// Quorum is a majority of the voters.
func (g *Group) Quorum() int { return g.quorum }

// Peers lists the other members, learners included, in the roster's order.
func (g *Group) Peers() []*Peer { return g.peers }

// PeerIDs lists the IDs of Peers.
func (g *Group) PeerIDs() (ids []uint64) {
	for _, p := range g.peers {
		ids = append(ids, p.ID)
	}
	return ids
}

// Peer returns another member, or nil.
func (g *Group) Peer(id uint64) *Peer {
	for _, p := range g.peers {
		if p.ID == id {
			return p
		}
	}
	return nil
}

// Rank is a member's place in the roster, and 0 for anyone else.
func (g *Group) Rank(id uint64) int {
	return max(slices.IndexFunc(g.roster.Members, func(m *wire.Member) bool { return m.Id == id }), 0)
}

// Name is what operators call a member.
func (g *Group) Name(id uint64) string { return members.Name(g.roster, id) }

// Adopt moves to a committed, well-formed roster, and keeps what is known of the peers that stay.
// nextIndex is the index of the next entry in this replica's log.
func (g *Group) Adopt(roster *wire.Roster, nextIndex uint64) {
	g.roster = roster
	g.self = members.Find(roster, g.id)
	g.removed = slices.Contains(roster.Removed, g.id)
	g.voters = members.Voters(roster)
	g.quorum = len(g.voters)/2 + 1

	var peers []*Peer
	for _, m := range roster.Members {
		if g.self == nil || m == g.self {
			continue
		}
		p := cmp.Or(g.Peer(m.Id), &Peer{ID: m.Id, Report: new(wire.Report), HeardAt: LongAgo})
		p.Name, p.Learner, p.Standby = g.Name(m.Id), m.Learner, m.Standby
		p.Zone, p.Fed = m.Zone, fed(m)
		if len(m.PeerUrls) > 0 && m.PeerUrls[0] != p.address {
			if p.address != "" {
				p.MovedAt = nextIndex
			}
			p.address = m.PeerUrls[0]
		}
		peers = append(peers, p)
	}
	for _, p := range g.peers {
		if !slices.Contains(peers, p) { // Whoever still holds it finds it absent.
			p.gone, p.knowsMe, p.CatchUp.Present = true, false, false
		}
	}
	g.peers = peers
}
