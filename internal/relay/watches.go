package relay

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/routing"
)

// This file joins the relay to package feeds.

// OpenWatch implements service.Backend.
func (r *Relay) OpenWatch(sink service.WatchSink, credential []byte, holder share.Holder) service.WatchStream {
	return r.watches.Open(sink, r.credential(credential), holder)
}

// A watchHost is a feeds.Host.
type watchHost struct{ r *Relay }

func (h watchHost) Post(do func())     { h.r.inbox.Force(event{do: do}) }
func (h watchHost) Now() time.Duration { return h.r.clock() }

func (h watchHost) Retain(credential []byte, scope api.Scope)  { h.r.keepReceipt(credential, scope) }
func (h watchHost) Release(credential []byte, scope api.Scope) { h.r.dropReceipt(credential, scope) }

func (h watchHost) Receipt(credential []byte, scope api.Scope) []byte {
	return h.r.receiptFor(credential, scope)
}

func (h watchHost) Accepted(credential []byte) share.Tenant {
	h.r.proven.add(credential)
	return h.r.Tenant(credential, share.Unauthenticated)
}

// A watchLink is a feeds.Link.
type watchLink struct {
	r *Relay
	l *link
}

func (w watchLink) State() routing.State        { return w.r.stateForWatches(w.l) }
func (w watchLink) Control(c *api.WatchControl) { w.l.enqueue(api.Kind_KIND_WATCH_CONTROL, c) }
func (w watchLink) Fail(err error)              { w.r.fail(w.l, err) }
