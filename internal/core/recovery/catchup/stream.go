package catchup

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// This file is the receiving end of a stream of pieces. The receiver keeps the donor in credit for a window that
// follows the path, as far as it has room. It gives a stream up when no bytes come, or when its donor fails a trial.

const (
	// maxSilence is the longest that a donor is awaited, however often donors have been silent, unless the grace is longer.
	maxSilence = 10 * time.Second
	// fetchBackoff is the pause after a donor had nothing, or nothing more, to give.
	fetchBackoff = 10 * time.Millisecond
	// Where two pieces would take longer than narrowQueue to cross they are made smaller, down to leastPieceBytes.
	// It is far more than a busy donor takes to make one, or that would pass for a narrow link.
	narrowQueue     = 100 * time.Millisecond
	leastPieceBytes = 16 << 10
)

// An inStream is the latest fetch.
type inStream struct {
	number           uint64
	open             bool
	openedAt         time.Duration
	request          *wire.Fetch // that opened it
	donorIncarnation uint64
	nextPiece        uint64
	spent, credit    int64
	leaderApplied    uint64 // when it was opened. A donor that ends short of this, with nothing, has made no progress.

	heardAt    time.Duration // when any peer's bulk lane last brought bytes, or else the stream was opened
	donorHeard bool          // those were the donor's
}

// outstanding is how much the donor may yet send.
func (s *inStream) outstanding() int {
	if !s.open {
		return 0
	}
	return int(max(s.credit-s.spent, 0))
}

// closeStream ignores the rest of the stream, if there is one, and lets the next begin at the given time.
func (f *Fetcher) closeStream(nextAt time.Duration) {
	f.stream.open = false
	f.askAt = nextAt
}

// backlog is what has come, and waits for the log, the store or the disk.
func (f *Fetcher) backlog() int {
	if f.Copying() {
		return (f.copy.jobs + f.disk.File().Queued) * f.limits.PieceBytes
	}
	return f.inbox.bytes
}

// room is the most credit that may be outstanding. All of it can arrive at once, as it does after a lost packet.
func (f *Fetcher) room() int { return 2*f.limits.FetchBytes - f.backlog() }

// leastWindow lets one piece be made while another crosses. They are whole pieces, unless the link is narrow.
func (f *Fetcher) leastWindow() int {
	crosses := int(f.donor.Path.Rate() * narrowQueue.Seconds())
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
	return min(max(window, f.leastWindow()), f.room())
}

// LoadsLink reports whether the window may be filling a queue on the way to this replica, and would grow with it.
func (f *Fetcher) LoadsLink() bool {
	return f.stream.open && f.stream.donorHeard && f.donor.Path.Window() > f.leastWindow()
}

// stepStream keeps a stream open, and in credit.
func (f *Fetcher) stepStream(v *View) {
	if f.stream.open {
		f.reviewDonor(v)
	}
	if f.room() <= 0 {
		f.pass(v)
		return
	}
	f.reviewTrial(v)
	f.followTrial(v)
	switch {
	case f.stream.open:
		f.grantCredit(v)
	case f.copy.jobs == 0 && f.host.Due(f.askAt):
		f.openStream(v)
	}
}

// reviewDonor closes the stream if another peer would do better.
func (f *Fetcher) reviewDonor(v *View) {
	s := &f.stream
	silent := s.outstanding() > 0 && f.host.Due(f.deadline())
	// On a narrow link, the donor's reports wait behind its own pieces.
	hidden := !f.donor.Present && s.donorHeard && v.Now-s.heardAt < f.donor.Path.Patience()
	switch {
	case silent && f.donor.Incarnation != s.donorIncarnation: // The stream ended with the donor's last process, and this one has had no trial.
		f.abandonStream(v)
		f.donor = f.nextDonor(v)
	case silent:
		f.patience = 2 * (f.deadline() - s.heardAt)
		if f.copy.tied() {
			f.tiedPatience = f.patience // or the same silence could cut every attempt short
		}
		f.abandonStream(v)
		f.moveOn(v, "it was silent")
	case !hidden && f.worthLeaving(v) && f.host.Due(s.openedAt+f.grace.lasts):
		f.abandonStream(v)
		f.donor = f.nextDonor(v)
	}
}

func (f *Fetcher) abandonStream(v *View) {
	f.copy.course.abandoned++
	fruitless := f.stream.nextPiece == 0 || f.copy.tied()
	if fruitless && f.Copying() { // Only chunks of state take long to make.
		f.grace.noteWasted(f.stream.number)
	}
	f.closeStream(v.Now)
}

// deadline is when the donor has been silent for too long.
func (f *Fetcher) deadline() time.Duration {
	patience := max(f.patience, f.donor.Path.Patience())
	if f.copy.tied() {
		patience = max(patience, f.tiedPatience)
	}
	return f.stream.heardAt + max(min(patience, maxSilence), f.grace.lasts)
}

func (f *Fetcher) openStream(v *View) {
	if f.donor == nil || f.worthLeaving(v) || (!f.suitable(v, f.donor) && !f.copy.tied()) {
		f.donor = f.nextDonor(v)
	}
	if f.donor == nil {
		f.askAt = v.Now + fetchBackoff
		return
	}
	f.copy.course.fetches++
	f.donor.Path.Resume(v.Now)
	f.stream = inStream{number: f.stream.number + 1, open: true, openedAt: v.Now, heardAt: v.Now, credit: int64(f.window(v))}
	f.donor.asked = f.stream.number
	f.stream.donorIncarnation = f.donor.Incarnation
	if v.Leader != nil {
		f.stream.leaderApplied = v.Leader.Report.Applied
	}
	request := &wire.Fetch{After: v.Commit}
	if f.Copying() {
		request.State = true
		request.After = f.copy.leftAt
		request.Cursor = f.copy.cursor
	}
	f.stream.request = request
	f.send(request)
}

func (f *Fetcher) send(request *wire.Fetch) {
	request.Number = f.stream.number
	request.Credit = f.stream.credit
	request.PieceBytes = uint32(f.leastWindow() / 2)
	f.host.SendFetch(f.donor.ID, request)
	f.host.Due(f.deadline())
}

func (f *Fetcher) grantCredit(v *View) {
	s := &f.stream
	idle := s.outstanding() == 0
	worthAMessage := idle || f.window(v)-s.outstanding() >= f.leastWindow()/4
	if !worthAMessage || f.trial.next != nil && !f.copy.tied() {
		return
	}
	if idle {
		s.heardAt = v.Now
	}
	s.credit = s.spent + int64(f.window(v))
	f.send(&wire.Fetch{More: true})
}

// Arriving is told that bytes have come on a peer's bulk lane. Even those of an abandoned stream put off the
// deadline, until the first piece comes: that may be queued behind them, and asking again would lengthen the queue.
func (f *Fetcher) Arriving(from *Peer, now time.Duration) {
	s := &f.stream
	if !s.open || f.overtaken(from) {
		return
	}
	gap := min(now, f.deadline()) - s.heardAt // any longer, and this replica was itself held up
	f.patience = 4 * gap
	s.heardAt = now
	s.donorHeard = from == f.donor
	f.trial.donorHeard = f.trial.donorHeard || s.donorHeard
}

// overtaken reports whether another peer has answered since p was last asked. What p still sends is then in nobody's way.
func (f *Fetcher) overtaken(p *Peer) bool { return p.asked < f.answered }

// accept reports whether a piece is the next of the open stream, and accounts for it.
func (f *Fetcher) accept(v *View, from *Peer, piece *wire.Piece) bool {
	s := &f.stream
	f.Arriving(from, v.Now)
	if !f.overtaken(from) && piece.End == wire.Piece_END_NONE && len(piece.Entries)+len(piece.Chunk) > 0 {
		f.trial.flowing = true
	}
	f.grace.notePiece(piece.Fetch, s.number, from.Path.Patience())
	if !s.open || from != f.donor || piece.Fetch != s.number || piece.Number < s.nextPiece {
		return false
	}
	f.answered = s.number
	if piece.Number > s.nextPiece { // one was lost
		f.closeStream(v.Now)
		return false
	}
	from.Path.Carried(int(piece.Spent-s.spent), v.Now)
	f.trial.bytes += len(piece.Chunk)
	for _, e := range piece.Entries {
		f.trial.bytes += e.SizeVT()
	}
	s.spent = piece.Spent
	s.nextPiece++
	if piece.End != wire.Piece_END_NONE {
		f.closeStream(v.Now + fetchBackoff)
	}
	if piece.End == wire.Piece_END_HEAD { // All that was asked for has come, so there is no queue left to wait for.
		f.trial.flowing = false
		f.drain = 0
	}
	return true
}
