package diskowner

import (
	"testing"
	"time"
)

func TestACeilingNeedsTwoSpellsAndFades(t *testing.T) {
	var c ceiling
	expect := func(when string, logRate float64, now time.Duration, least, most float64) {
		if got := c.allows(logRate, now); got < least || (most > 0 && got > most) {
			t.Errorf("%s it allows %.0f MB/s", when, got/1e6)
		}
	}
	c.becameLate(125e6, time.Second)
	c.becameLate(80e6, 2*time.Second)
	c.becameLate(80e6, 3*time.Second)
	expect("after spells at less than the disk has taken", 65e6, 3*time.Second, 1e9, 0)
	c.becameLate(123e6, 4*time.Second)
	expect("after two alike", 65e6, 20*time.Second, 105e6, 118e6)
	expect("beside a log that fills the disk", 124e6, 20*time.Second, 150e6, 160e6)
	expect("a minute later", 65e6, time.Minute, 250e6, 0)
}

// A disk that has been idle takes one ration more than its rate, which a first period would take for its ceiling.
func TestAFirstBurstIsNotTakenForTheDisksRate(t *testing.T) {
	p := newGauge(Config{Modest: modest}, 0)
	p.stored(1<<20, time.Second)
	p.flushed(time.Millisecond, 0, true, time.Second)
	p.stored(30<<20, time.Second+reviewPeriod/2)
	p.flushed(time.Millisecond, 0, true, time.Second+reviewPeriod/2)
	p.flushed(100*time.Millisecond, 0, true, time.Second+reviewPeriod)
	p.ceiling.becameLate(123e6, 4*time.Second)
	p.ceiling.becameLate(123e6, 7*time.Second)
	if got := p.ceiling.allows(65e6, 8*time.Second); got > 118e6 {
		t.Errorf("a disk that was twice late at 123 MB/s is allowed %.0f", got/1e6)
	}
}
