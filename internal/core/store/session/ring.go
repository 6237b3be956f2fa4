package session

import (
	"encoding/binary"
	"sort"

	"github.com/quarrystone/steadyhand/internal/base/intact"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
)

// smallResultBytes holds the response to a put, a grant or a successful swap, at any revision.
const smallResultBytes = 31

// A ring holds one session's small results. Results mostly arrive in order and always leave in
// order, so an ordinary command touches only its two ends.
//
// Invariants: sequence numbers rise from the first result to the last, and the number of cells is
// zero or a power of two. That number differs between replicas, and no answer depends on it.
type ring struct {
	cells []smallResult
	first uint32
	count uint32
}

type smallResult struct {
	sequence uint64
	size     uint8
	bytes    [smallResultBytes]byte
	sum      uint64 // its checksum
}

// checksum changes with any one bit of the result. It is no part of the replicated state.
func (r *smallResult) checksum() uint64 {
	b, word := &r.bytes, binary.LittleEndian.Uint64
	return r.sequence ^ word(b[0:]) ^ word(b[8:]) ^ word(b[16:]) ^ word(b[23:])>>8 ^ uint64(r.size)<<56
}

// checked panics if the result has been damaged: see package intact.
func (r *smallResult) checked() *smallResult {
	intact.Require(r.sum == r.checksum(), damagedResult)
	return r
}

func (r *smallResult) body() []byte { return r.checked().bytes[:r.size] }

func (r *ring) len() int { return int(r.count) }

func (r *ring) at(i int) *smallResult { return &r.cells[(int(r.first)+i)&(len(r.cells)-1)] }

// search returns the position that a sequence number has, or would take. A damaged number that misleads the
// search ends beside its result, so the results on both sides are checked.
func (r *ring) search(sequence uint64) (i int, found bool) {
	n := r.len()
	if n == 0 || r.at(n-1).checked().sequence < sequence {
		return n, false
	}
	i = sort.Search(n, func(i int) bool { return r.at(i).sequence >= sequence })
	r.at(max(i-1, 0)).checked()
	return i, r.at(i).checked().sequence == sequence
}

func (r *ring) prefetch() {
	if r.count > 0 {
		prefetch.Value(r.at(0))
		prefetch.Value(r.at(r.len() - 1))
		prefetch.Value(r.at(r.len()))
	}
}

// These limits are part of the state machine. A result that they keep out of a ring spills, and is
// charged to its sender. So a crowded ring costs time, and never a result.
const (
	// Before version.FirstRules, a ring could neither outgrow freeResults nor hold results of over earlyResultBytes.
	earlyResultBytes = 24

	freeResults     = 4       // for each session, and so bounded by MaxSessions
	maxExtraResults = 1 << 18 // beyond those, in all
	maxRingResults  = 1 << 15 // a session is exported in one piece
	maxRingShift    = 512     // later results that a latecomer may move
)

// maxIdleCells is how many cells may be empty before rings begin to shrink. Until then a client's
// bursts allocate nothing.
const maxIdleCells = 1 << 18

// ringSpace makes every change to the sessions' rings, and counts what they hold.
type ringSpace struct {
	mayGrow bool // the latest entry has version.FirstRules
	extra   int  // results beyond each ring's freeResults
	idle    int  // empty cells, which may differ between replicas
}

// allows reports whether a new result may go at a position in a ring.
func (p *ringSpace) allows(r *ring, i int, body []byte) bool {
	if !p.mayGrow {
		return r.len() < freeResults && len(body) <= earlyResultBytes
	}
	hasExtraRoom := p.extra < maxExtraResults && r.len() < maxRingResults
	hasRoom := r.len() < freeResults || hasExtraRoom
	return hasRoom && len(body) <= smallResultBytes && r.len()-i <= maxRingShift
}

func (p *ringSpace) insert(r *ring, i int, sequence uint64, body []byte) *smallResult {
	if r.len() == len(r.cells) {
		p.resize(r, max(1, 2*len(r.cells)))
	}
	for j := r.len(); j > i; j-- {
		*r.at(j) = *r.at(j - 1)
	}
	r.count++
	p.idle--
	if r.count > freeResults {
		p.extra++
	}
	result := r.at(i)
	result.sequence = sequence
	result.size = uint8(copy(result.bytes[:], body))
	result.sum = result.checksum()
	return result
}

// release removes the first n results.
func (p *ringSpace) release(r *ring, n int) {
	p.extra -= min(n, max(r.len()-freeResults, 0))
	p.idle += n
	r.first = (r.first + uint32(n)) & uint32(len(r.cells)-1)
	r.count -= uint32(n)
	if p.idle > maxIdleCells {
		p.shrink(r)
	}
}

// shrink leaves a ring over a quarter full, or no larger than freeResults.
func (p *ringSpace) shrink(r *ring) {
	size := len(r.cells)
	for size > freeResults && r.len() <= size/4 {
		size /= 2
	}
	if size < len(r.cells) {
		p.resize(r, size)
	}
}

// discard removes every result and every cell.
func (p *ringSpace) discard(r *ring) {
	p.extra -= max(r.len()-freeResults, 0)
	p.idle -= len(r.cells) - r.len()
	*r = ring{}
}

func (p *ringSpace) resize(r *ring, size int) {
	cells := make([]smallResult, size)
	for i := range r.len() {
		cells[i] = *r.at(i)
	}
	p.idle += size - len(r.cells)
	r.cells = cells
	r.first = 0
}
