package store

import (
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// From these editions of the rules and of the state, tokens are sealed with their history.
const (
	sealedHistoryRules  = 3
	sealedHistoryFormat = 10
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
	keepsOldTokens := previous != nil && previous.History() == 0 && lineage.Era(s.term) == 0
	if s.rules < sealedHistoryRules || !s.history.Named() || keepsOldTokens {
		return next
	}
	return next.InHistory(s.history.ID())
}
