package replica

import (
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/background"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

func (r *Replica) receiveFetch(from *peer, boot uint64, f *wire.Fetch) {
	r.donor.Receive(&from.catchUp, boot, f, func(piece *wire.Piece) {
		r.send(from, wire.Bulk, &wire.Message{ToBoot: boot, Floors: r.floorsForCatchUp(f.State), Piece: piece})
	})
}

// donorSource implements catchup.Source.
type donorSource struct{ r *Replica }

func (s donorSource) StartJob(job state.Job) { s.r.handoff.start(job) }
func (s donorSource) MayWork() bool          { return s.r.mayWork(background.CatchUp) }
func (s donorSource) Spend(bytes int)        { s.r.background.Spend(background.CatchUp, bytes) }
func (s donorSource) Term() uint64           { return s.r.term }
func (s donorSource) Again()                 { s.r.again() }

func (s donorSource) StateBytes() int64 { return s.r.summary.ExportBytes + s.r.summary.HistoryBytes }

func (s donorSource) Applied() (index uint64, sound bool) {
	return s.r.applied(), !s.r.fetcher.importing() && !s.r.gossip.diverged
}

func (s donorSource) Entries(after uint64, bytes int) (_ []*wire.LogEntry, afterTerm uint64, held bool) {
	r := s.r
	afterTerm, err := r.memLog.Term(after)
	if err != nil {
		return nil, 0, false
	}
	entries, _ := r.memLog.Entries(after+1, r.applied()+1, uint64(bytes))
	return entriesToWire(entries), afterTerm, true
}
