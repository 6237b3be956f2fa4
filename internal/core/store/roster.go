package store

import (
	"bytes"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

var errUndecided = status.Error(codes.Internal, "steadyhand: a change of membership was logged without the leader's decision")

// Roster returns the membership as of the last entry applied, or nil if none has been logged.
// It must not be modified. It is no part of Hash, so that a restored backup keeps its hash.
func (s *Store) Roster() *wire.Roster { return s.roster }

// ForgetRoster is for a state that is to begin another cluster. Only the settings for swaps are kept.
func (s *Store) ForgetRoster() { s.roster, s.restoredSettings = nil, s.SwapSettings() }

// SwapSettings returns the roster's, or else those of the cluster that was restored, or nil.
func (s *Store) SwapSettings() *api.SwapSettings {
	if s.roster == nil {
		return s.restoredSettings
	}
	return s.roster.Swaps.GetSettings()
}

// applyChange lets the change's command decide whether it takes effect, so that it does only once.
func (s *Store) applyChange(c *wire.Change, done func(b *wire.Batch, i int, r Result)) {
	s.decided = c
	if commands := c.Batch.GetCommands(); len(commands) == 0 {
		s.changeMembers()
	} else if result := s.command(commands[0], commands[0].GetSession() == c.Batch.Incarnation); done != nil {
		done(c.Batch, 0, result)
	}
	s.decided = nil
}

func (s *Store) changeMembers() Result {
	c := s.decided
	switch {
	case c == nil && s.rules >= 1:
		return Result{Err: ErrDeferred} // The leader did not yet know that its sender is root.
	case c.GetRefusalCode() != 0:
		return Result{Err: status.Error(codes.Code(c.RefusalCode), string([]byte(c.Refusal)))}
	case !members.WellFormed(c.GetRoster()):
		return Result{Err: errUndecided}
	}
	encoded, _ := c.Roster.MarshalVT() // it cannot fail, and the copy shares no bytes with the entry
	s.decodeRoster(encoded)
	s.riseTo(c.Roster.ClusterVersion)
	return Result{Body: bytes.Clone(c.Response)}
}

func (s *Store) decodeRoster(own []byte) (ok bool) {
	s.roster = new(wire.Roster)
	if s.roster.UnmarshalVTUnsafe(own) != nil || !members.WellFormed(s.roster) {
		return false
	}
	s.lineage = s.lineage.WithVoters(members.Voters(s.roster)).WithPool(members.Pool(s.roster))
	return true
}

// exportRoster writes restored settings as a roster that has nothing else.
func (s *Store) exportRoster(b []byte) []byte {
	roster := s.roster
	if roster == nil && s.restoredSettings != nil {
		roster = &wire.Roster{Swaps: &api.Swaps{Settings: s.restoredSettings}}
	}
	encoded, _ := roster.MarshalVT()
	return codec.AppendBlob(b, encoded)
}

func (s *Store) importRoster(d *codec.Decoder) (ok bool) {
	if s.roster, s.restoredSettings = nil, nil; d.Len() == 0 {
		return true
	}
	encoded := d.OwnBlob()
	if len(encoded) == 0 || s.decodeRoster(encoded) {
		return true
	}
	onlySettings := s.roster.Version == 0 && s.SwapSettings() != nil
	s.ForgetRoster()
	return onlySettings
}
