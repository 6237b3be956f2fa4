package store

import (
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

// This file lets a restore run archived entries again. An archive lacks the secret that seals tokens, so a replica
// records which tokens it refused, and the rerun takes all others for genuine.

// callers follows the commands and sets of renewals of the entry that is being applied, each of which has a credential.
type callers struct {
	count     uint32
	badTokens []uint32 // values of count, in order

	rerun  bool  // badTokens was given, and is not being recorded
	stopAt int64 // the revision at which a rerun ends, or zero
}

// BadTokens says which callers of the last entry had a bad token, as Rerun wants them. The caller may keep the result.
func (s *Store) BadTokens() []uint32 { return s.callers.badTokens }

// Rerun is Apply, given what BadTokens returned at the entry's first run. Unless stopAt is zero, it leaves out all that
// follows the write of that revision, and the store is then fit only to be read or to found a cluster.
func (s *Store) Rerun(index, term uint64, e *wire.Entry, badTokens []uint32, stopAt int64) {
	s.callers = callers{badTokens: badTokens, rerun: true, stopAt: stopAt}
	s.Apply(index, term, e, nil)
	s.callers = callers{}
}

func (c *callers) beginEntry() {
	if !c.rerun {
		*c = callers{}
	}
}

// stoppedAt reports whether a rerun has gone as far as it should.
func (c *callers) stoppedAt(revision int64) bool { return c.stopAt != 0 && revision >= c.stopAt }

// identify is auth.State.Identify for the present caller.
func (c *callers) identify(users *auth.State, credential []byte) (*auth.User, error) {
	_, bad := slices.BinarySearch(c.badTokens, c.count)
	switch {
	case bad:
		return nil, rpctypes.ErrGRPCInvalidAuthToken
	case c.rerun:
		return users.IdentifyGenuine(credential)
	}
	user, refusal := users.Identify(credential)
	if refusal == rpctypes.ErrGRPCInvalidAuthToken {
		c.badTokens = append(c.badTokens, c.count)
	}
	return user, refusal
}
