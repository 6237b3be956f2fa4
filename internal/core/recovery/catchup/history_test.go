package catchup

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

func TestACopyIsJudgedByTheHistoryThatThereIs(t *testing.T) {
	const held, limit = 1 << 30, 40 << 30
	v := View{
		Summary: &state.Summary{Sizes: state.Sizes{HistoryLimit: limit}},
		Peers:   []*Peer{{Report: &wire.Report{HistoryBytes: held}}, {Report: new(wire.Report)}},
	}
	if got := v.historyBytes(); got != held {
		t.Errorf("a copy allows for %d bytes of history, want %d", got, held)
	}
}
