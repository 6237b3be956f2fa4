package store

import (
	"fmt"
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

// withLargeResults returns a store, and a way to make writes whose results have about so many KB.
func withLargeResults(t *testing.T, cluster uint32) (*Store, func(kilobytes int) *api.Command) {
	s := newStore(t)
	s.riseTo(cluster)
	for _, kilobytes := range []int{1, 50, 60, 1400} {
		apply(s, entryOf(command(putOf(keyName(kilobytes), 1000*kilobytes))))
	}
	return s, func(kilobytes int) *api.Command {
		return command(txnOf(putOf([]byte("k"), 1), &pb.RangeRequest{Key: keyName(kilobytes)}))
	}
}

func TestAPromptRetryGetsItsResultWhateverOthersHaveLeftBehind(t *testing.T) {
	const departed = 1500
	var users []*authpb.User
	for i := range departed + 1 {
		users = append(users, &authpb.User{Name: fmt.Append(nil, i), Roles: []string{"root"}})
	}
	for name, c := range map[string]struct {
		cluster             uint32
		users               *auth.State
		kilobytes, inFlight int
		want                error
	}{
		"one write":              {version.Third, nil, 60, 1, nil},
		"a busy client":          {version.Third, nil, 60, 400, nil},
		"a user for each":        {version.Third, auth.Import(true, 1, users, nil), 1400, 1, nil},
		"an older cluster's log": {version.LeaseHolders, nil, 60, 1, api.ErrResultDropped},
	} {
		s, returning := withLargeResults(t, c.cluster)
		s.SetAuth(c.users)
		for i := range uint64(departed) {
			sender{user: fmt.Sprint(1 + i)}.send(s, returning(50), firstFlooded+i, 1, 0)
		}
		twin, worker := newStore(t), sender{user: "0"}
		transfer(t, s, twin, nil, 0)
		for _, s := range []*Store{s, twin} {
			for sequence := range uint64(c.inFlight) {
				worker.send(s, returning(c.kilobytes), 7, 1+sequence, 0)
			}
			if result, ran := worker.send(s, returning(c.kilobytes), 7, 1, 0); ran || result.Err != c.want {
				t.Errorf("%s: the retry got %v, and ran: %v", name, result.Err, ran)
			}
		}
		if kept := s.sessions.KeptBytes(); s.Hash() != twin.Hash() || kept > session.MaxKeptBytes+api.MaxKeptResultBytes+session.ResultOverhead {
			t.Errorf("%s: an importer diverged, or %d bytes are too many", name, kept)
		}
	}
}

func TestAFloodByManySessionsSparesASmallResult(t *testing.T) {
	for _, flooders := range []uint64{1, 3, 200} {
		s, returning := withLargeResults(t, version.Third)
		victim.send(s, returning(1), 7, 1, 0)
		for n := range uint64(200) {
			flooder.send(s, returning(1400), firstFlooded+n%flooders, 1+n, 0)
		}
		result, ran := victim.send(s, returning(1), 7, 1, 0)
		mustBeKept(t, fmt.Sprint(flooders, " flooders"), result, ran)
		if result, _ := flooder.send(s, returning(1400), firstFlooded, 1, 0); result.Err != api.ErrResultDropped {
			t.Errorf("the oldest of %d flooders' results gave %v", flooders, result.Err)
		}
	}
}
