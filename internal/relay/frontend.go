package relay

import (
	"cmp"
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/store/lockqueue"
	"github.com/quarrystone/steadyhand/internal/relay/renewals"
	"github.com/quarrystone/steadyhand/routing"
)

// frontendBytes limits the unanswered calls. Of that, renewalBytes are for renewals only.
const (
	frontendBytes = 64 << 20
	renewalBytes  = frontendBytes * 3 / 8
)

// A call that has run, or may have, is sent again after againRest for as long as its client waits. Without
// a timeout, that is taken to be againFor.
const (
	againRest = 20 * time.Millisecond
	againFor  = 30 * time.Second
)

// A frontend holds the unanswered calls. A voter answers each that has been sent within its timeout, or
// else its link fails.
type frontend struct {
	calls   map[uint64]*call // that have been sent, by ID
	lookAt  time.Duration    // when the first of them may need another copy, on the policy's clock
	waiting [laneCount]share.Turns[*call]
	passes  int // see passesAResult

	request api.Request                   // scratch space
	sender  [service.MaxAddressBytes]byte // likewise

	// Writes from etcd's own clients have no identity. The relay lends them one, so that it can
	// send them again.
	seed maphash.Seed
	lent routing.Sequence

	renewer      uint64 // the session of its sets of renewals
	hasRenewed   bool
	loneRenewers map[uint64]uint64 // see loneRenewerFor
	pingAt       time.Duration     // see pingVoters
	behind       lease.Relays      // the relays that send to this one
}

func newFrontend() frontend {
	return frontend{calls: map[uint64]*call{}, seed: maphash.MakeSeed(), renewer: rand.Uint64() | 1, loneRenewers: map[uint64]uint64{}}
}

type call struct {
	*service.Call          // nil once answered
	id              uint64 // of all its copies; zero until it has its turn
	route           routing.Call[*voter]
	lookAt          time.Duration // when to route it again
	takenAt         time.Time
	firstSentAt     time.Time
	firstAsked      uint64        // the member that it was then sent to
	gatheredOver    time.Duration // how long before takenAt the oldest renewal of its set came
	set             *renewals.Set // unless nil, it carries other calls' renewals, and has no room of its own
	lane            laneKind
	isWrite, isRead bool   // known only of a command without an identity
	returnsKeys     bool   // it began in resultLane
	requeued        bool   // it has begun, and waits its turn for another copy
	inquired        bool   // see furtherCopy
	bypassed        bool   // the bypass has a copy
	lentNumber      uint64 // zero unless the relay has given it its identity
	loginKey        uint64 // see homeOf
	upload          routing.Upload
	uploadOn        *link
	offers          offers

	resultBytes int // the room that was last set aside for its result
	wantedBytes int // if that is more, it must be set aside before another copy is sent

	restUntil time.Duration // no further copy before this
	routing.RetryState
	doubtful *service.Answer // that brought Inconclusive
}

func callBytes(c *service.Call) int64 { return int64(len(c.Command.Body) + queue.ItemOverhead) }

func (r *Relay) roomFor(c *service.Call) *share.Limit {
	if service.IsRenewal(c.Command) {
		return r.renewalRoom
	}
	return r.room
}

// Submit implements service.Backend. All parsing is done here, so that it does not hold up the loop.
func (r *Relay) Submit(request *service.Call) {
	command := request.Command
	if len(command.Body) > cmp.Or(r.cfg.RequestBytes, service.DefaultRequestBytes) && !service.IsRenewal(command) {
		request.Done(service.Answer{Err: rpctypes.ErrGRPCRequestTooLarge})
		return
	}
	command.Credential = r.credential(command.Credential)
	c := &call{Call: request, lane: laneOf(command), loginKey: loginKey(command)}
	c.isRead, c.returnsKeys = command.Op == api.Op_OP_RANGE || c.Receipt != nil, c.lane == resultLane
	if c.returnsKeys && c.Room != nil {
		c.wantedBytes = store.FirstRoom(len(command.Body))
	}
	if command.Session == 0 && !c.isRead {
		c.isWrite, c.isRead = classify(command)
	}
	hasBadToken := service.IsBadToken(command.Credential) && r.published.Load().AuthEnabled
	if !c.mayJoinSet() || hasBadToken {
		r.submitAlone(c)
	} else if !r.renewals.Add(request) {
		r.refuse(request)
	}
}

func (r *Relay) submitAlone(c *call) {
	if !r.roomFor(c.Call).Take(c.Holder(), callBytes(c.Call)) {
		r.refuse(c.Call)
		return
	}
	if r.needsTokenCheck(c) {
		r.checkToken(c)
	} else {
		r.enter(c)
	}
}

// enter hands the loop a call that has its room.
func (r *Relay) enter(c *call) {
	if !r.inbox.Force(event{call: c}) {
		r.turnAway(c, tooBusy)
	}
}

func (r *Relay) turnAway(c *call, a service.Answer) {
	r.roomFor(c.Call).Release(c.Holder(), callBytes(c.Call))
	c.Done(a)
}

// checkToken sends a read ahead of a write whose token may have expired. The write's own refusal could not be passed on while
// a slow voter had a copy, which would run if authentication were off by then. And it may be off already.
// The read prolongs a token that has not expired, so this is needed only once in its life.
func (r *Relay) checkToken(c *call) {
	body, _ := proto.Marshal(&pb.RangeRequest{Key: []byte{0}, CountOnly: true})
	began := time.Now()
	r.Submit(&service.Call{
		Command: &api.Command{Op: api.Op_OP_RANGE, Body: body, Credential: c.Command.Credential},
		Tenant:  c.Tenant, Client: c.Client, From: c.From, Timeout: c.Timeout, Repeat: c.Repeat,
		Done: func(a service.Answer) {
			accepted := a.Err == nil || errors.Is(a.Err, rpctypes.ErrGRPCPermissionDenied)
			mayHaveReceipt := c.Scope != api.Scope{} && !service.IsBadToken(c.Command.Credential)
			if !accepted && !mayHaveReceipt {
				r.turnAway(c, a)
				return
			}
			if accepted {
				r.proven.addUntil(c.Command.Credential, began.Add(r.published.Load().TokenLife))
			}
			if c.Timeout > 0 {
				c.Timeout = max(c.Timeout-time.Since(began), time.Millisecond)
			}
			r.enter(c)
		},
	})
}

func (r *Relay) lend(c *call) {
	command, informed := c.Command, r.bestInformed()
	if informed == nil {
		return
	}
	c.lentNumber = r.lent.Begin()
	command.Session, command.Sequence, command.Born = r.sessionFor(command.Credential), c.lentNumber, informed.applied
	command.LowestUnanswered = r.lent.Lowest()
	if c.lane == renewalLane {
		command.Session = r.loneRenewerFor(command.Session)
	}
}

// sessionFor returns the session lent to a user's writes, since the voters let only one user have each.
// The sessions share one sequence.
func (d *frontend) sessionFor(credential []byte) uint64 {
	if token, ok := api.ParseToken(credential); ok {
		return lockqueue.SessionOf(d.renewer, maphash.Comparable(d.seed, api.Token{User: token.User, Name: token.Name}))
	}
	return lockqueue.SessionOf(d.renewer, maphash.Bytes(d.seed, credential))
}

// begin sends a call whose turn has come.
func (r *Relay) begin(c *call) {
	r.lastID++
	c.id, r.calls[r.lastID] = r.lastID, c
	r.policy.Begin(&c.route, c.id, c.kind(), len(c.Command.Body))
	if c.returnsKeys {
		r.policy.Retain(&c.route)
	}
	if c.lane == largeReadLane && c.isRead && r.cfg.Greet == nil {
		c.route.Repeatable()
	}
	r.forward(c)
}

// kind allows hedges only for what is cheap, and safe to send twice.
func (c *call) kind() routing.Kind {
	switch {
	case c.lane == passwordLane || c.lane == largeReadLane:
		return routing.Costly
	case c.isRead:
		return routing.Read
	case c.Command.Session != 0:
		return routing.Write
	}
	return routing.Costly
}

// routeCalls forwards the calls that were to be looked at by some time.
func (r *Relay) routeCalls(by time.Duration) {
	r.lookAt = routing.Never
	for _, c := range r.calls {
		if c.lookAt <= by {
			r.forward(c)
		} else {
			r.lookAt = min(r.lookAt, c.lookAt)
		}
	}
	r.lookAt = max(r.lookAt, r.clock()+routing.CheckSpacing)
}

// forward sends a copy of c if one is due. It refuses a call that has no copy out and can get none,
// unless its outcome must be learned.
func (r *Relay) forward(c *call) {
	if c.route.Prune() {
		c.MayRun = true
	}
	if r.awaitsOffer(c) {
		return
	}
	switch c.Next(c.route.Copies(), c.isWrite) {
	case routing.GoOn:
	case routing.ReissueInNewSession:
		r.seed, c.Command.Session = maphash.MakeSeed(), rand.Uint64()|1
		fallthrough
	case routing.Reissue:
		c.Command.Born = max(c.Command.Born, c.doubtful.Index)
	case routing.AwaitCopies:
		c.lookAt = routing.Never
		return
	case routing.End:
		r.answer(c, *c.doubtful)
		return
	}
	restUntil := c.restUntil
	if !r.policy.NeedsCopy(&c.route) {
		restUntil = max(restUntil, r.inTransit(c))
	}
	if r.clock() < restUntil && r.policy.Primary() != nil {
		c.lookAt, r.lookAt = restUntil, min(r.lookAt, restUntil)
		return
	}
	if c.wantsRoom() && !r.reserveResult(c) {
		return
	}
	var to *route
	var left time.Duration
	if c.Timeout > 0 {
		left = c.Timeout - r.now.Sub(c.takenAt)
	}
	inTime := c.Timeout == 0 || left > 0
	c.lookAt = routing.Never
	if inTime {
		home := r.homeOf(c)
		to, c.lookAt = r.policy.Route(&c.route, r.clock(), func(e *route) bool {
			if home != nil {
				return e.Value.link == home
			}
			return e.Value.link.window(c.lane).Admits(c.Holder(), 1)
		})
	}
	lacksRoom := inTime && to == nil && r.policy.NeedsCopy(&c.route) && (!r.hasNoUpstream() || r.mayAwaitLink(c))
	if lacksRoom && !c.requeued {
		c.requeued = true
		r.waiting[c.lane].Push(c.Holder(), c)
	}
	r.lookAt = min(r.lookAt, c.lookAt)
	switch {
	case to != nil:
		r.send(c, to.Value.link, left)
	case lacksRoom, c.route.Copies() > 0:
	case c.Lasting && c.MayRun && left > 0:
		c.lookAt = r.clock() + againRest
		r.lookAt = min(r.lookAt, c.lookAt)
	case inTime:
		r.answer(c, service.Answer{Err: api.ErrNotServing, Outcome: service.Refused})
	default:
		r.answer(c, service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Refused})
	}
}

// reserveResult reports whether a write may be sent. The voter lets its result be no larger than the room that it has here.
// That is little at first, since most results are small. A write that finds none waits, but not until it could only run too late,
// nor once its client has left, who may be waiting for room elsewhere.
func (r *Relay) reserveResult(c *call) bool {
	timeout := cmp.Or(c.Timeout, againFor)
	late, first := r.now.Sub(c.takenAt) >= timeout-timeout/service.LatePart || c.Room.Abandoned(), c.resultBytes == 0
	if !late && c.Room.Reserve(c.wantedBytes) {
		c.resultBytes = c.wantedBytes
		return true
	}
	switch {
	case c.route.Copies() > 0:
		c.Room.Reserve(c.resultBytes) // which that copy may need
	case late && first:
		r.answer(c, tooBusy)
		return false
	case late:
		r.answer(c, service.Answer{Err: rpctypes.ErrGRPCTimeout, Outcome: service.Unknown})
		return false
	}
	c.lookAt = r.clock() + againRest
	r.lookAt = min(r.lookAt, c.lookAt)
	return false
}

func (c *call) wantsRoom() bool { return c.wantedBytes > c.resultBytes }

func (r *Relay) send(c *call, out *link, left time.Duration) {
	c.route.Describe(&r.request, c.Command, &c.RetryState)
	further := r.request.Repeat
	r.request.Origin, r.request.Repeat = uint32(c.Client), further || c.Repeat
	r.request.Step, r.request.WantThrottled = c.Step, true
	r.request.RelayedFor = c.From.AppendClient(r.sender[:0])
	c.describeForTracing(&r.request, r.now)
	if c.firstAsked == 0 {
		c.firstAsked, c.firstSentAt = out.notice.GetMemberId(), r.now
	}
	r.request.TimeoutMs = uint32((min(left, time.Hour) + time.Millisecond - 1) / time.Millisecond)
	if further {
		r.request.Command = r.furtherCopy(c)
	}
	if c.lane == renewalLane {
		r.request.RelayWaitMs = uint32((r.now.Sub(c.takenAt) + c.gatheredOver).Milliseconds())
	}
	r.request.ResultBytes = uint32(c.resultBytes)
	if c.kind() != routing.Costly && (c.isRead || c.returnsKeys) {
		r.request.OfferBytes = out.meter.promptBytes()
	}
	main := out
	if r.request.Receipt = c.Receipt; c.Receipt == nil {
		r.showReceipt(&r.request, c.Scope)
	}
	if c.lane == largeReadLane {
		out = r.sideOf(main)
	}
	main.book(c, out != main)
	if len(c.Command.Credential) > 0 && len(c.Command.Body) > api.SmallFrameBytes/2 {
		out.enqueue(api.Kind_KIND_WATCH_CONTROL, &api.WatchControl{Credential: c.Command.Credential})
	}
	if out.enqueue(api.Kind_KIND_REQUEST, &r.request); len(r.request.Command.Body) > routing.LargeBytes {
		c.upload, c.uploadOn = routing.NewUpload(out.queued), out
	}
}

func (r *Relay) answered(l *link, a *api.Answer) {
	if a.Id == routing.ProbeID {
		r.policy.Echoed(l.voter.route, r.clock())
		return
	}
	if a.Outcome == api.Outcome_OUTCOME_OFFERED {
		r.offered(l, a.Id)
		return
	}
	if a.Outcome == api.Outcome_OUTCOME_THROTTLED {
		if c := r.calls[a.Id]; c != nil {
			wait := time.Duration(a.RetryAfterMs) * time.Millisecond
			c.restUntil = r.clock() + wait + againRest // A hedge would only count against the user again.
			c.NoteThrottled(wait)
		}
		return
	}
	l.unbook(a.Id)
	l.applied = max(l.applied, a.Index)
	answer, c := answerOf(a), r.calls[a.Id]
	outcome := routing.OutcomeOf(a)
	if c == nil || !c.route.Awaits(l.voter.route) {
		r.policy.Answered(l.voter.route, a.Id, nil, outcome, r.clock())
		return
	}
	if c.mayChangeState() {
		outcome = c.Judge(a, c.route.Copies()-1)
	}
	r.policy.Answered(l.voter.route, a.Id, &c.route, outcome, r.clock())
	answer.Timing = r.timingOf(c, l, a.Stages)
	l.meter.timed(r.now.Sub(c.takenAt))
	if c.offers.taken == l {
		c.offers.taken = nil
	}
	switch {
	case outcome == routing.Declined:
		if r.policy.NeedsCopy(&c.route) {
			r.forward(c)
		}
	case outcome.Ends():
		c.MayRun = c.MayRun || c.route.Copies() > 0 && !c.isRead
		r.learn(c.Call, answer)
		r.earnPasses(c, answer)
		if c.resultBytes > 0 && c.resultBytes < store.DefaultMaxCost && len(answer.Body) > c.resultBytes+store.OrdinaryAllowance {
			c.Room.Reserve(len(answer.Body)) // It is an earlier copy's result, which that room was not for.
		}
		r.answer(c, answer)
	case answer.Outcome == service.Final:
		r.learn(c.Call, answer)
		if c.Doubt(answer.Err, answer.NotRun) {
			c.doubtful = new(answer)
		}
		r.policy.Retain(&c.route)
		r.forward(c)
	default:
		r.turnedDown(c, l, answer)
	}
}

func answerOf(a *api.Answer) service.Answer {
	answer := service.Answer{
		Body: a.Body, Err: a.Failure.Err(), Index: a.Index, Congested: a.Congested, NotRun: a.NotRun, Conclusive: a.Conclusive, Full: a.Full,
		RetryAfter: time.Duration(a.RetryAfterMs) * time.Millisecond, Unconfirmed: a.Unconfirmed, ResultBytes: int(a.ResultBytes),
	}
	switch a.Outcome {
	case api.Outcome_OUTCOME_FINAL:
	case api.Outcome_OUTCOME_REFUSED:
		answer.Outcome = service.Refused
	default:
		answer.Outcome = service.Unknown
	}
	return answer
}

// turnedDown handles an answer that is not final. The client of a write that may have run could retry
// it only under a new identity, so the relay does that for it.
func (r *Relay) turnedDown(c *call, l *link, a service.Answer) {
	c.TurnedDown(a.Outcome == service.Refused || c.isRead)
	wantsRoom := errors.Is(a.Err, api.ErrWantsRoom)
	if wantsRoom && c.resultBytes > 0 {
		c.wantedBytes = max(c.wantedBytes, min(a.ResultBytes, store.DefaultMaxCost))
	}
	if wantsRoom {
		a.Err, a.ResultBytes = rpctypes.ErrGRPCTimeout, 0
	}
	// A relay upstream says this if it stops with the call in doubt. Only a call with an identity is safe to repeat.
	lostUpstream := errors.Is(a.Err, rpctypes.ErrGRPCTimeoutDueToConnectionLost) && c.Command.Session != 0
	again := wantsRoom || lostUpstream || errors.Is(a.Err, api.ErrNoRoom) || (c.saysNotApplied(a) || c.Lasting) && c.MayRun && !c.isRead
	timeout := cmp.Or(c.Timeout, againFor)
	switch {
	case errors.Is(a.Err, api.ErrNotServing) && l.notice != nil:
		l.notice.Serving = false // The voter is stopping, and its notice has yet to say so.
		r.reportNotice(l)
		r.reroute()
	case c.Inconclusive != nil, wantsRoom && c.wantsRoom():
	case len(c.offers.open) > 0:
	case c.route.Copies() > 0:
		return // The other copy may do better.
	case again && r.now.Sub(c.takenAt) < timeout:
		c.restUntil = r.clock() + max(a.RetryAfter, againRest)
	default:
		r.answer(c, a)
	}
	if c.Call != nil {
		r.forward(c)
	}
}

// saysNotApplied reports whether clients take an answer to mean that nothing happened, though it speaks for only one copy.
// etcd's clients see only its error.
func (c *call) saysNotApplied(a service.Answer) bool {
	if a.Outcome == service.Final {
		return a.Err != nil && c.mayChangeState() && !a.Conclusive && !api.Inconclusive(a.Err)
	}
	return a.Outcome == service.Refused || errors.Is(a.Err, rpctypes.ErrGRPCRequestTooManyRequests)
}

// mayChangeState is true of a write or a renewal, whether the relay or its client has given it its identity.
func (c *call) mayChangeState() bool {
	return (c.isWrite || c.Command.Session != 0) && !c.changesNothing()
}

// changesNothing reports whether it does not matter if a copy ran. Then a refusal can be passed on as it is, and be retried.
func (c *call) changesNothing() bool {
	switch c.Command.Op {
	case api.Op_OP_AUTHENTICATE, api.Op_OP_AUTHORIZE, api.Op_OP_AUTH_STATUS, api.Op_OP_MEMBER_LIST,
		api.Op_OP_LEASE_TIME_TO_LIVE, api.Op_OP_LEASE_LIST:
		return true
	}
	return c.isRead
}

func (r *Relay) answer(c *call, a service.Answer) {
	if c.forestalled(a) {
		a.Body, a.Err = nil, rpctypes.ErrGRPCInvalidAuthToken
	} else if c.MayRun && c.saysNotApplied(a) && !c.changesNothing() {
		a.Outcome, a.Err = service.Unknown, rpctypes.ErrGRPCTimeoutDueToConnectionLost
	}
	if c.Command.Op == api.Op_OP_MEMBER_LIST && r.cfg.Sidecar && a.Err == nil {
		a.Body = r.withOwnURLs(a.Body)
	}
	a.NotRun = a.NotRun && !c.MayRun
	if a.Timing == nil && (c.set != nil || c.Tracing.WantsTiming(r.now.Sub(c.takenAt), len(a.Body))) {
		a.Timing = r.unexplained(c)
	}
	r.tally.count(a, r.now.Sub(c.takenAt))
	request := c.Call
	c.Call = nil
	delete(r.calls, c.id)
	r.policy.End(&c.route)
	r.lent.Settle(c.lentNumber)
	c.forgoOffers()
	if c.set == nil {
		r.roomFor(request).Release(request.Holder(), callBytes(request))
	}
	request.Done(a)
}
