package node

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// The others repeat a member's vitals to the operator. If those still said that it was catching up
// when it had been given its vote, `steadyhand status` would fail after a successful replacement.
func TestVitalsChangeAsSoonAsAReplicaStopsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{monitor: newMonitor(), log: slog.New(slog.DiscardHandler)}
		waiting := func() string {
			synctest.Wait()
			return (*n.monitor.vitals.Load())[1].Waiting
		}
		n.publish(&service.Status{MemberID: 1, Waiting: "catching up"}, true)
		n.monitor.snapshots <- new(service.Figures)
		go n.shareFigures(t.Context())
		if got := waiting(); got != "catching up" {
			t.Fatalf("at first the vitals say %q", got)
		}
		n.publish(&service.Status{MemberID: 1, Serving: true}, true)
		if got := waiting(); got != "" {
			t.Errorf("the replica serves, and its vitals say %q", got)
		}
	})
}
