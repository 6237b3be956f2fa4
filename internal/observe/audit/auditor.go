package audit

import (
	"context"
	"errors"
	"maps"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
	"github.com/quarrystone/steadyhand/internal/relay/feeds"
)

// A Replica is what an Auditor needs of one. Its methods must not block.
type Replica interface {
	RecentAuth() *auth.State
	Status() (*service.Status, <-chan struct{})
	// Resolve turns a credential from service.Caller into one that the users can judge.
	Resolve(credential []byte) []byte
}

// An Auditor turns what clients do into lines. Its methods are safe for concurrent use, and do not block.
// A nil Auditor does nothing.
type Auditor struct {
	log     *Log
	replica Replica
	limits  request.Limits
	tracked sync.Pool // of *trackedCall, so that a call which gets no line allocates nothing
}

// Auditor returns one that writes to l, or nil if l is.
func (l *Log) Auditor(r Replica, limits request.Limits) *Auditor {
	if l == nil {
		return nil
	}
	a := &Auditor{log: l, replica: r, limits: limits}
	a.tracked.New = func() any {
		t := &trackedCall{auditor: a}
		t.done = t.finish
		return t
	}
	return a
}

// AddFigures adds the count of lost lines, and the fullest class's queue.
func (a *Auditor) AddFigures(f *service.Figures) {
	if a != nil {
		lost, waiting := a.log.figures()
		f.LostAuditLines, f.Queues = lost, append(f.Queues, service.Bytes("audit_lines", waiting, queueBytes))
	}
}

// A caller is who a credential stood for at one time.
type caller struct {
	name        string
	known, root bool // With authentication off everyone is both.
}

func (a *Auditor) identify(resolved []byte) caller {
	user, err := a.replica.RecentAuth().Identify(resolved)
	if err != nil {
		certified, _ := api.Vouched(resolved)
		if claim, ok := service.ParseClaim(resolved); ok {
			certified = claim.Name
		}
		return caller{name: escape(certified)}
	}
	return caller{name: escape(user.Name()), known: true, root: user.Unlimited()}
}

// A trackedCall stands between a call and its Done.
type trackedCall struct {
	auditor *Auditor
	done    func(service.Answer) // finish, bound once
	pending
}

type pending struct {
	call *service.Call
	next func(service.Answer)

	// The rest is unset for a call that is logged only if it is denied.
	line    *Line
	class   class
	changes *branches
	caller  caller // at the start, since the call may void its own token
}

// Track has a client's call logged when it is answered, if it deserves a line. It must come before the backend has the call.
func (a *Auditor) Track(call *service.Call) {
	if a != nil && call.From.IsClient() {
		a.track(call)
	}
}

func (a *Auditor) track(call *service.Call) {
	t, c := a.tracked.Get().(*trackedCall), call.Command
	t.call, t.next, call.Done = call, call.Done, t.done
	switch c.Op {
	case api.Op_OP_PUT, api.Op_OP_DELETE_RANGE, api.Op_OP_TXN:
		if t.changes = a.log.prefixes.changesOf(c, a.limits); t.changes != nil {
			t.line, t.class = &Line{Action: actionOf(c.Op)}, writes
		}
	case api.Op_OP_LEASE_REVOKE: // Only the store knows the lease's keys, so any revoke may concern the prefixes.
		if len(a.log.prefixes) > 0 {
			t.line, t.class = describe(c), writes
		}
	default:
		if isAdministrative(c) {
			t.line, t.class = describe(c), administration
		}
	}
	if t.line != nil {
		t.caller = a.identify(a.replica.Resolve(c.Credential))
	}
}

// finish usually runs on the replica's loop.
func (t *trackedCall) finish(answer service.Answer) {
	a, p := t.auditor, t.pending
	t.pending = pending{}
	a.tracked.Put(t)
	p.call.Done = p.next // in case its server submits it again
	if p.line != nil || answer.Err != nil {
		a.answered(&p, answer)
	}
	p.next(answer)
}

func (a *Auditor) answered(p *pending, answer service.Answer) {
	c, line, outcome := p.call.Command, p.line, outcomeOf(answer)
	if outcome != Denied && (line == nil || answer.Outcome == service.Refused) || isProbe(c, answer.Err) {
		return
	}
	if line == nil {
		line = describe(c)
	}
	if c.Op == api.Op_OP_AUTHENTICATE {
		p.caller.name = a.existingUser(firstName(c.Body))
	} else if !p.caller.known { // The users may have caught up with its token meanwhile.
		p.caller = a.identify(c.Credential)
	}
	if outcome == OK {
		line.Revision = feeds.RevisionOf(answer.Body)
	}
	if p.changes != nil {
		if line.Changes = p.changes.resolve(c.Op, answer.Body, outcome == OK); len(line.Changes) == 0 {
			return
		}
	}
	a.add(p.class, line, p.caller, p.call.From, outcome, answer.Err)
}

// existingUser hides any other name, which may be a password that was typed in the wrong place.
func (a *Auditor) existingUser(name string) string {
	return escape(a.replica.RecentAuth().User(name).Name())
}

func isDenial(err error) bool {
	return service.IsDenial(err) && !errors.Is(err, rpctypes.ErrGRPCAuthNotEnabled) ||
		errors.Is(err, api.ErrDoubtedToken) || status.Code(err) == codes.PermissionDenied
}

// isProbe reports whether a denial is that of the read by which a relay checks its health, or a token that proves good.
// No client asked for that read, of the key "\x00".
func isProbe(c *api.Command, err error) bool {
	if c.Op != api.Op_OP_RANGE || !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) && !errors.Is(err, rpctypes.ErrGRPCUserEmpty) {
		return false
	}
	key, ranged := request.Subject(c.Op, c.Body)
	return string(key) == "\x00" && !ranged
}

func outcomeOf(a service.Answer) Outcome {
	switch {
	case a.Err == nil:
		return OK
	case a.Outcome == service.Unknown, errors.Is(a.Err, api.ErrResultDropped), api.Unsettled(a.Err) && !a.NotRun:
		return Unknown
	case isDenial(a.Err):
		return Denied
	}
	return Failed
}

func (a *Auditor) add(c class, line *Line, by caller, from service.Sender, outcome Outcome, err error) {
	line.User, line.Outcome = by.name, outcome
	if from.IsClient() {
		client, relay := from.Addresses()
		if line.Client = "local"; client.IsValid() {
			line.Client = client.String()
		}
		if relay.IsValid() {
			line.Relay = relay.String()
		}
	}
	if err != nil {
		line.Error = escape(status.Convert(err).Message())
	}
	maps.DeleteFunc(line.Details, func(_, text string) bool { return text == "" })
	// Anyone can send a command that fails before its caller is checked, so such lines must not take the room of root's.
	entitled := by.root || by.known && (c == writes || outcome == Unknown)
	if outcome == Denied || outcome != OK && !entitled {
		c = denials
	}
	a.log.add(c, line)
}

// Begin is for an administrative action that is no command. The context says who asked, if service.WithAction made it.
// The result must be called when the action has ended, with a pointer to its error.
func (a *Auditor) Begin(ctx context.Context, action string, credential []byte, details Details) (end func(*error)) {
	if a == nil {
		return func(*error) {}
	}
	from, _ := service.ActionOf(ctx)
	by := caller{known: true, root: true}
	if from.IsClient() {
		by = a.identify(a.replica.Resolve(credential))
	}
	return func(failure *error) {
		line, err := &Line{Action: action, Details: details}, *failure
		outcome := outcomeOf(service.Answer{Err: err})
		switch {
		case err == nil:
			known, _ := a.replica.Status()
			line.Revision = known.Revision
		case errors.Is(err, api.ErrNotServing):
		case ctx.Err() != nil, status.Code(err) == codes.Unavailable: // The wait has ended, and perhaps not the action.
			outcome = Unknown
		}
		a.add(administration, line, by, from, outcome, err)
	}
}

// WatchDenials returns what to call when a stream is denied a watch. It is nil if a is.
func (a *Auditor) WatchDenials(sink service.WatchSink) func(resolved []byte, r *pb.WatchRequest, err error) {
	if a == nil {
		return nil
	}
	return func(resolved []byte, r *pb.WatchRequest, err error) {
		line := &Line{Action: "Watch"}
		if create := r.GetCreateRequest(); string(create.GetKey()) != service.ExpiredWatchKey {
			line.Details = Details{"key": escape(create.GetKey()), "range_end": escape(create.GetRangeEnd())}
		}
		a.add(denials, line, a.identify(resolved), service.SenderOf(sink).For(api.WatchClientOf(r)), Denied, err)
	}
}

// PageLogin is told how a login to the console or the metrics ended.
func (a *Auditor) PageLogin(from service.Sender, name string, err error) {
	if a != nil && isDenial(err) {
		a.add(denials, &Line{Action: "PageLogin"}, caller{name: a.existingUser(name)}, from, Denied, err)
	}
}
