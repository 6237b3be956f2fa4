package store

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

// Credentials are checked here, against the state that the command itself runs on, so no
// replica's lag lets a revoked one write, or make a linearizable read.

// Auth returns the users and roles. Any goroutine may use the result.
func (s *Store) Auth() *auth.State { return s.auth }

// SetAuth replaces them, in a store that is being prepared to found a cluster.
func (s *Store) SetAuth(state *auth.State) { s.auth = state }

// AuthAfter returns the users and roles as they will be if these entries, of these terms, are the next to be applied. It
// changes nothing. A change that will be deferred or forgotten counts too, since root did ask for it.
func (s *Store) AuthAfter(entries []*wire.Entry, terms []uint64) *auth.State {
	users, seen := s.auth, map[[2]uint64]bool{}
	history, secret, cluster := s.lineage, s.tokenSecret, s.clusterVersion
	for i, e := range entries {
		history = history.Extend(s.index+1+uint64(i), terms[i]).WithName(e.GetTick().GetHistoryName())
		sealed := sealing{history, terms[i], e.GetRules()}
		users = sealed.begin(users, e)
		for _, b := range e.GetBatches() {
			for _, c := range b.GetCommands() {
				if !auth.Handles(c.GetOp()) || auth.IsQuery(c.Op) {
					continue
				}
				user, refusal := users.Identify(c.Credential)
				id := [2]uint64{c.Session, c.Sequence}
				if refusal != nil || !user.Unlimited() || c.Session != 0 && (seen[id] || s.sessions.IsOver(c)) {
					continue
				}
				seen[id] = true
				changed, _ := users.Change(c.Op, c.Body, e.Rules)
				users = sealed.of(users, changed).WithSecret(secret)
			}
		}
		if change := e.GetChange(); isAllowed(change, users) {
			cluster = max(cluster, change.GetRoster().GetClusterVersion())
		}
		if offered := e.GetTokenSecret(); len(offered) == len(secret) && cluster >= version.Fourth && secret == (auth.Secret{}) {
			secret = auth.Secret(offered)
			users = users.WithSecret(secret)
		}
	}
	return users
}

// isAllowed reports whether a change of the roster is the leader's own, or root's by these users.
func isAllowed(change *wire.Change, users *auth.State) bool {
	commands := change.GetBatch().GetCommands()
	if len(commands) == 0 {
		return true
	}
	user, refusal := users.Identify(commands[0].Credential)
	return refusal == nil && user.Unlimited()
}

// writeOnce runs a write, unless a copy of it has run. Lent says that its identity is a replica's own.
// User and refusal are from Identify, and the request has been parsed unless there is a refusal.
func (s *Store) writeOnce(c *api.Command, lent bool, user *auth.User, refusal error) Result {
	owner := user.ID()
	switch {
	case lent && (s.auth.Enabled() || s.sessions.Divided()):
		// Even a refusal is kept: the client could not tell a later copy's result from the first's.
		owner = session.FrontendOwner
	case refusal == rpctypes.ErrGRPCPermissionDenied && c.Session != 0:
		return resultFrom(s.sessions.RefuseStranger(c, s.auth, s.index, s.clock))
	case refusal != nil:
		return Result{Err: refusal} // The client may log in again, and retry under the same identity.
	}
	if s.rules >= 1 && !s.sessions.ReserveLent(c.Session, lent) {
		return Result{Err: rpctypes.ErrGRPCPermissionDenied}
	}
	var admitted *session.Session
	if c.Session != 0 {
		var earlier session.Result
		admitted, earlier = s.sessions.Admit(c, owner, s.auth, s.index, s.clock)
		if admitted == nil {
			return resultFrom(earlier)
		}
	}
	var result Result
	if refusal != nil {
		result = Result{Err: refusal}
	} else {
		result = s.runAs(user, c)
	}
	switch {
	case admitted == nil:
	case result.Err == ErrDeferred:
		s.sessions.Skip(admitted)
	default:
		s.sessions.Keep(admitted, c.Sequence, s.payer(user), session.Result{Body: result.Body, Err: result.Err, Unbuilt: result.unbuilt})
	}
	return result
}

func resultFrom(kept session.Result) Result {
	return Result{Body: kept.Body, Err: kept.Err, Kept: true, keptSum: kept.Sum}
}

// payer says who is charged for the result of a user's command, even in a session that a frontend has lent.
func (s *Store) payer(user *auth.User) uint32 {
	if user == nil && s.auth.Enabled() {
		return session.StrangerOwner
	}
	return user.ID()
}

// runAs runs a parsed write, if the user may and the meter allows.
func (s *Store) runAs(user *auth.User, c *api.Command) (result Result) {
	if s.skipping {
		return Result{Err: api.ErrSkipped}
	}
	if err := s.authorize(user, c.Op, &s.request, &s.meter); err != nil {
		return Result{Err: err}
	}
	if c.Op < api.Op_OP_AUTH_STATUS || !auth.Handles(c.Op) {
		return s.write(user.ID(), c.Op, &s.request)
	}
	// A change to users or roles is never too costly, or a large role could not be taken apart. It is
	// rationed like any other command.
	s.meter.charge(min(authByteCost*int64(s.auth.ChangeBytes(c.Op, c.Body)), s.ration.maxCost))
	if err := s.meter.err(); err == ErrDeferred {
		return Result{Err: err}
	}
	changed, err := s.auth.Change(c.Op, c.Body, s.rules)
	s.auth, result.Err = s.sealing().of(s.auth, changed).WithSecret(s.tokenSecret), err
	if result.Err == nil {
		result.Body = appendHeader(nil, s.rev)
		s.sessions.InheritFloors(s.auth)
	}
	return result
}

// As says who reads. It must come before the first Step; without it, nobody does.
func (r *Reading) As(credential []byte) *Reading {
	r.credential = credential
	return r
}

// identify returns who reads.
func (r *Reading) identify() (*auth.User, error) {
	user, err := r.s.auth.Identify(r.credential)
	if r.op == api.Op_OP_AUTH_STATUS && err != rpctypes.ErrGRPCInvalidAuthToken {
		return user, nil // anyone may ask whether to log in
	}
	return user, err
}

// admit finishes a reading that is not allowed, or that is about users and roles.
func (r *Reading) admit(user *auth.User, req *request.Request) bool {
	s := r.s
	if auth.IsQuery(r.op) {
		body, err := s.auth.Query(user, r.op, r.body)
		if err == nil {
			body = append(appendHeader(nil, s.rev), body...)
		}
		r.finish(Result{Body: body, Err: err})
	} else if err := s.authorize(user, r.op, req, &r.meter); err != nil {
		r.finish(Result{Err: err})
	}
	return !r.done
}

// authorize checks a request against a user's permissions, and charges the meter for that.
func (s *Store) authorize(u *auth.User, op api.Op, r *request.Request, m *meter) error {
	permitted := true
	if u.Check(); !u.Unlimited() && m.err() == nil {
		check := permissionCheck{s: s, table: &s.table, meter: m, user: u}
		permitted = check.request(op, r)
	}
	if !permitted && m.err() == nil {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return m.err()
}

// A permissionCheck has etcd's rules for a user who is not root. It says no once its meter runs out.
type permissionCheck struct {
	s *Store
	*table
	*meter
	user      *auth.User
	lastLease int64 // that a put was found to be allowed
}

// request refuses whatever it does not list, which is for root alone.
func (p *permissionCheck) request(op api.Op, r *request.Request) bool {
	switch op {
	case api.Op_OP_RANGE, api.Op_OP_PUT, api.Op_OP_DELETE_RANGE:
		return p.operation(&r.Op)
	case api.Op_OP_TXN:
		return p.txn(&r.Txn)
	case api.Op_OP_LEASE_GRANT, api.Op_OP_MEMBER_LIST:
		return true
	case api.Op_OP_ALARM:
		return r.First == int64(pb.AlarmRequest_GET)
	case api.Op_OP_LEASE_REVOKE, api.Op_OP_LEASE_RENEW:
		return p.lease(r.First, auth.Write)
	case api.Op_OP_LEASE_TIME_TO_LIVE:
		return r.Second == 0 || p.lease(r.First, auth.Read)
	case api.Op_OP_LEASE_LIST:
		return true // each lease is checked as it is listed
	}
	return false
}

func (p *permissionCheck) keys(access auth.Access, key, end []byte) bool {
	allowed, lookups := p.s.auth.Allows(p.user, access, key, end, (p.limit-p.spent)/lookupCost)
	return p.charge(lookups*p.lookupCost(len(key)+len(end))) && allowed
}

// lookupCost is the cost of looking for a key of some length in one of the user's roles.
func (p *permissionCheck) lookupCost(keyBytes int) int64 {
	if keyBytes <= auth.ShortKey {
		return lookupCost
	}
	return lookupCost + int64(min(keyBytes, p.s.longestKeys.of(p.s.auth, p.user)))/2
}

// longestKeys remembers auth.State.LongestKey, since to find that can cost far more than the lookup that it prices.
type longestKeys struct {
	state  *auth.State
	byUser map[*auth.User]int
}

func (l *longestKeys) of(state *auth.State, u *auth.User) int {
	if l.state != state {
		*l = longestKeys{state, map[*auth.User]int{}}
	}
	longest, known := l.byUser[u]
	if !known {
		longest = state.LongestKey(u)
		l.byUser[u] = longest
	}
	return longest
}

// keyCost is the cost of looking for an entry's key in all of them.
func (p *permissionCheck) keyCost(e ref) int64 {
	return visitCost + int64(p.user.Roles())*p.lookupCost(len(p.entry(e).Key()))
}

func (p *permissionCheck) operation(o *request.Operation) bool {
	switch o.Kind {
	case request.OpRange:
		return p.keys(auth.Read, o.Key, o.End)
	case request.OpTxn:
		return p.txn(o.Txn)
	}
	if !p.keys(auth.Write, o.Key, o.End) || o.PrevKV && !p.keys(auth.Read, o.Key, o.End) {
		return false
	}
	if o.Lease == 0 || o.Lease == p.lastLease {
		return true
	}
	// Whoever attaches a key to a lease could keep the owner of its other keys from renewing it.
	p.lastLease = o.Lease
	return p.lease(o.Lease, auth.Write)
}

func (p *permissionCheck) txn(t *request.Txn) bool {
	for i := range t.Compares {
		if !p.keys(auth.Read, t.Compares[i].Key, t.Compares[i].End) {
			return false
		}
	}
	for _, ops := range [...][]request.Operation{t.Success, t.Failure} {
		for i := range ops {
			if !p.operation(&ops[i]) {
				return false
			}
		}
	}
	return true
}

// lease checks every key of a lease. In a large one, it looks up one key for each permission that it needs.
func (p *permissionCheck) lease(id int64, access auth.Access) bool {
	p.releaseHidden(id)
	index := p.largeLeases[id]
	if index == nil {
		// The order of the list differs between replicas, so the cost must not depend on where a refusal comes.
		all, a := true, p.attached.Get(id)
		for e := a.first; e != 0; e = p.entry(e).LeaseNext {
			p.charge(p.keyCost(e))
		}
		if p.err() != nil {
			return false
		}
		for e := a.first; e != 0 && all; e = p.entry(e).LeaseNext {
			_, all = p.s.auth.AllowedUntil(p.user, access, p.entry(e).Key())
		}
		return all
	}
	for e := index.first(nil); e != 0; {
		if !p.charge(2*seekCost + p.keyCost(e)) {
			return false
		}
		end, allowed := p.s.auth.AllowedUntil(p.user, access, p.entry(e).Key())
		if !p.charge(int64(len(end))) || !allowed {
			return false
		}
		if end == nil {
			break
		}
		e = index.first(end)
	}
	return true
}

// importAccess reads the end of the small state, which is empty if there has never been a user or a role.
func (s *Store) importAccess(d *codec.Decoder, format uint8) (ok bool) {
	if s.auth = nil; d.Len() == 0 {
		return true
	}
	state, err := auth.Decode(d.Blob())
	if format >= version.FirstState {
		state = state.InHistory(d.Uint())
	}
	s.auth = state
	return s.sessions.RestoreOwners(d) && err == nil
}
