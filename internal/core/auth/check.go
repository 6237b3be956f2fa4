package auth

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"go.etcd.io/etcd/api/v3/authpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// Identify returns the user that a credential stands for, which is nil, and may do anything,
// while authentication is off. It does not look at a token's expiry; see service.Caller.
func (s *State) Identify(credential []byte) (*User, error) {
	if !s.Enabled() {
		return nil, nil
	}
	name, vouched := api.Vouched(credential)
	switch {
	case len(credential) == 0, vouched && len(name) == 0:
		return nil, rpctypes.ErrGRPCUserEmpty
	case vouched:
		return s.identifyName(name)
	}
	if claim, ok := service.ParseClaim(credential); ok {
		return s.identifyClaim(claim)
	}
	return s.identifyToken(credential, s.Token)
}

// IdentifyGenuine is Identify for a credential that once passed it, in this very state. It does not look at a simple token's seal.
func (s *State) IdentifyGenuine(credential []byte) (*User, error) {
	if token, ok := api.ParseToken(credential); ok && !token.IsJWT() && s.Enabled() {
		if u, _ := s.byID.Get(token.User); u != nil {
			return u, nil
		}
	}
	return s.Identify(credential)
}

func (s *State) identifyName(name []byte) (*User, error) {
	if u := s.User(string(name)); u != nil {
		return u, nil
	}
	return nil, rpctypes.ErrGRPCPermissionDenied
}

func (s *State) identifyToken(credential []byte, issue func(*User, int64) api.Token) (*User, error) {
	if token, ok := api.ParseToken(credential); ok {
		if u, _ := s.byID.Get(token.User); u.PasswordHash() != nil {
			if want := issue(u, token.Expires); subtle.ConstantTimeCompare(token.Seal[:], want.Seal[:]) == 1 {
				return u, nil
			}
		}
	}
	return nil, rpctypes.ErrGRPCInvalidAuthToken
}

// Token returns a token for a user with a password. Its key comes from the password's salted
// hash, its stamp and the Secret, so it needs no record in the log, and a new password, even the same one, voids it.
func (s *State) Token(u *User, expires int64) api.Token {
	key := s.secret.mix(&u.key)
	return s.seal(&key, u, expires)
}

// InnerToken returns the token that a JWT carries, by which it is voided. The JWT's signature is what keeps it from being
// forged, so it has no Secret, and outlasts the coming of one. Once there is a Secret, it does not pass by itself.
func (s *State) InnerToken(u *User, expires int64) api.Token { return s.seal(&u.key, u, expires) }

func (s *State) seal(key *[sha256.Size]byte, u *User, expires int64) api.Token {
	var message [sealedBytes]byte
	binary.BigEndian.PutUint32(message[0:], u.id)
	binary.BigEndian.PutUint32(message[4:], uint32(expires))
	binary.BigEndian.PutUint64(message[8:], s.history+s.epoch) // Histories are random, and so far apart.
	sum := hmacSHA256(key, &message)
	return api.Token{User: u.id, Expires: expires, Seal: [16]byte(sum[:])}
}

// Receipt returns the api.Receipt for a token, or nil unless that is genuine. Its seal is made from the token's,
// under a key that differs from the user's, so neither can stand for the other.
func (s *State) Receipt(credential []byte, lapses int64, scope api.Scope) []byte {
	u, _ := s.Identify(credential)
	if u == nil {
		return nil
	}
	secret, seal, ok := s.receiptSecret(u, credential)
	if !ok {
		return nil
	}
	when := binary.BigEndian.AppendUint64(nil, uint64(lapses))
	key := sha256.Sum256(slices.Concat([]byte("receipt"), secret[:], when, scope.Bytes()))
	sum := hmacSHA256(&key, &seal)
	return slices.Concat(credential, when, sum[:len(seal)], scope.Bytes())
}

const sealedBytes = 16

// hmacSHA256 is crypto/hmac's, without the allocations: it runs for every command.
func hmacSHA256(key *[sha256.Size]byte, message *[sealedBytes]byte) [sha256.Size]byte {
	var block [sha256.BlockSize + sha256.Size]byte
	pad := func(with uint64) {
		for i := 0; i < sha256.BlockSize; i += 8 {
			word := with
			if i < len(key) {
				word ^= binary.LittleEndian.Uint64(key[i:])
			}
			binary.LittleEndian.PutUint64(block[i:], word)
		}
	}
	pad(0x3636363636363636)
	copy(block[sha256.BlockSize:], message[:])
	inner := sha256.Sum256(block[:sha256.BlockSize+sealedBytes])
	pad(0x5c5c5c5c5c5c5c5c)
	copy(block[sha256.BlockSize:], inner[:])
	return sha256.Sum256(block[:])
}

// Unlimited reports whether a user from Identify may do anything.
func (u *User) Unlimited() bool { return u == nil || u.root }

// An Access is what a user wants to do with keys.
type Access uint8

// These are the kinds of access.
const (
	Read Access = iota
	Write
)

// MayRead reports whether a user from Identify may read all of a range, given as in a request.
func (s *State) MayRead(u *User, key, end []byte) bool {
	allowed, _ := s.Allows(u, Read, key, end, math.MaxInt64)
	return allowed
}

// MayWrite is like MayRead.
func (s *State) MayWrite(u *User, key, end []byte) bool {
	allowed, _ := s.Allows(u, Write, key, end, math.MaxInt64)
	return allowed
}

// Allows is MayRead or MayWrite, and also says how many times it looked for a key in a role. It says no once that is over most.
//
// It moves through the range as far as any of the user's roles allows, until it is past the end.
// Nothing is merged for each user, so changing a role costs the same however many have it.
func (s *State) Allows(u *User, access Access, key, end []byte, most int64) (allowed bool, lookups int64) {
	if u.Check(); u.Unlimited() {
		return true, 0
	}
	for moved := true; moved; {
		moved = false
		for i := range u.record.Roles {
			if lookups++; lookups > most {
				return false, lookups
			}
			found := s.role(u.checkedRole(i)).holding(access, key)
			if found == nil {
				continue
			}
			if found.to == nil || !endless(end) && bytes.Compare(found.to, end) >= 0 {
				return true, lookups
			}
			key, moved = found.to, true
		}
	}
	return false, lookups
}

// AllowedUntil reports whether a user who is not Unlimited has access to a key. If so, the user also
// has it for all later keys before end, or for all of them if that is nil. It looks in each role at most once.
func (s *State) AllowedUntil(u *User, access Access, key []byte) (end []byte, allowed bool) {
	for i := range u.record.Roles {
		found := s.role(u.checkedRole(i)).holding(access, key)
		switch {
		case found == nil:
		case found.to == nil:
			return nil, true
		case bytes.Compare(found.to, end) > 0:
			end = found.to
		}
	}
	return end, end != nil
}

// LongestKey is the length of the longest key in a user's permissions. It looks at every role.
func (s *State) LongestKey(u *User) int {
	longest := 0
	for _, name := range u.record.Roles {
		if r := s.role(name); r != nil {
			longest = max(longest, r.longest)
		}
	}
	return longest
}

// Roles is how many roles a user has.
func (u *User) Roles() int { return len(u.record.Roles) }

func (r *role) holding(access Access, key []byte) *span {
	switch {
	case r == nil:
		return nil
	case access == Write:
		return r.write.holding(key)
	}
	return r.read.holding(key)
}

func endless(end []byte) bool { return len(end) == 1 && end[0] == 0 }

// A span is the keys from one up to another, or without end if that is nil.
type span struct {
	from, to []byte
	sum      uint64 // its checksum
}

// spans are in order, and neither overlap nor touch.
type spans []span

func newSpans(permissions []*authpb.Permission, wanted authpb.Permission_Type) spans {
	var all, merged spans
	for _, p := range permissions {
		switch {
		case p.PermType != wanted && p.PermType != authpb.Permission_READWRITE:
		case len(p.RangeEnd) == 0:
			all = append(all, span{from: p.Key, to: append(slices.Clip(p.Key), 0)})
		case endless(p.RangeEnd):
			all = append(all, span{from: p.Key})
		case bytes.Compare(p.Key, p.RangeEnd) < 0:
			all = append(all, span{from: p.Key, to: p.RangeEnd})
		}
	}
	slices.SortFunc(all, func(a, b span) int { return bytes.Compare(a.from, b.from) })
	for _, next := range all {
		switch n := len(merged) - 1; {
		case n < 0 || merged[n].to != nil && bytes.Compare(merged[n].to, next.from) < 0:
			merged = append(merged, next)
		case merged[n].to != nil && (next.to == nil || bytes.Compare(merged[n].to, next.to) < 0):
			merged[n].to = next.to
		}
	}
	for i := range merged {
		merged[i].sum = merged[i].checksum()
	}
	return merged
}

func (s spans) holding(key []byte) *span {
	i := sort.Search(len(s), func(i int) bool { return bytes.Compare(s[i].from, key) > 0 }) - 1
	s.checkAround(i)
	if i < 0 || s[i].to != nil && bytes.Compare(key, s[i].to) >= 0 {
		return nil
	}
	return &s[i]
}
