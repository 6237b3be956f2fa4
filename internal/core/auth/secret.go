package auth

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// A Secret is the part of every token's key that no backup holds: random bytes, and then the Unix time at which they were chosen.
// The rest of the key comes from the password's hash, which backups must keep.
//
// It is replicated, and is no part of Hash or Encode. The zero Secret changes no key, and is that of a cluster before version 4.
type Secret [sha256.Size + 8]byte

// NewSecret takes bytes from a cryptographic source.
func NewSecret(random [sha256.Size]byte, unixSeconds int64) (s Secret) {
	binary.BigEndian.PutUint64(s[copy(s[:], random[:]):], uint64(unixSeconds))
	return s
}

// mix returns a user's key with the secret in it.
func (s *Secret) mix(key *[sha256.Size]byte) (mixed [sha256.Size]byte) {
	subtle.XORBytes(mixed[:], key[:], s[:sha256.Size])
	return mixed
}

// cameTooLateFor reports whether a JWT expired before its holder could have had a receipt with this secret. Such a JWT
// keeps the receipts that it has, until api.ReceiptLimit. Otherwise the finalize would end the renewals that rest on them.
func (s *Secret) cameTooLateFor(jwtExpires int64) bool {
	return jwtExpires <= int64(binary.BigEndian.Uint64(s[sha256.Size:]))+int64(api.ReceiptLife/time.Second)
}

// WithSecret returns a state that takes no simple token which was sealed with another.
func (s *State) WithSecret(secret Secret) *State {
	if s == nil || s.secret == secret {
		return s
	}
	next := s.draft()
	next.secret = secret
	return next
}
