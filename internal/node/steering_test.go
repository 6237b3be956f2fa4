package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

func TestTheRemedyFitsTheTrouble(t *testing.T) {
	for name, c := range map[string]struct {
		self                      service.Member
		cpuState                  cpuState
		catchingUp, cutOff, unled bool
		swamped                   bool
		want                      etcdapi.Mode
	}{
		"well":                    {want: etcdapi.Welcoming},
		"accused":                 {self: service.Member{Slow: "network"}, want: etcdapi.Deflecting},
		"on probation":            {self: service.Member{Slow: "cpu", QuietFor: time.Second}, want: etcdapi.Welcoming},
		"lastingly slow":          {self: service.Member{Slow: "network", Lasting: true}, want: etcdapi.Slow},
		"a disk's hiccup":         {self: service.Member{Slow: "disk"}, want: etcdapi.Welcoming},
		"deposed for its disk":    {self: service.Member{Slow: "disk", Deposed: true}, want: etcdapi.Deflecting},
		"a slow disk":             {self: service.Member{Slow: "disk", Lasting: true}, want: etcdapi.Slow},
		"dropped out":             {self: service.Member{Slow: "disk", Lasting: true}, catchingUp: true, want: etcdapi.Shedding},
		"paused":                  {cpuState: paused, want: etcdapi.Deflecting},
		"starved":                 {cpuState: starved, cutOff: true, want: etcdapi.Starved},
		"starved like its peers":  {cpuState: starved, swamped: true, want: etcdapi.Welcoming},
		"swamped and cut off":     {cutOff: true, swamped: true, want: etcdapi.CutOff},
		"cut off":                 {cutOff: true, unled: true, want: etcdapi.CutOff},
		"waiting for an election": {catchingUp: true, unled: true, want: etcdapi.Welcoming},
	} {
		status := &service.Status{Serving: !c.catchingUp, CutOff: c.cutOff, Members: []service.Member{c.self, {ID: 1, Slow: "cpu", Lasting: true}}}
		status.CPUOverloaded = c.swamped
		if got := stanceFor(status, c.cpuState, !c.unled); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestAReplicaWhoseLoopHangsPassesItsClientsOn(t *testing.T) {
	for name, c := range map[string]struct {
		convicts   []uint64
		loopSilent time.Duration
		want       etcdapi.Mode
	}{
		"it hangs":      {[]uint64{1}, time.Minute, etcdapi.CutOff},
		"it is idle":    {nil, time.Minute, etcdapi.Welcoming},
		"its loop runs": {[]uint64{1}, figuresEvery, etcdapi.Welcoming},
	} {
		s := starvation{self: 1, quorum: 1, reports: map[uint64]verdictOnSelf{}}
		look := func(late time.Duration, now time.Time) etcdapi.Mode {
			return stanceFor(&service.Status{Serving: true}, s.woke(late, c.loopSilent, now), true)
		}
		s.heard(2, &wire.Message{Report: &wire.Report{SentAt: 1, SlowMembers: c.convicts}})
		now := time.Now()
		if look(time.Minute, now); look(0, now.Add(steerEvery)) != etcdapi.Welcoming {
			t.Errorf("%s: a pause of the whole process was taken for a hang", name)
		}
		if got := look(0, now.Add(hungAfter)); got != c.want {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestTheLoopMakesWayForGoodbyesThatTakeSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for need, want := range map[time.Duration]time.Duration{4 * time.Second: 4 * time.Second, time.Minute: 5 * time.Second} {
			n, said, began := new(node), make(chan struct{}), time.Now()
			n.goodbyes.Store(new((<-chan struct{})(said)))
			saying := time.AfterFunc(need, func() { close(said) })
			if n.makeWay(); time.Since(began) != want {
				t.Errorf("for goodbyes that need %v, the loop waited %v", need, time.Since(began))
			}
			saying.Stop()
		}
	})
}

func TestAStarvedReplicaMakesWayOnceAndOnlyUnderAnotherLeader(t *testing.T) {
	const none, self, other = 0, 1, 2
	var way wayMaker
	for i, step := range []struct {
		stance etcdapi.Mode
		leader uint64
		want   bool
	}{
		{etcdapi.Starved, self, false}, {etcdapi.Starved, none, false}, {etcdapi.Starved, other, true},
		{etcdapi.Starved, none, false}, {etcdapi.Starved, other, false},
		{etcdapi.Slow, other, false}, {etcdapi.Starved, other, true},
	} {
		if got := way.due(step.stance, &service.Status{MemberID: self, Leader: step.leader}); got != step.want {
			t.Errorf("step %d, %+v: got %v", i, step, got)
		}
	}
}
