package budget

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

func TestFiveGiBHoldTwoMillionKeysAtFullSpeed(t *testing.T) {
	p, err := Share(Wishes{Total: 5 << 30, MaxWriteKeys: 60_000})
	got, want := p.Limits, replica.DefaultLimits()
	if footprint := int64(2_000_000 * 1320); err != nil || got.StateBytes < footprint {
		t.Fatalf("%v, %v", p, err)
	}
	want.StateBytes, want.QuotaBytes, want.ResponseBytes = got.StateBytes, got.StateBytes, got.ResponseBytes
	want.LargestResponseBytes = got.LargestResponseBytes
	want.Memory, want.Watches, want.CatchUpTailBytes = got.Memory, got.Watches, 5<<30/8
	want.HistoryBorrows, want.Retention = true, mvcc.DefaultPolicy()
	if got != want {
		t.Errorf("limits are %+v, want %+v", got, want)
	}
}

func TestEveryBudgetLeavesRoomForKeys(t *testing.T) {
	for total := int64(Least); total < 1<<40; total += total / 3 {
		p, err := Share(Wishes{Total: total})
		if l := p.Limits; err != nil || l.StateBytes < total/5 || l.QuotaBytes > l.StateBytes || l.FrontendBytes < 2<<20 {
			t.Errorf("%d: %+v, %v", total, p, err)
		}
	}
}

func TestImpossibleWishesAreRefused(t *testing.T) {
	for _, w := range []Wishes{{Total: Least - 1}, {Total: 1 << 30, HistoryBytes: 1 << 29}, {HistoryBytes: 1<<63 - 1}, {QuotaBytes: -1}} {
		if p, err := Share(w); err == nil {
			t.Errorf("%+v gave %v", w, p)
		}
	}
	if p, err := Share(Wishes{}); err != nil || p.Total < Least {
		t.Errorf("the default is %v, %v", p, err)
	}
}

func TestEverythingFullFitsTheBudget(t *testing.T) {
	for total := int64(Least); total < 1<<40; total += total / 3 {
		p, err := Share(Wishes{Total: total, LinkMbit: 1000})
		if err != nil {
			t.Fatal(err)
		}
		l := p.Limits
		arena := l.Memory.ArenaBytes + l.Memory.SlackBytes
		if l.StateBytes+l.HistoryBytes*5/4+l.Memory.HeldBytes > l.Memory.ArenaBytes {
			t.Errorf("%d: a full store does not fit its arena: %+v", total, l)
		}
		live := liveBytes(p)
		limit := p.RuntimeLimit(arena)
		if int64(live) >= limit || limit+arena+programBytes > total || p.RuntimeLimit(total) < limit/2 {
			t.Errorf("%d: the heap has %d live under a limit of %d, beside an arena of %d", total, live, limit, arena)
		}
	}
}

// What native clients leave unread beyond their share, and the longer tail for a peer, are loans: see node.recallLoans.
func TestWhatCannotBeTakenBackFitsTheBudget(t *testing.T) {
	for total := int64(Least); total < 100<<30; total += total / 10 {
		p, err := machine{}.share(Wishes{Total: total, LinkMbit: 1000})
		if err != nil {
			t.Fatal(err)
		}
		held := int64(liveBytes(p) + p.Limits.Watches.WaitingBytes())
		if limit := p.RuntimeLimit(p.Limits.Memory.ArenaBytes + p.Limits.Memory.SlackBytes); held >= limit {
			t.Errorf("%d: the heap may have %d live, under a limit of %d", total, held, limit)
		}
	}
}

// liveBytes is the heap with every queue full.
func liveBytes(p Plan) int {
	l := p.Limits
	return l.RetainedLogBytes + 2*l.WindowBytes + l.BacklogBytes + 2*l.FetchBytes + l.FrontendBytes + l.RenewalBytes*3/2 +
		2*p.InboxBytes + 2*p.UnsentBytes + p.EtcdBytes + p.LoginBytes + l.ResponseBytes +
		l.Watches.EventBytes + l.Watches.WatcherBytes + p.FrameBytes + p.WatchStreams*streamBytes +
		fixedBytes - programBytes
}

func TestAFixedSizeOfHistoryIsNeitherCutByAgeNorPassed(t *testing.T) {
	p, err := Share(Wishes{Total: 5 << 30, HistoryBytes: 1 << 30})
	if l := p.Limits; err != nil || l.HistoryBytes != 1<<30 || l.HistoryBorrows || l.Retention != (mvcc.Policy{}) {
		t.Errorf("limits are %+v, %v", l, err)
	}
}

func TestAmpleGarbageTakesOnlyRoomThatTheStoreLeaves(t *testing.T) {
	for total := int64(1 << 30); total <= 256<<30; total *= 2 {
		p, err := Share(Wishes{Total: total, MaxWriteKeys: 60_000})
		if err != nil {
			t.Fatal(err)
		}
		most := p.MostStoreBytes()
		for _, store := range []int64{0, most / 16, most / 2, most - 1, most} {
			if ample := int64(p.AmpleGarbageBytes(store)); ample > store/2 || store+2*ample > most || ample > 2<<30 {
				t.Errorf("a budget of %d lets a store of %d have %d of garbage", total, store, ample)
			}
		}
		if got := p.AmpleGarbageBytes(3 << 30); total >= 16<<30 && got != 1536<<20 {
			t.Errorf("a budget of %d lets a store of 3 GiB have only %d of garbage", total, got)
		}
	}
}
