package etcdapi

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// etcd's Go client with a password logs in before each stream and after each refused token, and deals its calls out in turn. So
// every login can reach one replica, and every stream the next. Four rules put it out of step:
//   - A server that gets only the logins for a client's renewals passes one on. So the next learns that it has a password.
//   - One that cannot serve refuses any other stream now and then, which gRPC repeats at the next endpoint with no login.
//   - It never takes two logins of a client in a row, so that some reach a server that can.
//   - It leaves the rotation of such a client once a stream shows that one has: see stepsAside.
var alternating = []string{pb.Watch_Watch_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName}

const (
	// asideFor is how long a server that cannot serve keeps out a client that has logged in elsewhere. That makes six attempts at a
	// stream of renewals meanwhile.
	asideFor = 3 * time.Second
	// Logins within loginRound belong to one attempt, since etcd's client rests for half a second after each stream of renewals.
	loginRound = 400 * time.Millisecond
)

// A visit is what one connection's logins and streams have shown of its client.
type connState struct {
	host    netip.Addr
	invited bool // see Server.invite, whose mutex guards it

	// loneSince is when a login for renewals came, unless a stream or another kind of login has since. It is then nil.
	loneSince atomic.Pointer[time.Time]
	busy      atomic.Bool // since the latest login: see sawCommand

	failedChecks atomic.Uint32 // how often its client has been told that NotSlowService fails

	mu      sync.Mutex
	loginAt time.Time // when the latest came, if any has
	sentOn  sendings

	token    uint64 // the hash of the latest stream's
	refusals int    // of that token, since the latest login: see secondChance
	restEnds time.Time

	places places
}

func visitOf(s *h2.Stream) *connState { return s.Note().(*connState) }

// passesLoginOn is shown each login, and reports whether it has ended it. One that is for a stream of renewals requires a leader,
// and its client would rest after a refusal. So a server that has no leader refuses it only once it has been round the other endpoints.
func (g *generation) passesLoginOn(s *h2.Stream) bool {
	forRenewals := s.Deadline().IsZero() && requiresLeader(s.Values())
	v := visitOf(s)
	cameBack, busy := v.sawLogin(), v.busy.Swap(false)
	// Beside a member in trouble, a short lease has no time for a further attempt to show that its client has gone quiet.
	inStep := v.isInStep(forRenewals, busy && !g.anyHasVerdict())
	switch cannotServe := g.cannotServe.Load(); {
	case !s.EtcdClient() || g.keepsClients.Load():
	case cannotServe && !cameBack && g.streamLeader.isLost() && requiresLeader(s.Values()):
		s.Finish(errTryElsewhere)
		return true
	case !cannotServe && inStep && !s.Proxied():
		s.Redirect(errTryElsewhere)
		return true
	}
	return false
}

func (g *generation) anyHasVerdict() bool {
	st, _ := g.backend.Status()
	return slices.ContainsFunc(st.Members, func(m service.Member) bool { return m.Slow != "" })
}

// sawLogin reports whether a login follows another at once.
func (v *connState) sawLogin() (cameBack bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	cameBack = time.Since(v.loginAt) < loginRound
	v.loginAt, v.refusals = time.Now(), 0
	return cameBack
}

// isInStep is shown each login, and reports whether it is for a second attempt at renewals, whose streams go elsewhere.
func (v *connState) isInStep(forRenewals, busy bool) bool {
	first := cmp.Or(v.loneSince.Swap(nil), new(time.Now()))
	inStep := forRenewals && !busy && time.Since(*first) >= loginRound
	if forRenewals && !inStep {
		v.loneSince.Store(first)
	}
	return inStep
}

// sawCommand is for any but a login. One that a server without a quorum would bounce puts its client out of step.
func (v *connState) sawCommand(op api.Op, body []byte) {
	if v.loneSince.Load() != nil && !v.busy.Load() && !needsNoQuorum(op, body) {
		v.busy.Store(true)
	}
}

// noteStreams is for every streaming method, since a login comes before each call.
func noteStreams(m h2.Method) h2.Method {
	start := m.Start
	m.Start = func(s *h2.Stream) {
		visitOf(s).loneSince.Store(nil)
		start(s)
	}
	return m
}

func (v *connState) sawToken(token string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if hash := xxhash.Sum64String(token); hash != v.token {
		v.token, v.refusals = hash, 0
	}
}

func (v *connState) logsIn() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return !v.loginAt.IsZero()
}

// stepsAside reports whether a new stream's client is to be sent away, so that its next goes elsewhere. One that logs in has
// just done so. Unless its token is marked, that was at an endpoint with a quorum: no other says that users are off.
func (g *generation) stepsAside(s *h2.Stream) bool {
	return g.mayBeStuck(s) && visitOf(s).logsIn()
}

// mayBeStuck reports whether a new stream might do better at another endpoint, if its client could be put out of step.
func (g *generation) mayBeStuck(s *h2.Stream) bool {
	return g.cannotServe.Load() && s.EtcdClient() && !s.Proxied() && !isUnconfirmed(s.Values()) && !g.holdsPlace(s)
}

// outOfStep is for the methods in alternating. Where the server may not step aside, it refuses half of their streams unread.
func (g *generation) outOfStep(m h2.Method) h2.Method {
	start := m.Start
	m.PassOn = func(s *h2.Stream) bool {
		if g.cannotServe.Load() { // The usher bounces renewals.
			return !m.Renews && g.mayBeStuck(s) && !visitOf(s).logsIn()
		}
		return g.usersMayBeOld() // and no stance is adopted, since clients are to be kept
	}
	m.Start = func(s *h2.Stream) {
		visitOf(s).sawToken(tokenOf(s.Values()))
		if g.stepsAside(s) {
			if s.DismissClient(g.expectBack); !m.Renews { // which end at their first request
				go endWatches(s, time.Now(), cmp.Or(g.admitBy(s.Values(), g.streamLeader), errTryElsewhere))
				return
			}
		}
		start(s)
	}
	return m
}
