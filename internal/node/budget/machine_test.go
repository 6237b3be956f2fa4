package budget

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/core/store"
)

func TestTheBudgetFollowsTheLimitAndSaysWhenItCannot(t *testing.T) {
	const mib, physical = 1 << 20, 8 << 30
	for name, c := range map[string]struct {
		machine
		wish, total int64
		says        string
	}{
		"a machine":            {machine: machine{physical: physical}, total: 6 << 30},
		"a container":          {machine: machine{physical, 1000 * mib, nil}, total: 900 * mib},
		"a small container":    {machine: machine{physical, 200 * mib, nil}, total: 180 * mib, says: "heaviest load cannot fit"},
		"a tiny container":     {machine: machine{physical, 100 * mib, nil}, says: "cannot fit in less than 192 MiB"},
		"a wish for too much":  {machine: machine{physical, 100 * mib, nil}, wish: Least, total: Least, says: "the memory limit is 100 MiB"},
		"a limit out of sight": {machine: machine{physical, 0, errors.New("hidden")}, total: 6 << 30, says: "cannot tell the memory limit (hidden)"},
	} {
		p, err := c.share(Wishes{Total: c.wish})
		said := strings.Join(p.Warnings, "\n")
		if err != nil {
			said = err.Error()
		}
		if p.Total != c.total || !strings.Contains(said, c.says) || (said == "") != (c.says == "") {
			t.Errorf("%s: the budget is %d, with %q", name, p.Total, said)
		}
		if err == nil && (p.Limits.StateBytes < p.Total/10 || int64(p.HeapBytes()) < p.Total/5) {
			t.Errorf("%s: %v leaves a heap of %d", name, p, p.HeapBytes())
		}
	}
}

func TestLimitsOnRequestsAreLoweredToWhatFits(t *testing.T) {
	for total, bytes := range map[int64]int{768 << 20: 16 << 20, 4 << 30: 32 << 20} {
		p, err := machine{physical: 8 << 30}.share(Wishes{Total: total, RequestBytes: 1 << 63, TxnOps: 1 << 31})
		want := store.RequestLimits{Bytes: bytes, TxnOps: 16384}
		if err != nil || p.Requests != want || strings.Count(fmt.Sprint(p.Warnings), "is lowered") != 2 {
			t.Errorf("%d: %+v, with %q and %v", total, p.Requests, p.Warnings, err)
		}
	}
}

func TestAContainerHoldsAStateInProportion(t *testing.T) {
	const valueBytes, footprintOfAKey = 1000, 1250
	for limit, state := range map[int64]int64{512e6: 100e6, 1e9: 280e6, 32e9: 15e9} {
		p, err := machine{physical: 1 << 40, container: limit}.share(Wishes{})
		if err != nil || len(p.Warnings) > 0 || p.Limits.StateBytes < state/valueBytes*footprintOfAKey {
			t.Errorf("a limit of %d gives %v, with %q and %v", limit, p, p.Warnings, err)
		}
	}
}
