package sim

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/routing"
)

const (
	// victim is the user whose identities another tries. It is never deleted, so its sessions stay its own.
	victim = 0
	// maxLogins is how often a native client lets one request's token be refused.
	maxLogins = 3
)

// users is what clients do, and are held to, when there is authentication. They go by a refusal
// as package client does: whatever it would report as not applied must never be.
type users struct {
	admin
	held    [userCount]credential // what each user's clients send
	byValue map[uint64]*request   // the puts and swaps
}

// A credential is a certificate's name for odd users. For even ones it is a token, or nothing yet.
type credential struct {
	user            int
	bytes           []byte
	password, epoch int // for which a token was issued
}

// A claim is the part of a user's request that concerns its rights.
type claim struct {
	needs       rights
	since       int          // the last policy acknowledged when it began
	credentials []credential // the last is sent now
	applied     bool
	appliedAt   int // the last policy acknowledged by then
}

func (cl *claim) credential() credential { return cl.credentials[len(cl.credentials)-1] }

// answer is what the policy says to a credential: nil, or why not.
func (p policy) answer(cr credential, needs rights) error {
	u, token := p.accounts[cr.user], cr.user%2 == 0
	switch {
	case !p.enabled:
	case cr.bytes == nil:
		return rpctypes.ErrGRPCUserEmpty
	case token && (cr.password != u.password || cr.epoch != p.epoch):
		return rpctypes.ErrGRPCInvalidAuthToken
	case !u.inRole || u.rights&needs != needs:
		return rpctypes.ErrGRPCPermissionDenied
	}
	return nil
}

// explains reports whether some policy since a place gives that answer to one of the credentials.
func (us *users) explains(err error, since int, needs rights, credentials ...credential) bool {
	return slices.ContainsFunc(us.policies[since:], func(p policy) bool {
		return slices.ContainsFunc(credentials, func(cr credential) bool { return errors.Is(err, p.answer(cr, needs)) })
	})
}

func (us *users) require(r *request, err error) {
	if cl := r.claim; !us.explains(err, cl.since, cl.needs, cl.credentials...) {
		us.c.fail("access", "user %d's %v met the error %v, which no policy from %d to %d gives it", cl.credential().user, &r.op, err, cl.since, len(us.policies)-1)
	}
}

// wasStranger reports whether a request may have met a policy in which its certificate named no user.
func (us *users) wasStranger(cl *claim) bool {
	user := cl.credential().user
	return user%2 == 1 && slices.ContainsFunc(us.policies[cl.since:], func(p policy) bool { return p.enabled && p.accounts[user].password == 0 })
}

func newUsers(c *Cluster) *users {
	us := &users{byValue: map[uint64]*request{}}
	for user := range us.held {
		if us.held[user].user = user; user%2 == 1 {
			us.held[user].bytes = api.Vouch(userName(user))
		}
	}
	us.start(c)
	return us
}

// sign makes a request the session's user's, or for a stock client anyone's.
func (us *users) sign(r *request, s *session) {
	user := slices.Index(us.c.clients.sessions, s) % userCount
	if s == nil {
		user = us.c.rand.IntN(userCount)
	}
	needs := map[checker.Kind]rights{checker.Get: mayRead, checker.Put: mayWrite, checker.Delete: mayWrite}[r.op.Kind]
	if needs == 0 {
		needs = mayRead | mayWrite
	}
	r.claim = &claim{needs: needs, since: us.acknowledged, credentials: []credential{us.held[user]}}
	if r.op.Value != 0 {
		us.byValue[r.op.Value] = r
	}
	if s != nil && s.owned && user == victim && r.op.Kind != checker.Get && !us.turnsOff {
		us.c.After(us.c.upTo(pick(us.c.rand, time.Millisecond, 30*time.Millisecond)), func() { us.steal(r) })
	}
}

// present returns the credential for another copy of a request, and how many it has had.
func (us *users) present(r *request) (_ []byte, n int) {
	if r.claim == nil {
		return api.Vouch(auth.Root), 0
	}
	return r.claim.credential().bytes, len(r.claim.credentials)
}

// logIn gets a user a token from m's own state, however old, as a replica without a quorum gives it.
func (us *users) logIn(user int, m *Machine) (ok bool) {
	if m.process == nil || user%2 == 1 {
		return false
	}
	p, state := us.policies[us.placeOf(m.process)], m.store.Auth()
	cr := credential{user: user, password: p.accounts[user].password, epoch: p.epoch}
	if p.enabled {
		if cr.password == 0 {
			return false
		}
		cr.bytes = []byte(state.Token(state.User(userName(user)), 1).String())
	}
	us.held[user] = cr
	return true
}

// receive judges the answer to a copy that was sent with the nth credential. It reports whether
// that is the end of it, or else it is an answer like any other.
func (us *users) receive(r *request, n int, from *Machine, a service.Answer) (handled bool) {
	cl := r.claim
	if a.Outcome == service.Final && a.Err == nil && r.done && r.op.Outcome == checker.Refused && r.op.Kind != checker.Get {
		us.c.fail("exactly-once", "a %v was reported as not applied, and another copy succeeded", &r.op)
	}
	switch {
	case r.done:
		return r.op.Outcome != checker.OK
	case n != len(cl.credentials):
		return true
	case a.Outcome != service.Final:
		return false
	case a.Err == nil:
		if us.require(r, nil); r.session != nil && r.op.Kind != checker.Get && us.policies[cl.since].enabled {
			r.session.owned = true
		}
		return false
	case errors.Is(a.Err, api.ErrForgotten), errors.Is(a.Err, api.ErrResultDropped):
		us.c.Reached["a deleted user's write: "+a.Err.Error()]++
		dropped := errors.Is(a.Err, api.ErrResultDropped)
		if dropped && !us.wasStranger(cl) {
			us.c.fail("exactly-once", "%s withheld the result of a %v from a user who existed throughout", from.name, &r.op)
		}
		if dropped && r.op.Kind == checker.Put && !cl.applied || !dropped && !us.latest().accounts[cl.credential().user].deleted {
			us.c.fail("exactly-once", "%s answered a %v with: %v", from.name, &r.op, a.Err)
		}
		us.followFate(r)
	case errors.Is(a.Err, rpctypes.ErrGRPCPermissionDenied):
		us.require(r, a.Err)
		us.c.Reached["permission denied"]++
		us.refuse(r)
	default:
		us.require(r, a.Err)
		us.logInAgain(r, from)
	}
	return true
}

// followFate follows an inconclusive answer. It awaits no other copy, since that may have been lost without a sign.
func (us *users) followFate(r *request) {
	if r.fate.Next(r.out, r.session != nil) != routing.Reissue {
		us.c.clients.end(r, checker.Unknown)
		return
	}
	if r.claim.applied {
		us.c.fail("exactly-once", "a %v was applied, and then given a later born", &r.op)
	}
	us.c.Reached["write given a later born"]++
	r.command.Born = r.session.heard
	us.c.clients.attempt(r)
}

// logInAgain follows the refusal of a token. Sometimes the client does not know the new password.
func (us *users) logInAgain(r *request, from *Machine) {
	cl, user := r.claim, r.claim.credential().user
	switch again := us.c.chance(0.8) && us.logIn(user, from); {
	case again && r.session != nil && len(cl.credentials) <= maxLogins:
		if us.c.Reached["retried with a new token"]++; cl.applied {
			us.c.Reached["retried with a new token, though applied"]++
		}
		cl.credentials = append(cl.credentials, us.held[user])
		us.c.clients.attempt(r)
	case r.fate.InDoubt(r.out):
		us.c.clients.end(r, checker.Unknown)
	default:
		us.c.Reached["token refused"]++
		us.refuse(r)
	}
}

func (us *users) refuse(r *request) {
	if r.claim.applied {
		us.c.fail("exactly-once", "user %d's %v was applied, and then reported as not applied", r.claim.credential().user, &r.op)
	}
	us.c.clients.end(r, checker.Refused)
}

// noteChange is told of each change as it is committed, whatever its client hears.
func (us *users) noteChange(change store.Change) {
	if change.Deleted() {
		return
	}
	value := decode(change.AppendEvent(nil, false), new(pb.WatchResponse)).Events[0].Kv.Value
	if r := us.byValue[binary.BigEndian.Uint64(value)]; r != nil {
		if r.done && r.op.Outcome == checker.Refused {
			us.c.fail("exactly-once", "user %d's %v was reported as not applied, and then applied", r.claim.credential().user, &r.op)
		}
		us.require(r, nil)
		r.claim.applied, r.claim.appliedAt = true, us.acknowledged
	}
}

// steal sends a copy of the victim's write as root, who must neither run it nor learn its result.
func (us *users) steal(r *request) {
	c, from := us.c, r.command
	p := pick(c.rand, r.session.home, r.session.standby).process
	if p == nil {
		return
	}
	command := &api.Command{Op: from.Op, Body: from.Body, Session: from.Session, Sequence: from.Sequence, Born: from.Born, Credential: api.Vouch(auth.Root)}
	p.post(input{do: func(now time.Duration) {
		p.submit(command, store.Write, c.chance(0.5), now, func(a service.Answer) {
			if a.Outcome != service.Final {
				return
			}
			if c.Reached["another user's identity refused"]++; !errors.Is(a.Err, api.ErrNotOwner) {
				c.fail("access", "%s gave root the result of another user's %v: %v", p.name, &r.op, a.Err)
			}
		})
	}})
}

// watchAs returns a credential for a new stream, which is nil for root, and its bytes. Watchers change
// users as they move, so that none is shut out for good.
func (us *users) watchAs(m *Machine) (*credential, []byte) {
	user := us.c.rand.IntN(userCount + 1)
	if user == userCount {
		return nil, api.Vouch(auth.Root)
	}
	us.logIn(user, m)
	return new(us.held[user]), us.held[user].bytes
}

// shown requires that whoever watches a value being put has had the right to read it since.
func (us *users) shown(value uint64, to credential) {
	if r := us.byValue[value]; r != nil && !us.explains(nil, r.claim.appliedAt, mayRead, to) {
		us.c.fail("access", "user %d watched a %v, and could not read under any policy from %d on", to.user, &r.op, r.claim.appliedAt)
	}
}
