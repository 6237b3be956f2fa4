package disklimit

import "testing"

func TestTheHistoryGivesWayToTheLog(t *testing.T) {
	const mb = 1 << 20
	small := voter{Holds: 3600 * mb, Present: true, Acknowledges: true}
	d := disks{Voters: []voter{small, small, small}, Quorum: 2, StateBytes: 2000 * mb, LeastHistory: 32 * mb, MostHistory: 8000 * mb}
	for _, c := range []struct{ logNeeds, history int64 }{{0, 800}, {800, 800}, {1200, 400}, {5000, 200}} {
		d.LogNeeds = c.logNeeds * mb
		if got := d.allowedBy(d.survey(false)); got.HistoryBytes != c.history*mb || got.NoGrowth {
			t.Errorf("beside a log that needs %d MiB, the decision is %+v, and the history should have %d MiB", c.logNeeds, got, c.history)
		}
	}
}
