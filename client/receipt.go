package client

import (
	"bytes"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// Over gRPC, watches and renewals outlive the token of their stream. Here renewals are commands, and watches move. So a client
// with a Config.Token, which cannot log in again, shows a receipt for it; see api.Receipt. A relay gives none, but remembers
// the connections that have asked.

// receiptRest is how often each connection is asked for a later receipt.
const receiptRest = api.ReceiptLife / 6

// keepReceipt is told of each watch and each stream of renewals. From the first on, there is a receipt until the client is closed.
func (r *router) keepReceipt(now time.Time) {
	if r.config.Token != "" && !r.account.keepsReceipt {
		r.account.keepsReceipt = true
		for _, l := range r.pool.links {
			r.account.askReceipt(l, now)
		}
	}
}

// askReceipt is also called for each notice.
func (a *account) askReceipt(l *link, now time.Time) {
	if a.keepsReceipt && l.notice.GetServing() && !now.Before(l.receiptDue) {
		l.receiptDue = now.Add(receiptRest)
		l.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{
			Credential: a.token, Receipt: a.receipt, WantReceipt: true, WantedScope: api.ScopeOfRenewals().Bytes(),
		})
	}
}

func (a *account) gotReceipt(receipt []byte) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if api.LapseOfReceipt(receipt) >= api.LapseOfReceipt(a.receipt) {
		a.receipt = bytes.Clone(receipt)
	}
}

// shuns reports whether renewals keep off l. A relay believes an expired token only on a connection that showed it in time,
// so one link's refusal is final only if no other that is as good is left to try.
func (p *pool) shuns(l *link, now time.Time) bool {
	refused := func(l *link) bool { return now.Sub(l.refusedAt) < receiptRest }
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
