package catchup

import (
	"math"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// chunksARun is the most that one step of the state loop makes. A busy loop applies more than one chunk's
// worth of entries in each, and a copy can only end by outrunning those.
const chunksARun = 4

// A Source is what a Donor asks of its replica.
type Source interface {
	// Applied returns the last entry applied. The state is not sound during a copy, or once it has diverged.
	Applied() (index uint64, sound bool)
	// Entries returns about so many bytes of the applied entries after an index, and that one's term, if they are still held.
	Entries(after uint64, bytes int) (entries []*wire.LogEntry, afterTerm uint64, held bool)
	// ReadEntries is Entries for those that only the disk has, unless it reports that the peer may not have them.
	// It calls done later, with no entries if they could not be read.
	ReadEntries(to *Peer, after uint64, bytes int, done func(entries []*wire.LogEntry, afterTerm uint64)) bool
	StartJob(state.Job)
	// MayWork reports whether the budget for background work allows a piece now, and otherwise asks for a Step when it does.
	MayWork() bool
	Spend(bytes int)
	// Term is the replica's present one.
	Term() uint64
	// StateBytes is about the size of a whole copy.
	StateBytes() int64
	// LogBytesAfter is about the size of the applied entries after an index.
	LogBytesAfter(index uint64) int64
	// LendsBytes is how much memory peers' catch-ups may hold.
	LendsBytes() int64
	Again()
}

// A Donor answers the fetches of replicas that are catching up. It sends from memory, at its own pace.
type Donor struct {
	limits Limits
	source Source

	turns     []*outStream // those with more to send
	level     []*outStream // those that follow the log, and have been sent all of it
	exporting bool         // the state loop is making chunks for one more
	spare     sparePace
	sending   []*outStream // those that count towards the Demand
	growth    growth
}

// An outStream is the pieces that answer one fetch.
type outStream struct {
	to            *Peer
	reply         func(*wire.Piece)
	incarnation   uint64
	fetch         uint64
	state, follow bool
	after         uint64
	cursor        store.Cursor
	pieces        uint64
	spent, credit int64
	pieceBytes    int
	chunkBytes    int  // of the latest, which a large value makes longer than was asked for
	starved       bool // it has more to send, and no turn until it has more credit
	fixed         bool // it is a copy that ends at a fixed point
	sentAt        time.Duration
}

// NewDonor returns one that has nothing to send.
func NewDonor(limits Limits, source Source) *Donor {
	return &Donor{limits: limits, source: source}
}

// Receive takes a fetch from one run of a peer.
func (d *Donor) Receive(from *Peer, incarnation uint64, f *wire.Fetch, reply func(*wire.Piece)) {
	pieceBytes := min(max(int(f.PieceBytes), leastPieceBytes), d.limits.PieceBytes)
	s := from.served
	sameRun := s != nil && s.incarnation == incarnation
	switch {
	case (f.More || f.Check) && sameRun && f.Number == s.fetch:
		if f.Check {
			d.answerCheck(s)
		}
		s.credit = max(s.credit, f.Credit)
		if f.Stop {
			s.credit = s.spent
		}
		s.pieceBytes = pieceBytes
		if s.starved {
			d.queue(s)
		}
	case sameRun && f.Number <= s.fetch: // A second series of pieces under one number would be mixed up with the first.
	case f.More && f.Check: // A late fetch of another process has replaced the stream. The marker shows that the rest is lost.
		reply(&wire.Piece{Fetch: f.Number, Number: math.MaxUint64, Marker: true})
	case f.More:
	default:
		replaced := func(s *outStream) bool { return s.to == from }
		d.turns, d.level = slices.DeleteFunc(d.turns, replaced), slices.DeleteFunc(d.level, replaced)
		from.served = &outStream{
			to: from, reply: reply, incarnation: incarnation, fetch: f.Number,
			state: f.State, follow: f.Follow && !f.State, after: f.After, cursor: f.Cursor, credit: f.Credit, pieceBytes: pieceBytes,
		}
		d.queue(from.served)
		if f.Check {
			d.answerCheck(from.served)
		}
	}
}

// answerCheck sends a marker, which costs no credit and waits for no turn. It ends a stream whose read of the log has hung.
func (d *Donor) answerCheck(s *outStream) {
	if d.readHangs(s.to) && !s.state {
		d.send(s, &wire.Piece{End: wire.Piece_END_TOO_OLD})
	}
	s.reply(&wire.Piece{Fetch: s.fetch, Number: s.pieces, Marker: true})
}

// readHangs reports whether the log is as good as gone. The peer is then told so, since the state can be copied without the disk.
func (d *Donor) readHangs(p *Peer) bool { return p.reading && d.spare.now-p.readBegan >= longStall }

// queue gives a stream a turn, if it has credit.
func (d *Donor) queue(s *outStream) {
	s.starved = s.spent >= s.credit
	if !s.starved {
		d.turns = append(d.turns, s)
	}
}

// Step feeds the streams that follow the log. For the others it sends, or begins to make, at most one piece.
func (d *Donor) Step() {
	d.level = slices.DeleteFunc(d.level, func(s *outStream) bool { return !d.feed(s) })
	if len(d.turns) == 0 || d.exporting || !d.spare.allows() || !d.source.MayWork() {
		return
	}
	s := d.turns[0]
	d.turns = slices.Delete(d.turns, 0, 1)
	switch applied, sound := d.source.Applied(); {
	case sound && s.follow && applied < s.after: // A standby may be a moment ahead of its new feeder.
		d.level = append(d.level, s)
	case !sound || applied < s.after:
		d.send(s, &wire.Piece{End: wire.Piece_END_UNABLE})
	case s.state:
		d.export(s)
	default:
		d.sendEntries(s, applied)
	}
}

// feed sends the entries that were applied since the last Step, and reports whether the stream is level again. They wait for no turn
// and cost no budget, since they are only as many as the writes. A stream that runs out of credit goes on as a catch-up.
func (d *Donor) feed(s *outStream) (level bool) {
	applied, sound := d.source.Applied()
	for sound && s.after < applied && s.spent < s.credit {
		entries, term, held := d.source.Entries(s.after, s.pieceBytes)
		if !held {
			break
		}
		d.transmit(s, s.nextPiece(entries, term, applied))
	}
	if level = sound && s.after >= applied; !level {
		d.queue(s)
	}
	return level
}

func (d *Donor) sendEntries(s *outStream, applied uint64) {
	entries, term, held := d.source.Entries(s.after, s.pieceBytes)
	if !held {
		d.readEntries(s)
		return
	}
	d.sendPiece(s, entries, term, applied)
}

// readEntries keeps no other stream waiting, since the disk may hang. A peer has one read at a time.
func (d *Donor) readEntries(s *outStream) {
	if s.to.reading {
		end := wire.Piece_END_UNABLE
		if d.readHangs(s.to) {
			end = wire.Piece_END_TOO_OLD
		}
		d.send(s, &wire.Piece{End: end})
		return
	}
	s.to.readBegan = d.spare.now
	s.to.reading = d.source.ReadEntries(s.to, s.after, s.pieceBytes, func(entries []*wire.LogEntry, term uint64) {
		s.to.reading = false
		switch applied, sound := d.source.Applied(); {
		case s.to.served != s || !sound:
			d.send(s, &wire.Piece{End: wire.Piece_END_UNABLE})
		case len(entries) == 0:
			d.send(s, &wire.Piece{End: wire.Piece_END_TOO_OLD})
		default:
			d.sendPiece(s, entries, term, applied)
		}
	})
	if !s.to.reading {
		d.send(s, &wire.Piece{End: wire.Piece_END_TOO_OLD})
	}
}

func (d *Donor) sendPiece(s *outStream, entries []*wire.LogEntry, term, applied uint64) {
	d.send(s, s.nextPiece(entries, term, applied))
	switch {
	case s.after < applied:
		d.queue(s)
	case s.follow:
		d.level = append(d.level, s)
	}
}

// nextPiece moves the stream past some entries, which follow one of the given term.
func (s *outStream) nextPiece(entries []*wire.LogEntry, term, applied uint64) *wire.Piece {
	piece := &wire.Piece{After: s.after, AfterTerm: term, Entries: entries}
	s.after += uint64(len(entries))
	piece.Level = s.after == applied && s.follow
	if s.after == applied && !s.follow {
		piece.End = wire.Piece_END_HEAD
	}
	return piece
}

// export asks the state loop for as many chunks as the credit and the budget allow, if they are as long as the last.
// What went beyond the credit would be lost at a change of donor.
func (d *Donor) export(s *outStream) {
	run := &state.ExportRun{Cursor: s.cursor, ChunkBytes: s.pieceBytes, Done: func(run *state.ExportRun) { d.sendChunks(s, run) }}
	if s.fixed = s.fixed || d.growth.amplified(); s.fixed {
		run.AsideBytes = d.source.LendsBytes()
	}
	chunkBytes := max(s.pieceBytes, s.chunkBytes)
	for more := true; more; {
		run.Count++
		d.source.Spend(run.ChunkBytes)
		more = s.pieces > 0 && run.Count < chunksARun && s.spent+int64(run.Count*chunkBytes) < s.credit && d.source.MayWork()
	}
	d.source.Spend(-run.Count * run.ChunkBytes) // Each is paid for when its size is known.
	d.exporting = true
	d.source.StartJob(run)
}

func (d *Donor) sendChunks(s *outStream, run *state.ExportRun) {
	d.exporting = false
	superseded := s.to.served != s // It is still answered, which tells an older program that it gave up too soon.
	switch _, sound := d.source.Applied(); {
	case superseded || run.Err != nil || !sound:
		d.send(s, &wire.Piece{End: wire.Piece_END_UNABLE})
	default:
		for _, chunk := range run.Chunks {
			if chunk.Final {
				d.send(s, &wire.Piece{Chunk: chunk.Data, End: wire.Piece_END_HEAD})
				return
			}
			s.cursor, s.chunkBytes = chunk.Next, len(chunk.Data)
			d.send(s, &wire.Piece{Chunk: chunk.Data, StateBytes: d.source.StateBytes(), Fixed: s.fixed})
		}
		d.queue(s)
	}
}

// send transmits a piece, and pays for it.
func (d *Donor) send(s *outStream, piece *wire.Piece) {
	piece.Growth = int64(d.growth.asOf(d.spare.now).of(s))
	size := d.transmit(s, piece)
	d.noteSending(s, piece.End == wire.Piece_END_NONE && !piece.Level)
	d.source.Spend(size)
	d.spare.spend(float64(size) / float64(d.limits.PieceBytes))
	d.source.Again()
}

// transmit numbers a piece, takes it from the credit and sends it. It returns its size.
func (d *Donor) transmit(s *outStream, piece *wire.Piece) (size int) {
	piece.Fetch = s.fetch
	piece.Number = s.pieces
	piece.Term = d.source.Term()
	size = piece.SizeVT()
	s.pieces++
	s.spent += int64(size)
	if s.state {
		// A chunk is short while a range's tombstones are being written, and the receiver's queue is of chunks.
		s.spent += int64(max(s.pieceBytes/2-size, 0))
	}
	piece.Spent = s.spent
	s.reply(piece)
	return size
}
