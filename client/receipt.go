package client

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// Over gRPC, a stream outlives its token. Here renewals and pages are commands, and watches move. So a client that cannot log in
// again shows a receipt for its token; see api.Receipt. A relay gives none, but remembers the connections that keep asking.

// A purpose is what a receipt is for.
type purpose struct {
	token string
	scope api.Scope
}

// purposeKey marks the context of a read that is to show a receipt.
type purposeKey struct{}

func purposeOf(token string, scope api.Scope) purpose {
	return purpose{strings.TrimSuffix(token, api.Unconfirmed), scope}
}

// streamsOf is the purpose that serves a token's renewals, and opens its streams of watches.
func streamsOf(token string) purpose { return purposeOf(token, api.ScopeOfRenewals()) }

// canWait reports whether a stream of keys will most likely be over before it needs its receipt.
func (p purpose) canWait(now time.Time) bool {
	token, _ := api.ParseToken([]byte(p.token))
	return p.scope.Revision() > 0 && (!token.IsJWT() || token.Expiry().Sub(now) > api.ReceiptLife)
}

// receipts are shared by a router and its bypass. A nil one has none.
type receipts struct {
	secret [16]byte // see api.BlankReceipt

	mu   sync.Mutex
	kept map[purpose]keptReceipt
}

type keptReceipt struct {
	holders int
	encoded []byte // nil until a replica has given one
}

// change reports whether nobody held the receipt before. It is dropped if nobody does afterwards.
func (rs *receipts) change(p purpose, edit func(*keptReceipt)) (isNew bool) {
	if rs == nil {
		return false
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	kept, held := rs.kept[p]
	if edit(&kept); kept.holders > 0 {
		rs.kept[p] = kept
	} else {
		delete(rs.kept, p)
	}
	return !held
}

func (rs *receipts) get(p purpose) (encoded []byte) {
	rs.change(p, func(kept *keptReceipt) { encoded = kept.encoded })
	return encoded
}

// forWatch returns the receipt for w's range, which only a JWT has, or else the one for the token's streams.
func (rs *receipts) forWatch(token string, w *watch) []byte {
	if rs == nil {
		return nil
	}
	if ofRange := rs.get(purposeOf(token, w.scope())); ofRange != nil {
		return ofRange
	}
	return rs.get(streamsOf(token))
}

func (rs *receipts) purposes() []purpose {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	return slices.Collect(maps.Keys(rs.kept))
}

// keepReceipt is told of each watch and each stream of renewals. From the first on, a Config.Token has a receipt until the client is closed.
func (r *router) keepReceipt() {
	if r.config.Token != "" && !r.account.keepsReceipt {
		r.account.keepsReceipt = true
		r.holdReceipt(streamsOf(r.config.Token))
	}
}

func (r *router) holdReceipt(p purpose) (release func()) {
	if r.account.receipts == nil {
		r.account.receipts = &receipts{kept: map[purpose]keptReceipt{}}
		_, _ = rand.Read(r.account.receipts.secret[:]) // It never fails.
	}
	rs := r.account.receipts
	if isNew := rs.change(p, func(kept *keptReceipt) { kept.holders++ }); isNew {
		for _, l := range r.pool.links {
			rs.ask(l, p, time.Now())
		}
	}
	return func() { rs.change(p, func(kept *keptReceipt) { kept.holders-- }) }
}

// outlast keeps a receipt until release is called, if a stream's credential is a JWT that the client cannot replace.
// It is given the token in the stream's context, and takes the mutex.
func (r *router) outlast(given string, scope api.Scope) (_ purpose, release func()) {
	p := purposeOf(cmp.Or(r.config.Token, given), scope)
	token, _ := api.ParseToken([]byte(p.token))
	r.mu.Lock()
	defer r.unlock()
	if !token.IsJWT() || r.account.hasPassword {
		return p, func() {}
	}
	return p, r.holdReceipt(p)
}

// askReceipt is called for each notice.
func (a *account) askReceipt(l *link, now time.Time) {
	if a.receipts != nil && l.notice.GetServing() && !now.Before(l.receiptDue) {
		l.receiptDue = now.Add(api.RenewReceiptEvery)
		for _, p := range a.receipts.purposes() {
			a.receipts.ask(l, p, now)
		}
	}
}

func (rs *receipts) ask(l *link, p purpose, now time.Time) {
	if !l.notice.GetServing() {
		l.receiptDue = time.Time{}
	} else if !p.canWait(now) {
		shown := rs.get(p)
		if shown == nil {
			shown = api.BlankReceipt([]byte(p.token), rs.secret, p.scope)
		}
		l.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{
			Credential: []byte(p.token), Receipt: shown, WantReceipt: true, WantedScope: p.scope.Bytes(),
		})
	}
}

// showReceipt adds to r.request the receipt that a call may need. A page that has none asks for it, which also names it to a relay.
func (r *router) showReceipt(c *call, now time.Time) {
	rs, request := r.account.receipts, &r.request
	if rs == nil {
		return
	}
	if c.class == renewal {
		request.Receipt = rs.get(streamsOf(r.config.Token))
	} else if p, isPage := c.ctx.Value(purposeKey{}).(purpose); isPage && !p.canWait(now) {
		request.Receipt, request.WantedScope = rs.get(p), p.scope.Bytes()
		request.WantReceipt = request.Receipt == nil
	}
}

func (a *account) gotReceipt(receipt []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.receipts.change(purpose{string(api.TokenOfReceipt(receipt)), api.ScopeOfReceipt(receipt)}, func(kept *keptReceipt) {
		if api.LapseOfReceipt(receipt) >= api.LapseOfReceipt(kept.encoded) {
			kept.encoded = bytes.Clone(receipt)
		}
	})
}

// shuns reports whether renewals keep off l. A relay believes an expired token only on a connection that showed it in time,
// so one link's refusal is final only if no other that is as good is left to try.
func (p *pool) shuns(l *link, now time.Time) bool {
	refused := func(l *link) bool { return now.Sub(l.refusedAt) < api.RenewReceiptEvery }
	return refused(l) && slices.ContainsFunc(p.links, func(other *link) bool {
		return other.ready() && !refused(other) && other.endpoint.route.State() <= p.policy.Best()
	})
}

// triesElsewhere reports whether an answer refuses the fixed token of a renewal that another link may take.
func (r *router) triesElsewhere(l *link, a *api.Answer, now time.Time) bool {
	if a.Failure == nil || !r.account.keepsReceipt || !refusesToken(a.Failure.Err()) {
		return false
	}
	if c := r.calls.byID[a.Id]; c == nil || c.class != renewal {
		return false
	}
	l.refusedAt = now
	return r.pool.shuns(l, now)
}
