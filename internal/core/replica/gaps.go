package replica

import (
	"hash/crc32"
	"iter"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// This file is the leader's side of spreading: it leaves out of its appends the batches that a
// follower has copies of, and sends those that prove to be missing.

const (
	// Each miss adds two to a door's score with a follower, and each batch left out takes one off.
	// At missesTolerated the leader sends that door's batches itself, for gapRest.
	missesTolerated = 32
	gapRest         = 100 * time.Millisecond
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// holders is what the leader knows of a batch that has been spread.
type holders struct {
	frontend uint64
	ids      []uint64
	size     int // A batch that came twice may also be in the log with only its renewals.
}

// A supply is how well one door's copies reach one follower, as the leader sees it.
type supply struct {
	score     int
	restUntil time.Duration
}

type supplyRoute struct{ frontend, follower uint64 }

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
func (r *Replica) noteHolders(sized wire.SizedBatch, frontend uint64, ids []uint64) {
	if b := sized.Batch(); len(ids) > 0 {
		r.leaderState.holders.put(batchID{b.Boot, b.Number}, holders{frontend, ids, sized.Size()}, 8*len(ids))
	}
}

// entriesFor returns an append's entries for the wire, without the batches that p has copies of.
// Only an entry's first sending has gaps, so whatever goes wrong with them, the second mends it.
func (r *Replica) entriesFor(p *peer, m *raftpb.Message) []*wire.LogEntry {
	entries, o := entriesToWire(m.Entries), &r.leaderState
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
		if h, _ := r.leaderState.holders.get(id); h.size == span[1]-span[0] && slices.Contains(h.ids, p.ID) && r.reliesOn(h.frontend, p) {
			rest, kept = append(rest, e.Data[kept:span[0]]...), span[1]
			e.Gaps = append(e.Gaps, &wire.Gap{At: uint32(len(rest)), Boot: id.boot, Number: id.number})
		}
	}
	if len(e.Gaps) > 0 {
		e.Checksum, e.Data = crc32.Checksum(e.Data, castagnoli), append(rest, e.Data[kept:]...)
	}
}

// reliesOn reports whether the leader may leave a batch of this door's for p to find, and counts it.
func (r *Replica) reliesOn(frontend uint64, p *peer) bool {
	route := supplyRoute{frontend, p.ID}
	s := r.leaderState.supplies[route]
	if r.now < s.restUntil {
		return false
	}
	if s.score > 0 {
		r.leaderState.supplies[route] = supply{score: s.score - 1}
	}
	return true
}

// receiveWant sends a follower the batches that it lacks.
func (r *Replica) receiveWant(p *peer, w *wire.Want) {
	o := &r.leaderState
	if w.Index <= r.memLog.base.Index || w.Index > r.memLog.last().Index {
		return
	}
	// A batch that came twice may also be there with only its renewals. A gap is always for the whole one.
	entry, whole := r.memLog.at(w.Index).Data, map[batchID]int{}
	for id, span := range batchesIn(entry) {
		whole[id] = max(whole[id], span[1]-span[0])
	}
	for id, span := range batchesIn(entry) {
		if span[1]-span[0] < whole[id] || !slices.ContainsFunc(w.Gaps, func(g *wire.Gap) bool { return gapID(g) == id }) {
			continue
		}
		r.send(p, wire.Log, &wire.Message{Copy: &wire.Copy{Boot: id.boot, Number: id.number, Data: entry[span[0]:span[1]]}})
		if h, known := o.holders.get(id); known {
			route := supplyRoute{h.frontend, p.ID}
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
