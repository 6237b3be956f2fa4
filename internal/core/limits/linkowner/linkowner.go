// Package linkowner decides who may use a replica's network link, and when.
//
// A link sends bytes in the order in which they came, and a cloud's shaper ignores priorities. Once clients' answers or a
// catch-up fill it, the quorum's messages and the probes wait behind them. Every write is then late, and the replica
// looks slow. So an Owner hands bytes down at just under the link's rate, in the order of the classes. The queue then
// stays in the process, where it is known to be load.
//
// The operator may state the rate. Otherwise the Owner stands aside until the device has had a queue for 20 ms, and
// takes what the link sent meanwhile for its capacity. While it holds work back and no queue forms, it raises the
// rate, so a link that has mended, or a measure that was wrong, costs about a second. It stands aside again once nothing waits.
//
// For example, reads surge to 300 Mbit/s on a link of 200. Within 30 ms the Owner has measured the link, and
// holds answers until the device's queue has gone. Commits take what they did before, and Load.AnswerWait grows
// until the replica refuses some reads.
//
// The package reads no clock and takes no lock. Times are offsets on any monotonic clock.
package linkowner

import (
	"math"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/limits/bandwidth"
)

// A Class is a kind of traffic.
type Class = bandwidth.Class

// The classes, in the order in which they are served.
const (
	// Quorum is the log and the probes. It never waits, since the frontends' windows already limit it.
	Quorum Class = iota
	// Renewals is the answers to renewals of leases.
	Renewals
	// Answers is all other answers.
	Answers
	// Events is watches' events, and whatever else is streamed to clients, such as backups.
	Events
	// CatchUp is for a replica that would be of use to a quorum once it had caught up.
	CatchUp
	// Spare is for one that would not, and for tests of the link.
	Spare
	classes
)

// Load is what an Owner knows of its link. Rates are in bytes a second, with packets' headers.
type Load struct {
	// Capacity is what the link sent when it was last full. It is zero if the link has never been full, or has since sent far more.
	// A stated rate stands in for it once anything has had to wait.
	Capacity int64
	// Carried is the most that the link has been seen to send.
	Carried int64
	// Rate is what the Owner now sends at. While it is zero nothing is held back, and Spare and AnswerWait are zero too.
	Rate int64
	// Spare is the rate that answers could have on top of what they use.
	Spare int64
	// QuorumWait is how long the replica's own traffic makes the quorum's messages wait for the link.
	QuorumWait time.Duration
	// AnswerWait is how long the oldest answer has been held back.
	AnswerWait time.Duration
}

// NearlyFull reports whether the quorum and the answers leave under a quarter of a link that is known to fill.
func (l Load) NearlyFull() bool { return l.Spare < l.Rate/4 }

// Traffic is what has happened since the last look, in bytes with packets' headers.
type Traffic struct {
	// Written is what the replica has given to the kernel, as OnWire counts it. A socket may hold it for any time.
	Written int64
	// Left is the device's own count of what it has sent. Only this says anything of the link's rate.
	Left int64
}

// An Owner shares one link.
type Owner struct {
	scheduler *bandwidth.Scheduler
	stated    float64
	gauge     gauge

	holds       [classes]hold
	neededAt    time.Duration // when anything last waited, here or in the device
	queuedSince time.Duration // the last look that found no queue in the device
	catchUp     float64       // its demand
}

// A hold is the oldest work of a class that has been told to wait.
type hold struct{ since, until time.Duration }

// New is given the rate that the operator has stated, in bytes a second, or zero. The Owner never sends faster than that.
func New(stated int64) *Owner {
	o := &Owner{stated: float64(stated), scheduler: bandwidth.New(bandwidth.Config{Step: step, MostBacklog: mostBacklog, Floors: floors()})}
	o.setRate(0, 0)
	return o
}

// OnWire is what one write of so many bytes costs the link.
func OnWire(bytes int) int { return bytes + (bytes+packetBytes-1)/packetBytes*headerBytes }

// Pacing reports whether work may have to wait. While it does not, which only a Look can change, callers may skip Ask and Spend.
func (o *Owner) Pacing() bool { return o.scheduler.Rate() > 0 }

// Ask returns now if a piece of work that has been ready since some time may be sent, and otherwise when to ask again.
func (o *Owner) Ask(class Class, since, now time.Duration) time.Duration {
	readyAt := o.scheduler.Ask(class, since, now)
	if h := &o.holds[class]; readyAt > now && (since <= h.since || h.until <= now) {
		*h = hold{since, readyAt}
	}
	return min(readyAt, now+FullWindow) // The rate may have risen by then.
}

// Piece is the most to send for one Ask, of work that can be divided.
func (o *Owner) Piece() int { return o.scheduler.Piece(packetBytes, math.MaxInt) }

// Spend records bytes, as OnWire counts them, that have been given to the kernel.
func (o *Owner) Spend(class Class, bytes int, now time.Duration) {
	o.scheduler.Spend(class, bytes, now)
}

// Look measures the link and adjusts the rate. It should be called every few milliseconds while the link is in use, with
// one connection for each peer.
func (o *Owner) Look(traffic Traffic, connections []*Connection, now time.Duration) Load {
	g, s := &o.gauge, o.scheduler
	before := g.lookedAt
	elapsed := min(now-before, FullWindow)
	queued, measured := g.look(traffic, connections, now)
	held := func(class Class) bool { return o.holds[class].until > before }
	holdsWrites := s.Backlog(now) > ownIntakeWait-LookEvery
	forClients := holdsWrites || held(Renewals) || held(Answers) || held(Events)
	if queued || forClients || held(CatchUp) || held(Spare) {
		o.neededAt = now
	}
	if !queued {
		o.queuedSince = now
	}
	switch {
	case measured:
		o.setRate(underShare*g.capacity, now)
		s.AtLeast(g.queue(), now)
	case g.capacity == 0 || now-o.neededAt >= lapseAfter || !queued && s.Rate() > Wider*g.capacity:
		o.setRate(0, now)
	case now-o.queuedSince > FullWindow/2: // One large piece makes a shorter queue, at any rate.
		o.setRate(min(s.Rate(), underShare*max(g.capacity, g.lately)), now)
	case forClients:
		o.setRate(s.Rate()*(1+growth*elapsed.Seconds()), now)
	case o.neededAt == now:
		o.setRate(s.Rate()*(1+backgroundGrowth*elapsed.Seconds()), now)
	}
	if o.Pacing() {
		s.SetFloor(CatchUp, min(max(o.catchUp/s.Rate(), floors()[CatchUp]), mostCatchUp))
	}

	load := Load{Capacity: int64(g.capacity), Carried: int64(g.carried), Rate: int64(s.Rate()), QuorumWait: s.Backlog(now)}
	if g.capacity == 0 && o.neededAt > 0 {
		load.Capacity = int64(o.stated)
	}
	if !o.Pacing() {
		load.QuorumWait = min(now-o.queuedSince, mostBacklog) // It is no more than that.
		return load
	}
	load.Spare = int64(s.Spare(Answers, now))
	if held(Answers) {
		load.AnswerWait = now - o.holds[Answers].since
	}
	return load
}

// setRate takes zero for no limit of its own.
func (o *Owner) setRate(rate float64, now time.Duration) {
	if most := underShare * o.stated; most > 0 && (rate == 0 || rate > most) {
		rate = most
	}
	o.scheduler.SetRate(rate, now)
}

// SetCatchUpDemand sets the floor of catch-ups from the next Look on, in bytes a second.
func (o *Owner) SetCatchUpDemand(bytesASecond float64) {
	o.catchUp = float64(OnWire(int(bytesASecond)))
}
