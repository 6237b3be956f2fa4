package native

import (
	"bytes"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A relay can neither make a receipt nor check one. Asked for one, it keeps its own, which stands in on the connection that asked.
//
// Invariants, as for a receipt:
//   - Only a token that has not expired gets a stand-in for a new scope. A client's next connection gets its last one's: see stubs.
//     Another relay gets one for a receipt: see redeem.
//   - A stand-in lapses unless it is asked for again. But a connection's first for renewals lasts as long as the connection.

// Each costs its token and standInBytes, but for that first. Beyond allStandInsBytes, requests for more are ignored.
// That is room for 5,000 sidecars that each watch three ranges.
const standInBytes, allStandInsBytes = 512, 16 << 20

// longestStandIn keeps tokens that have long to live from filling the room with stand-ins that nobody needs any more.
const longestStandIn = 5 * api.ReceiptLife

type purpose struct {
	token string
	scope api.Scope
}

// standIns are one connection's. Each has a timer that ends it.
type standIns struct {
	mu     sync.Mutex
	lapses map[purpose]*time.Timer
	first  purpose // for renewals, or zero
}

func (s *standIns) lifeOf(p purpose, token api.Token) time.Duration {
	if p == s.first {
		return time.Until(token.LastLapse())
	}
	if !token.IsJWT() { // which a stand-in keeps alive
		return api.ReceiptLife
	}
	return min(max(time.Until(token.Expiry()), 0)+api.ReceiptLife, longestStandIn)
}

// standIn takes a request for a receipt, and the api.BlankReceipt that came with it, if any. It runs on the reader, and does nothing at a replica.
func (c *conn) standIn(presented, blank, wantedScope []byte) {
	if _, isRelay := c.server.backend.(service.ReceiptKeeper); !isRelay {
		return
	}
	token := bytes.TrimSuffix(presented, []byte(service.Unconfirmed))
	p := purpose{string(token), api.ParseScope(wantedScope)}
	parsed, isToken := api.ParseToken(token)
	stub := stubOf(p, blank)
	if isToken && (c.standIns.has(p) || service.UseToken(c.server.backend, parsed) || c.server.stubs.has(stub)) {
		c.grantStandIn(p, stub)
	}
}

func (s *standIns) has(p purpose) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lapses[p] != nil
}

// grantStandIn makes a stand-in at a relay, or prolongs it, and reports whether there was room. It runs on the reader.
func (c *conn) grantStandIn(p purpose, stub stub) bool {
	s, token, holder := &c.standIns, []byte(p.token), c.holder()
	parsed, _ := api.ParseToken(token)
	s.mu.Lock()
	defer s.mu.Unlock()
	if lapse := s.lapses[p]; lapse != nil {
		reschedule(lapse, s.lifeOf(p, parsed))
		return true
	}
	cost := int64(len(token) + standInBytes)
	if s.first.token == "" && p.scope == api.ScopeOfRenewals() {
		s.first, cost = p, 0
	} else if !c.server.standInRoom.Take(holder, cost) {
		return false
	}
	if s.lapses == nil {
		s.lapses = map[purpose]*time.Timer{}
	}
	release := c.server.backend.(service.ReceiptKeeper).KeepReceipt(token, p.scope)
	c.server.stubs.count(stub, 1)
	s.lapses[p] = time.AfterFunc(s.lifeOf(p, parsed), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.lapses, p)
		release()
		c.server.standInRoom.Release(holder, cost)
		c.server.retireStub(stub, holder)
	})
	return true
}

// reschedule never has a timer's function run twice.
func reschedule(t *time.Timer, by time.Duration) {
	if t.Stop() {
		t.Reset(by)
	}
}

// standInFor returns the scope of the stand-in that serves a command, or a watch if that is nil.
func (c *conn) standInFor(token, wantedScope []byte, command *api.Command) (_ api.Scope, found bool) {
	if command != nil && command.Op != api.Op_OP_LEASE_RENEW && len(wantedScope) == 0 {
		return api.Scope{}, false
	}
	c.standIns.mu.Lock()
	defer c.standIns.mu.Unlock()
	for _, scope := range []api.Scope{api.ParseScope(wantedScope), api.ScopeOfRenewals()} {
		if c.standIns.lapses[purpose{string(token), scope}] != nil && (command == nil || service.MayOutlastToken(command, scope)) {
			return scope, true
		}
	}
	return api.Scope{}, false
}

func (c *conn) dropStandIns() {
	c.standIns.mu.Lock()
	defer c.standIns.mu.Unlock()
	for _, lapse := range c.standIns.lapses {
		reschedule(lapse, 0)
	}
}
