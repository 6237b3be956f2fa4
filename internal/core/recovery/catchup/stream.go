package catchup

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// This file is the receiving end of a stream of pieces. The receiver keeps the donor in credit for a window that
// follows the path, as far as it has room. No clock says that a piece is lost, since it may be
// slow to make, or queued on a narrow link. The receiver sends a check instead, which the donor answers with a marker. That
// follows the pieces over the same connection, so any that has not come before it never will.

const (
	// After maxSilence with no byte from any peer, a stream counts as lost. Older programs send no markers.
	maxSilence = 10 * time.Second
	// fetchBackoff is the pause after a donor had nothing, or nothing more, to give.
	fetchBackoff = 10 * time.Millisecond
	// Where two pieces would take longer than narrowQueue to cross they are made smaller, down to leastPieceBytes.
	// It is far more than a busy donor takes to make one, or that would pass for a narrow link.
	narrowQueue     = 100 * time.Millisecond
	leastPieceBytes = 16 << 10
)

// An inStream is one fetch, and how far its answer has got.
type inStream struct {
	open             bool
	request          *wire.Fetch // that opened it
	donorIncarnation uint64
	nextPiece        uint64
	spent, credit    int64
	leaderApplied    uint64 // when it was opened. A donor that ends short of this, with nothing, has made no progress.

	openedAt  time.Duration
	pieceAt   time.Duration // since when the next piece has been awaited
	checkedAt time.Duration
	level     bool // it follows the log, and its latest piece was all that the donor had
}

// brings reports whether a piece or a marker is of this stream, and is no repeat.
func (s *inStream) brings(piece *wire.Piece) bool {
	return s.open && piece.Fetch == s.request.Number && piece.Number >= s.nextPiece
}

// outstanding is how much the donor may yet send.
func (s *inStream) outstanding() int {
	if !s.open {
		return 0
	}
	return int(max(s.credit-s.spent, 0))
}

// closeStream ignores the rest of the stream and its rivals, if there are any, and lets the next begin at the given time.
func (f *Fetcher) closeStream(nextAt time.Duration) {
	f.stream.open = false
	f.race.end(f.fetches)
	f.askAt = nextAt
}

// backlog is what has come, and waits for the log, the store or the disk.
func (f *Fetcher) backlog() int {
	if f.Copying() {
		file := f.disk.File()
		return (f.copy.jobs+file.Queued)*f.limits.PieceBytes + file.Ahead
	}
	return f.inbox.bytes
}

// room is the most credit that may be outstanding. All of it can arrive at once, as it does after a lost packet.
func (f *Fetcher) room() int { return 2*f.limits.FetchBytes - f.backlog() }

// leastWindow lets one piece be made while another crosses. They are whole pieces, unless the link is narrow.
func (f *Fetcher) leastWindow(p *Peer) int {
	crosses := int(p.Path.Rate() * narrowQueue.Seconds())
	return min(max(crosses, 2*leastPieceBytes), 2*f.limits.PieceBytes)
}

// trickled reports whether p's last trial brought some bytes, but too few. The narrow link may be this replica's own. Its queue
// then makes every other donor seem far away, and a window for that distance would take minutes to cross.
func (p *Peer) trickled() bool { return p.yield.failed && p.yield.bytesASecond > 0 }

// window is how much should be outstanding.
func (f *Fetcher) window(v *View) int {
	path := f.donor.Path
	window := path.Window()
	paced := int(float64(f.limits.CopyBytesASecond) * path.Distance().Seconds())
	switch {
	case path.Rate() == 0 && !slices.ContainsFunc(v.Peers, (*Peer).trickled): // Far away, to grow from nothing would take seconds. TCP starts slowly by itself.
		window = paced
	case v.Starved: // Its pauses pass for a long path, and each grant would be one burst on a link that the quorum needs.
		window = min(window, paced)
	}
	return min(max(window, f.leastWindow(f.donor), f.pieceBytes+leastPieceBytes), f.room())
}

// LoadsLink reports whether the window may be filling a queue on the way to this replica, and would grow with it.
func (f *Fetcher) LoadsLink() bool {
	return f.stream.open && f.donor.heardAt > f.stream.openedAt && f.donor.Path.Window() > f.leastWindow(f.donor)
}

// stepStream keeps a stream open, and in credit.
func (f *Fetcher) stepStream(v *View) {
	if f.stream.outstanding() > 0 && f.lost(v, f.donor, &f.stream, f.donor.heardAt) {
		f.copy.course.abandoned++
		f.stream.open = false
	}
	if f.room() <= 0 {
		f.pass(v)
		return
	}
	f.reviewTrial(v)
	leaving := f.leaving(v)
	if leaving && (f.stream.outstanding() == 0 || f.stream.level) && f.copy.jobs == 0 {
		f.leave(v)
		leaving = false
	}
	switch {
	case f.stream.open && !leaving:
		f.grantCredit(v)
	case !f.stream.open && f.copy.jobs == 0 && f.host.Due(f.askAt):
		f.openStream(v)
	}
	f.stepRace(v)
}

// lost reports whether a stream will bring no more. Otherwise it sends a check if a piece is late, at intervals that double.
// Checks are rare while bytes are heard that the piece may be among or behind, since on a narrow link even markers count.
func (f *Fetcher) lost(v *View, p *Peer, s *inStream, heardAt time.Duration) bool {
	if p.Incarnation != s.donorIncarnation || v.Now-max(f.heardAt, s.pieceAt) >= maxSilence {
		return true
	}
	last := max(s.checkedAt, s.pieceAt)
	due := max(last, heardAt) + max(p.Path.Timeout(), last-s.pieceAt)
	if f.host.Due(min(due, last+max(longStall, p.Path.Timeout()))) {
		s.checkedAt = v.Now
		check := &wire.Fetch{More: true}
		if s.nextPiece == 0 { // The fetch itself may have been lost.
			check = proto.CloneOf(s.request)
		}
		check.Check = true
		f.send(p, s, check)
	}
	return false
}

func (f *Fetcher) openStream(v *View) {
	if f.donor == nil || (!f.suitable(v, f.donor) && !f.copy.tied()) {
		f.donor = f.nextDonor(v)
	}
	if f.donor == nil {
		f.askAt = v.Now + fetchBackoff
		return
	}
	if f.race.includes(f.donor) {
		f.stream = f.donor.rival.inStream
	} else {
		f.open(v, f.donor, &f.stream, f.window(v))
	}
	f.donor.rival.open = false // A peer serves one stream at a time.
}

// open asks p for whatever comes next.
func (f *Fetcher) open(v *View, p *Peer, s *inStream, credit int) {
	f.fetches++
	f.copy.course.fetches++
	p.Path.Resume(v.Now)
	request := &wire.Fetch{Number: f.fetches, After: v.Commit, Check: credit == 0, Follow: v.Standby && !f.Copying()}
	if f.Copying() {
		request.State = true
		request.After = f.copy.leftAt
		request.Cursor = f.copy.cursor
	}
	*s = inStream{open: true, request: request, donorIncarnation: p.Incarnation, credit: int64(credit), openedAt: v.Now, pieceAt: v.Now}
	if v.Leader != nil {
		s.leaderApplied = v.Leader.Report.Applied
	}
	f.send(p, s, proto.CloneOf(request))
}

func (f *Fetcher) send(p *Peer, s *inStream, m *wire.Fetch) {
	m.Number = s.request.Number
	m.Credit = s.credit
	m.PieceBytes = uint32(f.leastWindow(p) / 2)
	f.host.SendFetch(p.ID, m)
}

func (f *Fetcher) grantCredit(v *View) {
	s := &f.stream
	idle := s.outstanding() == 0
	if !idle && f.window(v)-s.outstanding() < f.leastWindow(f.donor)/4 { // not worth a message
		return
	}
	if idle {
		s.pieceAt = v.Now
	}
	s.credit = s.spent + int64(f.window(v))
	f.send(f.donor, s, &wire.Fetch{More: true})
}

// Arriving is told that bytes have come on a peer's bulk lane.
func (f *Fetcher) Arriving(from *Peer, now time.Duration) {
	f.heardAt = now
	from.heardAt = now
}

// accept reports whether a piece is the next of the donor's stream, or wins a race, and accounts for it.
func (f *Fetcher) accept(v *View, from *Peer, piece *wire.Piece) bool {
	s := &f.stream
	f.Arriving(from, v.Now)
	f.judgeRival(v, from, piece)
	if from != f.donor || !s.brings(piece) || piece.Marker && piece.Number == s.nextPiece {
		return false
	}
	if piece.Number > s.nextPiece { // One was lost, and is asked for again. Its rivals stay in the race.
		s.open = false
		return false
	}
	f.race.end(f.fetches)
	f.pieceBytes = int(piece.Spent - s.spent)
	from.Path.Carried(f.pieceBytes, v.Now)
	f.gain.brought += float64(f.pieceBytes)
	f.gain.growth = float64(piece.Growth)
	f.trial.bytes += len(piece.Chunk)
	for _, e := range piece.Entries {
		f.trial.bytes += e.SizeVT()
	}
	s.spent = piece.Spent
	s.nextPiece++
	s.level = piece.Level
	if piece.End != wire.Piece_END_NONE {
		f.closeStream(v.Now + fetchBackoff)
	}
	if !isRefusal(piece) {
		s.pieceAt = v.Now
	}
	return true
}
