package forks

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
)

// maxHashes is how many recent hashes are kept to compare with peers'. There is one for each tick,
// so with leases they span about six seconds of a peer's lag.
const maxHashes = 64

// Hashes finds a fork that no lineage shows, as from a bug or bad memory. It compares the hashes
// of the replicas' states at the same entries. The zero value is ready to use.
type Hashes struct {
	recent  []stateHash
	differs group.PerPeer[bool] // a peer's hash was not this replica's when last compared
}

type stateHash struct{ index, hash uint64 }

// Add is given the hash of this replica's state after an entry.
func (h *Hashes) Add(index, hash uint64) {
	if h.recent = append(h.recent, stateHash{index, hash}); len(h.recent) > maxHashes {
		h.recent = h.recent[1:]
	}
}

// Describe adds the latest to a report.
func (h *Hashes) Describe(report *wire.Report) {
	if n := len(h.recent); n > 0 {
		report.HashIndex, report.Hash = h.recent[n-1].index, h.recent[n-1].hash
	}
}

// Restarted forgets what p's earlier process reported.
func (h *Hashes) Restarted(p *group.Peer) { *h.differs.Of(p) = false }

// Compare looks at p's latest report. It reports whether a quorum's state now differs from this replica's.
func (h *Hashes) Compare(g *group.Group, p *group.Peer) (diverged bool) {
	for _, mine := range slices.Backward(h.recent) {
		if mine.index == p.Report.HashIndex {
			*h.differs.Of(p) = mine.hash != p.Report.Hash
			break
		}
	}
	differing := 0
	for _, p := range g.Peers() {
		if *h.differs.Of(p) && !p.Learner {
			differing++
		}
	}
	return differing >= g.Quorum()
}
