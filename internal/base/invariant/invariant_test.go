package invariant

import "testing"

func panicOf(check func()) (cause any) {
	defer func() { cause = recover() }()
	check()
	return nil
}

func TestOnlyTheFatalChecksStopAServer(t *testing.T) {
	Strict, unmet.times, unmet.first = false, 0, ""
	defer func() { Strict = true }()
	if cause := panicOf(func() { Ordered("a <= b", 2, 1) }); cause != "broken invariant: a <= b: [2 1]" {
		t.Errorf("Ordered ended with %v", cause)
	}
	if cause := panicOf(func() { Holds("c", false) }); cause != "broken invariant: c" {
		t.Errorf("Holds ended with %v", cause)
	}
	ExpectOrdered("d <= e", 1, 1, 2)
	Expect("f", true)
	ExpectOrdered("g <= h", 4, 3)
	Expect("i", false)
	if times, first := Unmet(); times != 2 || first != "g <= h: [4 3]" {
		t.Errorf("%d were unmet, and the first was %q", times, first)
	}
}

func TestEveryCheckStopsATest(t *testing.T) {
	if panicOf(func() { Expect("a", false) }) == nil || panicOf(func() { ExpectOrdered("b <= c", 2, 1) }) == nil {
		t.Error("an unmet expectation went unnoticed")
	}
}
