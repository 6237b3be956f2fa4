package relay

import (
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

// A voter stops reading a connection that has about a thousand calls unanswered, renewals aside, and a link is every
// client's. So the relay sends only a window of calls, and the rest wait here, where their senders take
// turns. A window is divided like any limit, since whoever is slowest to be answered would come to hold it all.
// Calls that can take long have windows of their own, and so cannot keep quick ones waiting.
type laneKind uint8

const (
	ordinaryLane laneKind = iota
	renewalLane
	passwordLane  // calls that wait for bcrypt
	largeReadLane // these also have a connection of their own; see sideOf
	// A voter has only so much room for results that wait for the link, and cannot run a write again.
	resultLane
	laneCount
)

// slotBytes of a request take one slot of a window, and so does the smallest.
const (
	slotBytes       = 8 << 10
	resultSlotBytes = 64 << 10 // in resultLane
)

// Most writes that may return keys return little, and resultLane alone would hold them to 32 a round trip. So each
// result of up to resultSlotBytes earns two passes to ordinaryLane, and the window doubles for as long as results
// are small. Passes lapse within about a second, so a burst of large results finds few unless the relay is busy.
const (
	passesAResult = 2
	maxPasses     = 1024
)

// slotsAVoter is each lane's window, on each link.
var slotsAVoter = [laneCount]int64{ordinaryLane: 752, renewalLane: 4096, passwordLane: 16, largeReadLane: 64, resultLane: 32}

// laneOf parses the command, so it runs on the caller's goroutine.
func laneOf(c *api.Command) laneKind {
	switch {
	case service.IsRenewal(c):
		return renewalLane
	case c.Op == api.Op_OP_AUTHENTICATE, c.Op == api.Op_OP_AUTH_USER_ADD, c.Op == api.Op_OP_AUTH_USER_CHANGE_PASSWORD:
		return passwordLane
	case store.ReadsMany(c.Op, c.Body):
		return largeReadLane
	case etcdapi.WriteReturnsKeys(c.Op, c.Body):
		return resultLane
	}
	return ordinaryLane
}

// A window is one link's, for one lane. Every copy of a call counts until the voter has answered it, even if another has.
func (l *link) window(kind laneKind) *share.Ledger {
	if l.windows[kind] == nil {
		l.windows[kind] = share.NewLedger(slotsAVoter[kind])
	}
	return l.windows[kind]
}

// A booking is what one copy has of a window.
type booking struct {
	holder share.Holder
	lane   laneKind
	slots  int64
	onSide bool // the copy went by the side link
}

// slots is at most a quarter of a window whose calls may take long, so that one call cannot shut it.
func (c *call) slots() int64 {
	bytes := int64(len(c.Command.Body))
	if c.lane == resultLane {
		return 1 + bytes/resultSlotBytes
	}
	return min(1+bytes/slotBytes, slotsAVoter[c.lane]/4)
}

func (l *link) book(c *call, onSide bool) {
	if l.bookings == nil {
		l.bookings = map[uint64]booking{}
	}
	b := booking{c.Holder(), c.lane, c.slots(), onSide}
	l.bookings[c.id] = b
	l.window(b.lane).Force(b.holder, b.slots)
}

func (l *link) unbook(id uint64) {
	if b, ok := l.bookings[id]; ok {
		delete(l.bookings, id)
		l.window(b.lane).Release(b.holder, b.slots)
	}
}

// dispatch sends the waiting calls for which the windows have room. With no voter to take them, it refuses them all,
// but for those that a sidecar holds.
func (r *Relay) dispatch() {
	if r.cfg.Sidecar && r.hasNoUpstream() && r.ctx.Err() == nil {
		r.policy.Await()
		return
	}
	r.spendPasses()
	for kind := range laneCount {
		admits := func(h share.Holder) bool {
			return r.hasNoUpstream() ||
				slices.ContainsFunc(r.voters, func(v *voter) bool { return r.suitable(v.link) && v.link.window(kind).Admits(h, 1) })
		}
		for range r.waiting[kind].Len() {
			c, ok := r.waiting[kind].PopAdmitted(admits)
			if !ok {
				break
			}
			r.takeTurn(c)
		}
	}
}

func (d *frontend) earnPasses(c *call, a service.Answer) {
	if c.returnsKeys && a.Err == nil && len(a.Body) <= resultSlotBytes {
		d.passes = min(d.passes+passesAResult, maxPasses)
	}
}

func (d *frontend) spendPasses() {
	for d.passes > 0 && d.waiting[resultLane].Len() > 0 {
		if c := d.waiting[resultLane].Pop(); c.Call != nil {
			d.passes, c.lane = d.passes-1, ordinaryLane
			d.waiting[ordinaryLane].Push(c.Holder(), c)
		}
	}
}

func (r *Relay) tendLanes() {
	r.passes = r.passes * 7 / 8
	r.dropUnwantedLogins()
	r.expireWaiting()
	r.pingVoters()
}

func (r *Relay) takeTurn(c *call) {
	switch {
	case c.Call == nil: // An earlier copy has been answered.
	case c.requeued:
		c.requeued = false
		r.forward(c)
	case c.set != nil:
		r.beginSet(c)
	case c.Command.Session == 0 && c.isWrite:
		r.lend(c)
		r.begin(c)
	default:
		r.begin(c)
	}
}

// expireWaiting refuses the calls whose clients have given up before their turn came.
func (r *Relay) expireWaiting() {
	var hasNoUpstream []*call
	for kind := range r.waiting {
		r.waiting[kind].DeleteFunc(func(c *call) bool {
			switch {
			case c.Call == nil:
			case r.hasNoUpstream() && r.cfg.Sidecar && !r.mayAwaitLink(c):
				hasNoUpstream = append(hasNoUpstream, c)
			case c.Timeout == 0 || r.now.Sub(c.takenAt) < c.Timeout:
				return false
			case c.requeued:
				r.forward(c) // which sends nothing so late
			default:
				r.answer(c, service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused})
			}
			return true
		})
	}
	for _, c := range hasNoUpstream {
		r.takeTurn(c) // That refuses it. But a set whose last renewal has time left is queued again, which DeleteFunc would not allow.
	}
}
