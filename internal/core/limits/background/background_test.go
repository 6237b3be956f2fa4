package background

import (
	"math"
	"testing"
	"time"
)

const (
	rate, piece = 100e6, 256 << 10
	tick        = 50 * time.Microsecond
	lasts       = 2 * time.Second
)

// A load is what goes on beside the jobs.
type load struct {
	writes float64                   // bytes a second
	delay  func(n int) time.Duration // of the nth observation; nil if there is none
}

// rates has the jobs work as fast as they may, and returns the bytes a second of each. For huge reads
// it returns their part of the time.
func rates(l load, working ...Job) (got [jobs]float64) {
	b := New(rate, piece, 8*piece)
	b.SetCatchUpDemand(1.5 * l.writes)
	for now := time.Second; now < time.Second+lasts; now += tick {
		b.Wrote(int(l.writes * tick.Seconds()))
		if l.delay != nil {
			b.Observe(l.delay(int(now/tick)), now)
		}
		for _, job := range working {
			switch {
			case job == hugeReads && b.ReadsReadyAt(now) == now:
				got[job] += float64(tick) / float64(lasts)
			case job != hugeReads && b.ReadyAt(job, now) == now:
				b.Spend(job, piece)
				got[job] += piece / lasts.Seconds()
			}
		}
	}
	return got
}

func always(d time.Duration) func(int) time.Duration { return func(int) time.Duration { return d } }

func oneIn(every int, d time.Duration) func(int) time.Duration {
	return func(n int) time.Duration {
		if n%every == 0 {
			return d
		}
		return 0
	}
}

func TestRates(t *testing.T) {
	for name, test := range map[string]struct {
		load    load
		working []Job
		want    float64 // for the first job
	}{
		"alone":                   {load{}, []Job{Backup}, rate},
		"three jobs share":        {load{}, []Job{Backup, CatchUp, hugeReads}, rate / 3},
		"a copy beside reads":     {load{}, []Job{CatchUp, hugeReads}, rate / 2},
		"a tolerable delay":       {load{delay: always(tolerableDelay)}, []Job{Backup}, rate},
		"twice that":              {load{delay: always(2 * tolerableDelay)}, []Job{Backup}, rate / 2},
		"a late tail":             {load{delay: oneIn(5, 2*tolerableDelay)}, []Job{Backup}, rate / 2},
		"rare pauses":             {load{delay: oneIn(50, time.Second)}, []Job{Backup}, rate},
		"huge reads":              {load{}, []Job{hugeReads}, 0.5},
		"huge reads, and a delay": {load{delay: always(2 * tolerableDelay)}, []Job{hugeReads}, 0.25},
		"a catch-up has its demand": {
			load{writes: 200e6, delay: always(time.Second)}, []Job{CatchUp, Backup}, 300e6 + rate/8,
		},
		"each outruns the writes": {
			load{writes: 200e6, delay: always(time.Second)}, []Job{Backup, CatchUp}, 300e6 + rate/8,
		},
	} {
		if got := rates(test.load, test.working...)[test.working[0]]; math.Abs(got/test.want-1) > 0.08 {
			t.Errorf("%s: got %.3g, want %.3g", name, got, test.want)
		}
	}
}

func TestTheBudgetRecovers(t *testing.T) {
	b := New(rate, piece, piece)
	b.Observe(time.Second, 0)
	b.ReadyAt(hugeReads, reviewEvery)
	cut := b.level(hugeReads)
	b.ReadyAt(hugeReads, 2*reviewEvery)
	if cut != leastLevel || b.level(hugeReads) != 1 {
		t.Errorf("the level was %v, and then %v", cut, b.level(hugeReads))
	}
}

func TestOnlyACatchUpIsAllowedTheLeeway(t *testing.T) {
	b := New(rate, piece, piece)
	b.SetDistanceAllowance(20 * time.Millisecond)
	b.Observe(15*time.Millisecond, 0)
	b.ReadyAt(hugeReads, reviewEvery)
	if b.level(CatchUp) != 1 || b.level(hugeReads) != leastLevel {
		t.Errorf("a catch-up has %v, and huge reads %v", b.level(CatchUp), b.level(hugeReads))
	}
}

func TestALongCatchUpTakesOnlyWhatIsSpare(t *testing.T) { takesOnlyWhatIsSpare(t, CatchUp) }
func TestALongBackupTakesOnlyWhatIsSpare(t *testing.T)  { takesOnlyWhatIsSpare(t, Backup) }

func takesOnlyWhatIsSpare(t *testing.T, job Job) {
	for _, spare := range []float64{1, 2.5, 100} {
		b := New(rate, piece, piece)
		level, delayed := 1.0, 0
		const reviews = 1000
		for i := range time.Duration(reviews) {
			now := i * reviewEvery
			b.ReadyAt(job, now)
			if b.level(job) > spare {
				b.Observe(2*tolerableDelay, now)
				delayed++
			}
			level = max(level, b.level(job))
		}
		if want := min(spare, 1+mostSpare); math.Abs(level-want) > 0.1 || delayed > reviews/10 || b.level(hugeReads) > 1 {
			t.Errorf("with room for %v it reached %v, and delayed clients in %d reviews", spare, level, delayed)
		}
		b.ReadyAt(job, 2*reviews*reviewEvery)
		if b.level(job) != 1 {
			t.Errorf("the next one began at %v", b.level(job))
		}
	}
}

// A copy makes no piece between the entries of a burst, since they are applied together.
func TestACopyOutrunsWritesThatComeInBursts(t *testing.T) {
	const entriesABurst, burstEvery = 16, 40 * time.Millisecond
	for _, job := range []Job{Backup, CatchUp} {
		b := New(rate, piece, 8*piece)
		b.SetCatchUpDemand(1.5 * entriesABurst * piece / burstEvery.Seconds())
		written, copied := 0, 0
		for now := time.Second; now < time.Second+lasts; now += tick {
			for i := 0; i < entriesABurst && now%burstEvery == 0; i++ {
				b.Wrote(piece)
				written++
			}
			b.Observe(time.Second, now)
			if b.ReadyAt(job, now) == now {
				b.Spend(job, piece)
				copied++
			}
		}
		if copied < written*3/2 {
			t.Errorf("job %d copied %d pieces while %d were written", job, copied, written)
		}
	}
}

func TestABackupGivesWayOnlyToTheDelayThatItAdds(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct {
		before, during time.Duration
		want           float64
	}{
		{before: 4 * ms, during: 6 * ms, want: 1 + mostSpare},
		{before: 4 * ms, during: 14 * ms, want: 0.5},
		{before: 0, during: 6 * ms, want: 0.5},
		{before: 100 * ms, during: 100 * ms, want: leastLevel},
	} {
		b := New(rate, piece, piece)
		now := time.Second
		for ; now < time.Minute; now += reviewEvery {
			b.Observe(test.before, now)
		}
		for ; now < 2*time.Minute; now += reviewEvery {
			b.Observe(test.during, now)
			b.ReadyAt(Backup, now)
		}
		if got := b.level(Backup); math.Abs(got-test.want) > 0.01 {
			t.Errorf("%+v: the level is %v", test, got)
		}
	}
}
