package etcdapi

import (
	"testing"
	"time"
)

func TestAStreamAsksForItsNoticeOnlyWhileItHasAReasonToLeave(t *testing.T) {
	type review struct {
		at   time.Duration
		why  reasons
		want departurePlan
	}
	const half = shortestStream / 2
	cutOff, dismissed, retired := reasons{cutOff: true}, reasons{dismissed: true}, reasons{retired: true, dismissed: true}
	asks := departurePlan{ask: true, leaving: true, reviewIn: shortestStream}
	for name, reviews := range map[string][]review{
		"cut off": {
			{half, cutOff, departurePlan{reviewIn: half}},
			{2 * half, cutOff, asks},
			{3 * half, cutOff, departurePlan{leaving: true, reviewIn: half}},
			{4 * half, cutOff, asks},
			{6 * half, reasons{}, departurePlan{}},
		},
		"shed": {
			{0, dismissed, asks},
			{1, retired, departurePlan{ask: true, leaving: true, reviewIn: noticeWait}},
			{1 + noticeWait, retired, departurePlan{overdue: true}},
		},
		"readmitted": {{time.Hour, cutOff, departurePlan{}}, {time.Hour, dismissed, asks}},
	} {
		d := newDeparture(0, name == "readmitted")
		for _, r := range reviews {
			if got := d.review(r.at, r.why); got != r.want {
				t.Errorf("%s, at %v: got %+v, want %+v", name, r.at, got, r.want)
			}
		}
	}
}
