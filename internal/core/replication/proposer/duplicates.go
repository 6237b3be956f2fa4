package proposer

import (
	"hash/crc32"
	"math/bits"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/splitmix"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
)

// When the leader's link has a queue, clients hedge, and a second frontend forwards the same write. Logging it
// again would lengthen the queue, and so bring more hedges: a link that is 70% full would stay full.
// So the leader leaves out a write whose first copy that frontend has yet to apply. That copy answers both
// frontends. If it does not, the second sends its own again, as it does whatever was lost.

// A leader remembers one write for so many bytes of its window.
const windowBytesAWrite = 512

// A duplicateFilter is a set-associative cache of the writes that a leader has lately taken. It only saves traffic:
//
//   - A write that it has forgotten is logged twice, and the store still runs it once.
//   - A write that it mistakes for another is sent again, and is taken once its sender has applied the other's index.
//
// Its size is fixed, so a write costs one cache line however many sessions there are, and nothing ever sweeps it.
type duplicateFilter struct {
	seed uint64
	sets [][4]takenWrite
}

type takenWrite struct {
	fingerprint uint64 // the same for two copies that may share an answer
	index       uint64 // no later than the write's own
}

func newDuplicateFilter(writes int, seed uint64) *duplicateFilter {
	return &duplicateFilter{seed: seed, sets: make([][4]takenWrite, writes/4+1)}
}

// take reports whether to log a write from the frontend of the given incarnation, which had applied the given index
// when it sent it. If so it notes that the write will be logged at next, or later.
func (f *duplicateFilter) take(c *api.Command, incarnation, applied, next uint64) bool {
	lent := c.Session == incarnation // so no other replica has it
	return lent || f.note(c, applied, next)
}

// setOf returns the set in which a write would be.
func (f *duplicateFilter) setOf(c *api.Command) *[4]takenWrite {
	place, _ := bits.Mul64(splitmix.Hash(f.seed^c.Session, c.Sequence), uint64(len(f.sets)))
	return &f.sets[place]
}

// prefetch asks for the sets that take is about to need, so that the processor waits for them together.
func (f *duplicateFilter) prefetch(commands []*api.Command, incarnation uint64) {
	for _, c := range commands {
		if c.Session != incarnation {
			prefetch.Value(f.setOf(c))
		}
	}
}

// note records a write, unless it has a copy after applied, and reports whether it did.
func (f *duplicateFilter) note(c *api.Command, applied, next uint64) bool {
	fingerprint := splitmix.Hash(f.seed^c.Session, c.Sequence, uint64(crc32.ChecksumIEEE(c.Credential)))
	set := f.setOf(c)
	oldest := &set[0]
	for i := range set {
		if set[i].fingerprint == fingerprint && set[i].index > applied {
			return false
		}
		if set[i].index < oldest.index {
			oldest = &set[i]
		}
	}
	*oldest = takenWrite{fingerprint, next}
	return true
}
