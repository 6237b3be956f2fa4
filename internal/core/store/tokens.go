package store

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// A sealing is what decides, at one entry, which history's tokens count.
type sealing struct {
	history lineage.Lineage
	term    uint64
	rules   uint32
}

func (s *Store) sealing() sealing { return sealing{s.lineage, s.term, s.rules} }

// begin returns the users with which an entry begins. In the first of a history that jumps, their revision jumps too.
func (s sealing) begin(users *auth.State, e *wire.Entry) *auth.State {
	next := s.of(users, users)
	isNewHistory := next != users || users != nil && !s.history.Named()
	if isNewHistory && e.GetClockMicros() != 0 {
		return next.Jumped(e.GetClockMicros())
	}
	return next
}

// of returns next, which follows previous, with the tokens of all other histories void. An older entry replays with the
// tokens of its time, and users from that time keep theirs until a restore or an accepted risk.
func (s sealing) of(previous, next *auth.State) *auth.State {
	keepsOldTokens := previous != nil && previous.History() == 0 && lineage.Epoch(s.term) == 0
	if s.rules < version.FirstRules || !s.history.Named() || keepsOldTokens {
		return next
	}
	return next.InHistory(s.history.ID())
}

// HasTokenSecret reports whether a leader need not log one.
func (s *Store) HasTokenSecret() bool { return s.tokenSecret != auth.Secret{} }

// takeTokenSecret follows an entry's change of the roster, so the entry that finalizes version 4 can bring the secret.
func (s *Store) takeTokenSecret(e *wire.Entry) {
	if offered := e.GetTokenSecret(); len(offered) == len(s.tokenSecret) && s.runs(version.Fourth) && !s.HasTokenSecret() {
		s.setTokenSecret(auth.Secret(offered))
	}
}

func (s *Store) setTokenSecret(secret auth.Secret) {
	s.tokenSecret, s.auth = secret, s.auth.WithSecret(secret)
}

// endsWithSecret reports whether the secret is the last thing before a chunk's checksum. It is kept apart from the small
// state, whose parts are summed together, so that it can be taken out of an export that has been made.
func (h *chunkHeader) endsWithSecret() bool { return h.Final && h.Format >= version.FourthState }

// WithoutSecret returns a chunk as a backup may hold it. A store that imports it has no secret for tokens, until a leader logs one.
// Only the final chunk of an export is checked, and copied.
func WithoutSecret(chunk []byte) ([]byte, error) {
	var h chunkHeader
	if _, err := binary.Decode(chunk, binary.LittleEndian, &h); err != nil || !h.endsWithSecret() {
		return chunk, nil
	}
	_, body, err := openChunk(chunk)
	if err != nil {
		return nil, err
	}
	return sealChunk(slices.Concat(chunk[:chunkHeaderBytes], body, make([]byte, len(auth.Secret{}))), h, cursorDetail{}).Data, nil
}

// secretOf returns the secret of a chunk that openChunk has accepted.
func secretOf(h *chunkHeader, chunk []byte) (secret auth.Secret) {
	if h.endsWithSecret() {
		copy(secret[:], chunk[len(chunk)-crc32.Size-len(secret):])
	}
	return secret
}
