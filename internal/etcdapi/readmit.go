package etcdapi

import (
	"context"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/etcdapi/transport"
	"github.com/quarrystone/steadyhand/internal/service"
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

// validToken is the latest with which a stream of that kind began in time. It needs v.mu.
func (v *visit) validToken(renews bool) *string {
	if renews {
		return &v.renewalsToken
	}
	return &v.watchToken
}

// noteValidToken is shown each new stream.
func (v *visit) noteValidToken(s *transport.Stream, renews bool) {
	credential := credentialOf(s.Values())
	if _, ok := api.ParseToken(credential); ok && s.EtcdClient() {
		v.mu.Lock()
		defer v.mu.Unlock()
		*v.validToken(renews) = string(credential)
	}
}

// readmits reports whether a new stream is taken in spite of its token's expiry.
func (g *generation) readmits(s *transport.Stream, renews bool) bool {
	token, v := expiredToken(s.Values()), visitOf(s)
	if token == "" || g.usher.now() >= time.Duration(g.readmitUntil.Load()) {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return token == *v.validToken(renews)
}

// pinStream is pinCredential for a stream of watches or renewals.
func (g *generation) pinStream(ctx context.Context, s *transport.Stream, renews bool) context.Context {
	if g.readmits(s, renews) {
		return context.WithValue(ctx, credentialKey{}, []byte(expiredToken(ctx)))
	}
	return pinCredential(ctx)
}
