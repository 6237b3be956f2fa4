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

	retirements uint64    // as the roster last said
	expectedAt  time.Time // since when a report has been owed, or zero
}

// Retire is told how many times an operator has retired the archive. At each, the reports until then are forgotten.
func (h *ArchiveHealth) Retire(retirements uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if retirements != h.retirements {
		h.retirements, h.heardAt, h.best = retirements, time.Time{}, nil
	}
}

// Expect is told whether the roster says that the cluster is archived, and whether any peer has had a report.
func (h *ArchiveHealth) Expect(archived, peerHears bool, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.expectedAt = cmp.Or(h.expectedAt, now)
	if !archived || peerHears {
		h.expectedAt = time.Time{}
	}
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

// Vitals describes the archive of the replica's history, or returns nil if no archiver has reported or is expected to.
// It is overdue once its newest moment is a minute older than the archiver meant it to be.
func (h *ArchiveHealth) Vitals(history uint64, now time.Time) *api.ArchiveVitals {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.best == nil && h.expectedAt.IsZero() {
		return nil
	}
	v := &api.ArchiveVitals{Age: int64(now.Sub(cmp.Or(h.heardAt, h.expectedAt))), BackupsFailing: h.best.GetBackupsFailing(), Unheard: h.best == nil}
	if h.best.GetNewest() != nil && h.best.History == history {
		v.Newest, v.Age = h.best.Newest, int64(now.Sub(time.UnixMicro(h.best.Newest.UnixMicros)))
	}
	v.Overdue = time.Duration(v.Age-h.best.GetFlushEvery()) > time.Minute
	return v
}
