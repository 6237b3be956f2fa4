package replica_test

import (
	"fmt"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
)

// BenchmarkInvariants steps an idle leader. The checks cost the same for a step that handles a thousand calls.
func BenchmarkInvariants(b *testing.B) {
	for _, on := range []bool{false, true} {
		b.Run(fmt.Sprint("checked=", on), func(b *testing.B) {
			invariant.Enabled = on
			s := newScript(b)
			s.runBlock("cluster size=5")
			n := s.node("r1")
			b.ReportAllocs()
			for b.Loop() {
				n.replica.Step(n.now)
			}
		})
	}
}
