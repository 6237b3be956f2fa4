package replica

import (
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// wellFormed reports whether some replica could have sent m. Raft trusts its peers, and
// panics on what none of them would say.
func wellFormed(m *wire.Message) bool {
	switch r, report, p := m.Raft, m.Report, m.Piece; {
	case r != nil:
		// Raft would take term 0 for a local order.
		return r.Term != 0 && max(r.Term, r.Index, r.Commit, r.RejectHint) < lineage.MaxNumber && termsRise(r.LogTerm, r.Entries, r.Term) &&
			!slices.ContainsFunc(r.Entries, gapsStray)
	case report != nil:
		return max(report.Term, report.LastIndex) < lineage.MaxNumber && (report.Term != 0 || !report.Leading)
	case p != nil:
		return p.After < lineage.MaxNumber && termsRise(p.AfterTerm, p.Entries, p.Term) && !slices.ContainsFunc(p.Entries, gapsStray)
	}
	return true
}

func gapsStray(e *wire.LogEntry) bool {
	at := uint32(0)
	for _, g := range e.Gaps {
		if g.At < at {
			return true
		}
		at = g.At
	}
	return uint64(at) > uint64(len(e.Data))
}

func termsRise(from uint64, entries []*wire.LogEntry, to uint64) bool {
	for _, e := range entries {
		if e.Term < max(from, 1) {
			return false
		}
		from = e.Term
	}
	return len(entries) == 0 || from <= to
}
