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

// B2343.
func TestOfTwoLaggardsThatAskOneDonorTheLaterMovesToAFreeOne(t *testing.T) {
	for _, test := range []struct {
		otherID     uint64
		free, moves bool
	}{{50, true, true}, {150, true, false}, {50, false, false}} {
		l := newLaggard(3)
		l.view.ID, l.view.Rank = 100, 1
		l.view.Peers[0].Slow, l.view.Peers[2].Slow = true, !test.free
		l.fetch(100)
		first := l.fetcher.Donor()
		other := l.view.Peers[0]
		other.ID, other.Report.Donor = test.otherID, first
		l.fetch(100)
		if now := l.fetcher.Donor(); (now != first) != test.moves || l.leader().gave > 0 {
			t.Errorf("%+v: its donor was %d and is %d, and the leader gave %d entries", test, first, now, l.leader().gave)
		}
	}
}

func TestDonorsThatFailedWhileThisReplicaWasSlowAreAskedOnceItMends(t *testing.T) {
	l, own := newLaggard(2), &link{bytesASecond: 5000}
	for _, d := range l.donors {
		d.link = own
	}
	l.view.Faulty = true
	l.fetch(50)
	l.view.Faulty, own.bytesASecond = false, 1<<20
	if l.fetch(1); !l.fetcher.suitable(&l.view, l.view.Peers[0]) || !l.fetcher.suitable(&l.view, l.view.Peers[1]) {
		t.Errorf("the followers' trials stand: %+v and %+v", l.view.Peers[0].yield, l.view.Peers[1].yield)
	}
}
