package login

import (
	"crypto/sha256"
	"math"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

// Three places each judge one thing about a JWT. service.Caller checks its expiry, as for any token, at a relay too.
// This file checks its signature, and puts a service.Claim in its place. The store checks that against the users.

const (
	// sealedClaim names the ordinary token inside a JWT that a replica issues.
	sealedClaim = "steadyhand"
	// A memo keeps maxMemoEntries. Then an arbitrary one makes way for each new one.
	maxMemoEntries = 1 << 15
	// Wrong signatures may take a tenth of one processor, and be forgeryBurst ahead of that.
	forgeryRest  = 10
	forgeryBurst = time.Second
)

var (
	// errVerifyOnly has etcd's code and text.
	errVerifyOnly = status.Error(codes.Unknown, "auth: token signing attempted with verify-only key")
	errLongName   = status.Error(codes.InvalidArgument, "steadyhand: the user's name is too long for a JWT")
)

// jwts issues and checks JWTs. Its methods are safe for concurrent use.
type jwts struct {
	*JWTOptions
	issued   memo[uint32, issuedJWT] // each user's latest
	verified memo[[sha256.Size]byte, []byte]
	// Strangers cannot use up the ration of the tokens that have a user's seal inside.
	usersRation, strangersRation ration
}

type issuedJWT struct {
	sealed   api.Token
	revision uint64
	text     string
}

// issue signs about once a second for each user, however many of its clients log in.
func (j *jwts) issue(state *auth.State, name string) (string, error) {
	if j.signKey == nil {
		return "", errVerifyOnly
	}
	expires := min(time.Now().Add(j.life).Unix()+1, math.MaxUint32)
	sealed := state.InnerToken(state.User(name), expires)
	if latest, _ := j.issued.get(sealed.User); latest.sealed == sealed && latest.revision == state.Revision() {
		return latest.text, nil
	}
	claims := jwt.MapClaims{"username": name, "revision": state.Revision(), "exp": expires, sealedClaim: sealed.String()}
	text, err := jwt.NewWithClaims(j.method, claims).SignedString(j.signKey)
	if err != nil {
		return "", status.Errorf(codes.Internal, "steadyhand: signing a JWT: %v", err)
	}
	if len(text+service.Unconfirmed) > api.MaxTokenBytes {
		return "", errLongName
	}
	j.issued.put(sealed.User, issuedJWT{sealed, state.Revision(), text})
	return text, nil
}

// resolve returns the credential that stands for a JWT. It fails only if it has no time to check.
func (j *jwts) resolve(text []byte, token api.Token, users *auth.State) ([]byte, error) {
	digest := sha256.Sum256(text)
	if credential, ok := j.verified.get(digest); ok {
		return credential, nil
	}
	began, claims := time.Now(), jwt.MapClaims{}
	parser := jwt.NewParser(jwt.WithValidMethods([]string{j.method.Alg()}), jwt.WithoutClaimsValidation())
	_, _, _ = parser.ParseUnverified(string(text), claims) // api.ParseToken has done the same.
	claim, ok := claimOf(claims, token, began)
	if !ok {
		return service.BadToken(), nil
	}
	allowance := &j.strangersRation
	if user, _ := users.Identify(claim.Encode()); user != nil && len(claim.Sealed) > 0 {
		allowance = &j.usersRation
	}
	if allowance.isSpent(began) {
		return service.BadToken(), rpctypes.ErrGRPCRequestTooManyRequests
	}
	if parsed, _ := parser.Parse(string(text), func(*jwt.Token) (any, error) { return j.verifyKey, nil }); parsed == nil || !parsed.Valid {
		allowance.charge(began, time.Since(began))
		return service.BadToken(), nil
	}
	credential := claim.Encode()
	j.verified.put(digest, credential)
	return credential, nil
}

// claimOf reports false if a claim is missing or malformed, or the token is not valid yet.
func claimOf(claims jwt.MapClaims, token api.Token, now time.Time) (_ service.Claim, ok bool) {
	if notBefore, isTime := api.JWTTime(claims, "nbf", 0); !isTime || now.Unix() < notBefore {
		return service.Claim{}, false
	}
	sealed, _ := claims[sealedClaim].(string)
	if _, isToken := api.ParseToken([]byte(sealed)); sealed != "" && !isToken {
		return service.Claim{}, false
	}
	revision, ok := claims["revision"].(float64)
	revision = min(max(revision, 0), math.MaxInt64)
	return service.Claim{Name: []byte(token.Name), Revision: uint64(revision), Expires: token.Expires, Sealed: []byte(sealed)}, ok
}

// A ration bounds the time that goes on wrong signatures, which are checked on the goroutines that read everyone's requests.
type ration struct {
	mu       sync.Mutex
	repaidAt time.Time
}

func (r *ration) isSpent(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.repaidAt.Sub(now) > forgeryBurst
}

func (r *ration) charge(now time.Time, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.repaidAt = now.Add(max(r.repaidAt.Sub(now), 0) + forgeryRest*took)
}

// A memo is a bounded map that is safe for concurrent use.
type memo[K comparable, V any] struct {
	mu      sync.RWMutex
	entries map[K]V
}

func (m *memo[K, V]) get(key K) (value V, ok bool) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	value, ok = m.entries[key]
	return value, ok
}

func (m *memo[K, V]) put(key K, value V) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.entries == nil {
		m.entries = map[K]V{}
	}
	if len(m.entries) >= maxMemoEntries {
		for arbitrary := range m.entries {
			delete(m.entries, arbitrary)
			break
		}
	}
	m.entries[key] = value
}
