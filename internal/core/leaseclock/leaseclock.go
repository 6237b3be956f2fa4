// Package leaseclock decides when the leader logs the passing of time, and what each tick says.
//
// Leases expire by the ticks in the log, and not by any replica's timer, so every replica ends the same leases at the
// same entry, and a change of leader restarts no lease. A tick says how much time has passed, and how far expiry must
// lag behind it because renewals may still be on their way (lag.go). Package lease has the arithmetic.
//
// Invariants:
//
//   - One tick that counts any time is on its way at a time.
//   - No stretch of time counts twice, even across a change of leader. So the logged clock never runs ahead of real
//     time, and a lease that is renewed on time never expires.
//
// For example, a leader proposes a tick at 0 ms and dies. Its successor is elected at 40 ms, applies that tick, and
// learns from its arrival that it was proposed no later than 1 ms. At 45 ms it proposes a tick of 44 ms.
//
// Every replica keeps its Clock informed, since any may lead next. Only a leader calls NextTick.
package leaseclock

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/lease"
)

// A Clock is one replica's part in the logged clock.
type Clock struct {
	callTimeout time.Duration
	startedAt   time.Duration
	tickAt      time.Duration

	timekeeper lease.Timekeeper
	relays     lease.Relays
	origin     lease.Origin
	horizon    lease.Horizon
	term       term
}

// term is what a leader has proposed in its present term.
type term struct {
	electedAt   time.Duration
	firstTickAt time.Duration
	ticks       int           // how many have been proposed that count time
	tickIndex   uint64        // of the latest, or zero
	tickedAt    time.Duration // up to when that one counts
	ceiling     lease.Ceiling
}

// New returns the clock of a process that starts now. No disk is waited for beyond callTimeout.
func New(callTimeout, now time.Duration) *Clock {
	c := &Clock{callTimeout: callTimeout, startedAt: now}
	c.NewTerm(now)
	c.StateReplaced(now)
	return c
}

// NewTerm is called whenever the term, the leader or this replica's role has changed.
func (c *Clock) NewTerm(now time.Duration) { c.term = term{electedAt: now} }

// Advance is called at every event, so that time during which the process was paused or cut off is known.
func (c *Clock) Advance(hearsQuorum bool, now time.Duration) {
	c.timekeeper.Running(now)
	c.timekeeper.Hearing(hearsQuorum, now)
}

// TickAt is when this replica last applied a tick, or got a state whose last tick it has not seen.
func (c *Clock) TickAt() time.Duration { return c.tickAt }

// TickApplied is given a tick that was logged while this process ran.
func (c *Clock) TickApplied(v group.View, term, index uint64, tick *wire.Tick) {
	c.timekeeper.Paced(time.Duration(tick.CommitMs)*time.Millisecond, v.Now)
	c.timekeeper.Ticked(time.Duration(tick.ElapsedMs)*time.Millisecond, v.Now)
	c.tickAt = v.Now
	c.origin.Applied(lease.TickID{Term: term, Index: index}, v.Log.Arrival(index))
}

// StateReplaced is told of a state whose last tick this process has not seen.
func (c *Clock) StateReplaced(now time.Duration) {
	c.tickAt = now
	c.origin.Applied(lease.TickID{}, now)
}

// Needs is what else bears on a leader's next tick.
type Needs struct {
	RenewalWait time.Duration // how long renewals have waited in this replica's frontend
	Trimming    bool          // the history must shrink, which each tick does a little
}

// NextTick returns a tick if one is due, and otherwise asks to be woken for it. The caller adds its limits on the store,
// proposes the tick and then its ExpiryTicks, and calls Proposed.
func (c *Clock) NextTick(v group.View, needs Needs) *wire.Tick {
	t := &c.term
	if v.Copying || v.Store.Term != v.Term || v.Applied < t.tickIndex {
		return nil
	}
	// A tick counts from when this leader proposed its last, or else from when its predecessor did, at the latest.
	// So it counts no more than has really passed, and next to nothing is lost to a change of leader.
	from := t.tickedAt
	if t.tickIndex == 0 {
		from, _ = c.origin.At()
	} else if !v.Due(from + c.interval(v, needs)) {
		return nil
	}
	commit := c.lastCommitTook(v.Now)
	counted := c.timekeeper.Count(from, v.Now)
	c.timekeeper.Ticked(counted, v.Now)
	t.tickedAt = v.Now - counted%time.Millisecond
	t.ticks++
	return &wire.Tick{
		FromMs: v.Store.Clock, ElapsedMs: counted.Milliseconds(), CommitMs: commit.Milliseconds(),
		RenewalWaitMs: c.expiryLag(v, needs.RenewalWait), UnreadMs: c.horizon.Lag(v.Now).Milliseconds(),
		SilentRelays: c.silentRelays(v), WantedLeases: wantedLeases(v), MissedTurns: v.Store.MissedTurns,
	}
}

func wantedLeases(v group.View) []int64 {
	if v.Store.Expiries.Due == 0 {
		return nil
	}
	lists := [][]int64{v.Store.Expiries.Wanted}
	for _, p := range v.Peers() {
		lists = append(lists, p.Report.GetWantedLeases())
	}
	return lease.MergeWanted(lists)
}

// lastCommitTook is for a tick that is due. See wire.Tick.
func (c *Clock) lastCommitTook(now time.Duration) time.Duration {
	if c.term.tickIndex != 0 {
		return c.timekeeper.Witnessed(c.term.tickedAt, c.tickAt)
	}
	took := c.timekeeper.Witnessed(c.term.electedAt, now)
	if from, heldUp := c.origin.At(); heldUp { // as its proposer would have said, had it stayed
		took = max(took, c.timekeeper.Witnessed(from, c.tickAt))
	}
	return took
}

// interval is the time between two ticks.
func (c *Clock) interval(v group.View, needs Needs) time.Duration {
	lag := max(c.expiryLag(v, needs.RenewalWait), c.horizon.Lag(v.Now).Milliseconds())
	switch {
	case lag < TickEvery.Milliseconds() && v.Store.Expiries.Behind:
		return time.Millisecond
	case v.Store.Expiries.OverdueAfter(lag) || needs.Trimming:
		return TickEvery / 10
	case v.Store.Leases > 0:
		// Time since the last tick is lost if every replica restarts, so a young process risks little of it.
		return min(max((v.Now-c.startedAt)/16, TickEvery/10), TickEvery)
	}
	return idleTickEvery
}

// ExpiryTicks returns the ticks that are to follow one from NextTick, if too many leases have run out for one tick to
// each commit. They count no time. Each is short, and a replica serves reads and its peers between them.
func (c *Clock) ExpiryTicks(v group.View, after *wire.Tick) (ticks []*wire.Tick) {
	backlog := time.Duration(v.Store.Expiries.Due / lease.ExpiriesPerTick)
	if backlog == 0 || v.Health.MostSaturated() {
		return nil
	}
	commit := v.Health.UsualReply(v.Now) - v.Health.UsualQueueing(v.Now) + v.QuorumSyncTime(c.callTimeout)
	needed := min(backlog*max(commit, TickEvery/10)/expiryTarget, backlog)
	for range min(needed, promptExpiryTicks+commit/expiryTickTakes) {
		ticks = append(ticks, &wire.Tick{
			FromMs: after.FromMs + after.ElapsedMs, RenewalWaitMs: after.RenewalWaitMs, UnreadMs: after.UnreadMs, SilentRelays: after.SilentRelays,
		})
	}
	return ticks
}

// Proposed is told that a tick from NextTick and its ExpiryTicks are at the end of the log.
func (c *Clock) Proposed(v group.View, tick *wire.Tick) {
	t := &c.term
	if t.tickIndex == 0 {
		t.firstTickAt = v.Now
	}
	t.tickIndex = v.Log.Last().Index
	t.ceiling.Proposed(t.tickIndex, tick.FromMs+tick.ElapsedMs, t.tickedAt)
	c.origin.Proposed(lease.TickID{Term: v.Term, Index: t.tickIndex}, v.Now)
}

// Ceiling is the most that the logged clock could read if a leader ticked now, in milliseconds. It goes with a read's index.
func (c *Clock) Ceiling(commit uint64, now time.Duration) int64 {
	return c.term.ceiling.At(commit, now)
}

// Settled reports whether a leader has run the clock for long enough to give up its place. Each change of leader
// loses a moment, and all of a term that has no tick, so a series of prompt changes could stop the clock.
func (c *Clock) Settled(applied uint64, now time.Duration) bool {
	t := &c.term
	hasTicked := t.tickIndex != 0 && c.tickAt >= t.firstTickAt && now >= t.firstTickAt+TickEvery
	// A first tick that counts a slow election spares leases for twice as long, so only the second ends any.
	hasTickedTwice := t.ticks > 2 || t.ticks == 2 && applied >= t.tickIndex
	isSparing := !hasTickedTwice && c.timekeeper.Grace(now) > 0
	return hasTicked && !isSparing
}

// Describe adds to a report what a successor needs: when this replica's last tick was proposed, if leases are waiting
// for the next, how long its relays' renewals have waited, and which of its relays are silent.
func (c *Clock) Describe(v group.View, report *wire.Report) {
	report.RelayWait = int64(c.horizon.RelayWait(v.Now))
	report.SilentRelays = c.relays.Awaited(&c.timekeeper, v.Now)
	report.WantedLeases = v.Store.Expiries.Wanted
	id, at, current := c.origin.Own()
	age := c.timekeeper.Witnessed(at, v.Now)
	overdue := v.Store.Leases > 0 && age > TickEvery
	if current && overdue {
		report.Tick, report.TickAge = &wire.Mark{Term: id.Term, Index: id.Index}, int64(age)
	}
}

// NoteReport takes the same from a peer's report.
func (c *Clock) NoteReport(report *wire.Report, now time.Duration) {
	if tick := report.Tick; tick != nil {
		c.origin.Reported(lease.TickID{Term: tick.Term, Index: tick.Index}, time.Duration(report.TickAge), now)
	}
}
