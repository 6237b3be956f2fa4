package health

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
	"github.com/quarrystone/steadyhand/internal/core/slowness/uplink"
)

func TestAWaitForALinkIsLoadUnlessOthersAreWider(t *testing.T) {
	const narrow, wide = 25e6, 125e6
	waits := linkowner.Load{Capacity: narrow, Carried: narrow, QuorumWait: 40 * ms}
	narrowed := linkowner.Load{Capacity: narrow, Carried: wide, QuorumWait: 40 * ms}
	for name, c := range map[string]struct {
		own, twoOthers linkowner.Load
		recent         int64 // of a third
		reply          time.Duration
		want           Resource
	}{
		"nothing wider is known":               {own: waits, reply: 40 * ms},
		"its replies are later than it waits":  {own: waits, reply: 90 * ms, want: Network},
		"others have carried more":             {own: waits, twoOthers: linkowner.Load{Carried: wide}, want: Narrowed},
		"it has carried more":                  {own: narrowed, want: Narrowed},
		"only its answers wait":                {own: linkowner.Load{Capacity: narrow, Carried: wide, AnswerWait: 10 * ms}, want: Narrowed},
		"it is narrow, but nothing waits":      {own: linkowner.Load{Capacity: narrow, Carried: wide}},
		"a quorum's have narrowed":             {own: narrowed, twoOthers: narrowed, reply: 40 * ms},
		"one of the rest is wider at the time": {own: narrowed, twoOthers: linkowner.Load{Capacity: narrow}, recent: wide, want: Narrowed},
	} {
		w := newWorld(fast)
		w.machines[4].capacity.Link.Load = c.own
		w.machines[3].capacity.Link.Load, w.machines[2].capacity.Link.Load = c.twoOthers, c.twoOthers
		w.machines[1].capacity.Link = uplink.Figures{Recent: c.recent, Load: linkowner.Load{Carried: c.recent}}
		w.machines[4].reply = max(w.machines[4].reply, c.reply)
		if w.run(time.Second); w.detectors[0].Verdict(4).Resource != c.want {
			t.Errorf("%s: the verdict is %q", name, w.detectors[0].Verdict(4).Evidence())
		}
	}
}

func TestANarrowLeaderIsStillChargedOnceItsClientsHaveLeft(t *testing.T) {
	for name, c := range map[string]struct {
		leads, filled bool
		othersSend    int64
		want          bool
	}{
		"the others send as much as it could": {true, true, 25e6, true},
		"the load has gone":                   {true, true, 5e6, false},
		"it was measured before it led":       {true, false, 25e6, false},
		"it follows":                          {false, true, 25e6, false},
	} {
		d := NewDetector(1, []uint64{1, 2, 3}, 0)
		for now := ms; now < time.Second; now += ms {
			link := uplink.Figures{Queues: c.filled && now < 100*ms, Load: linkowner.Load{Capacity: 25e6, Carried: 125e6}}
			d.Received(2, now)
			d.Heard(2, Report{Leading: c.leads, Capacity: Capacity{Link: link}}, 0, now)
			d.Update(Report{Capacity: Capacity{Link: uplink.Figures{Recent: c.othersSend}}}, now)
		}
		if charged := d.member(2).charge.Resource == Narrowed; charged != c.want {
			t.Errorf("%s: charged is %v", name, charged)
		}
	}
}
