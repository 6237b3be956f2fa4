package gossip

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/slowness/replacement"
)

func TestEachProbeComesWhenTheLastOnePromised(t *testing.T) {
	const busy, idle = 5 * time.Millisecond, 50 * time.Millisecond
	v := group.View{Group: group.New(1, 7), Health: health.NewDetector(1, []uint64{1, 2}, 0), Timer: new(group.Timer)}
	v.Adopt(&wire.Roster{Members: []*wire.Member{{Id: 1}, {Id: 2}}}, 1)
	s := NewSchedule(busy, idle)
	var promisedBy time.Duration
	promises := map[time.Duration]int{}
	for ; v.Now < 2*busyFor; v.Now += time.Millisecond {
		if v.Now == time.Second {
			s.NoteRequest(v.Now)
		}
		if s.ProbeIsDue(v) {
			interval, _ := s.Pace(v, v.Peer(2), wire.Log)
			promisedBy = v.Now + interval
			promises[interval]++
		} else if v.Now >= promisedBy {
			t.Fatalf("no probe at %v", v.Now)
		}
	}
	if promises[busy] != int(busyFor/busy) || promises[idle] != int(busyFor/idle) {
		t.Errorf("the probes promised %v", promises)
	}
}

func TestLimitsAgree(t *testing.T) {
	if rate := maxPaddings * paddingBytes / assessEvery.Seconds(); rate < linkTestMargin*10e9/8 {
		t.Errorf("a link's test can offer only %.0f bytes a second", rate)
	}
	if linkTestLasts >= replacement.LinkTestTurn {
		t.Error("two followers could test their links at once")
	}
	if longWriteLingers <= health.Freshness {
		t.Error("an accusation could outlast the notice that excuses it")
	}
}
