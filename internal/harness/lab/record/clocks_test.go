package record

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/internal/harness/lab/drift"
)

// driftingRun records 40 minutes in which two parts by turns write a key and read what the other
// wrote. Part 2's clock gains 33 ppm. In the rounds that stale picks, the reader asks again 10 ms
// after the write was acknowledged, and gets the value from before it.
func driftingRun(t *testing.T, stale func(round int) bool) []string {
	const ms, origin, rounds = time.Millisecond, 1_800_000_000 * time.Second, 2400
	var ops [2][]checker.Op
	add := func(part int, sent time.Duration, o checker.Op) {
		o.Key, o.Sent = 1, origin+sent+time.Duration(part)*sent*33/1_000_000
		o.Done = o.Sent + ms
		ops[part] = append(ops[part], o)
	}
	get := func(revision int) checker.Op {
		return checker.Op{Kind: checker.Get, Value: uint64(revision), Modified: int64(revision), Revision: int64(revision)}
	}
	for round := 1; round <= rounds; round++ {
		at, writer, reader := time.Duration(round)*time.Second, round%2, 1-round%2
		add(writer, at, checker.Op{Kind: checker.Put, Value: uint64(round), Revision: int64(round)})
		if stale(round) {
			add(reader, at+11*ms, get(round-1))
			continue
		}
		add(reader, at-2*ms, get(max(round-1, 0)))
		add(reader, at+ms, get(round))
	}
	return []string{write(t, 2, ops[1]...), write(t, 1, ops[0]...)}
}

func checkMeasured(t *testing.T, paths []string) checker.Verdict {
	t.Helper()
	clocks, err := MeasureClocks(paths)
	if err != nil {
		t.Fatal(err)
	}
	verdict, err := Check(paths, clocks, checker.History{Exclusive: true})
	if err != nil {
		t.Fatal(err)
	}
	return verdict
}

func TestDriftInventsNoViolation(t *testing.T) {
	paths := driftingRun(t, func(int) bool { return false })
	if v, _ := Check(paths, Clocks{Error: MaxClockError}, checker.History{Exclusive: true}); v.Violations == 0 {
		t.Error("the clocks did not drift past a fixed allowance, so this proves nothing")
	}
	if v := checkMeasured(t, paths); v.Violations > 0 {
		t.Errorf("%d violations, such as %v", v.Violations, v.Examples[0])
	}
}

func TestDriftHidesNoStaleRead(t *testing.T) {
	for _, round := range []int{10, 11, 2390, 2391} { // early and late, on each part
		paths := driftingRun(t, func(r int) bool { return r == round })
		if v := checkMeasured(t, paths); v.ByPromise[checker.Linearizable] == 0 {
			t.Errorf("a read that was 10 ms stale in round %d passed", round)
		}
	}
}

// A part whose every read is stale must not pass for one whose clock is ahead.
func TestSteadyStalenessIsNotTakenForAnOffset(t *testing.T) {
	paths := driftingRun(t, func(round int) bool { return round > 1 && round%2 == 0 })
	if _, err := MeasureClocks(paths); !errors.Is(err, drift.ErrUnmeasured) {
		t.Errorf("measuring gave %v", err)
	}
}
