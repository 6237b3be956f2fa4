package fanout

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

const (
	// Each miss adds two to a frontend's score with a follower, and each batch left out takes one off.
	// At missesTolerated the leader sends that frontend's batches itself, for missBackoff.
	missesTolerated = 32
	missBackoff     = 100 * time.Millisecond
	// notedBytes bounds the notes of who holds what. That is thousands of batches.
	notedBytes = 1 << 20
)

// A BatchStripper leaves out of a leader's appends the batches that a follower has copies of. A leader's lasts for one term.
//
// A batch is left out once for each follower. So whatever goes wrong with a gap, Raft's next sending
// mends it, and a follower can drop a copy that it has used.
type BatchStripper struct {
	checksum Checksum
	batches  recent[*copied]
	supplies map[route]supply // only those that have had misses
	last     cutEntry
}

type copied struct {
	holders []uint64 // for whom it has yet to be left out
	size    int      // as it is logged. One that came twice may also be in the log with other commands.
	omitted []uint32
}

// A route leads from one process's frontend to one follower.
type route struct{ incarnation, follower uint64 }

// A supply is how well copies travel a route.
type supply struct {
	score    int
	resumeAt time.Duration
}

// NewBatchStripper returns one that knows of no copies.
func NewBatchStripper(checksum Checksum) *BatchStripper {
	return &BatchStripper{checksum: checksum, batches: recent[*copied]{limit: notedBytes}, supplies: map[route]supply{}}
}

// Note is told who has copies of a batch that is about to be logged, in so many bytes, less some commands.
// It takes over holders.
func (l *BatchStripper) Note(id wire.BatchID, size int, omitted []uint32, holders []uint64) {
	if _, known := l.batches.get(id); !known && len(holders) > 0 {
		l.batches.put(id, &copied{holders, size, omitted}, 8*len(holders)+4*len(omitted))
	}
}

// Amend is shown the entries of a leader's append. Their gaps tell a feeder which commands the leader has left out of a batch.
func (l *BatchStripper) Amend(entries []*wire.LogEntry) {
	for _, e := range entries {
		for _, g := range e.Gaps {
			if c, known := l.batches.get(gapID(g)); known && len(g.Omitted) > 0 {
				c.size, c.omitted = int(g.Size), g.Omitted
			}
		}
	}
}

// Strip makes gaps in an entry that is about to go to a follower. It does not alter the bytes that e refers to.
func (l *BatchStripper) Strip(e *wire.LogEntry, follower uint64, now time.Duration) {
	stripped := 0
	for at, batch := range wire.BatchesIn(e.Data) {
		id := batch.ID()
		if !l.useCopy(id, len(batch), follower) || !l.useRoute(route{id.Incarnation, follower}, now) {
			continue
		}
		c, _ := l.batches.get(id)
		e.Gaps = append(e.Gaps, &wire.Gap{
			At: uint32(at - stripped), Incarnation: id.Incarnation, Number: id.Number, Omitted: c.omitted, Size: uint32(c.size),
		})
		stripped += len(batch)
	}
	if !HasGaps(e) {
		return
	}
	l.last.cut(e.Data, e.Gaps, len(e.Data)-stripped)
	e.Checksum = l.checksum(e.Data)
	e.Data = l.last.rest
}

// A cutEntry is the last that had gaps. The next follower's is most often the same.
type cutEntry struct {
	whole, rest []byte
	gaps        []*wire.Gap
}

func (c *cutEntry) cut(whole []byte, gaps []*wire.Gap, restBytes int) {
	if sameBytes := len(whole) == len(c.whole) && &whole[0] == &c.whole[0]; !sameBytes {
		*c = cutEntry{whole: whole}
	}
	samePlace := func(a, b *wire.Gap) bool { return a.At == b.At && a.Size == b.Size }
	if slices.EqualFunc(gaps, c.gaps, samePlace) {
		return
	}
	rest := make([]byte, 0, restBytes)
	for _, g := range gaps {
		kept := int(g.At) - len(rest)
		rest = append(rest, whole[:kept]...)
		whole = whole[kept+int(g.Size):]
	}
	c.gaps = gaps
	c.rest = append(rest, whole...)
}

// useCopy reports whether a follower has an unused copy of a batch, and counts it as used.
func (l *BatchStripper) useCopy(id wire.BatchID, size int, follower uint64) bool {
	c, known := l.batches.get(id)
	if !known || c.size != size {
		return false
	}
	i := slices.Index(c.holders, follower)
	if i < 0 {
		return false
	}
	c.holders = slices.Delete(c.holders, i, i+1)
	return true
}

// useRoute reports whether a route is relied on, and counts one more batch in its favour.
func (l *BatchStripper) useRoute(r route, now time.Duration) bool {
	s := l.supplies[r]
	switch {
	case now < s.resumeAt:
		return false
	case s.score > 0:
		l.supplies[r] = supply{score: s.score - 1}
	default:
		delete(l.supplies, r)
	}
	return true
}

// Supply returns the batches of an encoded entry that a follower has found missing.
func (l *BatchStripper) Supply(entry []byte, missing []*wire.Gap, follower uint64, now time.Duration) []*wire.Copy {
	var copies []*wire.Copy
	for _, batch := range wire.BatchesIn(entry) {
		id := batch.ID()
		if slices.ContainsFunc(missing, func(g *wire.Gap) bool { return gapID(g) == id && int(g.Size) == len(batch) }) {
			copies = append(copies, &wire.Copy{Incarnation: id.Incarnation, Number: id.Number, Data: batch})
			l.noteMiss(route{id.Incarnation, follower}, now)
		}
	}
	return copies
}

func (l *BatchStripper) noteMiss(r route, now time.Duration) {
	s := l.supplies[r]
	s.score += 2
	if s.score >= missesTolerated {
		s = supply{resumeAt: now + missBackoff}
	}
	l.supplies[r] = s
}
