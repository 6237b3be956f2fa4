package catchup

import (
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/state"
)

// B1602. Every peer that is ahead has refused once, and the others lack the same entries.
func TestLaggardsDoNotAskEachOtherWhileAnotherPeerHasMore(t *testing.T) {
	peer := func(id, applied uint64, failed bool) *Peer {
		return &Peer{ID: id, Present: true, Report: &wire.Report{Applied: applied}, yield: yield{failed: failed, until: time.Minute}}
	}
	ahead := peer(4, 800, true)
	ahead.Report.Leading, ahead.Report.FirstIndex = true, 790
	v := &View{Summary: &state.Summary{Index: 54}, Commit: 54, Leader: ahead, Peers: []*Peer{peer(2, 54, false), peer(3, 54, false), ahead}}
	for _, last := range v.Peers {
		if f := (&Fetcher{donor: last}); f.nextDonor(v) != ahead {
			t.Errorf("after member %d it asks member %d", last.ID, f.nextDonor(v).ID)
		}
	}
}
