package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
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
		era := lineage.NextEpoch(original.term, random)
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
	s.Apply(s.index+1, lineage.NextEpoch(1, rand.New(rand.NewPCG(1, 1))), &wire.Entry{Rules: 2}, nil)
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
	s, era := withRootsPassword(t), lineage.NextEpoch(1, rand.New(rand.NewPCG(1, 1)))
	lead(s, 1, 1000)
	foreseen := s.AuthAfter([]*wire.Entry{{Rules: version.Rules}}, []uint64{era})
	lead(s, era, 0)
	if _, err := foreseen.Identify(rootsToken(s)); err != nil {
		t.Error(err)
	}
}

func TestTheSecretComesWithVersionFourAndIsInEveryExportButABackup(t *testing.T) {
	const chosenAt = 1_000_000
	s, first, second := withRootsPassword(t), auth.NewSecret([32]byte{1, 2, 3, 4}, chosenAt), auth.NewSecret([32]byte{5}, chosenAt)
	offer := func(secret auth.Secret) { s.Apply(s.index+1, 2, &wire.Entry{TokenSecret: secret[:]}, nil) }
	jwt := func(expires int64) []byte {
		inner := s.Auth().InnerToken(s.Auth().User("root"), expires).String()
		return service.Claim{Name: []byte("root"), Expires: expires, Sealed: []byte(inner)}.Encode()
	}
	takes := func(s *Store, credential []byte) bool { return failure(s.Auth().Identify(credential)) == nil }
	receipt := func(s *Store, credential []byte) string { return string(s.Auth().Receipt(credential, 1, api.Scope{})) }
	old, expired, live := rootsToken(s), jwt(chosenAt-1), jwt(chosenAt+3600)
	oldReceipt := receipt(s, expired)
	if offer(second); s.HasTokenSecret() {
		t.Fatal("a secret was taken before version 4")
	}
	s.riseTo(version.Fourth)
	offer(first)
	token := rootsToken(s)
	if offer(second); takes(s, old) || !takes(s, token) || !takes(transferred(t, s), token) {
		t.Error("the first secret does not seal the tokens, here and in a copy")
	}
	if !takes(s, live) || receipt(s, expired) != oldReceipt {
		t.Error("a JWT, or the receipt of one that had expired, did not outlast the secret's coming")
	}

	chunk, err := s.Export(nil, nil)
	if err != nil || !chunk.Final {
		t.Fatal(err)
	}
	backup, err := WithoutSecret(chunk.Data)
	if err != nil || bytes.Contains(backup, first[:32]) {
		t.Fatalf("the backup has the secret, or: %v", err)
	}
	stolen := newStore(t)
	if _, _, err := stolen.Import(backup); err != nil || stolen.Hash() != s.Hash() {
		t.Fatalf("the backup differs from the state, or: %v", err)
	}
	if takes(s, rootsToken(stolen)) || receipt(stolen, live) == receipt(s, live) {
		t.Error("a token or a receipt can be made from a backup")
	}
	chunk.Data[chunkHeaderBytes]++
	if _, err := WithoutSecret(chunk.Data); err == nil {
		t.Error("a damaged chunk was given a new checksum")
	}
}

func failure[T any](_ T, err error) error { return err }

// B1600.
func TestTheUsersAtTheEndOfTheLogTakeTheTokensOfItsFirstSecret(t *testing.T) {
	s, first, second := withRootsPassword(t), auth.NewSecret([32]byte{1}, 1), auth.NewSecret([32]byte{2}, 1)
	s.riseTo(version.Fourth)
	old, entries := rootsToken(s), []*wire.Entry{{TokenSecret: first[:]}, {TokenSecret: second[:]}}
	foreseen := s.AuthAfter(entries, []uint64{2, 2})
	for _, e := range entries {
		s.Apply(s.index+1, 2, e, nil)
	}
	if _, err := foreseen.Identify(rootsToken(s)); err != nil {
		t.Error(err)
	}
	if _, err := foreseen.Identify(old); err == nil {
		t.Error("a token from before the secret still counts")
	}
}

// B1603.
func TestTheUsersAtTheEndOfTheLogTakeAFinalizesSecretOnlyIfItRuns(t *testing.T) {
	for name, runs := range map[string]bool{"root asked": true, "the token is void": false} {
		s, secret := withRootsPassword(t), auth.NewSecret([32]byte{1}, 1)
		s.riseTo(version.Third)
		request := &api.Command{Op: api.Op_OP_FINALIZE_UPGRADE, Session: 1, Sequence: 1, Credential: []byte("void")}
		if runs {
			request.Credential = rootsToken(s)
		}
		roster := &wire.Roster{Version: 2, ClusterVersion: version.Fourth, Members: []*wire.Member{{Id: 1}}}
		e := &wire.Entry{TokenSecret: secret[:], Change: &wire.Change{Roster: roster, Batch: &wire.Batch{Commands: []*api.Command{request}}}}
		foreseen := s.AuthAfter([]*wire.Entry{e}, []uint64{2})
		if s.Apply(s.index+1, 2, e, nil); s.HasTokenSecret() != runs {
			t.Fatalf("%s: the store took the secret: %t", name, !runs)
		}
		if _, err := foreseen.Identify(rootsToken(s)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
