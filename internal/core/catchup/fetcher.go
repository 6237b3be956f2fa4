package catchup

import (
	"log/slog"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

const (
	// A donor may stay silent for four times as long as the last piece took, or for fewRoundTrips, within
	// these limits, before another is asked. Each silence doubles that, so a large piece gets through.
	minPieceTimeout = 100 * time.Millisecond
	maxPieceTimeout = 10 * time.Second
	// fewRoundTrips is enough to ask for a piece, and for a TCP connection that was idle to carry it.
	fewRoundTrips = 8
	// fetchBackoff is the pause after a donor had nothing, or nothing more, to give.
	fetchBackoff = 10 * time.Millisecond
	// fetchTakes, and a few round trips, is how long one window should take to arrive.
	fetchTakes = 40 * time.Millisecond
)

// A Fetcher is the receiving end of a replica's catch-ups.
type Fetcher struct {
	limits Limits
	host   Host
	disk   Disk
	log    *slog.Logger

	copy  stateCopy
	donor *Peer
	probe probe

	number   uint64 // of the fetch
	fetching bool
	// window is how much a fetch asks for: about what arrives in fetchTakes. A donor sends all of
	// one that is given up, ahead of the next donor's pieces, so it then starts again from one piece.
	window      int
	askedAt     time.Duration
	firstTook   time.Duration // from then until the first piece
	nextPiece   uint64
	askAt       time.Duration // also the deadline of a fetch in progress
	timeout     time.Duration // for a piece, unless fewRoundTrips take longer
	tiedTimeout time.Duration // the least, while tied
	largeTook   time.Duration // how long the last piece with a large entry took, in this catch-up
	waitingAt   time.Duration // since when the next piece has been awaited
}

// NewFetcher returns one that has nothing under way.
func NewFetcher(limits Limits, host Host, disk Disk, log *slog.Logger) Fetcher {
	return Fetcher{limits: limits, host: host, disk: disk, log: log}
}

// Step does the work that is due.
func (f *Fetcher) Step(v *View) {
	f.reviewCopy(v)
	switch {
	case f.copy.jobs > 0:
	case f.Copying():
		f.stepCopy(v)
	default:
		f.stepEntries(v)
	}
}

func (f *Fetcher) stepEntries(v *View) {
	follows := v.Leader != nil && v.Admitted && !v.Leader.Report.YouAreBehind
	if v.Leading || (follows && v.Commit >= v.Leader.Report.Applied) {
		f.copy.installed, f.timeout, f.largeTook = false, 0, 0
	}
	if v.Leader == nil || v.Diverged || follows {
		if f.fetching {
			f.endFetch(v.Now)
		}
	} else if v.MayAppend {
		f.fetch(v)
	}
}

// endFetch ignores the rest of the fetch, if there is one, and lets the next begin at the given time.
func (f *Fetcher) endFetch(nextAt time.Duration) {
	f.fetching = false
	f.askAt = nextAt
}

func (f *Fetcher) awaitPiece(timeout, now time.Duration) {
	if f.copy.tied() {
		timeout = max(timeout, f.tiedTimeout)
	}
	if !f.Copying() {
		timeout = max(timeout, 2*f.largeTook) // a small piece says little of how long the next will take
	}
	f.timeout = min(max(timeout, minPieceTimeout), maxPieceTimeout)
	f.waitingAt = now
	f.askAt = f.pieceDeadline()
}

// pieceDeadline is when the awaited piece is overdue, going by the round trip as it now seems.
func (f *Fetcher) pieceDeadline() time.Duration {
	return f.waitingAt + min(max(f.timeout, fewRoundTrips*f.donor.RoundTrip), maxPieceTimeout)
}

// fetch asks for the next window, unless one is on its way.
func (f *Fetcher) fetch(v *View) {
	if f.fetching {
		// Just after an outage, a round trip seems as long as the outage was. The next probes put that right.
		f.askAt = min(f.askAt, f.pieceDeadline())
	}
	if leaves := f.fetching && f.worthLeaving(v); !leaves && !f.host.Due(f.askAt) {
		return
	}
	if f.fetching && v.Now >= f.askAt {
		f.timeout = 2 * (f.askAt - f.waitingAt)
		if f.copy.tied() {
			f.tiedTimeout = f.timeout // or the same silence could cut every attempt short
		}
	}
	f.copy.course.fetches++
	if f.fetching {
		f.copy.course.abandoned++
	}
	if f.fetching || f.donor == nil || (!f.suitable(v, f.donor) && (!f.copy.tied() || f.worthLeaving(v))) {
		next := f.nextDonor(v)
		if f.fetching || next != f.donor {
			f.window = 0
		}
		f.donor = next
		if f.donor == nil {
			f.endFetch(v.Now + fetchBackoff)
			return
		}
	}
	f.number, f.fetching, f.nextPiece = f.number+1, true, 0
	f.askedAt = v.Now
	f.awaitPiece(f.timeout, v.Now)
	request := &wire.Fetch{Number: f.number, After: v.Commit, Window: uint32(max(f.window, f.limits.PieceBytes))}
	if f.Copying() {
		request.After, request.State, request.Cursor = f.copy.leftAt, true, f.copy.cursor
	}
	f.host.SendFetch(f.donor.ID, request)
}

// Receive takes a piece from a peer.
func (f *Fetcher) Receive(v *View, from *Peer, piece *wire.Piece) {
	if f.fetching && piece.Fetch < f.number {
		// What is awaited may be queued behind this, and asking again would lengthen that queue.
		f.awaitPiece(f.timeout, v.Now)
	}
	if !f.fetching || from != f.donor || piece.Fetch != f.number || piece.Number < f.nextPiece {
		return
	}
	if piece.Number > f.nextPiece { // one was lost
		f.endFetch(v.Now)
		f.window = 0
		return
	}
	if piece.Number == 0 {
		f.firstTook = v.Now - f.askedAt
	}
	if piece.End == wire.Piece_END_WINDOW {
		f.resizeWindow(v)
	}
	f.nextPiece++
	took := min(v.Now, f.askAt) - f.waitingAt // any longer, and this replica was itself held up
	if slices.ContainsFunc(piece.Entries, func(e *wire.LogEntry) bool { return e.SizeVT() > f.limits.PieceBytes/2 }) {
		f.largeTook = took
	}
	f.awaitPiece(4*took, v.Now)
	if piece.End != wire.Piece_END_NONE {
		f.endFetch(v.Now)
	}
	switch {
	case piece.End == wire.Piece_END_UNABLE || piece.End == wire.Piece_END_TOO_OLD:
		f.takeRefusal(v, piece.End)
	case f.Copying():
		f.takeChunk(v, from, piece)
	case !f.host.Append(piece) || piece.End == wire.Piece_END_HEAD:
		f.endFetch(v.Now + fetchBackoff)
	}
}

// takeRefusal goes on from a fetch that the donor could not serve.
func (f *Fetcher) takeRefusal(v *View, why wire.Piece_End) {
	unable := why == wire.Piece_END_UNABLE
	f.endFetch(v.Now + fetchBackoff)
	switch {
	case unable && f.orphaned(v, f.donor):
		f.restartCopy(v, true)
	case unable || f.Copying() || v.leaderCanSend(): // Only entries can be too old.
		f.donor = f.nextDonor(v)
	case !v.Applying: // A copy begins from a store that stands still.
		f.beginCopy(v)
	}
}

// resizeWindow is told that a whole window has arrived.
func (f *Fetcher) resizeWindow(v *View) {
	// Probes may have queued behind this very window, which its first piece has not.
	roundTrip := max(v.UsualReply, min(f.donor.RoundTrip, f.firstTook))
	switch took, aim := v.Now-f.askedAt, fetchTakes+fewRoundTrips*roundTrip; {
	case took < aim:
		f.window = min(2*max(f.window, f.limits.PieceBytes), f.limits.FetchBytes)
	case took > 2*aim:
		f.window /= 2
	}
}
