package replica

import (
	"cmp"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/background"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// A donor answers the fetches of replicas that are catching up. It sends from memory, at
// its own pace, one window for each request, and pins no record: a receiver that is slow or
// gone costs it next to nothing more.
type donor struct {
	gifts     []gift // at most one for each peer, served in turn
	exporting bool   // the state loop is making a chunk for one more
}

type gift struct {
	to     *peer
	boot   uint64
	fetch  uint64
	state  bool
	after  uint64
	cursor store.Cursor
	pieces uint64
	room   int // bytes left in the window
}

func (r *Replica) receiveFetch(p *peer, boot uint64, f *wire.Fetch) {
	if p.fetchBoot == boot && f.Number <= p.fetchNumber {
		return // a second series of pieces under one number would be mixed up with the first
	}
	p.fetchBoot, p.fetchNumber = boot, f.Number
	d := &r.donor
	d.gifts = slices.DeleteFunc(d.gifts, func(g gift) bool { return g.to == p })
	room := min(cmp.Or(int(f.Window), r.limits.FetchBytes), r.limits.FetchBytes)
	d.gifts = append(d.gifts, gift{to: p, boot: boot, fetch: f.Number, state: f.State, after: f.After, cursor: f.Cursor, room: room})
}

func (r *Replica) stepDonor() {
	d := &r.donor
	if len(d.gifts) == 0 || d.exporting || !r.mayWork(background.CatchUp) {
		return
	}
	g := d.gifts[0]
	d.gifts = slices.Delete(d.gifts, 0, 1)
	piece := new(wire.Piece)
	switch {
	case r.fetcher.importing() || r.gossip.diverged || r.applied() < g.after:
		piece.End = wire.Piece_END_UNABLE
	case g.state:
		d.exporting = true
		done := func(chunk store.Chunk, err error) { r.giveState(g, chunk, err) }
		r.handoff.start(&state.Export{Cursor: g.cursor, Buffer: make([]byte, 0, r.limits.BatchBytes), Done: done})
		return
	default:
		r.giveEntries(&g, piece)
	}
	r.give(g, piece)
}

// give sends a piece, and queues the gift again if its window has room for more.
func (r *Replica) give(g gift, piece *wire.Piece) {
	d := &r.donor
	piece.Fetch = g.fetch
	piece.Number = g.pieces
	piece.Term = r.term
	size := piece.SizeVT()
	r.background.Spend(background.CatchUp, size/(len(d.gifts)+1)) // each receiver has to outrun the writes
	if g.state {
		// A chunk is short while a range's markers are being written, and the receiver's queue is of chunks.
		size = max(size, r.limits.BatchBytes/2)
	}
	if g.pieces, g.room = g.pieces+1, g.room-size; piece.End == wire.Piece_END_NONE && g.room <= 0 {
		piece.End = wire.Piece_END_WINDOW
	}
	if piece.End == wire.Piece_END_NONE {
		d.gifts = append(d.gifts, g)
	}
	r.send(g.to, wire.Bulk, &wire.Message{ToBoot: g.boot, Floors: r.floorsForCatchUp(g.state), Piece: piece})
	r.again()
}

func (r *Replica) giveEntries(g *gift, piece *wire.Piece) {
	head := r.applied()
	term, err := r.memLog.Term(g.after)
	switch {
	case g.after > head:
		piece.End = wire.Piece_END_UNABLE
		return
	case err != nil:
		piece.End = wire.Piece_END_TOO_OLD
		return
	}
	entries, _ := r.memLog.Entries(g.after+1, head+1, uint64(r.limits.BatchBytes))
	piece.After, piece.AfterTerm, piece.Entries = g.after, term, entriesToWire(entries)
	if g.after += uint64(len(entries)); g.after == head {
		piece.End = wire.Piece_END_HEAD
	}
}

func (r *Replica) giveState(g gift, chunk store.Chunk, err error) {
	r.donor.exporting = false
	superseded := g.to.fetchBoot != g.boot || g.to.fetchNumber != g.fetch
	if superseded {
		return
	}
	piece := new(wire.Piece)
	switch {
	case err != nil || r.fetcher.importing() || r.gossip.diverged:
		piece.End = wire.Piece_END_UNABLE
	case chunk.Final:
		piece.Chunk, piece.End = chunk.Data, wire.Piece_END_HEAD
	default:
		piece.Chunk, g.cursor = chunk.Data, chunk.Next
	}
	r.give(g, piece)
}
