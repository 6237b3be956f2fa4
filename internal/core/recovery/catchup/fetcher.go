package catchup

import (
	"log/slog"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// A Fetcher is the receiving end of a replica's catch-ups.
type Fetcher struct {
	limits Limits
	host   Host
	disk   Disk
	log    *slog.Logger

	copy  stateCopy
	inbox inbox

	donor     *Peer
	trial     trial
	asked     askedPeers
	stream    inStream
	race      race
	owed      owed
	wasFaulty bool
	gain      gain
	fetches   uint64        // the number of the latest
	askAt     time.Duration // when the next stream may be opened
	heardAt   time.Duration // when any peer's bulk lane last brought bytes
	// pieceBytes is the size of the latest piece. A large value makes one longer than the window, and the next must still follow it at once.
	pieceBytes int
	// contentAt is when the fetcher last had no reason to leave its donor.
	contentAt time.Duration
	nearerAt  time.Duration // see nearerDonorIsDue
	// tiedTimeout is how long a donor is borne with amid the small state. It doubles each time that is lost, so that a copy ends.
	tiedTimeout time.Duration
}

// An inbox holds fetched entries while the log has no room, or the leader is unheard. On a narrow link the
// leader's reports wait behind the very pieces, so to drop those would be to fetch them for ever.
type inbox struct {
	pieces []heldPiece
	bytes  int
	// They were fetched under this leader, and are never appended under another, whose history could differ.
	leader, term uint64
}

type heldPiece struct {
	*wire.Piece
	donor *Peer
	// lineage is its donor's. With no leader heard, nobody could check it on arrival.
	lineage lineage.Lineage
}

// NewFetcher returns one that has nothing under way.
func NewFetcher(limits Limits, host Host, disk Disk, log *slog.Logger) Fetcher {
	return Fetcher{limits: limits, host: host, disk: disk, log: log}
}

// Step does the work that is due.
func (f *Fetcher) Step(v *View) {
	if l := v.Leader; l != nil && l.yield.failed && !l.yield.leading {
		l.yield.until = min(l.yield.until, v.Now) // A follower's failure can stand for minutes, and the last resort's must not.
	}
	f.forgiveIfMended(v)
	f.followGain(v)
	f.reviewCopy(v)
	switch {
	case f.copy.phase == Receiving:
		f.stepStream(v)
		f.followCourse(v)
	case f.copy.jobs > 0:
	case f.Copying():
		f.stepCopy(v)
	default:
		f.stepEntries(v)
	}
}

func (f *Fetcher) stepEntries(v *View) {
	if v.Leading || (v.follows() || v.Standby) && v.level() {
		f.copy.installed = false
		f.forgive(v)
		f.race.end(f.fetches)
		for _, p := range v.Peers {
			p.rival = rival{}
		}
	}
	switch {
	case v.needsNoEntries():
		f.dropEntries(v)
	case len(f.inbox.pieces) > 0:
		f.appendEntries(v)
	case v.Leader != nil && v.MayAppend:
		f.followLeader(v)
		f.reviewFeed(v)
		f.stepStream(v)
	default:
		f.trial, f.owed = trial{}, owed{} // The wait is not the donor's.
	}
}

// dropEntries gives up those that have been asked for, or have come.
func (f *Fetcher) dropEntries(v *View) {
	f.inbox = inbox{}
	f.trial = trial{}
	if f.stream.open {
		f.closeStream(v.Now)
	}
}

// followLeader starts afresh if the leader has changed.
func (f *Fetcher) followLeader(v *View) {
	if f.inbox.leader != v.Leader.ID || f.inbox.term != v.Leader.Report.Term {
		f.dropEntries(v)
		f.inbox = inbox{leader: v.Leader.ID, term: v.Leader.Report.Term}
	}
}

// appendEntries passes on the oldest piece, if it can. The view is then out of date.
func (f *Fetcher) appendEntries(v *View) {
	if v.Leader == nil || !v.MayAppend {
		f.trial = trial{}
		return
	}
	f.followLeader(v)
	f.host.Again()
	in := &f.inbox
	if len(in.pieces) == 0 {
		return
	}
	piece := in.pieces[0]
	in.pieces[0] = heldPiece{}
	in.pieces = in.pieces[1:]
	in.bytes -= piece.SizeVT()
	foreign := lineage.Compare(v.Leader.Lineage, piece.lineage) != lineage.None
	switch {
	case piece.After > v.Commit: // Raft has ignored an earlier piece, as it does when it knows of a later term. The rest would not fit.
	case foreign || !f.host.Append(beyond(v.Commit, piece.Piece)):
		f.fail(v, piece.donor, "its entries were rejected", 0)
	default:
		return
	}
	f.dropEntries(v)
	f.askAt = v.Now + fetchBackoff
}

// beyond leaves out the entries that have been committed since a piece was asked for, as by appends that a pause had held up.
// Raft ignores all of an append that begins before its commit index.
func beyond(commit uint64, piece *wire.Piece) *wire.Piece {
	known := commit - piece.After
	if known == 0 || known >= uint64(len(piece.Entries)) {
		return piece
	}
	return &wire.Piece{Term: piece.Term, After: commit, AfterTerm: piece.Entries[known-1].Term, Entries: piece.Entries[known:]}
}

// Receive takes a piece from a peer.
func (f *Fetcher) Receive(v *View, from *Peer, piece *wire.Piece) {
	switch {
	case !f.accept(v, from, piece):
		f.stopFeed(from, piece)
	case isRefusal(piece):
		f.takeRefusal(v, piece.End)
	case f.Copying():
		f.takeChunk(v, from, piece)
	case !f.host.Fill(piece): // No batch is left out twice, so it comes whole when it is asked for again.
		f.closeStream(v.Now)
	default:
		if (piece.End == wire.Piece_END_HEAD || piece.Level) && (len(piece.Entries) > 0 || piece.After >= f.stream.leaderApplied) {
			f.pass(v)
			f.restartGain(v.Now)
		}
		f.inbox.pieces = append(f.inbox.pieces, heldPiece{piece, from, from.Lineage})
		f.inbox.bytes += piece.SizeVT()
		f.appendEntries(v)
	}
}

func isRefusal(piece *wire.Piece) bool {
	return piece.End == wire.Piece_END_UNABLE || piece.End == wire.Piece_END_TOO_OLD
}

// asksInVain reports whether p's refusal shows that no peer may have what is asked for.
func (f *Fetcher) asksInVain(v *View, p *Peer, why wire.Piece_End) bool {
	if why == wire.Piece_END_UNABLE {
		return f.orphaned(v, p)
	}
	return why == wire.Piece_END_TOO_OLD && !f.Copying() && v.Leader != nil && !v.leaderCanSend() // Only entries can be too old.
}

// takeRefusal goes on from a fetch that the donor could not serve.
func (f *Fetcher) takeRefusal(v *View, why wire.Piece_End) {
	switch {
	case !f.asksInVain(v, f.donor, why):
		f.moveOn(v, "it refused")
	case why == wire.Piece_END_UNABLE:
		f.restartCopy(v, true)
	default:
		f.askAnotherOrCopy(v)
	}
}

// askAnotherOrCopy goes on from a donor that would not read its log. That may be the fault of its disk alone, or of its restart.
// A copy costs more than the entries, so every healthy peer is asked once first: also those that have lately given little, and last the leader.
func (f *Fetcher) askAnotherOrCopy(v *View) {
	f.asked.note(f.donor, v.Commit)
	f.fail(v, f.donor, "it lacks the entries", 0)
	var next *Peer
	for _, p := range v.Peers {
		if f.eligible(v, p) && !f.asked.include(p) && (next == nil || next.Report.Leading) {
			next = p
		}
	}
	switch {
	case next != nil:
		f.asked.note(next, v.Commit) // It may never answer.
		next.yield = yield{}
		f.donor = next
	case !v.Applying: // A copy begins from a store that stands still.
		for _, p := range v.Peers {
			if f.asked.include(p) { // It is no worse a donor of state for lacking the entries.
				p.yield = yield{}
			}
		}
		f.beginCopy(v)
	}
}
