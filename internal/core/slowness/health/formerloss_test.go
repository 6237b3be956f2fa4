package health

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAMildLossIsFoundSoonAfterTwoOthersHaveMended(t *testing.T) {
	isFound := func(formerLoss float64) bool {
		w, random := newWorld(fast), rand.New(rand.NewPCG(1, 2))
		w.lose(20*time.Second, [replicas]float64{1: formerLoss, 2: formerLoss}, random)
		w.lose(2*time.Second, everywhere(0), random)
		w.lose(5*time.Second, [replicas]float64{0: 0.03}, random)
		return w.detectors[4].Slow(0)
	}
	if !isFound(0) {
		t.Fatal("it is not found even without an earlier loss")
	}
	if !isFound(0.1) {
		t.Error("no verdict after 5 s")
	}
}
