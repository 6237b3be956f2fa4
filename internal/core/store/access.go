package store

import (
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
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
	history := s.lineage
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
				if refusal != nil || !user.Unlimited() || c.Session != 0 && (seen[id] || s.sessions.isOver(c)) {
					continue
				}
				seen[id] = true
				changed, _ := users.Change(c.Op, c.Body, e.Rules)
				users = sealed.of(users, changed)
			}
		}
	}
	return users
}

// isOver reports whether a command's session shows that it has run, or never will.
func (ss *sessions) isOver(c *api.Command) bool {
	s := ss.table.find(c.Session)
	if s == nil {
		return false
	}
	_, ran := s.result(c.Sequence)
	return ran || c.Sequence < s.lowest || c.Born < s.minBorn
}

// writeOnce runs a write, unless a copy of it has run. Lent says that its identity is a replica's own.
// User and refusal are from Identify, and the request has been parsed unless there is a refusal.
func (s *Store) writeOnce(c *api.Command, lent bool, user *auth.User, refusal error) Result {
	owner := user.ID()
	switch {
	case lent && (s.auth.Enabled() || !s.sessions.undivided):
		// Even a refusal is kept: the client could not tell a later copy's result from the first's.
		owner = doorOwner
	case refusal == rpctypes.ErrGRPCPermissionDenied && c.Session != 0:
		return s.refuseStranger(c)
	case refusal != nil:
		return Result{Err: refusal} // The client may log in again, and retry under the same identity.
	}
	if s.rules >= 1 && !s.sessions.reserveLent(c.Session, lent) {
		return Result{Err: rpctypes.ErrGRPCPermissionDenied}
	}
	var session *session
	var result Result
	if c.Session != 0 {
		if session, result = s.sessions.admit(c, owner, s.auth, s.index, s.clock); session == nil {
			return result
		}
	}
	if refusal != nil {
		result = Result{Err: refusal}
	} else {
		result = s.runAs(user, c)
	}
	switch {
	case session == nil:
	case result.Err == ErrDeferred:
		s.sessions.skip(session)
	default:
		s.sessions.keep(session, c.Sequence, s.payer(user), result)
	}
	return result
}

// payer says who is charged for the result of a user's command, even in a session that a door has lent.
func (s *Store) payer(user *auth.User) uint32 {
	if user == nil && s.auth.Enabled() {
		return strangerOwner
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
	s.auth, result.Err = s.sealing().of(s.auth, changed), err
	if result.Err == nil {
		result.Body = appendHeader(nil, s.rev)
		s.sessions.inheritFloors(s.auth)
	}
	return result
}

// refuseStranger answers a write from a certificate that names no user, perhaps only for now.
// Clients take "permission denied" to mean that no copy ran or will, so it is kept like any result,
// and is not said of a write that ran, or may have, when there was such a user or no authentication.
func (s *Store) refuseStranger(c *api.Command) Result {
	denied := Result{Err: rpctypes.ErrGRPCPermissionDenied}
	switch known := s.sessions.table.find(c.Session); {
	case known == nil && s.sessions.table.len >= maxSessions/2:
		// Strangers must not crowd users out, and a denial that is not kept would promise too much.
		return Result{Err: api.ErrForgotten}
	case known != nil && known.owner.number() == doorOwner:
		return denied
	case known != nil && s.auth.HasID(known.owner.number()):
		return Result{Err: api.ErrNotOwner}
	}
	switch session, result := s.sessions.admit(c, 0, s.auth, s.index, s.clock); {
	case session != nil:
		s.sessions.keep(session, c.Sequence, strangerOwner, denied)
	case result.Err == nil:
		return Result{Err: api.ErrResultDropped}
	case result.Err == api.ErrResultDropped, result.Err == api.ErrForgotten:
		return result
	}
	return denied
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
func (r *Reading) admit(user *auth.User, req *request) bool {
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
func (s *Store) authorize(u *auth.User, op api.Op, r *request, m *meter) error {
	permitted := true
	if !u.Unlimited() && m.err() == nil {
		check := permissionCheck{Store: s, meter: m, user: u}
		permitted = check.request(op, r)
	}
	if !permitted && m.err() == nil {
		return rpctypes.ErrGRPCPermissionDenied
	}
	return m.err()
}

// A permissionCheck has etcd's rules for a user who is not root. It says no once its meter runs out.
type permissionCheck struct {
	*Store
	*meter
	user      *auth.User
	lastLease int64 // that a put was found to be allowed
}

// request refuses whatever it does not list, which is for root alone.
func (p *permissionCheck) request(op api.Op, r *request) bool {
	switch op {
	case api.Op_OP_RANGE, api.Op_OP_PUT, api.Op_OP_DELETE_RANGE:
		return p.operation(&r.op)
	case api.Op_OP_TXN:
		return p.txn(&r.txn)
	case api.Op_OP_LEASE_GRANT, api.Op_OP_MEMBER_LIST:
		return true
	case api.Op_OP_ALARM:
		return r.first == int64(pb.AlarmRequest_GET)
	case api.Op_OP_LEASE_REVOKE, api.Op_OP_LEASE_RENEW:
		return p.lease(r.first, auth.Write)
	case api.Op_OP_LEASE_TIME_TO_LIVE:
		return r.second == 0 || p.lease(r.first, auth.Read)
	case api.Op_OP_LEASE_LIST:
		return true // each lease is checked as it is listed
	}
	return false
}

func (p *permissionCheck) keys(access auth.Access, key, end []byte) bool {
	allowed, lookups := p.auth.Allows(p.user, access, key, end)
	return p.charge(int64(lookups)*p.lookupCost(len(key)+len(end))) && allowed
}

// lookupCost is the cost of looking for a key of some length in one of the user's roles.
func (p *permissionCheck) lookupCost(keyBytes int) int64 {
	const shortKey = 256
	if keyBytes <= shortKey {
		return lookupCost
	}
	return lookupCost + int64(p.auth.ComparedBytes(p.user, keyBytes))/2
}

// keyCost is the cost of looking for an entry's key in all of them.
func (p *permissionCheck) keyCost(e ref) int64 {
	return visitCost + int64(p.user.Roles())*p.lookupCost(len(p.entry(e).key()))
}

func (p *permissionCheck) operation(o *operation) bool {
	switch o.kind {
	case opRange:
		return p.keys(auth.Read, o.key, o.end)
	case opTxn:
		return p.txn(o.txn)
	}
	if !p.keys(auth.Write, o.key, o.end) || o.prevKV && !p.keys(auth.Read, o.key, o.end) {
		return false
	}
	if o.lease == 0 || o.lease == p.lastLease {
		return true
	}
	// Whoever attaches a key to a lease could keep the owner of its other keys from renewing it.
	p.lastLease = o.lease
	return p.lease(o.lease, auth.Write)
}

func (p *permissionCheck) txn(t *txn) bool {
	for i := range t.compares {
		if !p.keys(auth.Read, t.compares[i].key, t.compares[i].end) {
			return false
		}
	}
	for _, ops := range [...][]operation{t.success, t.failure} {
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
		all, a := true, p.attached[id]
		for e := a.first; e != 0; e = p.entry(e).leaseNext {
			p.charge(p.keyCost(e))
		}
		if p.err() != nil {
			return false
		}
		for e := a.first; e != 0 && all; e = p.entry(e).leaseNext {
			_, all = p.auth.AllowedUntil(p.user, access, p.entry(e).key())
		}
		return all
	}
	for e := index.first(nil); e != 0; {
		end, allowed := p.auth.AllowedUntil(p.user, access, p.entry(e).key())
		if !p.charge(2*seekCost+int64(len(end))+p.keyCost(e)) || !allowed {
			return false
		}
		if end == nil {
			break
		}
		e = index.first(end)
	}
	return true
}

// An ownerID is a user's ID, in the three bytes that a session has to spare. Until the session is
// used with authentication on, it is zero or one of the values in sessionshare.go.
type ownerID [3]byte

func newOwnerID(id uint32) ownerID { return ownerID{byte(id), byte(id >> 8), byte(id >> 16)} }

// party says whose share the session counts against.
func (o ownerID) party() uint32 { return uint32(o[0]) | uint32(o[1])<<8 | uint32(o[2])<<16 }

// number says who may use the session. It is 0 if anyone may take it.
func (o ownerID) number() uint32 {
	if p := o.party(); p != regularOwner && p != strangerOwner {
		return p
	}
	return 0
}

// reserveLent keeps clients out of the sessions that doors lend, and reports whether a command may use
// its session. A client may have opened one before its door did, and then loses it with all its results.
func (ss *sessions) reserveLent(id uint64, lent bool) bool {
	s := ss.table.find(id)
	if s == nil || lent == (s.owner.party() == doorOwner) {
		return true
	}
	if lent {
		ss.willChange(s)
		ss.dropResults(s)
		ss.hash -= s.hash()
		ss.setOwner(s, doorOwner)
		s.lowest, s.minBorn = 0, ss.minBorn // which covers whatever the door lent before this session opened
		ss.hash += s.hash()
	}
	return lent
}

// vacate forgets the results in a session whose owner has been deleted, and reports whether another
// may now have it. Otherwise the clients of a user who is made anew could not go on.
func (ss *sessions) vacate(s *session, users *auth.State) bool {
	if owner := s.owner.number(); owner == doorOwner || users.HasID(owner) {
		return false
	}
	var newest uint64
	if s.spilled != nil {
		newest, _, _ = s.spilled.Max()
	}
	if n := s.small.len(); n > 0 {
		newest = max(newest, s.small.at(n-1).sequence)
	}
	if newest == math.MaxUint64 { // giveUp could not refuse it by its number
		return false
	}
	if newest >= s.lowest {
		ss.giveUp(s, newest)
	}
	return true
}

// importAccess reads the end of the small state, which is empty if there has never been a user or a role.
func (s *Store) importAccess(d *decoder, format uint8) (ok bool) {
	if s.auth = nil; len(d.rest) == 0 {
		return true
	}
	state, err := auth.Decode(d.blob())
	if format >= sealedHistoryFormat {
		state = state.InHistory(d.uint())
	}
	s.auth = state
	// Only formats before sharesFormat list the sessions' owners here.
	for id := d.uint(); id != 0; id = d.uint() {
		session := s.sessions.table.find(id)
		if session == nil {
			return false
		}
		s.sessions.hash -= session.hash()
		s.sessions.setOwner(session, newOwnerID(uint32(d.uint())).party())
		s.sessions.hash += session.hash()
	}
	return err == nil
}
