package replica_test

import (
	"fmt"
	"testing"

	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func TestAMemberCatchesUpOnceTheStrayThatOustedItIsGone(t *testing.T) {
	catchesUpAfterAPause := func(stray bool) error {
		s := newScript(t)
		s.play(t, "cluster size=3 \n run 1s")
		r3 := s.node("r3")
		rightful := *r3 // set aside as it is, like a paused process
		r3.disk, r3.store = vfs.NewMem(), store.New()
		r3.crash()
		if stray {
			r3.start()
			s.play(t, "await serving r3")
		}
		s.play(t, "run 8s")
		rightful.now = r3.now
		*r3 = rightful
		want, _ := s.node("r1").store.Applied()
		if !s.runUntil(patience, func() bool { applied, _ := r3.store.Applied(); return applied >= want }) {
			return fmt.Errorf("r3 stays behind, and r1 says %q", s.node("r1").troubles())
		}
		return nil
	}
	if err := catchesUpAfterAPause(false); err != nil {
		t.Fatalf("with no stray: %v", err)
	}
	if err := catchesUpAfterAPause(true); err != nil {
		t.Fatal(err)
	}
}
