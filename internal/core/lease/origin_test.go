package lease

import (
	"testing"
	"time"
)

func TestOnlyAReportThatCoversTheAppliedTickMovesTheOrigin(t *testing.T) {
	const came, proposed = 10 * time.Second, 9 * time.Second
	for name, c := range map[string]struct {
		applied, reported TickID
		want              time.Duration
	}{
		"the same tick":          {TickID{2, 7}, TickID{2, 7}, proposed},
		"a later tick":           {TickID{2, 7}, TickID{2, 8}, proposed},
		"an earlier tick":        {TickID{2, 7}, TickID{2, 6}, came},
		"one that was overruled": {TickID{3, 7}, TickID{2, 7}, came},
		"a copied state":         {TickID{}, TickID{2, 7}, came},
	} {
		var o Origin
		o.Reported(c.reported, 200*time.Millisecond, came) // held up with the tick
		o.Reported(c.reported, came-proposed, came)
		o.Reported(c.reported, came-proposed, came+time.Second) // a late copy
		o.Applied(c.applied, came)
		if at, _ := o.At(); at != c.want {
			t.Errorf("%s: the origin is %v, and should be %v", name, at, c.want)
		}
	}
}
