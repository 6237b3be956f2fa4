package relay

import (
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/etcdapi"
	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/share"
	"github.com/quarrystone/steadyhand/internal/store"
)

// A voter stops reading a connection that has about a thousand calls unanswered, and a link is every
// client's. So the relay sends only a window of calls, and the rest wait here, where their senders take
// turns. Calls that can take long have windows of their own, and so cannot keep quick ones waiting.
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

// slotsAVoter is each lane's window, for each voter that is suitable.
var slotsAVoter = [laneCount]int{ordinaryLane: 768, renewalLane: 224, passwordLane: 8, largeReadLane: 64, resultLane: 32}

type lane struct {
	waiting share.Turns[*call]
	slots   int // of the calls that have been sent, and not answered
}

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

// dispatch sends the waiting calls for which the windows have room. With no voter to take them, it refuses them all.
func (r *Relay) dispatch() {
	voters := 0
	for _, v := range r.voters {
		if r.suitable(v.link) {
			voters++
		}
	}
	for kind := range r.lanes {
		l := &r.lanes[kind]
		for l.waiting.Len() > 0 && (voters == 0 || l.slots < voters*slotsAVoter[kind]) {
			c := l.waiting.Pop()
			if c.slots = 1 + len(c.Command.Body)/slotBytes; c.lane == resultLane {
				c.slots = 1 + len(c.Command.Body)/resultSlotBytes
			}
			l.slots += c.slots
			if c.Command.Session == 0 && c.isWrite {
				r.lend(c)
			}
			r.begin(c)
		}
	}
}

// expireWaiting refuses the calls whose clients have given up before their turn came.
func (r *Relay) expireWaiting() {
	for kind := range r.lanes {
		r.lanes[kind].waiting.DeleteFunc(func(c *call) bool {
			late := c.Timeout > 0 && r.now.Sub(c.takenAt) >= c.Timeout
			if late {
				r.answer(c, service.Answer{Err: rpctypes.ErrGRPCRequestTooManyRequests, Outcome: service.Refused})
			}
			return late
		})
	}
}
