package store

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
)

// Otherwise one entry would stop every replica, and stop it again at each start.
func TestAServersStoreGoesOnAfterABrokenInvariant(t *testing.T) {
	invariant.Strict = false
	defer func() { invariant.Strict = true }()
	s := New()
	defer s.Close()
	s.table.liveBytes = -1 << 30
	s.Apply(1, 1, entryOf(command(putOf(keyName(0), 10))), nil)
	if _, first := invariant.Unmet(); s.rev != 2 || !strings.HasPrefix(first, "0 <= bytes of live keys") {
		t.Errorf("the revision is %d, and the broken invariant is %q", s.rev, first)
	}
}

// BenchmarkInvariants applies empty entries. The checks cost the same for an entry of any size.
func BenchmarkInvariants(b *testing.B) {
	for _, on := range []bool{false, true} {
		b.Run(fmt.Sprint("checked=", on), func(b *testing.B) {
			invariant.Enabled = on
			s, entry := New(), entryOf()
			defer s.Close()
			b.ReportAllocs()
			for b.Loop() {
				s.Apply(s.index+1, 1, entry, nil)
			}
		})
	}
}
