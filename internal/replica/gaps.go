package replica

import (
	"hash/crc32"
	"iter"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/internal/wire"
)

const (
	// gapTimeout is how long an append is held for a batch that neither its door nor the leader
	// delivers. It is then lost like any message, and raft sends the entries again, whole.
	gapTimeout = 250 * time.Millisecond
	// Each miss adds two to a door's score with a follower, and each batch left out takes one off.
	// At missesTolerated the leader sends that door's batches itself, for gapRest.
	missesTolerated = 32
	gapRest         = 100 * time.Millisecond
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// holders is what the leader knows of a batch that has been spread.
type holders struct {
	door uint64
	ids  []uint64
}

// A supply is how well one door's copies reach one follower, as the leader sees it.
type supply struct {
	score     int
	restUntil time.Duration
}

type supplyRoute struct{ door, follower uint64 }

// A heldAppend waits for its gaps to be filled, or behind one that does.
type heldAppend struct {
	from     *peer
	envelope *wire.Message
	bytes    int
	since    time.Duration
	asked    bool
}

// batchesIn yields each batch of an encoded Entry, with the place of its bytes.
func batchesIn(entry []byte) iter.Seq2[batchID, [2]int] {
	// Batches are an Entry's first field, and begin with their boot and number.
	const batchTag, bootTag, numberTag = 1<<3 | byte(protowire.BytesType), 1<<3 | byte(protowire.Fixed64Type), 2 << 3
	return func(yield func(batchID, [2]int) bool) {
		for at := 0; at < len(entry) && entry[at] == batchTag; {
			batch, n := protowire.ConsumeBytes(entry[at+1:])
			if n < 0 {
				return
			}
			if at += 1 + n; len(batch) > 10 && batch[0] == bootTag && batch[9] == numberTag {
				boot, _ := protowire.ConsumeFixed64(batch[1:])
				number, _ := protowire.ConsumeVarint(batch[10:])
				if !yield(batchID{boot, number}, [2]int{at - len(batch), at}) {
					return
				}
			}
		}
	}
}

// noteHolders is told who has copies of a batch that the leader has queued unchanged.
func (r *Replica) noteHolders(b *wire.Batch, door uint64, ids []uint64) {
	if len(ids) > 0 {
		r.office.holders.put(batchID{b.Boot, b.Number}, holders{door, ids}, 8*len(ids))
	}
}

// entriesFor returns an append's entries for the wire, without the batches that p has copies of.
// Only an entry's first sending has gaps, so whatever goes wrong with them, the second mends it.
func (r *Replica) entriesFor(p *peer, m *raftpb.Message) []*wire.LogEntry {
	entries, o := entriesToWire(m.Entries), &r.office
	if len(entries) == 0 || len(o.holders.young)+len(o.holders.old) == 0 {
		return entries
	}
	for i, e := range entries {
		if index := m.Entries[i].GetIndex(); index > p.link.furthest {
			p.link.furthest = index
			r.cutGaps(p, e)
		}
	}
	return entries
}

func (r *Replica) cutGaps(p *peer, e *wire.LogEntry) {
	var rest []byte
	kept := 0
	for id, span := range batchesIn(e.Data) {
		if h, _ := r.office.holders.get(id); slices.Contains(h.ids, p.ID) && r.reliesOn(h.door, p) {
			rest, kept = append(rest, e.Data[kept:span[0]]...), span[1]
			e.Gaps = append(e.Gaps, &wire.Gap{At: uint32(len(rest)), Boot: id.boot, Number: id.number})
		}
	}
	if len(e.Gaps) > 0 {
		e.Checksum, e.Data = crc32.Checksum(e.Data, castagnoli), append(rest, e.Data[kept:]...)
	}
}

// reliesOn reports whether the leader may leave a batch of this door's for p to find, and counts it.
func (r *Replica) reliesOn(door uint64, p *peer) bool {
	route := supplyRoute{door, p.ID}
	s := r.office.supplies[route]
	if r.now < s.restUntil {
		return false
	}
	if s.score > 0 {
		r.office.supplies[route] = supply{score: s.score - 1}
	}
	return true
}

// receiveWant sends a follower the batches that it lacks.
func (r *Replica) receiveWant(p *peer, w *wire.Want) {
	o := &r.office
	if w.Index <= r.tail.base.Index || w.Index > r.tail.last().Index {
		return
	}
	entry := r.tail.at(w.Index).Data
	for id, span := range batchesIn(entry) {
		if !slices.ContainsFunc(w.Gaps, func(g *wire.Gap) bool { return gapID(g) == id }) {
			continue
		}
		r.send(p, wire.Log, &wire.Message{Copy: &wire.Copy{Boot: id.boot, Number: id.number, Data: entry[span[0]:span[1]]}})
		if h, known := o.holders.get(id); known {
			route := supplyRoute{h.door, p.ID}
			s := o.supplies[route]
			if s.score += 2; s.score >= missesTolerated {
				s = supply{restUntil: r.now + gapRest}
			}
			o.supplies[route] = s
		}
	}
}

func gapID(g *wire.Gap) batchID { return batchID{g.Boot, g.Number} }

func hasGaps(e *wire.LogEntry) bool { return len(e.Gaps) > 0 }

// receiveInOrder passes a message on to raft. Appends go whole and in the order that they came,
// since raft would answer one that overtook by asking for everything again.
func (r *Replica) receiveInOrder(p *peer, envelope *wire.Message) {
	s, m := &r.spread, envelope.Raft
	if len(s.held) > 0 && m.Term > s.held[0].envelope.Raft.Term {
		r.dropAppends(len(s.held))
	}
	if raftpb.MessageType(m.Type) != raftpb.MsgApp || len(s.held) == 0 && !slices.ContainsFunc(m.Entries, hasGaps) {
		r.receiveRaft(p, envelope)
		return
	}
	if m.Term >= r.term && s.heldBytes < r.limits.WindowBytes {
		bytes := envelope.SizeVT() + entryOverhead
		s.held, s.heldBytes = append(s.held, heldAppend{from: p, envelope: envelope, bytes: bytes, since: r.now}), s.heldBytes+bytes
		r.releaseAppends()
	}
}

// releaseAppends passes on the held appends, as far as their gaps can be filled.
func (r *Replica) releaseAppends() {
	for s := &r.spread; len(s.held) > 0; {
		h := s.held[0]
		if slices.ContainsFunc(h.envelope.Raft.Entries, func(e *wire.LogEntry) bool { return slices.ContainsFunc(e.Gaps, r.lacks) }) {
			return
		}
		r.dropAppends(1)
		if !r.fillGaps(h.envelope.Raft.Entries) {
			r.log.Warn("a copy of a batch differs from the leader's; it will send the entry whole")
		} else if r.peer(h.from.ID) == h.from {
			r.receiveRaft(h.from, h.envelope)
		}
	}
}

func (r *Replica) lacks(g *wire.Gap) bool {
	_, ok := r.spread.copies.get(gapID(g))
	return !ok
}

// fillGaps puts copies, which must all be here, into entries. It reports whether they are the leader's.
func (r *Replica) fillGaps(entries []*wire.LogEntry) bool {
	copies := &r.spread.copies
	for _, e := range entries {
		if !hasGaps(e) {
			continue
		}
		r.tally.filled += len(e.Gaps)
		parts, at := make([][]byte, 0, 2*len(e.Gaps)+1), uint32(0)
		for _, g := range e.Gaps {
			batch, _ := copies.get(gapID(g))
			parts, at = append(parts, e.Data[at:g.At], batch), g.At
		}
		if e.Data, e.Gaps = slices.Concat(append(parts, e.Data[at:])...), nil; crc32.Checksum(e.Data, castagnoli) != e.Checksum {
			return false
		}
	}
	return true
}

func (r *Replica) dropAppends(n int) {
	s := &r.spread
	for _, h := range s.held[:n] {
		s.heldBytes -= h.bytes
	}
	clear(s.held[:n])
	s.held = s.held[n:]
}

// askForGaps asks the leader for what the held appends lack, so that nothing waits for a door.
// It runs after all the messages that came together, among which the copies often are.
func (r *Replica) askForGaps() {
	s := &r.spread
	if len(s.held) > 0 && r.due(s.held[0].since+gapTimeout) {
		r.log.Info("a batch that the leader left out never came; it will send the entry whole")
		r.dropAppends(len(s.held))
	}
	first := len(s.held)
	for first > 0 && !s.held[first-1].asked {
		first--
	}
	for i := first; i < len(s.held); i++ {
		h := &s.held[i]
		h.asked = true
		for j, e := range h.envelope.Raft.Entries {
			if lacking := slices.DeleteFunc(slices.Clone(e.Gaps), func(g *wire.Gap) bool { return !r.lacks(g) }); len(lacking) > 0 {
				r.tally.missed += len(lacking)
				r.send(h.from, wire.Log, &wire.Message{Want: &wire.Want{Index: h.envelope.Raft.Index + 1 + uint64(j), Gaps: lacking}})
			}
		}
	}
}
