// Package background gives a replica's background work one budget, so that clients do not feel it.
//
// The budget is a rate, in bytes copied a second. The jobs that want it share it equally, and it is
// cut in proportion as the clients' own work is delayed. On top of that, each copy earns what it
// needs to outrun the writes: a backup half again as much as is written, and the catch-ups their demand.
//
// The package reads no clock and takes no lock. Times are offsets on any monotonic clock.
package background

import (
	"slices"
	"time"
)

const (
	// tolerableDelay is how long clients' work may be delayed before the budget is cut, and leastLevel
	// the part of it that no delay takes away.
	tolerableDelay = 3 * time.Millisecond
	leastLevel     = 0.25
	// The delay that counts is the one that all but an eighth of the latest observations are within.
	// It is worked out every reviewEvery, from those made since.
	observations = 64
	reviewEvery  = 100 * time.Millisecond
	// turn is how long huge reads have the loop at a time. It costs two turns' worth of the budget, so
	// they have at most half of the loop.
	turn = time.Millisecond
	// A copy may be owed windowsOfPay windows for writes. That lapses once it has asked for nothing for idleAfter.
	windowsOfPay = 16
	idleAfter    = time.Second

	// A long catch-up or backup takes what is spare. After calmReviews with no delay to speak of, each further one adds
	// spareStep to its level, up to mostSpare. One with a delay undoes spareSetback of them.
	calmReviews  = 30
	spareStep    = 0.05
	mostSpare    = 3
	spareSetback = 10
	// Slowing them cannot cure a delay that was there before they began. So they are allowed usualFactor times that as well,
	// up to mostExcused. The usual delay is an average over about usualReviews.
	usualFactor  = 2
	mostExcused  = 9 * time.Millisecond
	usualReviews = 32
)

// A Job is a kind of background work.
type Job uint8

// The jobs.
const (
	Backup Job = iota
	CatchUp
	hugeReads
	jobs
)

// A Budget meters the jobs of one replica.
type Budget struct {
	fullRate          float64
	mostPay           float64
	delay             time.Duration // as of the last review
	usual             time.Duration // the delay while there is no catch-up or backup
	distanceAllowance time.Duration
	calm              int // reviews in favour of the present catch-up
	accounts          [jobs]account
	turnEnds          time.Duration

	delays   [observations]time.Duration // a ring
	observed int                         // since the last review
	reviewAt time.Duration
}

type account struct {
	credit      float64 // in bytes; negative after a large piece
	most        float64 // that time can add up to
	demand      float64 // bytes a second that no delay takes away
	earnedAt    time.Duration
	activeUntil time.Duration
}

// New returns a budget of so many bytes a second, for jobs that work in pieces of about pieceBytes.
// A catch-up or a backup may save up windowBytes, since it also earns while it waits to be asked for more.
func New(bytesASecond, pieceBytes, windowBytes int) *Budget {
	b := &Budget{fullRate: float64(bytesASecond), mostPay: windowsOfPay * float64(windowBytes)}
	for job := range b.accounts {
		b.accounts[job].most = float64(pieceBytes)
	}
	b.accounts[CatchUp].most = float64(windowBytes)
	b.accounts[Backup].most = float64(windowBytes)
	b.accounts[hugeReads].most = 0
	return b
}

// Observe records by how much some of the clients' work was delayed.
func (b *Budget) Observe(delay, now time.Duration) {
	b.review(now)
	b.delays[b.observed%observations] = delay
	b.observed++
}

func (b *Budget) review(now time.Duration) {
	if now < b.reviewAt {
		return
	}
	b.delay = 0
	if n := min(b.observed, observations); n > 0 {
		slices.Sort(b.delays[:n])
		b.delay = b.delays[n-1-n/8]
	}
	switch {
	case now-max(b.accounts[CatchUp].activeUntil, b.accounts[Backup].activeUntil) > reviewEvery:
		b.calm = 0
		b.usual += (min(b.delay, mostExcused) - b.usual) / usualReviews
	case b.addedDelay() > tolerableDelay:
		b.calm = max(b.calm-spareSetback, 0)
	default:
		b.calm = min(b.calm+1, calmReviews+mostSpare/spareStep)
	}
	b.observed, b.reviewAt = 0, now+reviewEvery
}

// SetDistanceAllowance says how much more delay is normal because the replicas are far apart. Only a catch-up is
// allowed it, since until that ends the cluster has less room for a fault.
func (b *Budget) SetDistanceAllowance(distanceAllowance time.Duration) {
	b.distanceAllowance = distanceAllowance
}

// addedDelay is the part of the delay that a catch-up or a backup may be to blame for.
func (b *Budget) addedDelay() time.Duration { return b.delay - min(usualFactor*b.usual, mostExcused) }

// level is the part of the full rate that a job is given.
func (b *Budget) level(job Job) float64 {
	delay := b.delay
	if takesSpare := job == CatchUp || job == Backup; takesSpare {
		delay = b.addedDelay()
		if delay <= tolerableDelay {
			return 1 + spareStep*float64(max(b.calm-calmReviews, 0))
		}
	}
	tolerable := tolerableDelay
	if job == CatchUp {
		tolerable += b.distanceAllowance
	}
	return max(float64(tolerable)/float64(max(delay, tolerable)), leastLevel)
}

// Wrote pays backups for bytes that were added to the log or to the records. They keep all of one
// payment, and up to mostPay of several, since they have no turn amid a burst of writes.
func (b *Budget) Wrote(bytes int) {
	pay := 1.5 * float64(bytes)
	b.accounts[Backup].earn(pay, max(pay, b.mostPay))
}

// SetCatchUpDemand gives catch-ups so many bytes a second on top of their share.
func (b *Budget) SetCatchUpDemand(bytesASecond float64) { b.accounts[CatchUp].demand = bytesASecond }

func (a *account) earn(bytes, most float64) { a.credit = max(a.credit, min(a.credit+bytes, most)) }

// ReadyAt returns when a job that has work to do may do its next piece. That is now if it may at once,
// and otherwise it should ask again then, or after more has been written.
func (b *Budget) ReadyAt(job Job, now time.Duration) time.Duration {
	b.review(now)
	sharers := 1
	for other := range jobs {
		if other != job && now < b.accounts[other].activeUntil {
			sharers++
		}
	}
	// What is spare was found with the others under way, so it is not theirs to share.
	spare := max(b.level(job)-1, 0)
	rate := b.fullRate * ((b.level(job)-spare)/float64(sharers) + spare)

	a := &b.accounts[job]
	elapsed := min(now-a.earnedAt, idleAfter)
	a.earn(rate*elapsed.Seconds(), a.most)
	a.earn(a.demand*elapsed.Seconds(), b.mostPay)
	if elapsed == idleAfter {
		a.credit = min(a.credit, a.most)
	}
	a.earnedAt = now
	ready := now
	wait := time.Duration(-a.credit / (rate + a.demand) * float64(time.Second))
	if wait > 0 {
		ready += max(wait, turn/4) // Waking the loop more often would cost more than it gains.
	}
	a.activeUntil = ready + turn
	return ready
}

// Pieces is how many of that size a job that is ready may do at once.
func (b *Budget) Pieces(job Job, bytes int) int { return 1 + int(max(b.accounts[job].credit, 0))/bytes }

// Spend charges a job for a piece that it has done.
func (b *Budget) Spend(job Job, bytes int) { b.accounts[job].credit -= float64(bytes) }

// ReadsReadyAt is ReadyAt for huge reads. Their work is not known in bytes, so they get turns.
func (b *Budget) ReadsReadyAt(now time.Duration) time.Duration {
	if now < b.turnEnds {
		return now
	}
	ready := b.ReadyAt(hugeReads, now)
	if ready == now {
		b.turnEnds = now + turn
		b.accounts[hugeReads].credit -= 2 * b.fullRate * turn.Seconds()
	}
	return ready
}
