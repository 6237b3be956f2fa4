package snapshot

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

func TestAnArchiveIsOverdueAMinuteAfterItsFlushWas(t *testing.T) {
	var h ArchiveHealth
	start := time.Unix(1_800_000_000, 0)
	check := func(history uint64, after time.Duration, revision int64, overdue bool) {
		t.Helper()
		if v := h.Vitals(history, start.Add(after)); v.GetNewest().GetRevision() != revision || v.GetOverdue() != overdue {
			t.Errorf("after %v: %v", after, v)
		}
	}
	report := func(revision int64, after time.Duration) {
		at := start.Add(after)
		h.Note(&api.ArchiveReport{History: 1, Newest: &api.LogPosition{Revision: revision, UnixMicros: at.UnixMicro()}, FlushEvery: int64(time.Minute)}, at)
	}
	check(1, time.Hour, 0, false)
	h.Note(new(api.ArchiveReport), start)
	check(1, time.Minute, 0, false)
	check(1, 61*time.Second, 0, true)
	report(9, time.Hour)
	report(5, time.Minute) // from a second archiver, which is behind
	check(1, time.Hour+2*time.Minute, 9, false)
	check(1, time.Hour+121*time.Second, 9, true)
	check(2, time.Hour, 0, true)
}

// B2313
func TestAnArchiveThatIsExpectedIsOverdueWithoutAReport(t *testing.T) {
	var h ArchiveHealth
	now := time.Unix(1_800_000_000, 0)
	check := func(archived, peerHears, overdue bool) {
		t.Helper()
		h.Expect(archived, peerHears, now)
		now = now.Add(61 * time.Second)
		if v := h.Vitals(1, now); v.GetOverdue() != overdue {
			t.Errorf("archived %v, heard by a peer %v: %v", archived, peerHears, v)
		}
	}
	check(false, false, false)
	check(true, true, false)
	check(true, false, true)
	h.Note(new(api.ArchiveReport), now)
	check(true, true, true)
	h.Retire(1)
	check(false, false, false)
}

// B2530.
func TestARetirementForgetsAReportThatWasNeverRecorded(t *testing.T) {
	var h ArchiveHealth
	began := time.Now()
	h.Note(new(api.ArchiveReport), began)
	for retirements, overdue := range []bool{true, false} {
		h.Retire(uint64(retirements))
		if h.Expect(false, false, began); h.Vitals(1, began.Add(time.Hour)).GetOverdue() != overdue {
			t.Errorf("after %d retirements, overdue is not %t", retirements, overdue)
		}
	}
}
