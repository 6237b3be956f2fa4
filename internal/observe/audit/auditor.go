package audit

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"strings"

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
}

// Auditor returns one that writes to l, or nil if l is.
func (l *Log) Auditor(r Replica, limits request.Limits) *Auditor {
	if l == nil {
		return nil
	}
	return &Auditor{log: l, replica: r, limits: limits}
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

	users *auth.State // as they were then
	user  *auth.User
}

func (a *Auditor) identify(resolved []byte) caller {
	users := a.replica.RecentAuth()
	user, err := users.Identify(resolved)
	if err != nil {
		certified, _ := api.Vouched(resolved)
		if claim, ok := service.ParseClaim(resolved); ok {
			certified = claim.Name
		}
		return caller{name: escape(certified), users: users}
	}
	return caller{name: escape(user.Name()), known: true, root: user.Unlimited(), users: users, user: user}
}

func (c caller) mayWrite(key, end []byte) bool { return c.known && c.users.MayWrite(c.user, key, end) }

// A pending is a call that has yet to be answered.
type pending struct {
	call *service.Call

	// The rest is unset for a call that is logged only if it is denied.
	line    *Line
	class   class
	changes *branches // nil for a write whose caller may not make it, which is not worth describing
	caller  caller    // at the start, since the call may void its own token
}

// Track has a client's call logged when it is answered, if it deserves a line. It must come before the backend has the call.
func (a *Auditor) Track(call *service.Call) {
	if a != nil && call.From.IsClient() {
		a.track(call)
	}
}

func (a *Auditor) track(call *service.Call) {
	c, p := call.Command, pending{call: call}
	switch c.Op {
	case api.Op_OP_PUT, api.Op_OP_DELETE_RANGE, api.Op_OP_TXN:
		a.log.prefixes.ifWritten(c, a.limits, func(success, failure []request.Operation) {
			p.line, p.class, p.caller = &Line{Action: actionOf(c.Op)}, writes, a.identify(a.replica.Resolve(c.Credential))
			if a.log.prefixes.allWrites(p.caller.mayWrite, success, failure) {
				p.changes = a.log.prefixes.branchesOf(success, failure)
			}
		})
	case api.Op_OP_LEASE_REVOKE: // Only the store knows the lease's keys, so any revoke may concern the prefixes.
		if len(a.log.prefixes) > 0 {
			p.line, p.class, p.caller = a.describe(c), writes, a.identify(a.replica.Resolve(c.Credential))
		}
	default:
		if !isEveryday(c) && isAdministrative(c) {
			p.line, p.class, p.caller = a.describe(c), administration, a.identify(a.replica.Resolve(c.Credential))
		}
	}
	if p.line != nil || !isEveryday(c) {
		a.await(p)
	}
}

// isEveryday reports whether a command is one of the common ones that only the replica's loop can deny, which Record then hears of.
// Standing between each of those and its Done would cost the loop a cache miss a call.
func isEveryday(c *api.Command) bool {
	switch c.Op {
	case api.Op_OP_RANGE, api.Op_OP_PUT, api.Op_OP_DELETE_RANGE, api.Op_OP_TXN, api.Op_OP_LEASE_GRANT, api.Op_OP_LEASE_RENEW, api.Op_OP_LEASE_REVOKE:
		return !service.IsDoubtedToken(c.Credential) // The login desk refuses that.
	}
	return false
}

func (a *Auditor) await(p pending) {
	done, recorded := p.call.Done, isEveryday(p.call.Command)
	p.call.Done = func(answer service.Answer) {
		p.call.Done = done // in case its server submits it again
		if !recorded || !isDenial(answer.Err) {
			a.answered(&p, answer)
		}
		done(answer)
	}
}

// Recorder returns what the replica must be given in place of next, which is next itself if a is nil.
func (a *Auditor) Recorder(next service.Recorder) service.Recorder {
	if a == nil {
		return next
	}
	return &recorder{a, next}
}

type recorder struct {
	auditor *Auditor
	next    service.Recorder
}

// Record implements service.Recorder.
func (r *recorder) Record(call *service.Call, e service.Expense) {
	if e.Err != nil && call.From.IsClient() && isEveryday(call.Command) {
		r.auditor.answered(&pending{call: call}, service.Answer{Err: e.Err})
	}
	r.next.Record(call, e)
}

func (a *Auditor) answered(p *pending, answer service.Answer) {
	c, line, outcome := p.call.Command, p.line, outcomeOf(answer)
	if outcome != Denied && (line == nil || answer.Outcome == service.Refused) || isProbe(c, answer.Err) {
		return
	}
	if c.Op == api.Op_OP_AUTHENTICATE {
		p.caller.name = a.existingUser(firstName(c.Body))
	} else if !p.caller.known { // The users may have caught up with its token meanwhile.
		p.caller = a.identify(c.Credential)
	}
	repeated := outcome == OK && isAnotherCallsResult(c, answer)
	permitted := outcome != Denied && a.isPermitted(p, outcome == OK && !repeated)
	if line == nil || p.class == writes && p.changes == nil {
		line = a.describe(c)
	}
	if line.Repeated = repeated; repeated && !permitted {
		outcome = Unknown
	}
	if outcome == OK {
		line.Revision = feeds.RevisionOf(answer.Body)
	} else if name, _, cut := strings.Cut(line.Details["user"], ":"); cut && a.existingUser(line.Details["user"]) == "" {
		line.Details["user"] = name + `:\...` // It may be a NAME:PASSWORD that was given where a name belongs.
		if outcome == Failed {
			answer.Err = errors.New(status.Code(answer.Err).String()) // The message may quote it.
		}
	}
	if p.changes != nil {
		if line.Changes = p.changes.resolve(c.Op, answer.Body, outcome == OK); len(line.Changes) == 0 {
			return
		}
	}
	if !permitted { // Anyone can send a command that ends before its caller is checked, so its line must not take the room of others.
		p.class = denials
	}
	a.add(p.class, line, p.caller, p.call.From, outcome, answer.Err)
}

// isAnotherCallsResult reports whether an answer may be that of another request, whose identity the command shares.
func isAnotherCallsResult(c *api.Command, a service.Answer) bool {
	return a.Kept || a.Logged != nil && (a.Logged.Op != c.Op || !bytes.Equal(a.Logged.Body, c.Body))
}

// isPermitted reports whether a call's sender had the right to make it, as is certain if it ran. If so, it sees that p has its changes.
func (a *Auditor) isPermitted(p *pending, ran bool) bool {
	c := p.call.Command
	switch {
	case p.changes != nil:
		return true
	case p.class == administration, c.Op == api.Op_OP_LEASE_REVOKE:
		return ran || p.caller.root
	}
	if ran || p.caller.users != a.replica.RecentAuth() { // The right may have been granted just before the call.
		now := a.identify(c.Credential)
		a.log.prefixes.ifWritten(c, a.limits, func(success, failure []request.Operation) {
			if ran || a.log.prefixes.allWrites(now.mayWrite, success, failure) {
				p.changes = a.log.prefixes.branchesOf(success, failure)
			}
		})
	}
	return p.changes != nil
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
		if outcome == OK || outcome != Denied && by.root {
			a.add(administration, line, by, from, outcome, err)
		} else {
			a.add(denials, line, by, from, outcome, err)
		}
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
