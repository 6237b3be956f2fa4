package relay

import (
	"errors"
	"hash/maphash"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/service"
	"github.com/quarrystone/steadyhand/internal/share"
	"github.com/quarrystone/steadyhand/internal/store"
)

// doorBytes limits the unanswered calls. Of that, renewalBytes are for renewals only.
const (
	doorBytes    = 64 << 20
	renewalBytes = doorBytes * 3 / 8
)

// A door holds the unanswered calls. A voter answers each that has been sent within its timeout, or
// else its link fails.
type door struct {
	calls map[uint64]*call // by the ID of the request that is out
	lanes [laneCount]lane

	request api.Request // scratch space

	// Writes from etcd's own clients have no identity. The relay lends them one, so that it can
	// send them again.
	seed         maphash.Seed
	lent         []*call // from the lowest unanswered on
	lentSequence uint64
}

func newDoor() door { return door{calls: map[uint64]*call{}, seed: maphash.MakeSeed()} }

type call struct {
	*service.Call // nil once answered
	link          *link
	takenAt       time.Time
	lane          laneKind
	isWrite       bool // known only of a command without an identity
	slots         int  // of its lane's window, once it has been sent
	mayRun        bool // an earlier copy got no answer
}

func callBytes(c *service.Call) int64 { return int64(len(c.Command.Body) + overheadBytes) }

func (r *Relay) roomFor(c *service.Call) *share.Limit {
	if service.IsRenewal(c.Command) {
		return r.renewalRoom
	}
	return r.room
}

// Submit implements service.Backend. All parsing is done here, so that it does not hold up the loop.
func (r *Relay) Submit(request *service.Call) {
	command := request.Command
	if len(command.Body) > service.MaxRequestBytes {
		// A frame over the voter's limit would cost every client on the link.
		request.Done(service.Answer{Err: rpctypes.ErrGRPCRequestTooLarge})
		return
	}
	command.Credential = r.credential(command.Credential)
	c := &call{Call: request, lane: laneOf(command)}
	if command.Session == 0 && command.Op != api.Op_OP_RANGE {
		kind, err := store.Check(command.Op, command.Body)
		c.isWrite = err == nil && kind == store.Write
	}
	room := r.roomFor(request)
	if !room.Take(request.Holder(), callBytes(request)) {
		request.Done(tooBusy)
		return
	}
	if !r.inbox.Force(event{call: c}) {
		room.Release(request.Holder(), callBytes(request))
		request.Done(tooBusy)
	}
}

func (r *Relay) lend(c *call) {
	command, informed := c.Command, r.bestInformed()
	if informed == nil {
		return
	}
	for len(r.lent) > 0 && r.lent[0].Call == nil {
		r.lent[0], r.lent = nil, r.lent[1:]
	}
	r.lent, r.lentSequence = append(r.lent, c), r.lentSequence+1
	command.Session, command.Sequence, command.Born = r.sessionFor(command.Credential), r.lentSequence, informed.applied
	command.LowestUnanswered = r.lent[0].Command.Sequence
}

// sessionFor returns the session lent to a user's writes, since the voters let only one user have each.
// The sessions share one sequence.
func (d *door) sessionFor(credential []byte) uint64 {
	if token, ok := api.ParseToken(credential); ok {
		return maphash.Comparable(d.seed, token.User) | 1
	}
	return maphash.Bytes(d.seed, credential) | 1
}

// forward sends a copy of c, which has none out.
func (r *Relay) forward(c *call) {
	if r.chosen == nil || r.chosen.calls >= slotsAVoter[ordinaryLane] {
		r.chosen = r.pick(func(l *link) int { return l.calls })
	}
	left := c.Timeout - r.now.Sub(c.takenAt)
	switch {
	case r.chosen == nil:
		r.answer(c, service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
		return
	case c.Timeout == 0:
		left = 0
	case left <= 0:
		r.answer(c, service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Refused})
		return
	}
	r.lastID++
	c.link, r.calls[r.lastID] = r.chosen, c
	c.link.calls++
	r.request = api.Request{
		Id: r.lastID, Command: c.Command, Origin: uint32(c.Client), Repeat: c.Repeat || c.mayRun,
		TimeoutMs: uint32((min(left, time.Hour) + time.Millisecond - 1) / time.Millisecond),
	}
	out := c.link
	if c.lane == largeReadLane {
		out = r.sideOf(c.link)
	}
	if len(c.Command.Credential) > 0 && len(c.Command.Body) > api.SmallFrameBytes/2 {
		out.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Credential: c.Command.Credential})
	}
	out.enqueue(api.Kind_KIND_REQUEST, &r.request)
}

func (r *Relay) withdraw(id uint64, c *call) {
	delete(r.calls, id)
	c.link.calls--
}

func (r *Relay) answered(l *link, a *api.Answer) {
	l.applied = max(l.applied, a.Index)
	c := r.calls[a.Id]
	if c == nil || c.link != l {
		return
	}
	r.withdraw(a.Id, c)
	answer := service.Answer{Body: a.Body, Err: a.Failure.Err(), Index: a.Index, RetryAfter: time.Duration(a.RetryAfterMs) * time.Millisecond}
	switch a.Outcome {
	case api.Outcome_OUTCOME_FINAL:
	case api.Outcome_OUTCOME_REFUSED:
		answer.Outcome = service.Refused
	default:
		answer.Outcome = service.Unknown
	}
	if answer.Outcome != service.Final && errors.Is(answer.Err, api.ErrNotServing) && l.notice != nil {
		// The voter is stopping, and its notice has yet to say so.
		l.notice.Serving, c.mayRun = false, c.mayRun || answer.Outcome == service.Unknown
		r.reroute()
		r.forward(c)
		return
	}
	r.learn(c.Call, answer)
	r.answer(c, answer)
}

func (r *Relay) answer(c *call, a service.Answer) {
	if c.mayRun && (a.Outcome == service.Refused || errors.Is(a.Err, rpctypes.ErrGRPCInvalidAuthToken) || errors.Is(a.Err, rpctypes.ErrGRPCUserEmpty)) {
		// etcd's clients take the error of a refusal to mean that nothing happened.
		a.Outcome, a.Err = service.Unknown, rpctypes.ErrGRPCTimeoutDueToConnectionLost
	}
	request := c.Call
	c.Call = nil
	r.lanes[c.lane].slots -= c.slots
	r.roomFor(request).Release(request.Holder(), callBytes(request))
	request.Done(a)
}

// moveCalls sends again what is waiting at a voter worth leaving.
func (r *Relay) moveCalls() {
	var stranded []*call
	for id, c := range r.calls {
		if r.worthLeaving(c.link) {
			r.withdraw(id, c)
			c.mayRun, stranded = true, append(stranded, c)
		}
	}
	for _, c := range stranded {
		r.chosen = nil
		r.forward(c)
	}
}
