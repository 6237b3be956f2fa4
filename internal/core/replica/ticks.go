package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// The leader logs the passing of time. One tick that counts any is on its way at a time, and no stretch of time counts twice.

const (
	// The logged clock advances this often while there are leases, and while there are none.
	tickEvery     = 100 * time.Millisecond
	idleTickEvery = lease.UsualTickMillis * time.Millisecond

	// A backlog of expiries gets up to promptExpiryTicks further ticks for each commit, and
	// one more for each expiryTickTakes that a commit waits for links and disks.
	promptExpiryTicks = 7
	expiryTickTakes   = 2 * time.Millisecond
	// expiryTarget is how soon a backlog should be gone. One that would be anyway gets no further ticks.
	expiryTarget = time.Second
)

// Relays is to be told of relays' pings, and of the ends of their connections.
func (r *Replica) Relays() *lease.Relays { return &r.relays }

// tickFrom is when this leader proposed its last tick, or else when its predecessor did, at the latest. So a tick
// counts no more than has really passed, and next to nothing is lost to a change of leader.
func (r *Replica) tickFrom() time.Duration {
	if r.leaderState.tickIndex == 0 {
		from, _ := r.tickOrigin.At()
		return from
	}
	return r.leaderState.tickedAt
}

// nextTick returns a tick if one is due.
func (r *Replica) nextTick() *wire.Tick {
	o := &r.leaderState
	if r.fetcher.importing() || r.summary.Term != r.term || r.applied() < o.tickIndex {
		return nil
	}
	from := r.tickFrom()
	if o.tickIndex != 0 && !r.due(from+r.tickInterval()) {
		return nil
	}
	commit := r.lastCommitTook()
	counted := r.timekeeper.Count(from, r.now)
	r.timekeeper.Ticked(counted, r.now)
	o.tickedAt = r.now - counted%time.Millisecond
	o.ticks++
	tick := &wire.Tick{
		FromMs: r.summary.Clock, ElapsedMs: counted.Milliseconds(), CommitMs: commit.Milliseconds(),
		RenewalWaitMs: r.expiryLag(), UnreadMs: r.horizon.Lag(r.now).Milliseconds(),
		SilentRelays: r.relays.Awaited(&r.timekeeper, r.now), WantedLeases: r.wantedLeases(), MissedTurns: r.summary.MissedTurns,
		HistoryBytes: o.disks.Limit().HistoryBytes, QuotaBytes: r.limits.QuotaBytes, TrimTo: r.trimTo(),
	}
	if !r.summary.Lineage.Named() {
		tick.HistoryName, tick.OwnClusterId = r.incarnation, r.leastNextVersion() >= version.Fourth
	}
	return tick
}

func (r *Replica) wantedLeases() []int64 {
	if r.summary.Expiries.Due == 0 {
		return nil
	}
	lists := [][]int64{r.summary.Expiries.Wanted}
	for _, p := range r.group.Peers() {
		lists = append(lists, p.Report.GetWantedLeases())
	}
	return lease.MergeWanted(lists)
}

// awaitsStateLoop reports whether clients' batches must wait, since this leader's state loop is late and no tick can be made.
// Until it is replaced, the cluster would otherwise serve while its lease clock stood still.
func (r *Replica) awaitsStateLoop() bool {
	return r.handoff.delay(r.now) > tickEvery
}

// lastCommitTook is for a tick that is due. See wire.Tick.
func (r *Replica) lastCommitTook() time.Duration {
	o := &r.leaderState
	if o.tickIndex != 0 {
		return r.timekeeper.Witnessed(o.tickedAt, r.applier.tickAt)
	}
	took := r.timekeeper.Witnessed(o.electedAt, r.now)
	if from, heldUp := r.tickOrigin.At(); heldUp { // as its proposer would have said, had it stayed
		took = max(took, r.timekeeper.Witnessed(from, r.applier.tickAt))
	}
	return took
}

func (r *Replica) tickInterval() time.Duration {
	lag := max(r.expiryLag(), r.horizon.Lag(r.now).Milliseconds())
	switch {
	case lag < tickEvery.Milliseconds() && r.summary.Expiries.Behind:
		return time.Millisecond
	case r.summary.Expiries.OverdueAfter(lag) || r.historyCrowdsDisks() || r.historyOverflows():
		return tickEvery / 10
	case r.summary.Leases > 0:
		// Time since the last tick is lost if every replica restarts, so a young run risks little of it.
		return min(max((r.now-r.startedAt)/16, tickEvery/10), tickEvery)
	}
	return idleTickEvery
}

// expiryLag is how many milliseconds behind the clock leases should end, since renewals from that time may still be on their way.
func (r *Replica) expiryLag() int64 {
	if r.health.MostSaturated() { // They may then wait where the horizon does not see them, as in a new connection.
		return store.MaxRenewalWaitMillis
	}
	return min(max(r.renewalWait(), r.timekeeper.Grace(r.now)).Milliseconds(), store.MaxRenewalWaitMillis)
}

// proposeExpiries follows a tick with more that count no time, if too many leases have run out for one tick to each commit.
// Each is short, and a replica serves reads and its peers between them.
func (r *Replica) proposeExpiries(after *wire.Tick) {
	backlog := time.Duration(r.summary.Expiries.Due / lease.ExpiriesPerTick)
	if backlog == 0 || r.health.MostSaturated() {
		return
	}
	commit := r.health.UsualReply(r.now) - r.health.UsualQueueing(r.now) + r.quorumSyncTime()
	needed := min(backlog*max(commit, tickEvery/10)/expiryTarget, backlog)
	for range min(needed, promptExpiryTicks+commit/expiryTickTakes) {
		tick := &wire.Tick{FromMs: after.FromMs + after.ElapsedMs, RenewalWaitMs: after.RenewalWaitMs, UnreadMs: after.UnreadMs}
		tick.SilentRelays = after.SilentRelays
		r.propose(&wire.Entry{Tick: tick})
	}
}

// noteTickApplied is given a tick that was logged during this run.
func (r *Replica) noteTickApplied(term, index uint64, tick *wire.Tick) {
	r.timekeeper.Paced(time.Duration(tick.CommitMs)*time.Millisecond, r.now)
	r.timekeeper.Ticked(time.Duration(tick.ElapsedMs)*time.Millisecond, r.now)
	r.applier.tickAt = r.now
	r.tickOrigin.Applied(lease.TickID{Term: term, Index: index}, r.memLog.Arrival(index))
}

// restartTicks is for a state whose last tick this run has not seen.
func (r *Replica) restartTicks(now time.Duration) {
	r.applier.tickAt = now
	r.tickOrigin.Applied(lease.TickID{}, now)
}

// reportTickAge tells a successor when this replica's last tick was proposed, if leases are waiting for the next.
func (r *Replica) reportTickAge(report *wire.Report) {
	id, at, current := r.tickOrigin.Own()
	age := r.timekeeper.Witnessed(at, r.now)
	overdue := r.summary.Leases > 0 && age > tickEvery
	if current && overdue {
		report.Tick, report.TickAge = &wire.Mark{Term: id.Term, Index: id.Index}, int64(age)
	}
}

func (r *Replica) noteTickAge(report *wire.Report) {
	if tick := report.Tick; tick != nil {
		r.tickOrigin.Reported(lease.TickID{Term: tick.Term, Index: tick.Index}, time.Duration(report.TickAge), r.now)
	}
}
