package etcdapi

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// A stream outlives its token, but a server that is cut off, however briefly, ends those of etcd's Go client. One with a fixed token
// that has expired could open no other. So that server takes back one stream for each that it ended, on the same connection, and
// the others send its watches on meanwhile: see secondChance. A client with a password logs in before each stream, and meets none of this.

// readmitFor is how long after it has ended a stream a server does so.
const readmitFor = time.Minute

// maxWatchedRanges bounds what one connection's places remember, to about 400 KB. A later range is not resumed after its JWT's expiry.
const maxWatchedRanges = 1 << 14

// expiredToken returns a call's token, if that is well formed and has expired.
func (s *Server) expiredToken(ctx context.Context) string {
	token := strings.TrimSuffix(tokenOf(ctx), service.Unconfirmed)
	if parsed, ok := api.ParseToken([]byte(token)); ok && !time.Now().Before(parsed.Expiry()) {
		return token
	}
	return ""
}

// A streamKind is a connection's watches, or its renewals, under one token.
type streamKind struct {
	token  string
	renews bool
}

// places counts the streams that one connection holds. A stream keeps its place while it is open, and for readmitFor after the server
// has told its client to try again. Only a valid token adds a place, so an expired one never has more streams than it had in time.
type places struct {
	mu      sync.Mutex // is taken under the connection's
	kinds   map[streamKind]*placeCount
	ranges  int // in all of them
	sweptAt time.Time
}

type placeCount struct {
	open    int
	vacated []time.Time            // oldest first
	watched map[api.Scope]struct{} // the ranges that were asked for before the expiry, if the token is a JWT
}

// noteWatch remembers a range for as long as its kind has a place. It does nothing if that has none.
func (p *places) noteWatch(kind streamKind, scope api.Scope) {
	p.mu.Lock()
	defer p.mu.Unlock()
	count := p.kinds[kind]
	if count == nil || p.ranges == maxWatchedRanges {
		return
	}
	if count.watched == nil {
		count.watched = map[api.Scope]struct{}{}
	}
	before := len(count.watched)
	count.watched[scope] = struct{}{}
	p.ranges += len(count.watched) - before
}

func (p *places) hasWatched(kind streamKind, scope api.Scope) (found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if count := p.kinds[kind]; count != nil {
		_, found = count.watched[scope]
	}
	return found
}

// find returns nil if a kind has no place left. It needs p.mu.
func (p *places) find(kind streamKind, now time.Time) *placeCount {
	count := p.kinds[kind]
	if count == nil {
		return nil
	}
	lapsed, _ := slices.BinarySearchFunc(count.vacated, now.Add(-readmitFor), time.Time.Compare)
	count.vacated = count.vacated[lapsed:]
	if count.open == 0 && len(count.vacated) == 0 {
		delete(p.kinds, kind)
		p.ranges -= len(count.watched)
		return nil
	}
	return count
}

// take gives a stream a vacated place, or else a new one if its token is valid.
func (p *places) take(kind streamKind, valid bool, now time.Time) (ok bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.sweep(now)
	count := p.find(kind, now)
	switch {
	case count != nil && len(count.vacated) > 0:
		count.vacated = count.vacated[1:]
	case !valid:
		return false
	case count == nil:
		count = new(placeCount)
		p.kinds[kind] = count
	}
	count.open++
	return true
}

// sweep forgets the tokens that never came back. It needs p.mu.
func (p *places) sweep(now time.Time) {
	if p.kinds == nil {
		p.kinds = map[streamKind]*placeCount{}
	}
	if now.Sub(p.sweptAt) < readmitFor {
		return
	}
	p.sweptAt = now
	for kind := range p.kinds {
		p.find(kind, now)
	}
}

// leave follows each take that succeeded.
func (p *places) leave(kind streamKind, mayReturn bool, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	count := p.kinds[kind]
	count.open--
	if mayReturn {
		count.vacated = append(count.vacated, now)
	}
	p.find(kind, now)
}

// holdsPlace reports whether a new stream's connection is the only one on which its client's watches or renewals can go on.
// To send that client away would close it.
func (g *generation) holdsPlace(s *h2.Stream) bool {
	p, token, now := &visitOf(s).places, g.expiredToken(s.Values()), time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.find(streamKind{token, false}, now) != nil || p.find(streamKind{token, true}, now) != nil
}

// pinStream is pinCredential for a stream of watches or renewals.
func (g *generation) pinStream(ctx context.Context, s *h2.Stream, renews bool) context.Context {
	ctx = g.pinCredential(ctx)
	if !s.EtcdClient() {
		return ctx
	}
	credential := g.credentialOf(ctx)
	_, valid := api.ParseToken(credential)
	if !valid {
		credential = []byte(g.expiredToken(ctx))
	}
	held, kind := &visitOf(s).places, streamKind{string(credential), renews}
	if len(credential) == 0 || !held.take(kind, valid, time.Now()) {
		return ctx
	}
	s.OnEnd(func(unavailable bool) { held.leave(kind, unavailable, time.Now()) })
	return context.WithValue(ctx, credentialKey{}, credential)
}
