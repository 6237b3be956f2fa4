package etcdapi

import (
	"context"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// A stream outlives its token, but a server that is cut off, however briefly, ends those of etcd's Go client. One with a fixed token
// that has expired could open no other. So that server takes them back, on the same connection, and the others send its watches on
// meanwhile: see secondChance. A client with a password logs in before each stream, and meets none of this.

// readmitFor is how long after it was cut off a server does so.
const readmitFor = time.Minute

// expiredToken returns a call's token, if that is well formed and has expired.
func expiredToken(ctx context.Context) string {
	token := strings.TrimSuffix(tokenOf(ctx), service.Unconfirmed)
	if parsed, ok := api.ParseToken([]byte(token)); ok && !time.Now().Before(parsed.Expiry()) {
		return token
	}
	return ""
}

type shownToken struct {
	token string
	since time.Duration // by the usher's clock
}

// validToken is the latest with which a stream of that kind began in time. It needs v.mu.
func (v *visit) validToken(renews bool) *shownToken {
	if renews {
		return &v.renewalsToken
	}
	return &v.watchToken
}

// noteValidToken is shown each new stream.
func (v *visit) noteValidToken(s *h2.Stream, renews bool, now time.Duration) {
	credential := credentialOf(s.Values())
	if _, ok := api.ParseToken(credential); ok && s.EtcdClient() {
		v.mu.Lock()
		defer v.mu.Unlock()
		if shown := v.validToken(renews); shown.token != string(credential) {
			*shown = shownToken{string(credential), now}
		}
	}
}

// readmits reports whether a new stream is taken in spite of its token's expiry.
func (g *generation) readmits(s *h2.Stream, renews bool) bool {
	token, v, until := expiredToken(s.Values()), visitOf(s), time.Duration(g.readmitUntil.Load())
	if token == "" || g.usher.now() >= until {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	shown := v.validToken(renews)
	return token == shown.token && shown.since <= until-readmitFor // A fault cannot have ended a stream that began after it.
}

// holdsPlace reports whether a new stream's connection is one to which its client's watches or renewals can come back.
// To send that client away would close it.
func (g *generation) holdsPlace(s *h2.Stream) bool {
	return g.readmits(s, false) || g.readmits(s, true)
}

// pinStream is pinCredential for a stream of watches or renewals.
func (g *generation) pinStream(ctx context.Context, s *h2.Stream, renews bool) context.Context {
	if g.readmits(s, renews) {
		return context.WithValue(ctx, credentialKey{}, []byte(expiredToken(ctx)))
	}
	return pinCredential(ctx)
}
