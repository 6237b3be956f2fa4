package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/store"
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

// readers knows the oldest revision that a paged read may still ask for. Beside this replica's own readers, it adopts
// those of peers that have forgotten them, by a restart or a copy of the state.
type readers struct {
	adopted int64
	until   time.Duration

	// If all replicas have restarted, none knows of the lists that are under way. So a process that did not found its
	// cluster lets no revision age out before unknownUntil, by when every such list has asked for its next page.
	started      bool
	unknownUntil time.Duration
}

// noteStart sets unknownUntil, which counts from when the process first knows of a leader.
func (r *readers) noteStart(v group.View) {
	if !r.started && v.Log.Last().Index > 0 {
		r.unknownUntil = math.MaxInt64
	}
	if r.started = true; r.unknownUntil == math.MaxInt64 && v.Leader != raft.None {
		r.unknownUntil = v.Now + mvcc.ReaderTimeout
	}
}

// adopt takes over the readers of a peer's last report.
func (r *readers) adopt(p *group.Peer, now time.Duration) {
	if until := p.HeardAt + mvcc.ReaderTimeout; p.Report.OldestRead != 0 && now < until {
		r.adopted, r.until = mvcc.OlderRead(r.adoptedAt(now), p.Report.OldestRead), max(r.until, until)
	}
}

func (r *readers) adoptedAt(now time.Duration) int64 {
	if now >= r.until {
		return 0
	}
	return r.adopted
}

// oldest is what this replica reports.
func (r *readers) oldest(v group.View) int64 {
	r.noteStart(v)
	return mvcc.OlderRead(v.Store.Horizon.Read, r.adoptedAt(v.Now))
}

// trimTo is the revision before which no replica wants the history. A peer's readers still count after it
// falls silent, since their next pages will come to another.
func (r *readers) trimTo(v group.View) int64 {
	read := r.oldest(v)
	if v.Now < r.unknownUntil {
		read = 1
	}
	for _, p := range v.Peers() {
		if v.Now-p.HeardAt < mvcc.ReaderTimeout {
			read = mvcc.OlderRead(read, p.Report.OldestRead)
		}
	}
	if rev := max(v.Store.Horizon.TrimTo(read), v.Store.ShedBefore); rev > max(v.Store.Compacted, 1) {
		return rev
	}
	return 0
}

// ShedHistory keeps a store that is being loaded within its memory and spareBytes more, as far as its history is to blame.
// The replica then serves only once a leader has trimmed what was shed, as it does itself at once.
func ShedHistory(st *store.Store, l *Limits, spareBytes int64) {
	// The keys' bytes are less than their footprint, so this is no less than the limit that it would log.
	st.Shedder().Shed(l.historyCeiling(st.Bytes()), l.Memory.ArenaBytes+spareBytes)
}
