package health

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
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
	var miss error
	if !isFound(0.1) {
		miss = errors.New("no verdict after 5 s")
	}
	knownbug.Expect(t, "B1324", "no verdict", miss)
}
