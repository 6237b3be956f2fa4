package members

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// cluster has a letter for each member, from ID 1: a voter, a learner or a standby, in capitals if it is working.
func cluster(letters string) (*wire.Roster, View) {
	roster := &wire.Roster{Version: Founders, ClusterVersion: version.Fourth}
	for i, letter := range strings.ToLower(letters) {
		roster.Members = append(roster.Members, &wire.Member{Id: uint64(i + 1), PeerUrls: urls(i + 1), Learner: letter != 'v', Standby: letter == 's'})
	}
	working := func(id uint64) bool { return letters[id-1] < 'a' }
	return roster, View{Active: working, InStep: working, Rand: rand.New(rand.NewPCG(1, 2))}
}

func urls(host int) []string { return []string{fmt.Sprintf("http://host%d:2380", host)} }

func TestDecide(t *testing.T) {
	const add, remove, update, promote = api.Op_OP_MEMBER_ADD, api.Op_OP_MEMBER_REMOVE, api.Op_OP_MEMBER_UPDATE, api.Op_OP_MEMBER_PROMOTE
	for _, c := range []struct {
		cluster string
		op      api.Op
		request proto.Message
		refusal error
		voters  int // afterwards
	}{
		{"VVv", add, &pb.MemberAddRequest{PeerURLs: urls(20)}, nil, 3},
		{"VVVL", add, &pb.MemberAddRequest{PeerURLs: urls(20)}, nil, 3},
		{"VVVL", add, &pb.MemberAddRequest{PeerURLs: urls(20), IsLearner: true}, rpctypes.ErrGRPCTooManyLearners, 0},
		{"VVVVVVVVV", add, &pb.MemberAddRequest{PeerURLs: urls(20)}, rpctypes.ErrGRPCTooManyLearners, 0},
		{"VVV", add, &pb.MemberAddRequest{PeerURLs: urls(2)}, rpctypes.ErrGRPCPeerURLExist, 0},
		{"VVV", add, &pb.MemberAddRequest{PeerURLs: []string{"unix://host:1"}}, rpctypes.ErrGRPCMemberBadURLs, 0},
		{"VVVLSSS", api.Op_OP_STANDBY_ADD, &pb.MemberAddRequest{PeerURLs: urls(20)}, nil, 3},
		{"VVVVVVVVVSSS", api.Op_OP_STANDBY_ADD, &pb.MemberAddRequest{PeerURLs: urls(20)}, nil, 9},
		{"VVVSSSS", api.Op_OP_STANDBY_ADD, &pb.MemberAddRequest{PeerURLs: urls(20)}, errTooManyStandbys, 0},
		{"VVVS", api.Op_OP_STANDBY_ADD, &pb.MemberAddRequest{PeerURLs: urls(4)}, rpctypes.ErrGRPCPeerURLExist, 0},
		{"VVVSSSS", add, &pb.MemberAddRequest{PeerURLs: urls(20), IsLearner: true}, nil, 3},
		{"VVVS", promote, &pb.MemberPromoteRequest{ID: 4}, nil, 4},
		{"VVv", remove, &pb.MemberRemoveRequest{ID: 3}, nil, 2},
		{"VVv", remove, &pb.MemberRemoveRequest{ID: 2}, rpctypes.ErrGRPCUnhealthy, 0},
		{"VVvL", remove, &pb.MemberRemoveRequest{ID: 2}, rpctypes.ErrGRPCUnhealthy, 0},
		{"VVvL", remove, &pb.MemberRemoveRequest{ID: 4}, nil, 3},
		{"VVVVv", remove, &pb.MemberRemoveRequest{ID: 1}, nil, 4},
		{"VVVvv", remove, &pb.MemberRemoveRequest{ID: 1}, rpctypes.ErrGRPCUnhealthy, 0},
		{"VL", remove, &pb.MemberRemoveRequest{ID: 1}, rpctypes.ErrGRPCMemberNotEnoughStarted, 0},
		{"VVv", update, &pb.MemberUpdateRequest{ID: 3, PeerURLs: urls(20)}, nil, 3},
		{"VVv", update, &pb.MemberUpdateRequest{ID: 2, PeerURLs: urls(20)}, rpctypes.ErrGRPCUnhealthy, 0},
		{"VVv", update, &pb.MemberUpdateRequest{ID: 2, PeerURLs: slices.Concat(urls(2), urls(30))}, nil, 3},
		{"V", update, &pb.MemberUpdateRequest{ID: 1, PeerURLs: urls(20)}, nil, 1},
		{"VVV", update, &pb.MemberUpdateRequest{ID: 1, PeerURLs: urls(2)}, rpctypes.ErrGRPCPeerURLExist, 0},
		{"VVV", update, &pb.MemberUpdateRequest{ID: 1}, rpctypes.ErrGRPCMemberBadURLs, 0},
		{"VVvL", promote, &pb.MemberPromoteRequest{ID: 4}, nil, 4},
		{"VVVl", promote, &pb.MemberPromoteRequest{ID: 4}, rpctypes.ErrGRPCLearnerNotReady, 0},
	} {
		roster, view := cluster(c.cluster)
		before := proto.Clone(roster)
		d, err := Decide(roster, c.op, encode(c.request), view)
		if !errors.Is(err, c.refusal) || len(Voters(d.Roster)) != c.voters || err == nil && !WellFormed(d.Roster) {
			t.Errorf("%s, %v %v: %v and %v; want %v and %d voters", c.cluster, c.op, c.request, err, d.Roster, c.refusal, c.voters)
		}
		if !proto.Equal(roster, before) {
			t.Errorf("%s, %v %v modified the roster", c.cluster, c.op, c.request)
		}
	}
}

func TestAStandbyIsALearnerThatWantsNoVote(t *testing.T) {
	roster, view := cluster("VVV")
	request := encode(&pb.MemberAddRequest{PeerURLs: urls(20)})
	d, err := Decide(roster, api.Op_OP_STANDBY_ADD, request, view)
	if added := d.Roster.GetMembers(); err != nil || !added[3].Standby || !added[3].Learner || added[3].WantsVote {
		t.Errorf("got %v, %v", added, err)
	}
}

func TestAMemberThatCarriesANeededDetourIsNotMoved(t *testing.T) {
	for letters, refusal := range map[string]error{"VVV": rpctypes.ErrGRPCUnhealthy, "VVVL": nil} { // the learner can carry it instead
		roster, view := cluster(letters)
		view.Unheard = map[uint64][]uint64{1: {2}}
		request := encode(&pb.MemberUpdateRequest{ID: 3, PeerURLs: urls(20)})
		if _, err := Decide(roster, api.Op_OP_MEMBER_UPDATE, request, view); !errors.Is(err, refusal) {
			t.Errorf("%s: the move gave %v", letters, err)
		}
	}
}

// B2352.
func TestARemovalHoldsOnlyForTheRoleThatWasSeen(t *testing.T) {
	roster, view := cluster("VVVS")
	for id, votes := range map[uint64]bool{1: true, 4: false} {
		for _, seen := range []bool{false, true} {
			body := append(encode(&pb.MemberRemoveRequest{ID: id}), encode(&api.MemberRemoveExtension{Votes: &seen})...)
			if _, err := Decide(roster, api.Op_OP_MEMBER_REMOVE, body, view); seen == votes && err != nil || seen != votes && !errors.Is(err, errRoleChanged) {
				t.Errorf("removing %d, seen with a vote: %t, gave %v", id, seen, err)
			}
		}
	}
}
