package client

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
)

// An UnknownOutcomeError reports a write that may have been applied, or may be yet.
type UnknownOutcomeError struct {
	// Identity lets the write be retried safely; see WithIdentity.
	Identity Identity
	// Cause is why the client stopped trying: usually the context's error. If it is
	// api.ErrForgotten, the cluster no longer knows the outcome either. If it is api.ErrNotOwner,
	// it was first sent as another user, who alone may retry it. If it is ErrHistoryChanged,
	// the write belongs to a history that has been replaced, and is never retried in the new one.
	Cause error
}

func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("steadyhand: outcome unknown: %v (identity %v)", e.Cause, e.Identity)
}

func (e *UnknownOutcomeError) Unwrap() error { return e.Cause }

// ErrWrongIdentity refuses a write made under the identity of a different one.
var ErrWrongIdentity = errors.New("steadyhand: the identity belongs to a different request")

// An Identity names one write. It can be stored as text and used by any client of the cluster.
type Identity struct {
	session, sequence, born uint64
	// The request's fingerprint. Without it, a context passed on by mistake would have later
	// writes skipped, each answered with the first one's result.
	fingerprint uint32
	history     api.History // zero in the shorter text that earlier versions wrote
}

const (
	identityBytes = 3*8 + 4 + historyBytes
	historyBytes  = 2 * 8
)

func fingerprint(op api.Op, body []byte) uint32 { return api.Checksum(op, body) }

// String returns the text form.
func (id Identity) String() string {
	return fmt.Sprintf("%016x%016x%016x%08x%016x%016x",
		id.session, id.sequence, id.born, id.fingerprint, id.history.Cluster, id.history.ID)
}

// MarshalText implements encoding.TextMarshaler.
func (id Identity) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *Identity) UnmarshalText(text []byte) error {
	raw, err := hex.DecodeString(string(text))
	if len(raw) == identityBytes-historyBytes {
		raw = append(raw, make([]byte, historyBytes)...)
	}
	if err != nil || len(raw) != identityBytes {
		return fmt.Errorf("steadyhand: %q is not an identity", text)
	}
	be := binary.BigEndian
	history := api.History{Cluster: be.Uint64(raw[28:]), ID: be.Uint64(raw[36:])}
	*id = Identity{be.Uint64(raw), be.Uint64(raw[8:]), be.Uint64(raw[16:]), be.Uint32(raw[24:]), history}
	return nil
}

type identityKey struct{}

// WithIdentity returns a context under which a write is a retry of the one that id names. If that
// one was applied, the retry gets its result; if not, the retry is applied in its place. The
// request must be the same, or it fails with ErrWrongIdentity. Reads and lease renewals ignore
// the identity.
//
// The cluster keeps a result for a limited time, after which the retry fails with api.ErrForgotten.
func WithIdentity(ctx context.Context, id Identity) context.Context {
	return context.WithValue(ctx, identityKey{}, id)
}

// A reused identity is one that a write's caller gave it.
type reused struct {
	Identity
	lowest uint64 // the lowest unanswered number in its session, if the caller said
}

// named returns the identity that a replica would give a write with these values of api.RequestIDKey.
func named(given []string, op api.Op, body []byte) (*reused, error) {
	c := &api.Command{Op: op, Body: body}
	if err := c.Name(given); err != nil {
		return nil, err
	}
	id := Identity{session: c.Session, sequence: c.Sequence, born: c.Born, fingerprint: fingerprint(op, body)}
	return &reused{id, c.LowestUnanswered}, nil
}

// A session is what the cluster knows a client's writes by.
type session struct {
	id uint64
	routing.Sequence
}

func newSession() *session { return &session{id: rand.Uint64N(1<<64-1) + 1} }

// maxSessions is for how many calls' own tokens a client keeps a session open.
const maxSessions = 256

// openSessions are those in which new writes are numbered, by the token that calls bring, which for most is none.
type openSessions map[string]*session

// of returns the session in which to number c.
func (open openSessions) of(c *call, clientHasToken bool) *session {
	if c.Rebirths > 0 {
		// Connections that were made before and after a change of certificate would take the next from each other too.
		return newSession()
	}
	var token string // The client's own may change, but seldom its user.
	if !clientHasToken {
		token = string(c.command.Credential)
	}
	s := open[token]
	if s == nil {
		if len(open) >= maxSessions {
			clear(open)
		}
		s = newSession()
		open[token] = s
	}
	return s
}

func (open openSessions) retire(s *session) {
	maps.DeleteFunc(open, func(_ string, other *session) bool { return other == s })
}
