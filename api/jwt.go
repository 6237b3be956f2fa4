package api

import (
	"bytes"
	"math"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/golang-jwt/jwt/v5"
)

// MaxTokenBytes is the length of the longest token, which only a JWT can come near.
const MaxTokenBytes = 4 << 10

type parsedJWT struct {
	text  string
	token Token
}

// recentJWTs spares each command the decoding of its token. A slot holds the latest whose hash leads there.
var recentJWTs [1024]atomic.Pointer[parsedJWT]

// parseJWT reads whom a JWT names, and when it expires. Only a replica has the key to check that.
func parseJWT(credential []byte) (t Token, ok bool) {
	if _, isName := Vouched(credential); isName || len(credential) > MaxTokenBytes {
		return Token{}, false
	}
	slot := &recentJWTs[xxhash.Sum64(credential)%uint64(len(recentJWTs))]
	if recent := slot.Load(); recent != nil && recent.text == string(credential) {
		return recent.token, true
	}
	if bytes.ContainsAny(credential, "\r\n") { // Base64 would skip them, and so give one token endless spellings.
		return Token{}, false
	}
	text, claims := string(credential), jwt.MapClaims{}
	if _, _, err := jwt.NewParser().ParseUnverified(text, claims); err != nil {
		return Token{}, false
	}
	t.Name, _ = claims["username"].(string)
	expiry, err := claims.GetExpirationTime()
	if t.Name == "" || err != nil {
		return Token{}, false
	}
	t.Expires = math.MaxUint32
	if expiry != nil {
		t.Expires = min(max(expiry.Unix(), 0), t.Expires)
	}
	slot.Store(&parsedJWT{text, t})
	return t, true
}
