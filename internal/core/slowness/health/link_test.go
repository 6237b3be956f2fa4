package health

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/slowness/uplink"
)

func TestAFullLinkIsExcusedOnlyIfAnotherWasAsNarrow(t *testing.T) {
	full := uplink.Figures{Recent: 60e6, Best: 60e6, Full: 60e6, Limit: 60e6}
	for name, c := range map[string]struct {
		late, other uplink.Figures
		shared      bool
	}{
		"no other has been full":    {full, uplink.Figures{Best: 55e6}, false},
		"another was, at that rate": {full, uplink.Figures{Best: 55e6, Limit: 55e6}, true},
		"while it served clients":   {full, uplink.Figures{Best: 44e6, Limit: 44e6}, true},
		"at a lower rate":           {full, uplink.Figures{Best: 30e6, Limit: 30e6}, false},
		"after it had done better":  {full, uplink.Figures{Best: 150e6, Limit: 60e6}, false},
		"late, but far from full":   {uplink.Figures{Recent: 20e6, Best: 60e6}, full, false},
		"clients crowd it":          {uplink.Figures{Recent: 60e6, Best: 60e6, Full: 20e6, Limit: 60e6}, full, true},
		"nothing is known":          {},
	} {
		w := newWorld(fast)
		w.machines[3].capacity.Link = c.other
		w.machines[4].capacity.Link = c.late
		w.machines[4].reply = 30 * ms
		w.run(time.Second)
		if d := w.detectors[0]; !d.Slow(4) || d.Verdict(4).Resource == Narrowed || d.AtSharedLimit(4) != c.shared {
			t.Errorf("%s: shared is %v, with the verdict %q", name, d.AtSharedLimit(4), d.Verdict(4).Evidence())
		}
	}
}

func TestALinkThatHasNarrowedIsFoundAtOnce(t *testing.T) {
	w := newWorld(fast)
	w.machines[4].capacity.Link = uplink.Figures{Recent: 150e6, Best: 150e6, Full: 50e6, Limit: 50e6}
	if w.run(time.Second); w.detectors[0].Slow(4) {
		t.Error("it was convicted while its replies were prompt")
	}
	w.machines[4].reply = 30 * ms
	w.run(20 * ms)
	const want = "its link is full at 400 Mbit/s, having carried 1200 Mbit/s"
	if v := w.detectors[0].Verdict(4); v.Resource != Narrowed || v.Evidence() != want {
		t.Errorf("the verdict is %q", v.Evidence())
	}
}

func TestALargeWriteExcusesNoLinkThatIsKnownToBeFarNarrower(t *testing.T) {
	for best, excused := range map[int64]bool{0: true, 3e6: true, 100e6: false} {
		w := newWorld(fast)
		w.machines[3].capacity.Link = uplink.Figures{Best: best}
		w.machines[4].capacity.Link = uplink.Figures{Recent: 2e6, Best: 2e6, Full: 1e6, Limit: 1e6}
		w.machines[4].reply = 30 * ms
		if w.run(time.Second); w.detectors[0].MayBeAnyLink(4) != excused {
			t.Errorf("beside a link of %d bytes a second, excused is %v", best, !excused)
		}
	}
}

func TestASharedLimitExcusesNoOtherFault(t *testing.T) {
	busy := uplink.Figures{Recent: 60e6, Best: 60e6, Limit: 60e6}
	full := busy
	full.Full = 60e6
	for name, c := range map[string]struct {
		capacity Capacity
		lost     uint64 // of 100 packets
	}{
		"its link is busy, but not full": {capacity: Capacity{Link: busy}},
		"it has used up a small quota":   {capacity: Capacity{Link: full, Processor: Processor{Limit: 0.1, Used: 0.1}}},
		"it loses packets":               {capacity: Capacity{Link: full}, lost: 10},
	} {
		w := newWorld(fast)
		w.machines[3].capacity.Link = busy
		w.machines[4].capacity, w.machines[4].reply = c.capacity, 30*ms
		d := w.detectors[0]
		for range 100 {
			for id := uint64(1); id < 4; id++ {
				d.Carried(id, 100, 0, w.now)
			}
			d.SentTo(4, 100, c.lost, w.now)
			w.run(10 * ms)
		}
		if !d.Slow(4) || d.AtSharedLimit(4) {
			t.Errorf("%s: shared is %v, with the verdict %q", name, d.AtSharedLimit(4), d.Verdict(4).Evidence())
		}
	}
}

func TestLinksAreAllNarrowOnceAQuorumsHaveBeenFull(t *testing.T) {
	narrow, wide := uplink.Figures{Best: 2.4e6, Limit: 3e6}, uplink.Figures{Best: 6e6}
	full := uplink.Figures{Recent: 2e6, Best: 2e6, Full: 1e6, Limit: 3e6}
	for name, c := range map[string]struct {
		links    []uplink.Figures // the leader's first
		may, all bool
	}{
		"no other was tried":      {[]uplink.Figures{full}, true, false},
		"two may be sick":         {[]uplink.Figures{full, narrow}, true, false},
		"three cannot":            {[]uplink.Figures{full, narrow, narrow}, true, true},
		"one was full in a burst": {[]uplink.Figures{full, narrow, {Best: 3e6, Limit: 6e6}}, true, false},
		"one has done better":     {[]uplink.Figures{full, narrow, narrow, wide}, false, false},
		"no write needs long":     {[]uplink.Figures{{Recent: 5e6, Full: 5e6, Limit: 5e6}, narrow, narrow}, false, false},
		"its own is not full":     {[]uplink.Figures{{Recent: 2e6, Limit: 3e6}, narrow, narrow}, false, false},
		"its own has got narrow":  {[]uplink.Figures{{Recent: 1e6, Best: 2e6, Full: 1e6, Limit: 3e6}, narrow, narrow}, false, false},
	} {
		w := newWorld(fast)
		for i, link := range c.links {
			w.machines[4-i].capacity.Link = link
		}
		w.run(time.Second)
		if d := w.detectors[0]; d.MayAllBeNarrow(4) != c.may || d.AllNarrow(4) != c.all {
			t.Errorf("%s: they may be is %v, and they are is %v", name, d.MayAllBeNarrow(4), d.AllNarrow(4))
		}
	}
}
