package replica

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/limits/background"
	"github.com/quarrystone/steadyhand/internal/core/limits/diskowner"
	"github.com/quarrystone/steadyhand/internal/core/recovery/catchup"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/replication/raftnode"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

func (r *Replica) receiveFetch(from *group.Peer, incarnation uint64, f *wire.Fetch) {
	r.donor.Receive(&from.CatchUp, incarnation, f, func(piece *wire.Piece) {
		piece.Spare = r.now < from.CatchUp.SlowUntil
		if f.Follow && from.Report.WantsCopies {
			for _, e := range piece.Entries {
				r.feedStripper.Strip(e, from.ID, r.now)
			}
		}
		r.send(from, wire.Bulk, &wire.Message{ToBoot: incarnation, Piece: piece})
	})
}

func (r *Replica) stepDonor() {
	r.paceDonor()
	demand := r.donor.Demand(r.now)
	r.background.SetCatchUpDemand(demand)
	r.disk.SetCatchUpDemand(demand)
	r.cfg.CatchUpDemand(demand)
	r.donor.Step()
	donorSource{r}.releaseLog()
}

// donorSource implements catchup.Source.
type donorSource struct{ r *Replica }

func (s donorSource) StartJob(job state.Job) { s.r.stateLoopQueue.start(job) }
func (s donorSource) MayWork() bool          { return s.r.mayWork(background.CatchUp) }
func (s donorSource) Spend(bytes int)        { s.r.background.Spend(background.CatchUp, bytes) }
func (s donorSource) Term() uint64           { return s.r.raft.Term() }
func (s donorSource) Again()                 { s.r.again() }

func (s donorSource) StateBytes() int64 { return s.r.summary.WholeExportBytes }

func (s donorSource) LendsBytes() int64 {
	return int64(max(s.r.limits.CatchUpTailBytes, s.r.limits.RetainedLogBytes))
}

func (s donorSource) LogBytesAfter(index uint64) int64 { return s.r.archive.BytesAfter(index) }

func (s donorSource) Applied() (index uint64, sound bool) {
	return s.r.applied(), !s.r.fetcher.importing() && !s.r.diverged && !s.r.rejoin.AwaitsEpoch(s.r.view())
}

func (s donorSource) Entries(after uint64, bytes int) (_ []*wire.LogEntry, afterTerm uint64, held bool) {
	r := s.r
	afterTerm, err := r.memLog.Term(after)
	if err != nil {
		return nil, 0, false
	}
	entries, _ := r.memLog.Entries(after+1, r.applied()+1, uint64(bytes))
	return raftnode.EntriesToWire(entries), afterTerm, true
}

func (s donorSource) ReadEntries(to *catchup.Peer, after uint64, bytes int, done func([]*wire.LogEntry, uint64)) bool {
	r := s.r
	want := catchup.Want{After: after, EndsCopy: to.Report.GetKeepAfter() != 0}
	span, afterTerm, offered := r.archive.Locate(want, min(r.walQueue.SyncedCommit(), r.memLog.Base().Index))
	traced := after >= r.summary.Lineage.Horizon() // as in dropUntracedEntries
	if !offered {
		r.log.Info("a peer cannot have the entries that it asks for", "peer", to.Name, "after", after, "why", r.archive.Refusal(want))
	}
	if r.cfg.ReadLog == nil || !offered || !traced {
		return false
	}
	span.Bytes = bytes
	read := func(entries []*raftpb.Entry, fromDisk int64, err error) {
		r.disk.ReadForPeer(fromDisk, r.now)
		if err != nil {
			r.log.Warn("the log could not be read for a peer, which will ask another or copy the state", "error", err)
		}
		done(raftnode.EntriesToWire(entries), afterTerm)
	}
	r.disk.Queue(diskowner.CatchUp, 0, func() { r.cfg.ReadLog(span, read) })
	return true
}

// releaseLog frees the log that checkpoints cover, but for what peers want while the disk has room for it.
func (s donorSource) releaseLog() {
	r := s.r
	if !r.archive.Holding() {
		return
	}
	var wants []catchup.Want
	if r.cfg.ReadLog != nil && r.checkpoints.FreeBytesBesideBase() > s.StateBytes()/2 {
		for _, p := range r.group.Peers() {
			copying := p.Report.KeepAfter != 0 && r.now-p.HeardAt < copyAwaited
			wants = append(wants, catchup.Want{After: cmp.Or(p.Report.KeepAfter, p.Report.Applied), EndsCopy: copying})
		}
	}
	if index := r.archive.Release(wants); index != 0 {
		r.cfg.Effects.ReleaseLog(index)
	}
}

// An archivingDisk lets the archive decide when the log is released.
type archivingDisk struct {
	checkpointer.Disk
	source donorSource
}

func (d archivingDisk) ReleaseLog(index uint64) {
	d.source.r.archive.Covered(index)
	d.source.releaseLog()
}
