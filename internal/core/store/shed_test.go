package store

import (
	"testing"

	"pgregory.net/rapid"
)

func TestAStoreThatShedsFollowsTheLogOrKnowsThatItHasNot(t *testing.T) {
	var shed, misread int
	rapid.Check(t, func(t *rapid.T) {
		c := &cluster{t: t, replicas: [3]*Store{New(), New()}, sliceKeys: rapid.Int64Range(0, 2).Draw(t, "slice")}
		whole, small := c.replicas[0], c.replicas[1]
		defer whole.Close()
		defer small.Close()
		limit := rapid.Int64Range(1, 4000).Draw(t, "limit")
		for i := range 150 {
			c.extend()
			got := apply(small, c.log[i])
			if small.Shedder().Misread() {
				misread++
				return
			}
			if string(got.Body) != string(c.results[i].Body) || small.Hash() != whole.Hash() {
				t.Fatalf("entry %d gave %v, want %v", i+1, got, c.results[i])
			}
			tidy(small)
			small.Shedder().Shed(limit, 0)
		}
		if rev := small.Shedder().TrimTo(); rev != 0 {
			shed++
			if !small.LacksHistory() {
				t.Fatal("it does not know what it lacks")
			}
			whole.raiseCompacted(rev - 1)
			if whole.HistoryBytes() <= limit {
				t.Fatalf("it has shed within the last %d bytes", whole.HistoryBytes())
			}
			whole.raiseCompacted(rev)
			small.raiseCompacted(rev)
		}
		sameHistory(t, small, whole)
		audit(t, small)
	})
	if shed == 0 || misread == 0 {
		t.Errorf("%d stores shed, and %d misread; the test needs both", shed, misread)
	}
}
