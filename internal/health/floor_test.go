package health

import (
	"slices"
	"testing"
	"time"
)

func TestALinkThatGetsALittleSlowerIsCaughtButAFarOneIsNot(t *testing.T) {
	near, far := machine{reply: ms, disk: ms}, machine{reply: 3 * ms, disk: ms}
	for name, c := range map[string]struct {
		before, after [replicas]machine
		want          []uint64
	}{
		"two get slower":      {[replicas]machine{near, near, near, near, near}, [replicas]machine{near, near, near, far, far}, []uint64{3, 4}},
		"two were always far": {[replicas]machine{near, near, near, far, far}, [replicas]machine{near, near, near, far, far}, nil},
		"three get slower":    {[replicas]machine{near, near, near, near, near}, [replicas]machine{near, near, far, far, far}, nil},
		"all get slower":      {[replicas]machine{near, near, near, near, near}, [replicas]machine{far, far, far, far, far}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w := &world{machines: c.before, convicted: map[uint64]bool{}}
			for i := range w.detectors {
				w.detectors[i] = NewDetector(uint64(i), []uint64{0, 1, 2, 3, 4}, 0)
			}
			w.run(time.Second)
			w.machines = c.after
			if w.run(time.Second); !slices.Equal(w.everConvicted(), c.want) {
				t.Fatalf("convicted %v, want %v", w.everConvicted(), c.want)
			}
			w.machines = c.before
			w.timeUntil(t, 4, false)
		})
	}
}

// A leader's own traffic can do that to a virtual machine's link.
func TestASlowLinkMayDouble(t *testing.T) {
	w := newWorld(fast)
	w.machines[0].reply = 2 * fast.reply
	if w.run(5 * time.Second); len(w.convicted) > 0 {
		t.Errorf("convicted %v", w.everConvicted())
	}
}
