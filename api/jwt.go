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
	if t.Expires, ok = JWTTime(claims, "exp", math.MaxUint32); t.Name == "" || !ok {
		return Token{}, false
	}
	slot.Store(&parsedJWT{text, t})
	return t, true
}

// JWTTime reads a claim in Unix seconds, within the range of a Token's, and reports false if it is no number.
// Package jwt would take zero for absent, and let a huge number overflow.
func JWTTime(claims map[string]any, name string, ifAbsent int64) (_ int64, ok bool) {
	claim, present := claims[name]
	if !present {
		return ifAbsent, true
	}
	seconds, ok := claim.(float64)
	return int64(min(max(seconds, 0), math.MaxUint32)), ok
}
