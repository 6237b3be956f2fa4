package auth

import (
	"crypto/sha256"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

const (
	// blindJump is added to a revision that the clock is behind. It is more changes than a lost history is likely to have had.
	blindJump = 1 << 20
	// latestClock keeps a wrong clock from taking the revision past what a JWT's numbers hold exactly.
	latestClock = 1 << 52
)

// identifyClaim judges a JWT that a replica issued as it does the token inside. Any other has etcd's rule:
// it must be no older than the last change to users or roles.
func (s *State) identifyClaim(claim service.Claim) (*User, error) {
	if len(claim.Sealed) > 0 {
		return s.identifyToken(claim.Sealed, s.InnerToken)
	}
	if claim.Revision < s.Revision() {
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	}
	return s.identifyName(claim.Name)
}

// Revision is etcd's auth revision.
func (s *State) Revision() uint64 { return s.changes + 1 }

// Jumped returns the state with a revision that no earlier history has reached, given the time in microseconds.
// That voids the JWTs which others have signed.
func (s *State) Jumped(clockMicros int64) *State {
	next := s.draft()
	next.changes = uint64(min(max(clockMicros, 0), latestClock))
	if next.changes <= s.changes {
		next.changes = s.changes + blindJump
	}
	return next
}

// receiptSecret returns what a receipt for a user's genuine credential is sealed with. A user without a
// password has no secret key, so root's stands in.
func (s *State) receiptSecret(u *User, credential []byte) (key [sha256.Size]byte, seal [sealedBytes]byte, ok bool) {
	claim, isClaim := service.ParseClaim(credential)
	if !isClaim {
		token, isToken := api.ParseToken(credential)
		return s.secret.mix(&u.key), token.Seal, isToken
	}
	if u.PasswordHash() == nil {
		u = s.User(Root)
	}
	if u.PasswordHash() == nil {
		return key, seal, false
	}
	if key = s.secret.mix(&u.key); s.secret.cameTooLateFor(claim.Expires) {
		key = u.key
	}
	ofHistory := s.InnerToken(u, 0).Seal
	sum := sha256.Sum256(append(ofHistory[:], credential...))
	return key, [sealedBytes]byte(sum[:]), true
}
