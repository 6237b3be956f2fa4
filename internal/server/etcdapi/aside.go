package etcdapi

import (
	"cmp"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// etcd's Go client with a password logs in before each stream and after each refused token, and deals its calls out in turn. So
// every login, or every stream, can reach the same replica. One that cannot serve never takes two logins of a client in a row, so
// that some reach a replica that can, and it then leaves the client's rotation: see stepsAside.
var alternating = []string{pb.Watch_Watch_FullMethodName, pb.Lease_LeaseKeepAlive_FullMethodName}

const (
	// asideFor is how long a server that cannot serve keeps out a client that has logged in elsewhere. That makes six attempts at a
	// stream of renewals meanwhile.
	asideFor = 3 * time.Second
	// brieflyAside is the same for one that may have, and is enough for one attempt.
	brieflyAside = 750 * time.Millisecond
	// So many are sent away briefly at a time. A crowd must not still be in the lobby long after an outage has ended.
	mostBrieflyAside = 256
	// A stream that follows another so soon, besides two round trips, has been to no other replica in between. etcd's client
	// rests for half a second after each stream of renewals, and a replica keeps one of watches for shortestStream.
	straightBack = time.Second
	// A login that comes back within loginRound has been bounced by every endpoint.
	loginRound = 400 * time.Millisecond
	// A stream that comes within waitedWithin of the handshake was waiting for it.
	waitedWithin = 100 * time.Millisecond
	// A client whose streams stay away for so long is no longer taken to be stranded.
	strandedFor = 5 * time.Second
)

// A visit is what one connection's logins and streams have shown of its client.
type visit struct {
	host      netip.Addr
	fromLobby bool
	invited   bool // see Server.invite, whose mutex guards it

	mu         sync.Mutex
	login      loginResult // the latest
	loginAt    time.Time
	watchAt    time.Time // when such a stream last began or ended
	renewalsAt time.Time
	strandedAt time.Time // when a stream last began, if they have kept coming since one waited for this connection
	sentOn     sendings

	token    uint64 // the hash of the latest stream's
	refusals int    // of that token, since the latest login: see secondChance
	restEnds time.Time

	places places
}

type loginResult uint8

const (
	noLogin loginResult = iota
	noToken
	gotToken
)

func visitOf(s *h2.Stream) *visit { return s.Note().(*visit) }

// passesLoginOn is shown each login. One that is for a stream of renewals requires a leader, and its client would rest after a
// refusal, which hides that the streams come straight back. So that is refused only once it has been round the other endpoints.
func (g *generation) passesLoginOn(s *h2.Stream) bool {
	v := visitOf(s)
	v.mu.Lock()
	defer v.mu.Unlock()
	cameBack := time.Since(v.loginAt) < loginRound
	v.login, v.loginAt, v.refusals = noToken, time.Now(), 0
	return !cameBack && s.EtcdClient() && g.cannotServe.Load() && g.streamLeader.isLost() && requiresLeader(s.Values())
}

func (v *visit) gaveToken() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.login = gotToken
}

// sawStream is called as one begins or ends. It returns the time since the last call for that kind.
func (v *visit) sawStream(renews bool) time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	at, now := &v.watchAt, time.Now()
	if renews {
		at = &v.renewalsAt
	}
	since := now.Sub(*at)
	*at = now
	return since
}

func (v *visit) sawToken(token string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if hash := xxhash.Sum64String(token); hash != v.token {
		v.token, v.refusals = hash, 0
	}
}

// stranded reports whether the client has no other endpoint, or none that keeps its streams.
func (v *visit) stranded() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return time.Since(v.strandedAt) < strandedFor
}

// absence returns how long a server that cannot serve should stay out of the rotation of a new stream's client, if at all.
//
// A confirmed token is a sign of a login elsewhere. While users are off there is none, and the only signs are a login here that
// brought no token, or streams that come straight back. But so do those of a client with no other endpoint, and a token may be
// a fixed one. Such a client's stream is waiting when it is let in again, and it is then left alone.
func (v *visit) absence(s *h2.Stream, sinceLast time.Duration) time.Duration {
	handshakeEnded, roundTrip := s.Handshake()
	stranded := v.stranded() || v.fromLobby && time.Since(handshakeEnded) < waitedWithin
	v.mu.Lock()
	defer v.mu.Unlock()
	token, login := tokenOf(s.Values()), v.login
	v.login = noLogin
	switch {
	case strings.HasSuffix(token, service.Unconfirmed):
		v.login = gotToken
	case login == noToken:
		return asideFor
	case stranded:
		v.strandedAt = time.Now()
	case token != "":
		return asideFor
	case login == noLogin && sinceLast < straightBack+2*roundTrip:
		return brieflyAside
	}
	return 0
}

// stepsAside reports whether a new stream's client is to be sent away, so that its next goes elsewhere.
func (g *generation) stepsAside(s *h2.Stream, renews bool) bool {
	v := visitOf(s)
	sinceLast := v.sawStream(renews)
	if !g.cannotServe.Load() || !s.EtcdClient() || s.Proxied() || g.holdsPlace(s) {
		return false
	}
	absence, now := v.absence(s, sinceLast), time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	switch absence {
	case asideFor:
		g.asideAt = now
		return true
	case brieflyAside:
		if now.Sub(g.brieflyAt) >= brieflyAside {
			g.brieflyAt, g.briefly = now, 0
		}
		g.briefly++
		return g.briefly <= mostBrieflyAside
	}
	return false
}

// asidePatience is how long the lobby of a server that cannot serve keeps its guests, whom it cannot tell apart. It needs s.mu.
func (s *Server) asidePatience() time.Duration {
	if time.Since(s.asideAt) < asideFor {
		return asideFor
	}
	return brieflyAside
}

// outOfStep is for the methods in alternating. Where the server does not step aside, it refuses half of their streams unread.
func (g *generation) outOfStep(m h2.Method) h2.Method {
	start := m.Start
	m.PassOn = func(s *h2.Stream) bool {
		if g.cannotServe.Load() {
			return visitOf(s).stranded()
		}
		return g.usersMayBeOld() // and no stance is adopted, since clients are to be kept
	}
	m.Start = func(s *h2.Stream) {
		visitOf(s).sawToken(tokenOf(s.Values()))
		if g.stepsAside(s, m.Renews) {
			if s.DismissClient(g.expectBack); !m.Renews { // which end at their first request
				go endWatches(s, time.Now(), cmp.Or(g.admitBy(s.Values(), g.streamLeader), errTryElsewhere))
				return
			}
		}
		start(s)
	}
	return m
}
