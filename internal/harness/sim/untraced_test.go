package sim

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

func TestOnlyARemovedMemberBeyondAllMarksMayBeUntraced(t *testing.T) {
	t.Parallel()
	c := founded(t, Config{Replicas: 3})
	removed, rest := c.Machines[0], c.Machines[1:]
	c.Run(time.Second)
	removed.PowerOff()
	c.Run(time.Second)
	if err := answer(t, c, func(done func(error)) { c.Remove(removed, done) }); err != nil {
		t.Fatal(err)
	}
	c.Run(time.Second)
	untraced := lineage.Untraced.String()
	if removed.rightlyUntraced(untraced) {
		t.Error("a member that was removed a moment ago is excused")
	}
	for range manyRestarts {
		powerCycle(rest)
		within(t, c, 5*time.Second, "a restart", c.Whole)
	}
	if !removed.rightlyUntraced(untraced) {
		t.Error("a member that was removed before all the marks is not excused")
	}
	if removed.rightlyUntraced(lineage.Parted.String()) {
		t.Error("another conflict is excused")
	}
	if rest[0].rightlyUntraced(untraced) {
		t.Error("a present member is excused")
	}
}
