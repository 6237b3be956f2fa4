package native

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/idle"
)

func TestAnIdleServerKeepsThePeriodOfNotices(t *testing.T) {
	simulate(t, func(r rig) {
		var gate idle.Gate
		gate.Step(idle.After)
		r.server.RestWith(&gate)
		time.Sleep(noticePeriod + noticePeriod/4) // It is now asleep, and past the first connection's turn.
		p := r.connect()
		p.notice()
		for i := range 5 {
			began := time.Now()
			p.notice()
			if took := time.Since(began); took > noticePeriod || (i > 1 && took < noticePeriod) {
				r.Errorf("notice %d came after %v", i, took)
			}
			if i == 3 {
				gate.Stir()
			}
		}
	})
}
