package budget

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/replica"
)

func TestFiveGiBHoldTwoMillionKeysAtFullSpeed(t *testing.T) {
	p, err := Share(Wishes{Total: 5 << 30, MaxWriteKeys: 100_000})
	got, want := p.Limits, replica.DefaultLimits()
	if footprint := int64(2_000_000 * 1320); err != nil || got.StateBytes < footprint {
		t.Fatalf("%v, %v", p, err)
	}
	want.StateBytes, want.QuotaBytes, want.ResponseBytes = got.StateBytes, got.StateBytes, got.ResponseBytes
	if got != want {
		t.Errorf("limits are %+v, want %+v", got, want)
	}
}

func TestEveryBudgetLeavesRoomForKeys(t *testing.T) {
	for total := int64(Least); total < 1<<40; total += total / 3 {
		p, err := Share(Wishes{Total: total})
		if l := p.Limits; err != nil || l.StateBytes < total/5 || l.QuotaBytes > l.StateBytes || l.DoorBytes < 2<<20 {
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
