package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/recovery/catchup"
	"github.com/quarrystone/steadyhand/internal/core/recovery/forks"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// This file connects catchup.Fetcher to Raft, the state loop and the checkpoints.

type fetcher struct {
	catchup.Fetcher
	view catchup.View // kept for its memory
}

// importing reports whether the store is being replaced, and so must be left alone.
func (f *fetcher) importing() bool { return f.Copying() }

func (r *Replica) startCatchUp() {
	limits := catchup.Limits{
		PieceBytes: r.limits.BatchBytes, FetchBytes: r.limits.FetchBytes,
		CopyBytesASecond: r.limits.CopyBytesASecond, MaxLogBytes: r.limits.MaxLogBytes,
	}
	r.fetcher.Fetcher = catchup.NewFetcher(limits, fetcherHost{r}, copyDisk{r}, r.log)
	r.donor = catchup.NewDonor(limits, donorSource{r})
	r.archive = catchup.NewArchive(limits, &r.summary)
}

func (r *Replica) fetcherView() *catchup.View {
	keepsFolder := func() bool { return r.wal.sparesFolder(r.view()) || r.forks.KeepsRestoredState(r.view()) }
	v, fault := &r.fetcher.view, r.health.Verdict(r.cfg.ID).Resource
	*v = catchup.View{
		ID: r.cfg.ID, Now: r.now, Summary: &r.summary, Commit: r.raft.Commit(), Peers: v.Peers[:0], Rank: r.group.Rank(r.cfg.ID),
		Leading: r.raft.Leads(), Standby: r.group.Fed(), Admitted: r.rejoin.Admitted(), Diverged: r.diverged,
		Applying: r.applier.pending > 0, MayAppend: r.windowHasSpace() && (r.rejoin.Admitted() || !keepsFolder()),
		Starved: fault == health.CPU, Faulty: fault != health.None && fault != health.Behind,
	}
	for _, p := range r.group.Peers() {
		d := &p.CatchUp
		d.ID = p.ID
		d.Name = p.Name
		d.Incarnation = p.Incarnation
		d.Report = p.Report
		d.Lineage = p.Lineage
		d.Present = p.Present(r.now)
		d.Slow = r.health.Slow(p.ID)
		d.Standby = p.Fed
		d.Near = p.Zone != "" && p.Zone == r.cfg.Zone
		d.Path = &p.Path
		v.Peers = append(v.Peers, d)
	}
	if leader := r.view().ReportedLeader(); leader != nil {
		v.Leader = &leader.CatchUp
	}
	return v
}

// MustReload reports whether this replica leads with a part of a copy that no peer can complete. The whole state
// is then only on its disk, so its owner must make a new Replica in place of this one. The new one may have Continues if
// this one is confirmed, since the disk has had no chance to go back.
//
// A process that was restored with its memory must reload too, once its log is synced.
func (r *Replica) MustReload() (mustReload, confirmed bool) {
	if r.rejoin.Restored() {
		return r.walQueue.Idle(), false
	}
	return r.fetcher.MustReload(r.now) && !r.gate.Stopping() && !r.checkpoints.Discarded(), r.rejoin.Confirmed()
}

func (r *Replica) receivePiece(from *group.Peer, piece *wire.Piece) {
	r.rejoin.PieceArriving(r.view(), from)
	r.fetcher.Receive(r.fetcherView(), &from.CatchUp, piece)
}

// noteBulkArriving is told that more of a long message has come from p, which may be nil.
func (r *Replica) noteBulkArriving(p *group.Peer) {
	if p != nil {
		r.fetcher.Arriving(&p.CatchUp, r.now)
	}
}

func (r *Replica) takeImportJob(job state.Job) {
	if sweep, ok := job.(*state.Sweep); ok {
		r.summary = sweep.After
	}
	r.fetcher.TakeJob(r.fetcherView(), job)
}

// correctLeader answers a report that this replica is beyond the leader's log in memory, if it is not. The
// leader may have missed an acknowledgement, or have taken Raft's empty answer to a message of an
// earlier term for one. It sends nothing until it hears better, and no donor need have anything to give.
func (r *Replica) correctLeader(p *group.Peer) {
	followsOn := p.Report.FirstIndex <= r.raft.Commit()+1
	if p.ID == r.raft.Leader() && p == r.view().ReportedLeader() && followsOn && !r.diverged {
		r.raft.RepeatAck()
	}
}

// fetcherHost implements catchup.Host.
type fetcherHost struct{ r *Replica }

func (h fetcherHost) StartJob(job state.Job)          { h.r.stateLoopQueue.start(job) }
func (h fetcherHost) CopyEnded()                      { h.r.noteStateReplaced() }
func (h fetcherHost) Lineage() lineage.Lineage        { return h.r.forks.Lineage(h.r.view()) }
func (h fetcherHost) Outdated(l lineage.Lineage) bool { return forks.Outdated(h.r.view(), l) }
func (h fetcherHost) Announce()                       { h.r.reports.Announce() }
func (h fetcherHost) Due(at time.Duration) bool       { return h.r.due(at) }
func (h fetcherHost) Again()                          { h.r.again() }

func (h fetcherHost) Fill(piece *wire.Piece) bool {
	filled := h.r.restorer.Restore(piece.Entries, h.r.now)
	h.r.reports.AnnounceIf(!filled)
	return filled
}

func (h fetcherHost) CopyBegan() {
	h.r.checkpoints.PrepareForCopy()
	h.r.archive.Forget()
	h.r.notes.Forget()
	h.r.updateServing()
}

func (h fetcherHost) SendFetch(to uint64, f *wire.Fetch) {
	if p := h.r.group.Peer(to); p != nil { // or else it has been removed amid its stream
		h.r.send(p, wire.Control, &wire.Message{Fetch: f})
	}
}

// Append hands raft committed entries as if the leader had sent them. That leader's
// log has them too, since they were committed in its term or before.
func (h fetcherHost) Append(piece *wire.Piece) bool {
	r := h.r
	if term, err := r.memLog.Term(piece.After); err == nil && piece.After <= r.raft.Commit() && term != piece.AfterTerm {
		r.diverge() // the others accepted a risk, and went on without this replica
		return false
	}
	leader := r.view().ReportedLeader()
	usable := leader != nil && leader.Report.Term >= piece.Term && r.windowHasSpace()
	if !usable {
		return false
	}
	r.election.HeardLeader(r.now)
	r.raft.AppendCommitted(leader.ID, leader.Report.Term, piece)
	r.drainRaft()
	return true
}

// Install moves raft's log up to the state that is now in the store and on the disk.
func (h fetcherHost) Install(donorTerm uint64) bool {
	r := h.r
	index, term := r.summary.Index, r.summary.Term
	if index <= r.raft.Commit() {
		return true
	}
	// Only a leader elected since the state's last entry was committed is sure to have it.
	// The donor's term bounds that, but may be from a campaign that it has since forgotten in
	// a crash. Taking the term up makes an older leader step down, so that such a leader comes.
	r.applyRejoinDecision(r.rejoin.NoteTerm(r.view(), donorTerm))
	r.adoptTerm(donorTerm)
	leader := r.view().ReportedLeader()
	if leader == nil || leader.Report.LastIndex < index { // A later report comes with the rejoin marks that the copy skips.
		return false
	}
	r.election.HeardLeader(r.now)
	r.raft.SkipTo(leader.ID, leader.Report.Term, wal.Position{Index: index, Term: term})
	r.drainRaft()
	return r.raft.Commit() >= index
}

// copyDisk implements catchup.Disk.
type copyDisk struct{ r *Replica }

// StuckForRoom reports whether only a copy can help. This replica takes no entries until it has written a base
// that does not fit, so it would never hear of a delete.
func (d copyDisk) StuckForRoom() bool {
	return d.r.checkpoints.StuckForRoom() && d.r.view().OthersHaveItAll()
}

func (d copyDisk) ShortOfRoom() bool            { return d.r.checkpoints.FreeBytesBesideBase() < 0 }
func (d copyDisk) WorthAwaiting() bool          { return d.r.checkpoints.WorthAwaiting(d.r.checkpointView()) }
func (d copyDisk) Idle() bool                   { return d.r.checkpoints.Idle() }
func (d copyDisk) Begin(base bool) store.Cursor { return d.r.checkpoints.BeginFile(base, d.r.now) }
func (d copyDisk) Write(chunk store.Chunk)      { d.r.writeChunk(chunk) }

func (d copyDisk) File() catchup.File {
	c := d.r.checkpoints
	return catchup.File{Base: c.FileIsBase(), Failed: c.Failed(), Bytes: c.FileBytes(), Queued: c.Queued(), Ahead: d.r.disk.CopyAhead(d.r.now)}
}
