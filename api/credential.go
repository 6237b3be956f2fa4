package api

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"
)

// A Token is what OP_AUTHENTICATE returns, decoded. Any replica can check it.
type Token struct {
	User    uint32 // the user's number, which is never given to another
	Expires int64  // in Unix seconds
	Seal    [16]byte
	// Name is the user of a JWT, which has neither User nor Seal, and cannot be written again by String.
	Name string
}

// IsJWT tells the two kinds of token apart.
func (t Token) IsJWT() bool { return t.Name != "" }

const (
	tokenBytes = 4 + 4 + 16
	// vouched starts a credential that is a user's name. No token can start with it.
	vouched = 0
)

// Unconfirmed may follow a token that was given by users which no quorum had confirmed. It is no part of the token.
const Unconfirmed = "~"

// String returns the token as clients send it.
func (t Token) String() string {
	raw := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, t.User), uint32(t.Expires))
	return base64.RawURLEncoding.EncodeToString(append(raw, t.Seal[:]...))
}

// ParseToken decodes a credential that has the form of a token. It checks no seal or signature.
func ParseToken(credential []byte) (t Token, ok bool) {
	if len(credential) > tokenBytes/3*4 {
		return parseJWT(credential)
	}
	var raw [tokenBytes]byte
	if len(credential) != tokenBytes/3*4 {
		return t, false
	}
	if n, err := base64.RawURLEncoding.Decode(raw[:], credential); err != nil || n != tokenBytes {
		return t, false
	}
	return Token{User: binary.BigEndian.Uint32(raw[:]), Expires: int64(binary.BigEndian.Uint32(raw[4:])), Seal: [16]byte(raw[8:])}, true
}

// Expiry is when replicas stop taking the token, each by its own clock. A simple token lasts longer if it is used.
func (t Token) Expiry() time.Time { return time.Unix(t.Expires, 0) }

// Vouch returns the credential which says that the caller has shown a certificate with this
// common name. Replicas believe it only from the proxies that they have been told to trust.
// Anyone may send Vouch(""), which stands for nobody, whatever the connection's own certificate.
func Vouch(name string) []byte { return append([]byte{vouched}, name...) }

// Vouched undoes Vouch.
func Vouched(credential []byte) (name []byte, ok bool) {
	if len(credential) == 0 || credential[0] != vouched {
		return nil, false
	}
	return credential[1:], true
}

// TokenOfReceipt returns the credential that a Receipt is for.
func TokenOfReceipt(receipt []byte) []byte {
	text, _, _ := bytes.Cut(receipt, []byte{0}) // The time that follows a token begins with a zero.
	if isJWT := bytes.ContainsRune(text, '.'); isJWT {
		return text
	}
	return receipt[:min(len(receipt), tokenBytes/3*4)]
}

// A Scope names what a Receipt serves for. The zero Scope names nothing, and only opens a stream of watches.
type Scope [16]byte

// ScopeOf returns the scope of a wait, given its key NAME/LEASE, or of the observation of a line, given NAME/.
func ScopeOf(key []byte) Scope {
	sum := sha256.Sum256(key)
	return Scope(sum[:])
}

// ScopeAt returns the scope of a RangeStream, which reads at one revision.
func ScopeAt(revision int64) (s Scope) {
	binary.BigEndian.PutUint64(s[8:], uint64(revision))
	return s
}

// ScopeOfRenewals returns the scope of a LeaseKeepAlive stream, which may renew any lease that its user may.
func ScopeOfRenewals() Scope { return Scope{1} }

// watchScopeTag begins the scope of a watch, and the rest is a digest of its range.
const watchScopeTag = "wtch"

// ScopeOfWatch returns the scope of the watches of one range, given as in a request.
func ScopeOfWatch(key, end []byte) Scope {
	sum := sha256.Sum256(slices.Concat(binary.AppendUvarint(nil, uint64(len(key))), key, end))
	copy(sum[:], watchScopeTag)
	return Scope(sum[:])
}

// IsOfWatch reports whether s came from ScopeOfWatch.
func (s Scope) IsOfWatch() bool { return string(s[:len(watchScopeTag)]) == watchScopeTag }

// ScopesThatWatch yields each scope whose Receipt lets an expired JWT watch a range: that of the range itself,
// and that of every line NAME/ which the range is, or of which it is one key.
func ScopesThatWatch(key, end []byte) iter.Seq[Scope] {
	return func(yield func(Scope) bool) {
		if !yield(ScopeOfWatch(key, end)) || len(key) > SmallFrameBytes {
			return
		}
		if len(end) > 0 {
			if name, isLine := bytes.CutSuffix(key, []byte("/")); isLine && string(end) == string(name)+"0" {
				yield(ScopeOf(key))
			}
			return
		}
		prefix := sha256.New() // as ScopeOf, but in time that is linear in the key
		for part := range bytes.SplitAfterSeq(key, []byte("/")) {
			prefix.Write(part)
			if !bytes.HasSuffix(part, []byte("/")) || !yield(Scope(prefix.Sum(nil))) {
				return
			}
		}
	}
}

// Revision undoes ScopeAt. It is 0 for any other scope.
func (s Scope) Revision() int64 {
	if binary.BigEndian.Uint64(s[:]) != 0 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(s[8:]))
}

// ParseScope undoes Bytes. Anything else names nothing.
func ParseScope(b []byte) (s Scope) {
	if len(b) == len(s) {
		s = Scope(b)
	}
	return s
}

// Bytes is empty for the zero Scope.
func (s Scope) Bytes() []byte {
	if s == (Scope{}) {
		return nil
	}
	return s[:]
}

// ScopeOfReceipt does not check the seal.
func ScopeOfReceipt(receipt []byte) Scope {
	scopeAt := len(TokenOfReceipt(receipt)) + 8 + len(Token{}.Seal)
	return ParseScope(receipt[min(len(receipt), scopeAt):])
}

// BlankReceipt is what a client shows when it asks for a Receipt and has none. It has lapsed, and its seal is the client's own secret.
// A relay, which gives no receipts, knows the client by that on its next connection.
func BlankReceipt(token []byte, secret [16]byte, scope Scope) []byte {
	return slices.Concat(token, make([]byte, 8), secret[:], scope.Bytes())
}

// ReceiptLife is how long a Receipt serves after it was given, or after its token's expiry if that is later.
const ReceiptLife = time.Minute

// ReceiptLimit is how long after a JWT's expiry its last Receipt lapses, however often that was renewed.
const ReceiptLimit = 24 * time.Hour

// LastLapse is when ReceiptLimit is reached. For a simple token, which lasts as long as it is used, it never is.
func (t Token) LastLapse() time.Time {
	if !t.IsJWT() {
		return time.Unix(math.MaxUint32, 0)
	}
	return t.Expiry().Add(ReceiptLimit)
}

// LapseOfReceipt returns when a Receipt says that it lapses, in Unix seconds. It does not check the seal.
func LapseOfReceipt(receipt []byte) int64 {
	rest := receipt[len(TokenOfReceipt(receipt)):]
	if len(rest) < 8 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(rest))
}

// RenewReceiptEvery is how often a client or a relay asks for a later Receipt. That is also how the voters know that a
// simple token is in use.
const RenewReceiptEvery = ReceiptLife / 6
