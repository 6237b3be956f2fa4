package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

const (
	// A donor may stay silent for four times as long as the last piece took, or for fewRoundTrips, within
	// these limits, before another is asked. Each silence doubles that, so a large piece gets through.
	minPieceTimeout = 100 * time.Millisecond
	maxPieceTimeout = 10 * time.Second
	// fewRoundTrips is enough to ask for a piece, and for a TCP connection that was idle to carry it.
	fewRoundTrips = 8
	// orphanedAfter is how long a copy waits for anyone to get as far as its last donor had.
	// Then it starts again, since the others may need this replica in order to get there.
	orphanedAfter = 2 * time.Second
	// strandedAfter is how long a leader waits for a donor, before it goes back to the state on its own disk.
	strandedAfter = 3 * time.Second
	// fetchRest is the pause after a donor had nothing, or nothing more, to give.
	fetchRest = 10 * time.Millisecond
	// A copy that has brought in hopelessFactor times the state is not gaining on the writes,
	// and its file would grow for as long as that lasts.
	hopelessFactor = 4
	// fetchTakes, and a few round trips, is how long one window should take to arrive.
	fetchTakes = 40 * time.Millisecond
)

type pullPhase uint8

const (
	pullingEntries      pullPhase = iota // whenever the leader cannot, or may not, send them
	finishingCheckpoint                  // state is needed, and less of it once the store as it stands is on disk
	awaitingDisk                         // state is needed; the checkpoint in progress must drain first
	copyingState
	sweepingState // it has all come, and the keys that were deleted meanwhile are being removed
	savingState   // it is all in memory, but may not be vouched for until it is on disk
)

// A fetcher catches this replica up, from a follower if it can, so that the leader does no
// extra work. It asks for committed entries; if the donor no longer has them, for the
// records that changed since this replica's last checkpoint; failing that, for all. State
// goes to the store and to a checkpoint file as it arrives, and the copy carries on from
// any donor at the same cursor. Only the small state, at its end, must come from one. The store is brought
// up to date in place, however old it is, and emptied only if it cannot be trusted.
type fetcher struct {
	phase pullPhase
	// jobs are with the state loop. Until they are back the cursor and the summary are out of date, so
	// nothing is fetched and no other attempt begins. That limits them to one window.
	jobs   int
	leftAt uint64 // the applied index when copying began
	cursor store.Cursor
	afresh bool        // empty the store, and copy everything
	rebase bool        // copy everything, for a new base file, but keep the store
	final  store.Chunk // while sweeping; it is written once the state has been checked
	// stateTerm is the term that the donor of the latest chunk was in.
	stateTerm  uint64
	importedAt time.Duration
	hopefulAt  time.Duration // the last time at which this was not a leader in want of a donor
	course     copyCourse
	copied     bool // state has been installed, and the entries after it are still being fetched

	donor    *peer
	trial    trial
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

// A copyCourse tells an operator what held up a copy of state.
type copyCourse struct {
	began, steppedAt, diskWait time.Duration
	sweptBefore                int64
	fetches, abandoned         int
}

func (r *Replica) awaitPiece(timeout time.Duration) {
	p := &r.fetcher
	if p.tied() {
		timeout = max(timeout, p.tiedTimeout)
	}
	if !p.importing() {
		timeout = max(timeout, 2*p.largeTook) // a small piece says little of how long the next will take
	}
	p.timeout = min(max(timeout, minPieceTimeout), maxPieceTimeout)
	p.waitingAt = r.now
	p.askAt = r.pieceDeadline()
}

// pieceDeadline is when the awaited piece is overdue, going by the round trip as it now seems.
func (r *Replica) pieceDeadline() time.Duration {
	p := &r.fetcher
	return p.waitingAt + min(max(p.timeout, fewRoundTrips*r.roundTrip(p.donor)), maxPieceTimeout)
}

// roundTrip is how long a healthy p takes to answer. That is its distance, unless this replica's own paths have grown.
func (r *Replica) roundTrip(p *peer) time.Duration {
	return max(p.distance, min(r.health.Reply(p.ID, r.now), r.health.UsualReply(r.now)))
}

// tied reports whether giving up a fetch would lose what has arrived of the small state.
func (p *fetcher) tied() bool { return p.phase == copyingState && store.Tied(p.cursor) }

// importing reports whether the store is being replaced, and so must be left alone.
func (p *fetcher) importing() bool { return p.phase != pullingEntries }

// keepAfter is the entry after which a copy will need the log, until it has had that; or zero.
func (r *Replica) keepAfter() uint64 {
	switch p := &r.fetcher; {
	case p.phase > awaitingDisk:
		return r.summary.Imported
	case p.phase == pullingEntries && p.copied:
		return r.commit
	}
	return 0
}

func (r *Replica) stepFetcher() {
	p := &r.fetcher
	r.reviewCopyAsLeader()
	if p.phase > awaitingDisk && r.checkpoints.Failed() {
		r.restartFile()
	}
	if p.phase > awaitingDisk && r.copyIsOutdated() {
		r.log.Info("the leader is in another era; copying everything")
		r.restartImport(true)
	}
	if p.phase == copyingState && r.checkpoints.FileBytes() > hopelessFactor*(r.summary.Footprint+r.summary.HistoryLimit)+r.limits.MaxLogBytes {
		r.log.Warn("the copy is slower than the writes; starting it again, to free the disk", "bytes", r.checkpoints.FileBytes())
		r.restartFile()
	}
	if p.phase == copyingState && !r.checkpoints.FileIsBase() && r.checkpoints.RoomBesideBase() < 0 {
		r.log.Warn("the disk is short of room; copying everything, which replaces the checkpoints")
		r.restartFile()
	}
	if p.phase == pullingEntries && !r.gossip.diverged && r.applier.pending == 0 && r.stuckForRoom() {
		r.beginCopy()
	}
	if p.jobs > 0 {
		return
	}
	switch p.phase {
	case pullingEntries:
		leader := r.reportedLeader()
		follows := leader != nil && r.recovery.admitted() && !leader.report.YouAreBehind
		if r.role == raft.StateLeader || follows && r.commit >= leader.report.Applied {
			p.copied, p.timeout, p.largeTook = false, 0, 0
		}
		if leader == nil || r.gossip.diverged || follows {
			if p.fetching {
				p.fetching, p.askAt = false, r.now
			}
		} else if r.hasRoom() && !r.keepsRestoredState() {
			r.fetch()
		}
	case finishingCheckpoint:
		if !r.checkpoints.WorthAwaiting(r.checkpointView()) {
			p.phase = awaitingDisk
			r.again()
		}
	case awaitingDisk:
		if r.checkpoints.Idle() {
			r.startCopying()
		}
	case copyingState:
		if r.checkpoints.Queued()*r.limits.BatchBytes <= r.limits.FetchBytes {
			r.fetch()
		} else if !p.fetching {
			p.course.diskWait += r.now - p.course.steppedAt
		}
		p.course.steppedAt = r.now
	case sweepingState:
		r.startImportJob(new(state.Sweep))
	case savingState:
		if r.checkpoints.Queued() == 0 {
			r.installState()
		}
	}
}

func (r *Replica) startCopying() {
	p := &r.fetcher
	if p.afresh {
		r.forgetCopiedHistory()
	}
	p.cursor = r.checkpoints.BeginFile(p.afresh || p.rebase, r.now)
	if r.checkpoints.FileIsBase() {
		r.startImportJob(&state.Rewind{Empty: p.afresh})
	}
	p.phase = copyingState
	p.trial = trial{}
	p.course = copyCourse{began: r.now, steppedAt: r.now}
	if !p.afresh {
		p.course.sweptBefore = r.summary.Swept
	}
	r.log.Info("copying state from a peer", "applied", p.leftAt, "everything", r.checkpoints.FileIsBase())
	r.again()
}

// reviewCopyAsLeader deals with a replica that was elected while it copied. Its log has all that is committed, so it needs
// no copy, and there may be nobody to give one: those behind its tail can get the state only from it.
func (r *Replica) reviewCopyAsLeader() {
	p := &r.fetcher
	leads := r.role == raft.StateLeader && p.importing()
	if leads && p.jobs == 0 && p.phase <= copyingState && r.summary.Whole && r.summary.Index == p.leftAt {
		r.log.Info("elected before any state had come; the copy is given up")
		p.phase, p.fetching, r.gossip.urgent, leads = pullingEntries, false, true, false
		r.again()
	}
	couldGive := func(donor *peer) bool {
		return donor.present(r.now) && !donor.report.Importing && donor.report.Applied >= max(p.leftAt, r.summary.Imported)
	}
	if !leads || p.jobs > 0 || p.phase == sweepingState || r.checkpoints.Queued() > 0 || slices.ContainsFunc(r.peers, couldGive) {
		p.hopefulAt = r.now
	}
}

// Stranded reports whether this replica leads with a part of a copy that no peer can complete. The whole state
// is then only on its disk, so its owner must end this run and start another. That one may have TrustDisk if
// this one is confirmed, since the disk has had no chance to go back.
func (r *Replica) Stranded() (stranded, confirmed bool) {
	p := &r.fetcher
	return p.importing() && r.now-p.hopefulAt > strandedAfter && !r.stopping && !r.checkpoints.Discarded(), r.recovery.confirmed()
}

// fetch asks for the next window, unless one is on its way.
func (r *Replica) fetch() {
	p := &r.fetcher
	if p.fetching {
		// Just after an outage, a round trip seems as long as the outage was. The next probes put that right.
		p.askAt = min(p.askAt, r.pieceDeadline())
	}
	if leaves := p.fetching && r.worthLeaving(p.donor); !leaves && !r.due(p.askAt) {
		return
	}
	if p.fetching && r.now >= p.askAt {
		if p.timeout = 2 * (p.askAt - p.waitingAt); p.tied() {
			p.tiedTimeout = p.timeout // or the same silence could cut every attempt short
		}
	}
	if p.course.fetches++; p.fetching {
		p.course.abandoned++
	}
	if p.fetching || p.donor == nil || r.unsuitableDonor(p.donor) && (!p.tied() || r.worthLeaving(p.donor)) {
		next := r.nextDonor()
		if p.fetching || next != p.donor {
			p.window = 0
		}
		if p.donor = next; p.donor == nil {
			p.fetching, p.askAt = false, r.now+fetchRest
			return
		}
	}
	p.number, p.fetching, p.nextPiece = p.number+1, true, 0
	p.askedAt = r.now
	r.awaitPiece(p.timeout)
	f := &wire.Fetch{Number: p.number, After: r.commit, Window: uint32(max(p.window, r.limits.BatchBytes))}
	if p.importing() {
		f.After, f.State, f.Cursor = p.leftAt, true, p.cursor
	}
	r.send(p.donor, wire.Control, &wire.Message{Fetch: f})
}

// worthLeaving reports whether to give up what a donor has under way.
func (r *Replica) worthLeaving(donor *peer) bool {
	return !donor.present(r.now) || r.unsuitableDonor(donor) && !r.unsuitableDonor(r.nextDonor())
}

// unsuitableDonor reports whether p should be asked only for want of anyone better.
func (r *Replica) unsuitableDonor(p *peer) bool {
	needed := r.applied()
	if leader := r.reportedLeader(); leader != nil {
		needed = max(needed, leader.report.FirstIndex-1) // or laggards could ask each other for ever
		if leader.report.YouAreBehind && !r.fetcher.importing() && leader.report.Applied > r.commit {
			needed = max(needed, r.commit+1) // likewise, while the leader withholds entries that it still has
		}
	}
	return p == nil || !p.present(r.now) || p.report.Unfit || p.report.Leading || r.health.Slow(p.ID) ||
		p.report.Standing != wire.Standing_STANDING_CONFIRMED || p.report.Applied < needed || r.needlesslyShort(p) || r.givesOutdatedState(p)
}

// needlesslyShort reports whether p could offer only state, while the leader has the entries.
func (r *Replica) needlesslyShort(p *peer) bool {
	return !r.fetcher.importing() && p.report.FirstIndex > r.commit+1 && r.leaderCanSend()
}

// nextDonor goes round the peers, starting at a different one on each replica.
func (r *Replica) nextDonor() (fallback *peer) {
	start := r.rank(r.cfg.ID)
	for i, p := range r.peers {
		if p == r.fetcher.donor {
			start = i + 1
		}
	}
	for i := range r.peers {
		p := r.peers[(start+i)%len(r.peers)]
		if !r.unsuitableDonor(p) {
			return p
		}
		usable := p.present(r.now) && !p.report.Importing && !r.needlesslyShort(p) && !r.givesOutdatedState(p)
		if usable && (fallback == nil || p.report.Applied > fallback.report.Applied) {
			fallback = p
		}
	}
	return fallback
}

func (r *Replica) receivePiece(from *peer, piece *wire.Piece) {
	p := &r.fetcher
	if p.fetching && piece.Fetch < p.number {
		// What is awaited may be queued behind this, and asking again would lengthen that queue.
		r.awaitPiece(p.timeout)
	}
	if !p.fetching || from != p.donor || piece.Fetch != p.number || piece.Number < p.nextPiece {
		return
	}
	if piece.Number > p.nextPiece { // one was lost
		p.fetching, p.askAt, p.window = false, r.now, 0
		return
	}
	if piece.Number == 0 {
		p.firstTook = r.now - p.askedAt
	}
	if piece.End == wire.Piece_END_WINDOW {
		r.resizeWindow()
	}
	p.nextPiece++
	took := min(r.now, p.askAt) - p.waitingAt // any longer, and this replica was itself held up
	if slices.ContainsFunc(piece.Entries, func(e *wire.LogEntry) bool { return e.SizeVT() > r.limits.BatchBytes/2 }) {
		p.largeTook = took
	}
	r.awaitPiece(4 * took)
	if piece.End != wire.Piece_END_NONE {
		p.fetching, p.askAt = false, r.now
	}
	switch {
	case piece.End == wire.Piece_END_UNABLE && r.orphaned(from):
		r.restartImport(true)
	case piece.End == wire.Piece_END_UNABLE:
		p.donor, p.askAt = r.nextDonor(), r.now+fetchRest
	case piece.End == wire.Piece_END_TOO_OLD && p.importing(): // only entries can be too old
		p.donor, p.askAt = r.nextDonor(), r.now+fetchRest
	case piece.End == wire.Piece_END_TOO_OLD && r.leaderCanSend():
		p.donor, p.askAt = r.nextDonor(), r.now+fetchRest
	case piece.End == wire.Piece_END_TOO_OLD && r.applier.pending > 0: // A copy begins from a store that stands still.
		p.askAt = r.now + fetchRest
	case piece.End == wire.Piece_END_TOO_OLD:
		r.beginCopy()
	case p.importing() && !r.mayAddToCopy(from):
		r.restartImport(true)
	case p.importing():
		p.stateTerm, p.importedAt = piece.Term, r.now
		r.startImportJob(&state.Import{Data: piece.Chunk})
		r.timeDonor(len(piece.Chunk), piece.End == wire.Piece_END_WINDOW)
	default:
		r.appendFetched(piece)
	}
}

func (r *Replica) beginCopy() {
	r.fetcher.leftAt, r.histories.copied = r.applied(), r.lineage()
	r.restartImport(false)
	r.checkpoints.DropLongBase()
	r.fetcher.phase = finishingCheckpoint
	r.updateServing()
}

// resizeWindow is told that a whole window has arrived.
func (r *Replica) resizeWindow() {
	p := &r.fetcher
	// Probes may have queued behind this very window, which its first piece has not.
	roundTrip := max(min(r.health.UsualReply(r.now), heartbeatEvery), min(r.roundTrip(p.donor), p.firstTook))
	switch took, aim := r.now-p.askedAt, fetchTakes+fewRoundTrips*roundTrip; {
	case took < aim:
		p.window = min(2*max(p.window, r.limits.BatchBytes), r.limits.FetchBytes)
	case took > 2*aim:
		p.window /= 2
	}
}

// orphaned reports whether the copy has long been ahead of a donor that is level with the leader.
func (r *Replica) orphaned(donor *peer) bool {
	leader := r.reportedLeader()
	copied := !r.summary.Whole || r.fetcher.importing() && r.summary.Index > r.fetcher.leftAt
	return copied && leader != nil && !donor.report.Importing && donor.report.Applied >= leader.report.Applied &&
		r.now-r.fetcher.importedAt > orphanedAfter
}

// leaderCanSend reports whether the leader's tail follows on from what is committed here.
// Copying state would then put this replica's own at risk for nothing.
func (r *Replica) leaderCanSend() bool {
	leader := r.reportedLeader()
	return leader != nil && leader.report.FirstIndex <= r.commit+1
}

func (r *Replica) restartImport(afresh bool) {
	p := &r.fetcher
	p.phase, p.afresh, p.fetching, p.askAt, r.gossip.urgent = awaitingDisk, afresh, false, r.now, true
	p.rebase, p.final = false, store.Chunk{}
}

// restartFile gives up the checkpoint file for a new base, but not what the store has received.
func (r *Replica) restartFile() {
	r.restartImport(false)
	r.fetcher.rebase = true
}

// appendFetched hands raft committed entries as if the leader had sent them. That leader's
// log has them too, since they were committed in its term or before.
func (r *Replica) appendFetched(piece *wire.Piece) {
	p, leader := &r.fetcher, r.reportedLeader()
	if term, err := r.memLog.Term(piece.After); err == nil && piece.After <= r.commit && term != piece.AfterTerm {
		r.diverge() // the others went on without this replica, on an operator's word
		return
	}
	usable := leader != nil && leader.report.Term >= piece.Term && r.hasRoom()
	if !usable || piece.End == wire.Piece_END_HEAD {
		p.fetching, p.askAt = false, r.now+fetchRest
	}
	if !usable {
		return
	}
	r.election.heardLeaderAt = r.now
	r.stepRaft(r.fromWire(leader.ID, &wire.Raft{
		Type: int32(raftpb.MsgApp), Term: leader.report.Term, Index: piece.After, LogTerm: piece.AfterTerm,
		Entries: piece.Entries, Commit: piece.After + uint64(len(piece.Entries)),
	}))
	r.drainRaft()
}

// repeatAck tells the leader how far this replica's log is committed, which restarts replication.
func (r *Replica) repeatAck() {
	if r.role == raft.StateFollower && r.leader != raft.None {
		r.stepRaft(r.fromWire(r.leader, &wire.Raft{Type: int32(raftpb.MsgApp), Term: r.term}))
	}
}

// correctLeader answers a report that this replica is beyond the leader's tail, if it is not. The
// leader may have missed an acknowledgement, or have taken Raft's empty answer to a message of an
// earlier term for one. It sends nothing until it hears better, and no donor need have anything to give.
func (r *Replica) correctLeader(p *peer) {
	if p.ID == r.leader && p == r.reportedLeader() && r.leaderCanSend() && !r.gossip.diverged {
		r.repeatAck()
	}
}

func (r *Replica) startImportJob(job state.Job) {
	r.fetcher.jobs++
	r.handoff.start(job)
}

func (r *Replica) takeImportJob(job state.Job) {
	p := &r.fetcher
	p.jobs--
	if p.phase == awaitingDisk {
		return // That attempt has been given up.
	}
	switch job := job.(type) {
	case *state.Rewind:
		p.cursor = job.Cursor
	case *state.Import:
		r.takeImport(job)
	case *state.Sweep:
		r.takeSweep(job)
	}
}

func (r *Replica) takeImport(job *state.Import) {
	p := &r.fetcher
	r.gossip.urgent = r.gossip.urgent || r.summary.Whole // the first chunk tells which entries must be kept
	if job.Err != nil {
		r.rejectImport(job.Err)
		return
	}
	p.cursor = job.Next
	chunk := store.Chunk{Data: job.Data, Next: job.Next, Current: job.Final, Final: job.Final}
	if !job.Final {
		r.writeChunk(chunk)
		return
	}
	p.phase, p.final, p.fetching, p.tiedTimeout = sweepingState, chunk, false, 0
}

func (r *Replica) takeSweep(job *state.Sweep) {
	p := &r.fetcher
	r.summary = job.After
	switch {
	case job.Err != nil:
		r.rejectImport(job.Err)
	case job.Done:
		if swept := r.summary.Swept - p.course.sweptBefore; swept > 0 {
			r.log.Info("removed keys whose deletions the donor had forgotten", "keys", swept)
		}
		r.writeChunk(p.final)
		p.phase, p.final = savingState, store.Chunk{}
	}
}

func (r *Replica) rejectImport(err error) {
	r.log.Warn("copied state does not fit; starting again from nothing", "error", err)
	r.restartImport(true)
}

// installState moves raft's log up to the state that is now in the store and on the disk.
func (r *Replica) installState() {
	index, term := r.summary.Index, r.summary.Term
	if index > r.commit {
		// Only a leader elected since the state's last entry was committed is sure to have it.
		// The donor's term bounds that, but may be from a campaign that it has since forgotten in
		// a crash. Taking the term up makes an older leader step down, so that such a leader comes.
		r.noteTerm(r.fetcher.stateTerm)
		r.adoptTerm(r.fetcher.stateTerm)
		leader := r.reportedLeader()
		if leader == nil {
			return
		}
		r.election.heardLeaderAt = r.now
		r.stepRaft(&raftpb.Message{
			Type: raftpb.MsgSnap.Enum(), From: &leader.ID, To: &r.cfg.ID, Term: new(leader.report.Term),
			Snapshot: &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term, ConfState: r.memLog.voters}},
		})
		if r.drainRaft(); r.commit < index {
			return
		}
	}
	r.fetcher.phase, r.fetcher.askAt, r.gossip.urgent = pullingEntries, r.now, true
	r.fetcher.copied = true
	r.noteStateReplaced()
	course := r.fetcher.course
	r.log.Info("state copied", "index", index, "bytes", r.checkpoints.FileBytes(), "took", (r.now - course.began).Round(time.Millisecond),
		"waited_for_disk", course.diskWait.Round(time.Millisecond), "fetches", course.fetches, "abandoned", course.abandoned)
	r.again()
}
