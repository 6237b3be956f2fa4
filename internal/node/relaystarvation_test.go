package node

import (
	"testing"
	"time"
)

func TestARelayIsStarvedOnlyByLastingPauses(t *testing.T) {
	var s relayStarvation
	now := time.Unix(0, 0)
	expect := func(wakings int, late time.Duration, starved, sheds bool) {
		t.Helper()
		for range wakings {
			now = now.Add(steerEvery + late)
			s.woke(late, now)
		}
		if s.starved(now) != starved || s.sheds(true, now) != sheds || s.sheds(false, now) {
			t.Errorf("starved %v; sheds %v, and alone %v", s.starved(now), s.sheds(true, now), s.sheds(false, now))
		}
	}
	const quota = 80 * time.Millisecond
	expect(1, time.Minute, false, false)
	expect(200, 10*time.Millisecond, false, false)
	expect(8, quota, false, false)
	expect(8, quota, true, false)
	expect(15, quota, true, true)
	expect(200, 0, true, true)
	expect(100, 0, false, false)
	expect(3, 3*time.Second, true, false)
	expect(300, 0, true, true) // The probation has doubled.
	expect(300, 0, false, false)
}
