package attack

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/lab/meter"
)

func TestEveryKindOfHarmIsReported(t *testing.T) {
	o := Options{BudgetBytes: 100, MaxP99: 25 * time.Millisecond}
	for want, r := range map[string]outcome{
		"":              {bystanders: meter.Summary{P99: o.MaxP99}, peakBytes: 100},
		"slow":          {bystanders: meter.Summary{P99: o.MaxP99 + 1}},
		"failures":      {bystanders: meter.Summary{Failed: 1}},
		"leader":        {elections: 1},
		"memory":        {peakBytes: 101},
		"WRONG ANSWERS": {violations: 1},
	} {
		if got := strings.Join(r.complaints(o), ", "); got != want {
			t.Errorf("%+v gave %q, want %q", r, got, want)
		}
	}
}
