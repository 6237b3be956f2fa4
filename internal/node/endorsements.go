package node

import (
	"cmp"
	"context"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// With peer TLS a replica hears only the hosts of the members that it knows, so a newcomer's own word
// is nothing to one that missed its addition. Each greeting therefore has its roster signed, and passes
// on the rosters that others have signed. One signed by a known host is as good as a call from that host.

const (
	endorsementsName = "endorsements"
	// The endorsements that are passed on must fit in a greeting, beside two rosters.
	maxEndorsements     = 2 * members.MaxMembers
	maxEndorsementBytes = 128 << 10
)

// endorsements are the latest of each signer, former members included. They are kept in the data folder
// too, but nothing waits for that, and a file that is lost or damaged is passed over.
type endorsements struct {
	mu       sync.Mutex
	bySigner map[uint64]endorsed
	changed  chan struct{}
}

type endorsed struct {
	*wire.Endorsement
	said *wire.Hello
}

func readEndorsement(e *wire.Endorsement, clusterID uint64) (_ endorsed, ok bool) {
	said := new(wire.Hello)
	return endorsed{e, said}, said.UnmarshalVTUnsafe(e.Statement) == nil && said.ClusterId == clusterID && members.WellFormed(said.Roster)
}

// note keeps what is new in an admitted caller's greeting. Only those who use an endorsement verify it.
func (es *endorsements) note(h *wire.Hello) {
	es.mu.Lock()
	defer es.mu.Unlock()
	for _, raw := range h.Endorsements {
		e, ok := readEndorsement(raw, h.ClusterId)
		if !ok {
			continue
		}
		old := es.bySigner[e.said.From]
		version := old.said.GetRoster().GetVersion()
		renewed := e.said.From == h.From && !slices.EqualFunc(old.GetCertificates(), e.Certificates, slices.Equal)
		if e.said.Roster.Version > version || e.said.Roster.Version == version && renewed {
			es.bySigner[e.said.From] = e
			select {
			case es.changed <- struct{}{}:
			default:
			}
		}
	}
}

// newest returns as many as may be passed on, and forgets the rest.
func (es *endorsements) newest() (kept []*wire.Endorsement) {
	es.mu.Lock()
	defer es.mu.Unlock()
	bytes := 0
	for _, e := range slices.SortedFunc(maps.Values(es.bySigner), func(a, b endorsed) int { return cmp.Compare(b.said.Roster.Version, a.said.Roster.Version) }) {
		if bytes += e.SizeVT(); bytes > maxEndorsementBytes || len(kept) == maxEndorsements {
			delete(es.bySigner, e.said.From)
		} else {
			kept = append(kept, e.Endorsement)
		}
	}
	return kept
}

// endorse adds to a greeting that is about to be sent.
func (n *node) endorse(h *wire.Hello) {
	if n.keys.peers == nil {
		return
	}
	own, err := new(wire.Endorsement), error(nil)
	own.Statement, _ = (&wire.Hello{ClusterId: h.ClusterId, From: h.From, Roster: h.Roster}).MarshalVT() // it cannot fail
	if own.Certificates, own.Signature, err = n.keys.peers.Sign(own.Statement); err == nil {
		h.Endorsements = append(h.Endorsements, own)
	}
	h.Endorsements = append(h.Endorsements, n.endorsements.newest()...)
}

// keepEndorsements reads the file, and then writes it at each change until ctx ends.
func (n *node) keepEndorsements(ctx context.Context) {
	path, kept := filepath.Join(n.cfg.DataDir, endorsementsName), new(wire.Hello)
	if data, err := os.ReadFile(path); err == nil && kept.UnmarshalVTUnsafe(data) == nil && kept.ClusterId == n.cluster.id {
		n.endorsements.note(kept)
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.endorsements.changed:
		}
		data, _ := (&wire.Hello{ClusterId: n.cluster.id, Endorsements: n.endorsements.newest()}).MarshalVT()
		if err := snapshot.WriteFile(path, func(w io.Writer) error { _, err := w.Write(data); return err }); err != nil {
			n.log.Warn("the peers' endorsements cannot be saved", "error", err)
		}
	}
}

// endorsedRosters returns the rosters in a greeting that were signed at one of the peer URLs, which are those of a
// roster with the given version. Each newer roster takes that one's place, so a member that was removed signs for nothing.
func (n *node) endorsedRosters(h *wire.Hello, clusterID, version uint64, peerURLs []string) (rosters []*wire.Roster) {
	var offered []endorsed
	for _, raw := range h.Endorsements[:min(len(h.Endorsements), maxEndorsements+1)] {
		if e, ok := readEndorsement(raw, clusterID); ok {
			offered = append(offered, e)
		}
	}
	slices.SortFunc(offered, func(a, b endorsed) int { return cmp.Compare(a.said.Roster.Version, b.said.Roster.Version) })
	for _, e := range offered {
		if n.keys.peers.Verify(e.Statement, e.Certificates, e.Signature, addressesOf(peerURLs)) != nil {
			continue
		}
		if rosters = append(rosters, e.said.Roster); e.said.Roster.Version > version {
			version, peerURLs = e.said.Roster.Version, peerURLsOf(e.said.Roster)
		}
	}
	return rosters
}

// hearOut takes the endorsed rosters from a caller that is not admitted, and tells it nothing. If they make it a member, its next call gets in.
func (n *node) hearOut(conn net.Conn, peerURLs []string) {
	if h, err := n.transport.Overhear(conn); err == nil {
		for _, roster := range n.endorsedRosters(h, n.cluster.id, n.transport.Roster().GetVersion(), peerURLs) {
			n.inbox.Offer(event{message: &wire.Message{Roster: roster}}, roster.SizeVT()+queue.ItemOverhead)
		}
	}
}

// admitsInviter is admitsPeer for a replica that knows only the members in its flags, and those whom they have endorsed.
func (n *node) admitsInviter(conn net.Conn, h *wire.Hello) bool {
	peerURLs := peerURLsOf(n.flags.roster)
	if n.keys.peers != nil {
		// A roster from before this replica was a member says nothing of who is one now.
		own := &wire.Hello{Endorsements: slices.DeleteFunc(slices.Clone(h.Endorsements), func(raw *wire.Endorsement) bool {
			e, ok := readEndorsement(raw, h.ClusterId)
			return !ok || !n.isAmong(e.said.Roster)
		})}
		rosters := n.endorsedRosters(own, h.ClusterId, 0, peerURLs)
		if last := len(rosters) - 1; last >= 0 {
			peerURLs = append(peerURLs, peerURLsOf(rosters[last])...)
		}
	}
	return n.admitsPeer(conn, peerURLs)
}

func (n *node) isAmong(roster *wire.Roster) bool {
	return slices.ContainsFunc(roster.Members, func(m *wire.Member) bool { return m.Id == n.flags.self || m.Flags == n.flags.id || n.isAt(m) })
}
