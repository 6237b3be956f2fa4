package uplink

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
)

// A link feeds a Meter.
type link struct {
	Meter
	sample Sample
}

func (l *link) send(megabytesASecond uint64, waiting int, every, lasts time.Duration) Figures {
	for range lasts / every {
		l.sample.At += every
		l.sample.Delivered += megabytesASecond * uint64(every.Microseconds())
		l.sample.Waiting, l.sample.Peers = waiting, 4
		l.Observe(l.sample)
	}
	f := l.Figures()
	round := func(n int64) int64 { return (n + 5e5) / 1e6 }
	return Figures{Recent: round(f.Recent), Best: round(f.Best), Full: round(f.Full), Limit: round(f.Limit)}
}

func TestFigures(t *testing.T) {
	var l link
	for _, step := range []struct {
		name         string
		rate         uint64
		waiting      int
		every, lasts time.Duration
		want         Figures
	}{
		{"a rate is no limit", 150, 0, linkowner.LookEvery, time.Second, Figures{Recent: 150, Best: 150}},
		{"two slow peers", 80, 2, linkowner.LookEvery, 200 * time.Millisecond, Figures{Recent: 150, Best: 150}},
		{"this machine pauses", 10, 4, linkowner.FullWindow, 100 * time.Millisecond, Figures{Recent: 150, Best: 150}},
		{"full", 50, 3, linkowner.LookEvery, linkowner.FullWindow, Figures{Recent: 150, Best: 150, Full: 50, Limit: 50}},
		{"a dip", 40, 4, linkowner.LookEvery, linkowner.FullWindow, Figures{Recent: 150, Best: 150, Full: 40, Limit: 50}},
		{"idle", 1, 0, linkowner.LookEvery, 2 * time.Second, Figures{Recent: 1, Best: 150, Limit: 50}},
		{"full again", 30, 4, linkowner.LookEvery, linkowner.FullWindow, Figures{Recent: 30, Best: 150, Full: 30, Limit: 50}},
	} {
		if got := l.send(step.rate, step.waiting, step.every, step.lasts); got != step.want {
			t.Errorf("%s: got %+v, want %+v", step.name, got, step.want)
		}
	}
}

func TestASlowLinkIsMeasuredThroughItsBursts(t *testing.T) {
	var l link
	for range 20 {
		l.send(4, 4, linkowner.LookEvery, linkowner.FullWindow)
		l.send(0, 4, linkowner.LookEvery, linkowner.FullWindow)
	}
	if f := l.Figures(); f.Full < 1.5e6 || f.Limit > 2.5e6 {
		t.Errorf("2 MB a second were taken for %+v", f)
	}
}
