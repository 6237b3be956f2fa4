package relay

import (
	"bytes"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
)

const (
	// A call asks for a receipt, or shows one, only within receiptMargin of its token's expiry. The receipt
	// for a token's watches or renewals is kept for as long after its last use, since another stream is likely to follow.
	receiptMargin = time.Minute
	// A stream or a wait asks for one up to receiptTries times, or for a JWT without end. It first waits receiptRest, and then twice as long each time.
	receiptTries = 5
	receiptRest  = 200 * time.Millisecond
	renewRest    = 2 * time.Second
)

// A stream, or a wait for a lock, outlives its token. At a relay it is made of many streams and calls to the voters,
// so those that come after the token has expired show a receipt for it; see api.Receipt.
type receipt struct {
	encoded []byte // nil until a voter has given it
	keepers int
	usedAt  time.Time
	tries   int
	askAt   time.Time
	due     queue.Slot // in Relay.receiptsDue; it may be early
}

// A purpose is what a receipt is for: a token's streams of watches, or with a scope one range that it watches, its streams of renewals,
// or one of its calls to Lock, Campaign, Observe or RangeStream.
type purpose struct {
	token string
	scope api.Scope
}

func (p purpose) forWatches() bool { return p.scope == api.Scope{} || p.scope.IsOfWatch() }

func (p purpose) forStreams() bool { return p.forWatches() || p.scope == api.ScopeOfRenewals() }

type receipts map[purpose]*receipt

// KeepReceipt implements service.ReceiptKeeper. Most of those calls also watch.
func (r *Relay) KeepReceipt(credential []byte, scope api.Scope) (release func()) {
	if _, ok := api.ParseToken(credential); !ok {
		return func() {}
	}
	both := func(do func([]byte, api.Scope)) {
		r.inbox.Force(event{do: func() { do(credential, api.Scope{}); do(credential, scope) }})
	}
	both(r.keepReceipt)
	return func() { both(r.dropReceipt) }
}

// ShareReceipt implements service.ReceiptBroker.
func (r *Relay) ShareReceipt(token []byte, scope api.Scope, give func([]byte)) {
	r.inbox.Force(event{do: func() {
		if kept := r.receiptFor(token, scope); kept != nil {
			give(kept)
		}
	}})
}

// AdoptReceipt implements service.ReceiptBroker. The receipt may be about to lapse, so it is renewed at once.
func (r *Relay) AdoptReceipt(encoded []byte) {
	r.inbox.Force(event{do: func() {
		p := purposeOf(encoded)
		if kept := r.receipts[p]; kept != nil && api.LapseOfReceipt(encoded) > api.LapseOfReceipt(kept.encoded) {
			kept.encoded, kept.askAt = encoded, r.now
			r.tendReceipt(p, kept)
		}
	}})
}

func purposeOf(receipt []byte) purpose {
	return purpose{string(api.TokenOfReceipt(receipt)), api.ScopeOfReceipt(receipt)}
}

func (r *Relay) keepReceipt(credential []byte, scope api.Scope) {
	if _, ok := api.ParseToken(credential); !ok {
		return
	}
	p := purpose{string(credential), scope}
	kept := r.receipts[p]
	if kept == nil {
		kept = new(receipt)
		if r.receipts[p] = kept; !p.forWatches() {
			kept.askAt = r.now.Add(receiptRest) // Most waits are over by then.
		}
	}
	kept.keepers++
	kept.tries = 0
	r.tendReceipt(p, kept)
}

func (r *Relay) dropReceipt(credential []byte, scope api.Scope) {
	p := purpose{string(credential), scope}
	if kept := r.receipts[p]; kept != nil {
		if kept.keepers, kept.usedAt = kept.keepers-1, r.now; kept.keepers == 0 && !r.mayLinger(p, kept) {
			r.forgetReceipt(p, kept)
		}
	}
}

// mayLinger reports whether a receipt that nobody keeps any more waits for a stream that comes back.
// A range's is of use only near or past its token's expiry, and there may be one for each watch that has been canceled.
func (r *Relay) mayLinger(p purpose, kept *receipt) bool {
	if token, _ := api.ParseToken([]byte(p.token)); p.scope.IsOfWatch() && (token.Expiry().Sub(r.now) > receiptMargin || len(r.receipts) > maxProven) {
		return false
	}
	return kept.encoded != nil && p.forStreams()
}

func (r *Relay) forgetReceipt(p purpose, kept *receipt) {
	delete(r.receipts, p)
	r.receiptsDue.Delete(&kept.due)
}

// askReceipt first asks one endpoint, and then all. They may be relays, which hand on a JWT's receipt once they have it, and stand in for it meanwhile.
func (r *Relay) askReceipt(p purpose, kept *receipt) {
	best := r.bestInformed()
	if best == nil || kept.tries == receiptTries || r.now.Before(kept.askAt) {
		return
	}
	for _, v := range r.voters {
		if v.link == best || kept.tries > 0 && r.suitable(v.link) {
			v.link.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Credential: []byte(p.token), WantReceipt: true, WantedScope: p.scope.Bytes()})
		}
	}
	if token, _ := api.ParseToken([]byte(p.token)); token.IsJWT() && kept.tries == receiptTries-1 {
		kept.askAt = r.now.Add(api.RenewReceiptEvery)
	} else {
		kept.tries, kept.askAt = kept.tries+1, r.now.Add(receiptRest<<kept.tries)
	}
}

// renewReceipt keeps a receipt from lapsing.
func (r *Relay) renewReceipt(p purpose, kept *receipt) {
	if r.now.Before(kept.askAt) {
		return
	}
	if l := r.bestInformed(); l != nil {
		kept.askAt = r.now.Add(renewRest)
		l.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Credential: []byte(p.token), Receipt: kept.encoded, WantReceipt: true})
	}
}

func (r *Relay) gotReceipt(encoded []byte) {
	kept := r.receipts[purposeOf(encoded)]
	// A relay hands back a receipt that it has only just adopted. That renews nothing, so it is asked for again soon.
	if kept == nil || kept.encoded != nil && api.LapseOfReceipt(encoded) <= api.LapseOfReceipt(kept.encoded) {
		return
	}
	kept.encoded, kept.askAt = bytes.Clone(encoded), r.now.Add(api.RenewReceiptEvery)
	if parsed, _ := api.ParseToken(api.TokenOfReceipt(encoded)); parsed.IsJWT() && parsed.Expiry().Sub(kept.askAt) > receiptMargin {
		kept.askAt = parsed.Expiry().Add(-receiptMargin)
	}
}

// receiptFor returns nil if there is none.
func (r *Relay) receiptFor(credential []byte, scope api.Scope) []byte {
	kept := r.receipts[purpose{string(credential), scope}]
	if kept == nil {
		return nil
	}
	kept.usedAt = r.now
	return kept.encoded
}

// showReceipt adds to a step of a lasting call the receipt that it may need, or else asks for one.
func (r *Relay) showReceipt(request *api.Request, scope api.Scope) {
	credential := request.Command.Credential
	if scope == (api.Scope{}) {
		return
	}
	if token, ok := api.ParseToken(credential); ok && token.Expiry().Sub(r.now) < receiptMargin {
		if request.Receipt = r.receiptFor(credential, scope); request.Receipt == nil {
			request.WantReceipt, request.WantedScope = true, scope.Bytes()
		}
	}
}

func (r *Relay) tendReceipts() {
	for r.receiptsDue.Due() <= r.clock() {
		p := r.receiptsDue.First()
		r.tendReceipt(p, r.receipts[p])
	}
}

// tendReceipt does what is due, and decides when to look again.
func (r *Relay) tendReceipt(p purpose, kept *receipt) {
	wait := receiptMargin
	if kept.keepers == 0 {
		wait -= r.now.Sub(kept.usedAt)
	}
	switch {
	case wait < 0:
		r.forgetReceipt(p, kept)
		return
	case kept.encoded == nil:
		r.askReceipt(p, kept)
	default:
		r.renewReceipt(p, kept)
	}
	if kept.encoded != nil || kept.tries < receiptTries {
		wait = min(wait, kept.askAt.Sub(r.now))
	}
	r.receiptsDue.Set(&kept.due, p, r.clock()+max(wait, receiptRest))
}
