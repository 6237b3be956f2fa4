package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

// The leader decides how much history there is, and logs that in its ticks: a limit in bytes, and a revision to trim to.
// So no other replica's flags, memory or readers decide what a command does.

// historyCeiling is the most history that the memory allows. It borrows only half of what the keys leave, since the
// limit lags by a tick, values are rounded up, and counting at past revisions takes memory too.
func (l *Limits) historyCeiling(footprint int64) int64 {
	if !l.HistoryBorrows {
		return l.HistoryBytes
	}
	return l.HistoryBytes + max(l.StateBytes-footprint, 0)/2
}

// trimTo is the revision before which no replica wants the history. A peer's readers still count after it
// falls silent, since their next pages will come to another.
func (r *Replica) trimTo() int64 {
	read := r.oldestRead()
	for _, p := range r.group.Peers() {
		if r.now-p.HeardAt < mvcc.ReaderTimeout {
			read = mvcc.OlderRead(read, p.Report.OldestRead)
		}
	}
	if rev := max(r.summary.Horizon.TrimTo(read), r.summary.ShedBefore); rev > max(r.summary.Compacted, 1) {
		return rev
	}
	return 0
}

// adoptedReaders are those of peers that have forgotten them, by a restart or a copy of the state.
type adoptedReaders struct {
	oldest int64
	until  time.Duration
}

// adoptReaders takes over those of a peer's last report.
func (r *Replica) adoptReaders(p *group.Peer) {
	if until := p.HeardAt + mvcc.ReaderTimeout; p.Report.OldestRead != 0 && r.now < until {
		r.adopted = adoptedReaders{mvcc.OlderRead(r.adopted.at(r.now), p.Report.OldestRead), max(r.adopted.until, until)}
	}
}

func (a adoptedReaders) at(now time.Duration) int64 {
	if now >= a.until {
		return 0
	}
	return a.oldest
}

func (r *Replica) oldestRead() int64 {
	return mvcc.OlderRead(r.summary.Horizon.Read, r.adopted.at(r.now))
}
