// Package renewals joins the renewals of a relay's clients into sets, on those clients' own goroutines.
// The relay's loop, its links and the replicas' frontends then do their work once for each set.
//
//   - Renewals share a set only if they have the same credential.
//   - While any set is unanswered, others are handed on at most once in spacing. They grow until they are sealed.
//   - A set names the lease 0 first. Any error about a command's first lease is then about nobody's, and no set needs a session.
//   - Every renewal that is added is either answered or given back, once.
package renewals

import (
	"cmp"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const spacing = 2 * time.Millisecond

// Config is fixed for a gatherer's life. Its functions must not block, and may be called on any goroutine.
type Config struct {
	// Renewals are held without asking whose they are up to FreeBytes, and beyond that within their holders' shares of Room.
	FreeBytes int64
	Room      *share.Limit
	Bytes     func(*service.Call) int64
	// Timeout stands in for that of a renewal which has none.
	Timeout time.Duration
	// HandOn is given new sets, the Done of whose calls it must see called.
	HandOn func([]*Set)
	// Alone is given back a renewal that must be sent by itself.
	Alone func(*service.Call)
}

// A Gatherer may be used by many goroutines.
type Gatherer struct {
	cfg Config

	mu         sync.Mutex
	open       map[key]*Set
	fresh      []*Set // not yet handed on; a timer is set if there are any
	handedAt   time.Time
	freeBytes  int64 // that are left
	unanswered int   // sets, the fresh included
}

// A key is the same for renewals that may share a set.
type key struct {
	credential string
	scope      api.Scope
	tenant     share.Tenant // zero without a credential, when it would be each worker's address
}

func keyOf(c *service.Call) key {
	if len(c.Command.Credential) == 0 {
		return key{scope: c.Scope}
	}
	return key{string(c.Command.Credential), c.Scope, c.Tenant}
}

// A Set is the renewals that one command carries. The gatherer's mutex guards it while it is open.
type Set struct {
	gatherer *Gatherer
	key      key
	call     service.Call
	command  api.Command
	leases   []int64
	members  []member
	sealed   bool
}

type member struct {
	*service.Call
	cameAt  time.Time
	end     int  // of its leases, which follow those of the one before
	charged bool // to its holder's share
}

// New returns a gatherer that holds nothing.
func New(cfg Config) *Gatherer {
	return &Gatherer{cfg: cfg, open: map[key]*Set{}, freeBytes: cfg.FreeBytes}
}

// Add takes a valid renewal, unless its holder has no room.
func (g *Gatherer) Add(c *service.Call) (taken bool) {
	m, bytes := member{Call: c, cameAt: time.Now()}, g.cfg.Bytes(c)
	g.mu.Lock()
	m.charged = bytes > g.freeBytes
	if !m.charged {
		g.freeBytes -= bytes
	} else if !g.cfg.Room.Take(c.Holder(), bytes) {
		g.mu.Unlock()
		return false
	}
	wasIdle := len(g.fresh) == 0
	g.join(m)
	isFirst, wait := wasIdle && len(g.fresh) > 0, g.handedAt.Add(spacing).Sub(m.cameAt)
	followsOthers := g.unanswered > 1
	g.mu.Unlock()

	switch {
	case isFirst && followsOthers && wait > 0:
		time.AfterFunc(wait, g.handOn)
	case isFirst:
		g.handOn()
	}
	return true
}

// join needs g.mu.
func (g *Gatherer) join(m member) {
	k := keyOf(m.Call)
	if s := g.open[k]; s != nil && s.add(m) {
		return
	}
	s := &Set{gatherer: g, key: k, leases: make([]int64, 1, 8)}
	s.command.Op, s.command.Credential = api.Op_OP_LEASE_RENEW, m.Command.Credential
	s.call = service.Call{
		Command: &s.command, Tenant: m.Tenant, Client: m.Client, Scope: m.Scope, Timeout: g.timeoutOf(m), Done: s.answer,
	}
	s.add(m)
	g.open[k] = s
	g.unanswered++
	g.fresh = append(g.fresh, s)
}

func (g *Gatherer) timeoutOf(m member) time.Duration { return cmp.Or(m.Timeout, g.cfg.Timeout) }

func (g *Gatherer) handOn() {
	g.mu.Lock()
	sets := g.fresh
	g.fresh = nil
	g.handedAt = time.Now()
	g.mu.Unlock()
	g.cfg.HandOn(sets)
}

func (s *Set) add(m member) (fits bool) {
	leases := service.AppendRenewed(s.leases, m.Command.Body)
	if len(leases) > 1+api.MaxRenewed && len(s.members) > 0 {
		return false
	}
	m.end = len(leases)
	s.leases = leases
	s.members = append(s.members, m)
	return true
}

// Call returns the call that stands for the set. Its command has no body until Seal.
func (s *Set) Call() *service.Call { return &s.call }

// Seal completes the set's call, which is about to be sent. It returns when the first and the last renewal came.
// The call's timeout counts from the last.
func (s *Set) Seal() (oldest, latest time.Time) {
	s.close()
	s.sealed = true
	s.command.Body = service.RenewalOf(s.leases...).Body
	for _, m := range s.members {
		s.call.Timeout = max(s.call.Timeout, s.gatherer.timeoutOf(m))
	}
	return s.members[0].cameAt, s.members[len(s.members)-1].cameAt
}

func (s *Set) close() {
	g := s.gatherer
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.open[s.key] == s {
		delete(g.open, s.key)
	}
}

func (s *Set) answer(a service.Answer) {
	s.close()
	s.release()
	switch {
	case !s.sealed:
		s.refuseExpired(a)
	case a.Err != nil:
		for _, m := range s.members {
			m.Done(a)
		}
	default:
		s.divide(a)
	}
}

func (s *Set) release() {
	g, free := s.gatherer, int64(0)
	for _, m := range s.members {
		if m.charged {
			g.cfg.Room.Release(m.Holder(), g.cfg.Bytes(m.Call))
		} else {
			free += g.cfg.Bytes(m.Call)
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.freeBytes += free
	g.unanswered--
}

// refuseExpired is for a set that never had its turn. Those that joined it later may still have time for another.
func (s *Set) refuseExpired(refusal service.Answer) {
	for i, m := range s.members {
		if i > 0 && !refusal.Full && s.gatherer.chargeWait(m) && s.gatherer.Add(m.Call) {
			continue
		}
		m.Done(refusal)
	}
}

// chargeWait takes the time that a renewal has been here off its timeout, and reports whether any is left.
func (g *Gatherer) chargeWait(m member) bool {
	left := g.timeoutOf(m) - time.Since(m.cameAt)
	m.Timeout = max(left, time.Millisecond)
	return left > 0
}

func (s *Set) divide(a service.Answer) {
	response, from := service.ParseRenewalResponse(a.Body), 1
	for _, m := range s.members {
		a.Body = response.Part(s.leases, from, m.end)
		from = m.end
		if a.Body != nil {
			m.Done(a)
		} else {
			s.gatherer.chargeWait(m)
			s.gatherer.cfg.Alone(m.Call)
		}
	}
}
