package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

func withRootsPassword(t *testing.T) *Store {
	s := newStore(t)
	s.SetAuth(auth.Import(true, 1, []*authpb.User{{Name: []byte("root"), Password: make([]byte, 60), Roles: []string{"root"}}}, nil))
	return s
}

func rootsToken(s *Store) []byte { return []byte(s.Auth().Token(s.Auth().User("root"), 1).String()) }

// lead applies a leader's first entry, which names the history unless it has a name.
func lead(s *Store, term, name uint64) {
	s.Apply(s.index+1, term, &wire.Entry{Rules: version.Rules, Tick: &wire.Tick{HistoryName: name}}, nil)
}

func TestTokensDieWithTheirHistory(t *testing.T) {
	restore := func(backup *Store) *Store {
		s := transferred(t, backup)
		s.Refound()
		return transferred(t, s)
	}
	var tokens [][]byte
	takesNoOldToken := func(when string, s *Store) {
		t.Helper()
		for i, token := range tokens {
			if _, err := s.Auth().Identify(token); err == nil || s.Auth().Receipt(token, 1, api.Scope{}) != nil {
				t.Errorf("%s, token %d still works", when, i)
			}
		}
	}
	logIn := func(s *Store) {
		t.Helper()
		token, restarted := rootsToken(s), transferred(t, s)
		tokens = append(tokens, token)
		before := rootsToken(restarted)
		lead(restarted, s.term+1, 99)
		if !bytes.Equal(token, before) || !bytes.Equal(token, rootsToken(restarted)) {
			t.Error("a restart voids a token")
		}
	}
	original := restore(withRootsPassword(t))
	lead(original, 2, 1000)
	logIn(original)
	for _, name := range []uint64{2000, 3000} {
		s := restore(original)
		takesNoOldToken("before a restored cluster has a leader", s)
		lead(s, 2, name)
		takesNoOldToken("after a restore", s)
		logIn(s)
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 2 {
		era := lineage.NextEra(original.term, random)
		original.Apply(original.index+1, era, nil, nil)
		lead(original, era, 0)
		takesNoOldToken("after an accepted risk", original)
		logIn(original)
	}
}

func TestOldEntriesReplayWithTheTokensOfTheirTime(t *testing.T) {
	s := withRootsPassword(t)
	token := rootsToken(s)
	s.Apply(s.index+1, 1, &wire.Entry{Rules: 2, Tick: &wire.Tick{HistoryName: 1000}}, nil)
	s.Apply(s.index+1, lineage.NextEra(1, rand.New(rand.NewPCG(1, 1))), &wire.Entry{Rules: 2}, nil)
	if _, err := transferred(t, s).Auth().Identify(token); err != nil {
		t.Error(err)
	}
}

func TestAnUpgradeVoidsNoToken(t *testing.T) {
	s := withRootsPassword(t)
	token := rootsToken(s)
	s.Apply(s.index+1, 1, &wire.Entry{Rules: 2, Tick: &wire.Tick{HistoryName: 1000}}, nil)
	lead(s, 2, 0)
	if _, err := s.Auth().Identify(token); err != nil {
		t.Error(err)
	}
}

func TestTheUsersAtTheEndOfTheLogTakeItsHistorysTokens(t *testing.T) {
	s, era := withRootsPassword(t), lineage.NextEra(1, rand.New(rand.NewPCG(1, 1)))
	lead(s, 1, 1000)
	foreseen := s.AuthAfter([]*wire.Entry{{Rules: version.Rules}}, []uint64{era})
	lead(s, era, 0)
	if _, err := foreseen.Identify(rootsToken(s)); err != nil {
		t.Error(err)
	}
}
