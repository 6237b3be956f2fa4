package failover

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
)

const ms = time.Millisecond

// A run applies a steady load, and asks its policy about the leader every millisecond.
type run struct {
	Policy
	now  time.Duration
	load int
}

// until returns how long a leader with that evidence lasts, up to a minute, and then replaces it.
func (r *run) until(e Evidence) time.Duration {
	began := r.now
	for r.Decide(e, r.now) == None && r.now-began < time.Minute {
		r.pass(ms)
	}
	r.Changed(r.now)
	return r.now - began
}

// convicted is until for a verdict that begins now.
func (r *run) convicted(e Evidence) time.Duration {
	for e.SlowFor = 0; r.Decide(e, r.now) == None && e.SlowFor < time.Minute; e.SlowFor += ms {
		r.pass(ms)
	}
	r.Changed(r.now)
	return e.SlowFor
}

func (r *run) pass(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += ms {
		r.Applied(r.load, r.now)
	}
}

// exhausted returns a run whose budget is all spent.
func exhausted() *run {
	r := &run{load: 60}
	r.pass(2 * time.Second)
	for range maxRecentChanges {
		r.Changed(r.now)
	}
	return r
}

func TestEachChangeRaisesTheBarUntilTimePasses(t *testing.T) {
	r := &run{load: 60}
	r.pass(2 * time.Second)
	var lasted, limits []time.Duration
	for range 4 {
		limits = append(limits, r.SilenceLimit(Evidence{}))
		lasted = append(lasted, r.until(Evidence{Slow: true}))
	}
	if want := []time.Duration{0, 250 * ms, 1000 * ms, 4000 * ms}; !slices.Equal(lasted, want) {
		t.Errorf("slow leaders lasted %v, want %v", lasted, want)
	}
	if want := []time.Duration{5 * ms, 10 * ms, 20 * ms, 40 * ms}; !slices.Equal(limits, want) {
		t.Errorf("silence was allowed for %v, want %v", limits, want)
	}
	r.pass(maxRecentChanges*refillEvery + ms)
	if limit := r.SilenceLimit(Evidence{}); limit != minSilence {
		t.Errorf("long afterwards, silence is allowed for %v", limit)
	}
}

func TestTheBudgetNeverProtectsAGrosslySlowLeader(t *testing.T) {
	for name, e := range map[string]Evidence{
		"silent on a noisy host": {Silence: grossSilence, NormalPause: time.Second},
		"a gross fault":          {Slow: true, Gross: true},
	} {
		if lasted := exhausted().until(e); lasted != 0 {
			t.Errorf("%s: it lasted %v", name, lasted)
		}
	}
	r := exhausted()
	r.load /= 3
	if lasted := r.until(Evidence{Slow: true}); lasted > 2*rateWindow {
		t.Errorf("with a third of the throughput, it lasted %v", lasted)
	}
}

func TestAPauseThatIsNormalForTheMachinesIsTolerated(t *testing.T) {
	var p Policy
	if p.Decide(Evidence{Silence: 30 * ms, NormalPause: 15 * ms}, 0) != None || p.Decide(Evidence{Silence: 30 * ms}, 0) != Silent {
		t.Error("the limit on silence does not follow the noise")
	}
}

func TestOnlyAChangeThatHelpedIsFree(t *testing.T) {
	for want, slow := range map[Outcome][2]bool{Helped: {true, false}, Unproven: {false, false}, NoBetter: {true, true}} {
		var p Policy
		p.Changed(0)
		_, early := p.Review(slow[0], slow[1], reviewAfter-ms)
		outcome, judged := p.Review(slow[0], slow[1], reviewAfter)
		_, twice := p.Review(slow[0], slow[1], reviewAfter)
		if early || !judged || twice || outcome != want || (p.SilenceLimit(Evidence{}) == minSilence) != (want == Helped) {
			t.Errorf("want %v: got %v, and then silence is allowed for %v", want, outcome, p.SilenceLimit(Evidence{}))
		}
	}
}

func TestOnNoisyMachinesAVerdictMustOutlastOnePause(t *testing.T) {
	var p Policy
	e := Evidence{Slow: true, NormalPause: 25 * ms, SlowFor: 200 * ms}
	if p.Decide(e, 0) != None {
		t.Error("the leader was to go for one pause")
	}
	e.SlowFor = time.Second
	if p.Decide(e, 0) != Slow {
		t.Error("a leader that stays slow was to be kept")
	}
}

func TestDistantReplicasWaitLongerExceptForGraveHarm(t *testing.T) {
	const leeway = 20 * ms
	for name, c := range map[string]struct {
		evidence    Evidence
		sinceChange time.Duration
		want        Reason
	}{
		"a pause within the leeway":           {Evidence{Silence: leeway}, time.Minute, None},
		"one beyond it":                       {Evidence{Silence: leeway + minSilence}, time.Minute, Silent},
		"a small quota, on noisy machines":    {Evidence{Silence: 90 * ms, NormalPause: 30 * ms}, time.Minute, Silent},
		"a fresh verdict":                     {Evidence{Slow: true, SlowFor: time.Second}, time.Minute, None},
		"one that has stood":                  {Evidence{Slow: true, SlowFor: 2 * time.Second}, time.Minute, Slow},
		"a quota that is used up":             {Evidence{Slow: true, Starved: true}, time.Minute, Slow},
		"very late replies":                   {Evidence{Slow: true, Reply: grossSilence}, time.Minute, Slow},
		"the same, behind a change's backlog": {Evidence{Slow: true, Reply: grossSilence}, time.Second, None},
		"a gross fault, even then":            {Evidence{Slow: true, Gross: true}, ms, Slow},
	} {
		r := &run{load: 60}
		r.pass(2 * time.Second)
		r.Changed(r.now)
		r.pass(c.sinceChange)
		c.evidence.DistanceAllowance = leeway
		if got := r.Decide(c.evidence, r.now); got != c.want {
			t.Errorf("%s: the reason is %v, want %v", name, got, c.want)
		}
	}
}

func TestALargeWriteIsGivenTimeToCross(t *testing.T) {
	r := &run{load: 60}
	r.pass(time.Second)
	sending := Evidence{Slow: true, RulesOutPause: true, LongWrite: true, SlowFor: time.Second, Reply: time.Second}
	if r.Decide(sending, r.now) != None {
		t.Error("a leader was replaced a second into a large write")
	}
	first, second := r.convicted(sending), r.convicted(sending)
	if first != longWriteProof || second != longWriteProof/2 || first+second >= 5*time.Second {
		t.Errorf("two leaders that may both be sick lasted %v and %v", first, second)
	}
	if third, fourth := r.convicted(sending), r.convicted(sending); third != refillEvery || fourth != refillEvery {
		t.Errorf("further leaders that stayed slow lasted %v and %v", third, fourth)
	}
	sending.Gross = true
	if lasted := r.until(sending); lasted != 0 {
		t.Errorf("a grossly slow leader lasted %v", lasted)
	}
}

func TestLargeWritesKeepNoSlowLeaderForLongAfterAnotherHasDied(t *testing.T) {
	r := &run{load: 60}
	r.pass(time.Second)
	r.until(Evidence{Silence: grossSilence})
	if lasted := r.convicted(Evidence{Slow: true, RulesOutPause: true, LongWrite: true}); lasted != longWriteProof {
		t.Errorf("it lasted %v", lasted)
	}
}

func TestALaterLargeWriteIsGivenAsLongAsTheFirst(t *testing.T) {
	r, sending := &run{load: 60}, Evidence{Slow: true, RulesOutPause: true, LongWrite: true}
	r.convicted(sending)
	r.pass(2 * time.Second)
	if lasted := r.convicted(sending); lasted != longWriteProof {
		t.Errorf("the second leader lasted %v", lasted)
	}
}

// This is all that is left to go by where the kernel does not show that a link is full.
func TestAWriteThatNeedsFourSecondsToCrossChangesNoLeader(t *testing.T) {
	r := &run{load: 60}
	r.pass(time.Second)
	var outcome error
	if lasted := r.convicted(Evidence{Slow: true, RulesOutPause: true, LongWrite: true}); lasted < 4*time.Second {
		outcome = fmt.Errorf("the leader was replaced after %v", lasted)
	}
	knownbug.Expect(t, "B89", "the leader was replaced", outcome)
}

func TestAnEarlierChangeDoesNotKeepTheSecondSickLeaderUnderLargeWrites(t *testing.T) {
	r, sending := &run{load: 60}, Evidence{Slow: true, RulesOutPause: true, LongWrite: true}
	r.convicted(sending) // a healthy leader, for a write that was slow to cross
	r.pass(reviewAfter)
	r.Review(false, false, r.now)
	r.pass(time.Second)
	if first, second := r.convicted(sending), r.convicted(sending); first+second >= 5*time.Second {
		t.Errorf("two sick leaders lasted %v and %v", first, second)
	}
}

// Large writes on modest links keep a mild verdict standing against whoever leads.
func TestAVerdictOnEveryLeaderHidesNoSickOne(t *testing.T) {
	mild := Evidence{Slow: true, RulesOutPause: true, LongWrite: true, Reply: 50 * ms}
	sick := mild
	sick.Reply = time.Second
	r := &run{load: 60}
	for range 3 {
		r.convicted(mild)
	}
	for round := range 4 {
		for mild.SlowFor = ms; mild.SlowFor < 7*time.Second; mild.SlowFor += ms {
			if r.pass(ms); r.Decide(mild, r.now) != None {
				r.Changed(r.now)
			}
		}
		if first, second := r.convicted(sick), r.convicted(sick); first+second >= 5*time.Second {
			t.Errorf("in round %d, two sick leaders lasted %v and %v", round, first, second)
		}
	}
	if third := r.convicted(sick); third != refillEvery {
		t.Errorf("a third that was as slow lasted %v", third)
	}
}

func TestAChangeOnTheOthersEvidenceIsNotPutDownToAnEarlierVerdict(t *testing.T) {
	r, sending := &run{load: 60}, Evidence{Slow: true, RulesOutPause: true, LongWrite: true}
	r.convicted(sending)
	r.Changed(r.now)
	if lasted := r.convicted(sending); lasted != longWriteProof/2 {
		t.Errorf("the second slow leader lasted %v", lasted)
	}
}

func TestALargeWriteIsGivenTimeThoughAnEarlierVerdictStands(t *testing.T) {
	r := &run{load: 60}
	r.pass(10 * time.Second)
	r.Decide(Evidence{SlowFor: 6 * time.Second, NoLongWrite: true}, r.now)
	if lasted := r.until(Evidence{Slow: true, LongWrite: true, SlowFor: 6 * time.Second}); lasted != longWriteProof {
		t.Errorf("it lasted %v", lasted)
	}
}
