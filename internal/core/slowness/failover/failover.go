// Package failover decides when the leader should be replaced. Each replica runs its own Policy,
// and a change happens only when a majority wants one. It does no I/O and reads no clock.
//
// There are two reasons for a change. The leader is silent, for longer than these machines
// normally pause. Or a majority has found it slow (see package health).
//
// A change costs clients a few milliseconds, so the first is made at once, even at the risk of being
// needless. One budget then guards against a chain of them: each change raises the bar for the next,
// until time has passed or it proves to have removed a sick replica. The bar never protects a
// leader that is grossly slow, and any other only briefly, until more in a row have been slow than
// a sick minority can explain.
package failover

import "time"

const (
	// The leader may be overdue by minSilence, plus normalPauseFactor times the machines' longest normal
	// pause. Pauses have a long tail, so the next one may well be twice the longest seen so far.
	minSilence        = 5 * time.Millisecond
	normalPauseFactor = 2.5
	// A leader with a small CPU quota is silent for most of every 100 ms, so allowance adds nothing beyond starvedSilence.
	starvedSilence = 75 * time.Millisecond
	// grossSilence ends any leader's term, whatever the normal pause and the budget. But a large write that stops every replica
	// for longer would end the next term too, so after one change it may excuse up to longWriteSilence.
	grossSilence     = 150 * time.Millisecond
	longWriteSilence = time.Second

	// One long pause draws a verdict, which its backlog then keeps up for a while. So a verdict must
	// outlast proofFactor normal pauses. On quiet machines that is next to no time.
	proofFactor = 16
	// A change between distant machines upsets calls for about a second. So a verdict must also stand for
	// settleFactor times the allowance, which gives the clients that it moves time to relieve the leader.
	settleFactor = 64

	// After one change, a slow leader stays for at least firstMinLeadTime. Each further change quadruples
	// that, up to maxRecentChanges of them, and doubles the silence that is allowed.
	firstMinLeadTime = 250 * time.Millisecond
	maxRecentChanges = 4
	// refillEvery is how often one change is forgotten.
	refillEvery = 15 * time.Second

	// A change throws away a large write that is part of the way across, and the next leader's link may be no wider.
	// So a verdict that such a write could explain must stand for longWriteProof, or half of that if it follows
	// straight on another. Two sick leaders are then gone within 5 s. After those, there is one such change in refillEvery.
	longWriteProof = 3 * time.Second

	// MostSick leaders in a row may each be sick. If the next is slow as well, it is leading that makes it so.
	// Until then the budget keeps none for longer than sickMinLeadTime after its verdict.
	MostSick        = 2
	sickMinLeadTime = time.Second
	// A leader that goes for WellFor without a verdict ends the streak.
	WellFor = 5 * time.Second
	// Some loads draw a mild verdict on every leader, which must not hide those that are sick. So one whose replies
	// take grossSilence is not in a streak with those whose replies are under that, and this many times as quick.
	likeFactor = 4

	// reviewAfter is when a change is judged. A passing pause is no longer held against anyone by then.
	reviewAfter = time.Second

	// Throughput is counted over rateWindow, and compared with the best of the last rateWindows.
	rateWindow  = 500 * time.Millisecond
	rateWindows = 20
)

// A Reason is why the leader should go.
type Reason uint8

// The reasons. None means that it should stay.
const (
	None Reason = iota
	Silent
	Slow
)

// Evidence is what one replica knows of the leader.
type Evidence struct {
	// Silence is how long the leader has been overdue, and NormalPause the longest pause that is normal.
	Silence, NormalPause time.Duration
	// RarePause is a silence that these machines have now and then, too seldom for NormalPause to show it.
	RarePause time.Duration
	// LongWritePause is how long its peers have lately paused, if it is sending a large write.
	LongWritePause time.Duration
	// DistanceAllowance is the further silence that the distance between the replicas allows. It is zero within a rack.
	DistanceAllowance time.Duration
	// Slow says that a majority accuses it now, and Gross that no load could explain the fault.
	Slow, Gross bool
	// SlowFor is how long the verdict against it has stood.
	SlowFor time.Duration
	// Relapsed says that it came just after another, so one pause cannot explain both.
	Relapsed bool
	// RulesOutPause says that no pause could explain the verdict, so it need not outlast one.
	RulesOutPause bool
	// LongWrite says that it is sending a large write, over a link that may be as good as any.
	// NoLongWrite says that it is sending none at all.
	LongWrite, NoLongWrite bool
	// Starved says that it has used up a smaller CPU quota or a narrower link than its peers have, so waiting would prove nothing.
	Starved bool
	// Lossy says the same of packets that are lost on their way to it.
	Lossy bool
	// Reply is how long it now takes to answer a probe.
	Reply time.Duration
}

// An Outcome is what a change of leader turned out to do.
type Outcome uint8

const (
	// Helped means that the old leader is still slow and the new one is not.
	Helped Outcome = iota
	// Unproven means that both look well. The trouble had passed, or showed only under a leader's load.
	Unproven
	// NoBetter means that the new leader is slow too.
	NoBetter
)

func (o Outcome) String() string { return [...]string{"helped", "unproven", "no better"}[o] }

// A Policy is one replica's memory of recent changes. The zero value is ready for use.
type Policy struct {
	recentChanges int // changes not yet forgotten
	changedAt     time.Duration
	refillAt      time.Duration
	reviewDue     bool

	slowStreak int           // leaders replaced for a verdict
	verdictAt  time.Duration // when the leader last had one like theirs
	wasSlow    bool          // that is why this one was last to go
	// The worst replies of the last leader in the streak, and of this one.
	streakReply, worstReply time.Duration

	noLongWriteAt time.Duration

	commands  [rateWindows]int // applied in each window, in a ring
	window    int
	windowEnd time.Duration
}

// Applied counts commands, so that the policy knows what leaders have been able to carry.
func (p *Policy) Applied(commands int, now time.Duration) {
	p.advance(now)
	p.commands[p.window] += commands
}

func (p *Policy) advance(now time.Duration) {
	p.windowEnd = max(p.windowEnd, now-rateWindows*rateWindow)
	for ; p.windowEnd <= now; p.windowEnd += rateWindow {
		p.window = (p.window + 1) % rateWindows
		p.commands[p.window] = 0
	}
	for ; p.recentChanges > 0 && now >= p.refillAt; p.refillAt += refillEvery {
		p.recentChanges--
	}
}

// SilenceLimit is how long the leader may now be overdue.
func (p *Policy) SilenceLimit(e Evidence) time.Duration {
	normal := time.Duration(normalPauseFactor * float64(min(e.NormalPause, grossSilence)))
	limit := minSilence<<p.recentChanges + normal
	limit = min(max(e.RarePause, limit, min(limit+e.DistanceAllowance<<p.recentChanges, starvedSilence)), grossSilence)
	if p.recentChanges == 0 {
		return limit
	}
	return max(limit, min(time.Duration(normalPauseFactor*float64(e.LongWritePause)), longWriteSilence))
}

// Decide returns why the leader should go now, if it should.
func (p *Policy) Decide(e Evidence, now time.Duration) Reason {
	p.advance(now)
	p.followStreak(e, now)
	if e.NoLongWrite {
		p.noLongWriteAt = now
	}
	reason := p.decide(e, now)
	if reason != None {
		p.wasSlow = reason == Slow || e.Slow && e.LongWrite // A full link also makes for silences.
	}
	return reason
}

// FarWorse reports whether one leader's replies are too late to have the same cause as another's.
func FarWorse(reply, than time.Duration) bool {
	return reply >= grossSilence && reply > likeFactor*than
}

// followStreak ends the streak of slow leaders if this one is not slow in the same way.
func (p *Policy) followStreak(e Evidence, now time.Duration) {
	if e.SlowFor > 0 && !FarWorse(p.streakReply, e.Reply) {
		p.verdictAt = now
	}
	if now >= max(p.verdictAt, p.changedAt)+WellFor {
		p.slowStreak, p.streakReply, p.worstReply = 0, 0, 0
	}
	wasWellAtFirst := e.LongWrite && e.SlowFor > 0 && now-e.SlowFor >= p.changedAt+reviewAfter
	if wasWellAtFirst || e.Slow && p.streakReply < grossSilence && FarWorse(e.Reply, p.streakReply) {
		p.slowStreak = 0
	}
	p.worstReply = max(p.worstReply, e.Reply)
}

func (p *Policy) decide(e Evidence, now time.Duration) Reason {
	maybeSick := p.slowStreak < MostSick && e.SlowFor >= sickMinLeadTime
	switch {
	case e.Silence >= p.SilenceLimit(e):
		return Silent
	case !e.Slow:
		return None
	case e.Gross:
		return Slow
	case e.LongWrite && p.awaitsLongWrite(e, now):
		return None
	case p.outlastsPause(e, now) && (now >= p.minLeadTimeEnd() || maybeSick || p.throughputHalved()):
		return Slow
	}
	return None
}

// awaitsLongWrite reports whether a large write should be given more time to cross.
func (p *Policy) awaitsLongWrite(e Evidence, now time.Duration) bool {
	waited := min(e.SlowFor, now-p.noLongWriteAt) // The verdict may be left over from an earlier write.
	switch {
	case p.slowStreak >= MostSick && now < p.changedAt+refillEvery:
		return true
	case p.slowStreak > 0 && now-e.SlowFor < p.changedAt+reviewAfter: // The last change brought no relief.
		return waited < longWriteProof/2
	}
	return waited < longWriteProof
}

// outlastsPause reports whether a verdict is for more than a pause and its backlog.
func (p *Policy) outlastsPause(e Evidence, now time.Duration) bool {
	if e.Starved || e.Lossy {
		return true
	}
	proof := settleFactor * e.DistanceAllowance
	if !e.RulesOutPause {
		proof += proofFactor * min(e.NormalPause, grossSilence)
	}
	// A relapse needs no more proof, and replies that late hurt too much to wait for it. But the last change's backlog can cause either.
	return e.SlowFor >= proof || (e.Relapsed || e.Reply >= grossSilence) && now >= p.changedAt+proof
}

func (p *Policy) minLeadTimeEnd() time.Duration {
	if p.recentChanges == 0 {
		return p.changedAt
	}
	return p.changedAt + firstMinLeadTime<<(2*(p.recentChanges-1))
}

// throughputHalved reports whether the leader carries under half of what one lately has. It then
// cannot be at a limit that all the replicas share.
func (p *Policy) throughputHalved() bool {
	best := 0
	for _, n := range p.commands {
		best = max(best, n)
	}
	lastWhole := p.commands[(p.window+rateWindows-1)%rateWindows]
	return 2*lastWhole < best
}

// Changed records that a leader was replaced for one of the reasons.
func (p *Policy) Changed(now time.Duration) {
	p.advance(now)
	if p.recentChanges == 0 {
		p.refillAt = now + refillEvery
	}
	p.recentChanges = min(p.recentChanges+1, maxRecentChanges)
	if p.wasSlow {
		p.slowStreak, p.streakReply = p.slowStreak+1, p.worstReply
	}
	p.wasSlow, p.worstReply = false, 0
	p.changedAt = now
	p.reviewDue = true
}

// Review judges the latest change, once, when the time has come. It is told whether a majority
// accuses the old leader and the new one now. A change that helped costs nothing.
func (p *Policy) Review(oldSlow, newSlow bool, now time.Duration) (outcome Outcome, judged bool) {
	if !p.reviewDue || now < p.changedAt+reviewAfter {
		return 0, false
	}
	p.reviewDue = false
	switch {
	case newSlow:
		return NoBetter, true
	case oldSlow:
		p.recentChanges, p.slowStreak = max(p.recentChanges-1, 0), 0
		return Helped, true
	}
	return Unproven, true
}
