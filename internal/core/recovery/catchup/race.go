package catchup

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// This file deals with a piece that is late. The donor may be dead, or trickle, and then another would do better. Or the piece may
// be slow for anyone to make, or the narrow link may be this replica's own, and then to give it up would only have it cross twice.
// No clock can tell these apart, so the fetcher gives nothing up. It asks rivals for that same piece, one more each time that a
// piece could have come, in the order of choice.go. Whoever delivers it first is the donor.
//
// So useless followers cost one path's timeout each, whatever they do, and then the leader has been asked.
//
// While bytes are arriving, a rival is first asked only for a marker. On the replica's own narrow link that queues behind the
// donor's piece, and loses at next to no cost. A rival that has lost is not asked again until a piece is twice as late as its answer was.

// A race is for the next piece. It ends when that comes, or is no longer wanted.
type race struct {
	after  uint64        // the rivals are the fetches with greater numbers
	nextAt time.Duration // when one more may be asked
}

func (r *race) end(latestFetch uint64) { *r = race{after: latestFetch} }

// A rival is a peer's fetch of one piece. It stays open after its race, until it is answered, so a peer has at most one on its way.
type rival struct {
	inStream
	took time.Duration // for the answer with which it last lost a race, from the latest request
}

func (r *race) includes(p *Peer) bool { return p.rival.open && p.rival.request.Number > r.after }

// stepRace asks one more rival, if the next piece is late enough.
func (f *Fetcher) stepRace(v *View) {
	if f.stream.outstanding() == 0 || f.copy.jobs > 0 {
		return
	}
	timeout := f.donor.Path.Timeout()
	if f.copy.tied() {
		timeout = max(timeout, min(f.tiedTimeout, maxSilence))
	}
	if !f.host.Due(f.stream.pieceAt + timeout) {
		return
	}
	awaited, credit := v.Now-f.stream.pieceAt, 0
	if linkIsIdle := v.Now-f.heardAt >= timeout; linkIsIdle || awaited >= maxSilence { // Older programs send no markers.
		credit = 1
	}
	for _, p := range v.Peers {
		switch r := &p.rival; {
		case !r.open:
		case f.lost(v, p, &r.inStream, f.heardAt):
			r.open = false
		case credit > 0:
			f.askForPiece(p)
		}
	}
	if !f.host.Due(f.race.nextAt) {
		return
	}
	p := f.bestPeer(v, func(p *Peer) bool { return p != f.donor && !p.rival.open && (credit > 0 || awaited >= 2*p.rival.took) })
	if p != nil {
		f.open(v, p, &p.rival.inStream, credit)
		f.race.nextAt = v.Now + p.Path.Timeout()
	}
}

// askForPiece gives a rival credit for one, if it has none and is still in the race.
func (f *Fetcher) askForPiece(p *Peer) {
	if r := &p.rival; f.race.includes(p) && r.credit == 0 {
		r.credit = 1
		f.send(p, &r.inStream, &wire.Fetch{More: true})
	}
}

// judgeRival takes p's answer. If that wins the race, p becomes the donor, and its fetch the stream.
func (f *Fetcher) judgeRival(v *View, p *Peer, piece *wire.Piece) {
	r := &p.rival
	if !r.brings(piece) {
		return
	}
	switch hasData := len(piece.Entries)+len(piece.Chunk) > 0; {
	case !f.race.includes(p):
		r.took = v.Now - max(r.openedAt, r.checkedAt)
	case piece.Marker && piece.Number == 0:
		f.askForPiece(p)
		return
	case piece.Number == 0 && (hasData || f.asksInVain(v, p, piece.End)):
		f.yieldTo(v, p)
	default:
		f.fail(v, p, "it gave too little", 0)
	}
	r.open = false
}

// yieldTo fails all who were asked before the winner.
func (f *Fetcher) yieldTo(v *View, winner *Peer) {
	waited := v.Now - f.stream.pieceAt
	if f.stream.open {
		f.fail(v, f.donor, "it was silent", min(waited, maxSilence))
		f.copy.course.abandoned++
	}
	for _, p := range v.Peers {
		if f.race.includes(p) && p.rival.request.Number < winner.rival.request.Number {
			f.fail(v, p, "it was silent", 0)
		}
	}
	f.changeDonor(v, winner, waited)
	f.stream = winner.rival.inStream
	f.trial = trial{donor: winner, since: v.Now}
	winner.rival = rival{}
}
