package snapshot

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestHealthNamesEachWayInWhichBackupsGoMissing(t *testing.T) {
	var h Health
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for i, step := range []struct {
		do    func()
		after time.Duration
		want  string
	}{
		{func() { h.Expect(now.Add(time.Hour)) }, time.Hour, ""},
		{func() { h.Progress(now) }, Stall - 1, ""},
		{func() {}, 1, "hung"},
		{func() { h.Progress(now) }, 0, ""},
		{func() { h.End(time.Time{}, errors.New("bad \xff path")) }, time.Minute, "failing: bad ? path"},
		{func() { h.Expect(now); h.Progress(now) }, time.Second, "failing"},
		{func() { h.End(now, errors.New("old ones stay")) }, 0, "old ones stay"},
		{func() { h.End(now, nil) }, 24 * time.Hour, ""},
		{func() { h.Expect(now) }, time.Hour - 1, ""},
		{func() { h.Expect(now); h.Progress(now) }, 1, "overdue"},
		{func() { h.End(now, nil) }, 0, ""},
	} {
		step.do()
		now = now.Add(step.after)
		if got := h.Trouble(now, time.Hour); !strings.Contains(got, step.want) || (got == "") != (step.want == "") {
			t.Errorf("step %d: the trouble is %q, want %q", i, got, step.want)
		}
	}
}
