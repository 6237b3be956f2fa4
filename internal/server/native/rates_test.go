package native

import (
	"testing"

	"github.com/quarrystone/steadyhand/api"
)

// B2364.
func TestOnlyATrustedRelayCanVouchForAStep(t *testing.T) {
	for _, each := range []struct {
		trusted    bool
		sent, want api.Step
	}{
		{true, api.Step_STEP_PAID, api.Step_STEP_PAID},
		{true, api.Step_STEP_CLAIMED, api.Step_STEP_CLAIMED},
		{false, api.Step_STEP_PAID, api.Step_STEP_CLAIMED},
		{false, api.Step_STEP_NONE, api.Step_STEP_NONE},
	} {
		c := &call{conn: &conn{relay: each.trusted}}
		if c.noteRates(&api.Request{Step: each.sent}); c.Step != each.want {
			t.Errorf("from a relay that is trusted (%t), %v counts as %v", each.trusted, each.sent, c.Step)
		}
	}
}
