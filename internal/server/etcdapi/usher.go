package etcdapi

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/server/h2"
)

const (
	// A replica is stuck when it has answered none of its writes for this long. New ones are then
	// held, for stuckHold at most.
	stuckAfter = 50 * time.Millisecond
	stuckHold  = time.Second
	// A Deflecting server bounces the same call this often. It takes one that still comes back. But until a client is known
	// to have other endpoints, its unary calls are bounced only once, which as a rule costs them no attempt: see h2.Stream.Bounce.
	deflections = 2
	// A CutOff server holds a call that has come back, for firstHold and then twice as long each
	// time. So etcd's client, which makes 100 attempts, waits out an outage.
	firstHold   = 50 * time.Millisecond
	longestHold = 400 * time.Millisecond
	// It takes a login that comes back after so many bounces. That needs no quorum, and the last backup needs it.
	loginBounces = 2
	// shortestStream is how long it keeps a stream that it has let in. The client may open the next
	// at once, so this sets the pace of that in an outage.
	shortestStream = time.Second
	// bouncesFade is how long a bounce is remembered.
	bouncesFade = 3 * time.Second

	// With this much held, calls are let in as if all were well. That bounds the retries in an outage.
	maxHeldCalls = 2048
	maxHeldBytes = 16 << 20
	reviewEvery  = 10 * time.Millisecond
)

// An usher decides whether a call from etcd's Go client is let in, held for a moment, or bounced with
// errTryElsewhere, on which that client takes it to its next replica. A write that has been let in
// can never be moved, so the usher holds writes as soon as the replica looks stuck, and bounces them
// if its peers then say that the fault is its own.
type callGate struct {
	current atomic.Int32  // a Stance
	crowded atomic.Bool   // clients are tried while the server is Welcoming
	holding chan struct{} // signals that held is no longer empty
	epoch   time.Time
	seed    maphash.Seed

	writes     atomic.Int64 // let in, and not yet answered
	progressAt atomic.Int64 // when one last got its result, or the first began

	mu        sync.Mutex
	held      []gatedCall
	heldBytes int
	// By hash. When bounced is full it becomes bouncedEarlier, so no call displaces a recent one.
	bounced, bouncedEarlier map[uint64]*bounces
}

// An applicant is a call that has not been submitted.
type applicant interface {
	enter()
	bounce()
}

type gatedCall struct {
	applicant
	stream *h2.Stream // may be nil
	client uint64
	body   []byte
	write  bool
	unary  bool // and so repeated at once, if at all
	login  bool
	tied   bool // its client has streams that could go on nowhere else, so it is not to be tried
	since  time.Duration
}

type bounces struct {
	hash  uint64
	count int
	last  time.Duration
}

type ruling uint8

const (
	letIn ruling = iota
	hold
	bounce
)

func newUsher() *callGate {
	return &callGate{holding: make(chan struct{}, 1), epoch: time.Now(), seed: maphash.MakeSeed()}
}

func (u *callGate) now() time.Duration { return time.Since(u.epoch) }
func (u *callGate) stance() Mode       { return Mode(u.current.Load()) }

func (u *callGate) adopt(stance Mode) (previous Mode) { return Mode(u.current.Swap(int32(stance))) }

// writeBegan and writeEnded bracket every client's writes.
func (u *callGate) writeBegan() {
	if u.writes.Load() == 0 {
		u.progressAt.Store(int64(u.now()))
	}
	u.writes.Add(1)
}

func (u *callGate) writeEnded(decided bool) {
	if decided {
		u.progressAt.Store(int64(u.now()))
	}
	u.writes.Add(-1)
}

func (u *callGate) stuck(now time.Duration) bool {
	return u.writes.Load() > 0 && now-time.Duration(u.progressAt.Load()) >= stuckAfter
}

// receive has the applicant enter or bounce, now or later. It does not block.
func (u *callGate) receive(t gatedCall) {
	u.mu.Lock()
	t.since = u.now()
	r := letIn
	if u.triesBeforehand(&t) {
		r = bounce
	} else if len(u.held) < maxHeldCalls && u.heldBytes < maxHeldBytes || u.stance() != CutOff && u.stance() != Welcoming {
		// A write does not overtake those held, whose review may be about to find the fault.
		r = u.rule(&t, t.since, len(u.held) > 0)
	}
	if r == hold {
		if u.held, u.heldBytes = append(u.held, t), u.heldBytes+len(t.body); len(u.held) == 1 {
			signal(u.holding)
		}
	}
	u.mu.Unlock()
	t.carryOut(r)
}

// await is receive for a call that has a goroutine. It returns nil once that may enter.
func (u *callGate) await(ctx context.Context, t gatedCall) error {
	ruled := make(awaitedRuling, 1)
	t.applicant = ruled
	u.receive(t)
	select {
	case err := <-ruled:
		return err
	case <-ctx.Done():
		return contextError(ctx)
	}
}

type awaitedRuling chan error

func (r awaitedRuling) enter()  { r <- nil }
func (r awaitedRuling) bounce() { r <- errTryElsewhere }

func (t *gatedCall) carryOut(r ruling) {
	switch r {
	case letIn:
		t.enter()
	case bounce:
		t.bounce()
	case hold:
	}
}

// rule needs u.mu.
func (u *callGate) rule(t *gatedCall, now time.Duration, wary bool) ruling {
	stance, waited := u.stance(), now-t.since
	wary = t.write && (wary || u.stuck(now))
	switch {
	case stance == Shedding:
		return bounce
	case stance == Welcoming && wary && waited < stuckHold:
		return hold
	case stance == Welcoming, stance.deflects() && (t.tied || t.stream != nil && t.stream.InBriefOpening()):
		return letIn
	}
	b := u.bouncesOf(t, now)
	switch {
	case stance.deflects() && !t.mayBounce(b):
		return letIn
	case t.login && b.count >= loginBounces:
		b.count = 0 // see alternating
		return letIn
	case stance == CutOff && b.count > 0 && waited < min(firstHold<<min(b.count-1, 8), longestHold):
		return hold
	}
	b.count, b.last = b.count+1, now
	return bounce
}

// triesBeforehand reports whether a call is to be bounced only to learn if its client has other endpoints. It needs u.mu.
func (u *callGate) triesBeforehand(t *gatedCall) bool {
	if !t.unary || t.tied || !u.crowded.Load() || u.stance() != Welcoming || !t.stream.Untried() || t.stream.Proxied() {
		return false
	}
	b := u.bouncesOf(t, t.since)
	if b.count > 0 {
		t.stream.CameBack(b.hash)
		return false
	}
	if !t.stream.MayTry(b.hash) {
		return false
	}
	b.count, b.last = b.count+1, t.since
	return true
}

// mayBounce reports whether the call's client may yet have somewhere else to take it.
func (t *gatedCall) mayBounce(b *bounces) bool {
	switch {
	case t.stream == nil:
		return b.count < deflections
	case !t.unary:
		return b.count < deflections && !t.stream.HasNoOtherEndpoint()
	case b.count == 0 || b.count < deflections && t.stream.HasOtherEndpoints():
		return t.stream.MayBounce(b.hash)
	}
	t.stream.CameBack(b.hash)
	return false
}

// sender is what stays the same when a call comes back. A proxy may use another connection for each attempt.
func (t *gatedCall) sender() uint64 {
	if t.stream != nil && t.stream.Proxied() {
		return uint64(AddressOf(t.stream.Values()))
	}
	return t.client
}

// bouncesOf takes the same request from the same sender for the same call. It needs u.mu.
func (u *callGate) bouncesOf(t *gatedCall, now time.Duration) *bounces {
	const remembered, hashedBytes = 1 << 14, 4 << 10
	hash := maphash.Bytes(u.seed, t.body[:min(len(t.body), hashedBytes)]) ^ t.sender()
	b := cmp.Or(u.bounced[hash], u.bouncedEarlier[hash])
	if b == nil || now-b.last >= bouncesFade {
		b = &bounces{hash: hash}
	}
	if u.bounced == nil || len(u.bounced) == remembered {
		u.bounced, u.bouncedEarlier = map[uint64]*bounces{}, u.bounced
	}
	u.bounced[hash] = b
	return b
}

// run reviews the held calls until ctx ends.
func (u *callGate) run(ctx context.Context) {
	for {
		select {
		case <-u.holding:
		case <-ctx.Done():
			u.review(false)
			return
		}
		for more := true; more; {
			slept := u.now()
			time.Sleep(reviewEvery)
			// A process that is being paused has probably not yet heard what its peers think of it.
			more = u.review(u.now()-slept >= stuckAfter)
		}
	}
}

func (u *callGate) review(wary bool) (more bool) {
	u.mu.Lock()
	now, reviewed := u.now(), u.held
	rulings := make([]ruling, len(reviewed))
	u.held, u.heldBytes = nil, 0
	for i := range reviewed {
		if rulings[i] = u.rule(&reviewed[i], now, wary); rulings[i] == hold {
			u.held, u.heldBytes = append(u.held, reviewed[i]), u.heldBytes+len(reviewed[i].body)
		}
	}
	more = len(u.held) > 0
	u.mu.Unlock()
	for i, r := range rulings {
		reviewed[i].carryOut(r)
	}
	return more
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
