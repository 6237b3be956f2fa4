package forward

import (
	"math/rand/v2"
	"sync"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/splitmix"
	"github.com/quarrystone/steadyhand/routing"
)

// A write whose identity is the replica's own can be answered only by that replica, once it has applied all that came before. So the
// Switch names ordinary writes itself, as any client may, and sends the peers a second copy if the replica then lags.
//
// Invariants:
//   - Both copies have one identity, so the store runs at most one.
//   - A write is submitted again without its identity only if each of its copies is known not to have run.
//   - Once there are two copies, an error is believed only if it is conclusive, or both end with it. Otherwise the outcome is unknown.

// A larger write is not worth sending twice.
const maxHedgedBytes = 64 << 10

// A lender gives out identities. Its sessions share one sequence.
type lender struct {
	session uint64

	mu       sync.Mutex
	numbers  routing.Sequence
	released uint64
}

func newLender() *lender { return &lender{session: rand.Uint64() | 1} }

type identity struct{ session, sequence, lowest, born uint64 }

func (l *lender) lend(to *service.Call, born uint64) identity {
	l.mu.Lock()
	defer l.mu.Unlock()
	sequence := l.numbers.Begin()
	l.released = min(l.numbers.Lowest(), l.released+service.ReleasedAWrite)
	return identity{session: l.sessionOf(to), sequence: sequence, lowest: l.released, born: born}
}

// sessionOf differs between users, since the store lets only one have each session.
// With authentication off it goes by the credential, since that may have been turned on since.
func (l *lender) sessionOf(call *service.Call) uint64 {
	caller := uint64(call.Tenant)
	if !call.Tenant.IsUser() {
		caller = xxhash.Sum64(call.Command.Credential)
	}
	return splitmix.Hash(l.session, caller) | 1
}

func (l *lender) settle(id identity) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.numbers.Settle(id.sequence)
}

func (id identity) stamp(c *api.Command) {
	c.Session, c.Sequence = id.session, id.sequence
	c.LowestUnanswered, c.Born = id.lowest, id.born
}

// mayBeLent is false for a caller whom this replica does not recognize, since it may turn out to be any user.
func (c *localCall) mayBeLent(status *service.Status) bool {
	isOrdinary := len(c.command.Body) <= maxHedgedBytes && c.call.Room == nil && !c.call.Lasting
	isKnown := !status.AuthEnabled || c.call.Tenant.IsUser()
	return isOrdinary && isKnown && c.command.Session == 0 && c.isEverydayWrite()
}

func (c *localCall) isLent() bool { return c.lent.session != 0 }

// refusesIdentity reports whether a copy has not run, and never will, for a fault of its identity alone.
func refusesIdentity(a service.Answer) bool { return a.NotRun && api.Unsettled(a.Err) }

// A race is between the two copies of a write.
type race struct {
	mu    sync.Mutex
	over  bool
	first *service.Answer // an error
}

// take returns the write's answer, if this copy's settles it.
func (r *race) take(a service.Answer) (_ service.Answer, settles bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.over:
		return a, false
	case a.Err == nil || a.Conclusive:
	case r.first == nil:
		r.first = &a
		return a, false
	case refusesIdentity(a) && refusesIdentity(*r.first):
	case a.Outcome != service.Final || r.first.Outcome != service.Final || a.Err.Error() != r.first.Err.Error(), api.Unsettled(a.Err):
		a = service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Unknown}
	}
	r.over = true
	return a, true
}

// finishRace takes the answer to either copy.
func (c *localCall) finishRace(a service.Answer) {
	a, settles := c.race.take(a)
	if !settles {
		return
	}
	c.owner.lender.settle(c.lent)
	if refusesIdentity(a) {
		c.forwardOr(func() { c.forward(c.owner.cfg.Replica) })
	} else {
		c.answer(a)
	}
}

// hedge sends a second copy of each lent write that has none.
func (l *localCalls) hedge(to Source) {
	for i := range l {
		for _, c := range l[i].beginRaces() {
			call := c.clone()
			c.lent.stamp(call.Command)
			call.Repeat = true
			call.Done = c.finishRace
			to.Submit(call)
		}
	}
}

func (shard *callShard) beginRaces() (begun []*localCall) {
	shard.mu.Lock()
	defer shard.mu.Unlock()
	for _, c := range shard.calls {
		if c.isLent() && c.race == nil {
			c.race = new(race)
			begun = append(begun, c)
		}
	}
	return begun
}
