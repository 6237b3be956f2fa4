package snapshot

import (
	"cmp"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// ArchiveHealth is what archivers have told one replica since it started. The zero value has heard of
// none, and its methods are safe for concurrent use.
type ArchiveHealth struct {
	mu      sync.Mutex
	heardAt time.Time          // of the first report
	best    *api.ArchiveReport // the one with the newest moment
}

// Note takes a report. Of several archivers, the furthest on counts.
func (h *ArchiveHealth) Note(report *api.ArchiveReport, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.heardAt = cmp.Or(h.heardAt, now)
	if report.Newest.GetUnixMicros() >= h.best.GetNewest().GetUnixMicros() {
		h.best = report
	}
}

// Vitals describes the archive of the replica's history, or returns nil if no archiver has reported.
// It is overdue once its newest moment is a minute older than the archiver meant it to be.
func (h *ArchiveHealth) Vitals(history uint64, now time.Time) *api.ArchiveVitals {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.best == nil {
		return nil
	}
	v := &api.ArchiveVitals{Age: int64(now.Sub(h.heardAt)), BackupsFailing: h.best.BackupsFailing}
	if h.best.Newest != nil && h.best.History == history {
		v.Newest, v.Age = h.best.Newest, int64(now.Sub(time.UnixMicro(h.best.Newest.UnixMicros)))
	}
	v.Overdue = time.Duration(v.Age-h.best.FlushEvery) > time.Minute
	return v
}
