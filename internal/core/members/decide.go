package members

import (
	"math/rand/v2"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

var (
	errMalformed   = status.Error(codes.InvalidArgument, "steadyhand: the request is not a well-formed protobuf message")
	errRoleChanged = status.Error(codes.FailedPrecondition, "steadyhand: the member has just gained or lost its vote, and was not removed; look at the members again")
)

// Changes reports whether op asks for a change of the roster.
func Changes(op api.Op) bool {
	return op >= api.Op_OP_MEMBER_ADD && op <= api.Op_OP_MEMBER_PROMOTE ||
		op == api.Op_OP_FINALIZE_UPGRADE || op == api.Op_OP_STANDBY_ADD || op == api.Op_OP_SWAP || op == api.Op_OP_SET_ARCHIVED
}

// A View is what the leader knows of the members just now.
type View struct {
	// Active reports whether a member may be counted on for a quorum.
	Active func(id uint64) bool
	// InStep reports whether a learner is active, and keeps up with the log.
	InStep func(id uint64) bool
	// Newest is the newest cluster version that a member has last said it can run, or zero.
	Newest func(id uint64) uint32
	// MostVoters is what a member has last said of its flags, as in Flags.MostVoters. It is nil for a cluster on one machine.
	MostVoters func(id uint64) uint32
	// Informed reports whether a member is active, and has the present roster. It is needed only with MostVoters.
	Informed func(id uint64) bool
	// NamesUpTo is what a member has last said of its flags, as in Flags.NamesUpTo. It is nil for a cluster on one machine.
	NamesUpTo func(id uint64) uint64
	// Unheard lists, for each member, those from whom it has no message but by way of a third.
	Unheard map[uint64][]uint64
	Rand    *rand.Rand

	// Ready lists the standbys that are fit to take a voter's vote, the best first.
	Ready func(voter uint64) []uint64
	// ClockMillis is the logged clock, and UnixMillis the time of day, for the record of a swap.
	ClockMillis int64
	UnixMillis  func() int64
}

func (v View) linked(a, b uint64) bool {
	return !slices.Contains(v.Unheard[a], b) && !slices.Contains(v.Unheard[b], a)
}

// quorumWithout reports whether, with one member gone, some active voter would still reach a quorum of
// active ones. It may do so by way of any other member.
func (v View) quorumWithout(r *wire.Roster, gone uint64, active func(id uint64) bool) bool {
	reaches := func(from, to uint64) bool {
		return v.linked(from, to) || slices.ContainsFunc(r.Members, func(via *wire.Member) bool {
			return via.Id != gone && v.linked(from, via.Id) && v.linked(via.Id, to)
		})
	}
	return slices.ContainsFunc(Voters(r), func(leader uint64) bool {
		return leader != gone && active(leader) && hasQuorum(r, func(id uint64) bool { return id != gone && active(id) && reaches(leader, id) })
	})
}

func anyone(uint64) bool { return true }

// A Decision is what a request makes of a roster.
type Decision struct {
	Roster   *wire.Roster
	Response []byte
	Removes  uint64 // a member's ID, or zero
}

type request struct {
	id       uint64
	peerURLs []string
	learner  bool
	votes    *bool // as in api.MemberRemoveExtension
	atLeast  uint32
	swap     *api.SwapRequest
	archived bool
}

// Check does the validation of a change that needs no roster.
func Check(op api.Op, body []byte) error {
	_, err := parse(op, body)
	return err
}

func parse(op api.Op, body []byte) (r request, err error) {
	switch op {
	case api.Op_OP_MEMBER_ADD, api.Op_OP_STANDBY_ADD:
		m := new(pb.MemberAddRequest)
		err = proto.Unmarshal(body, m)
		r = request{peerURLs: m.PeerURLs, learner: m.IsLearner}
	case api.Op_OP_MEMBER_UPDATE:
		m := new(pb.MemberUpdateRequest)
		err = proto.Unmarshal(body, m)
		r = request{id: m.ID, peerURLs: m.PeerURLs}
	case api.Op_OP_FINALIZE_UPGRADE:
		m := new(api.FinalizeRequest)
		if proto.Unmarshal(body, m) != nil {
			return r, errMalformed
		}
		return request{atLeast: m.AtLeast}, nil
	case api.Op_OP_SWAP:
		r.swap, err = parseSwap(body)
		return r, err
	case api.Op_OP_SET_ARCHIVED:
		m := new(api.SetArchivedRequest)
		if proto.Unmarshal(body, m) != nil {
			return r, errMalformed
		}
		return request{archived: m.Archived}, nil
	default:
		m, seen := new(pb.MemberRemoveRequest), new(api.MemberRemoveExtension) // a promotion looks the same
		if proto.Unmarshal(body, m) != nil || proto.Unmarshal(body, seen) != nil {
			return r, errMalformed
		}
		return request{id: m.ID, votes: seen.Votes}, nil
	}
	if err != nil {
		return r, errMalformed
	}
	urls, err := types.NewURLs(r.peerURLs)
	r.peerURLs = urls.StringSlice()
	if err != nil || len(body) > MaxMemberBytes || slices.ContainsFunc(r.peerURLs, func(u string) bool { return !strings.HasPrefix(u, "http") }) {
		return r, rpctypes.ErrGRPCMemberBadURLs
	}
	return r, nil
}

// Decide grants a request, or refuses it with etcd's error. The voters differ by at most one
// afterwards, so that any quorum of the old meets any of the new.
func Decide(roster *wire.Roster, op api.Op, body []byte, view View) (d Decision, err error) {
	r, err := parse(op, body)
	if err != nil {
		return d, err
	}
	if op == api.Op_OP_FINALIZE_UPGRADE {
		return finalize(roster, r.atLeast, view)
	}
	next, header := Next(roster), &pb.ResponseHeader{}
	m := Find(next, r.id)
	var response proto.Message
	switch {
	case op == api.Op_OP_SET_ARCHIVED:
		next.Archived, response = r.archived, new(emptypb.Empty)
		if !r.archived {
			next.ArchiveRetirements++
		}
	case op == api.Op_OP_SWAP:
		err = decideSwap(next, r.swap, view)
		response = &api.SwapResponse{Swaps: next.Swaps}
	case UnderWay(roster) != nil && op != api.Op_OP_MEMBER_ADD && op != api.Op_OP_MEMBER_UPDATE:
		err = errSwapUnderWay // It relies on having the voters and the standbys to itself.
	case op == api.Op_OP_MEMBER_ADD, op == api.Op_OP_STANDBY_ADD:
		standby := op == api.Op_OP_STANDBY_ADD
		m = &wire.Member{Id: unusedID(next, view.Rand), PeerUrls: r.peerURLs, Learner: true, Standby: standby, WantsVote: !r.learner && !standby}
		err = add(next, m, view)
		response = &pb.MemberAddResponse{Header: header, Member: describe(m), Members: list(next)}
	case m == nil:
		err = rpctypes.ErrGRPCMemberNotFound
	case op == api.Op_OP_MEMBER_REMOVE && r.votes != nil && *r.votes == m.Learner:
		err = errRoleChanged
	case op == api.Op_OP_MEMBER_REMOVE:
		d.Removes, err = m.Id, remove(next, m, view)
		response = &pb.MemberRemoveResponse{Header: header, Members: list(next)}
	case op == api.Op_OP_MEMBER_UPDATE:
		err = update(next, m, r.peerURLs, view)
		response = &pb.MemberUpdateResponse{Header: header, Members: list(next)}
	default:
		err = Promote(next, m, view)
		response = &pb.MemberPromoteResponse{Header: header, Members: list(next)}
	}
	if err != nil {
		return Decision{}, err
	}
	d.Roster, d.Response = next, encode(response)
	return d, nil
}

func unusedID(r *wire.Roster, random *rand.Rand) uint64 {
	for {
		if id := random.Uint64N(maxID) + 1; Find(r, id) == nil && !slices.Contains(r.Removed, id) {
			return id
		}
	}
}

// add cannot cost the quorum, whether or not the newcomer ever starts.
func add(r *wire.Roster, m *wire.Member, view View) error {
	r.Members = append(r.Members, m)
	standing, joining, standbys := 0, 0, len(Standbys(r))
	for _, other := range r.Members {
		switch {
		case !other.Learner || other.Standby:
		case other.WantsVote:
			joining++
		default:
			standing++
		}
	}
	switch {
	case taken(r, m):
		return rpctypes.ErrGRPCPeerURLExist
	case standbys > MaxStandbys:
		return errTooManyStandbys
	case standing > maxStandingLearners, len(r.Members)-standbys > MaxMembers-MaxStandbys:
		return rpctypes.ErrGRPCTooManyLearners
	case m.WantsVote:
		return checkGrowth(r, m, joining-1, view)
	}
	return nil
}

func remove(r *wire.Roster, m *wire.Member, view View) error {
	r.Members = slices.DeleteFunc(r.Members, func(other *wire.Member) bool { return other == m })
	r.Removed = append(r.Removed[max(0, len(r.Removed)+1-maxRemoved):], m.Id)
	switch {
	case len(Voters(r)) == 0:
		return rpctypes.ErrGRPCMemberNotEnoughStarted
	case m.Learner && !view.quorumWithout(r, m.Id, anyone), !m.Learner && !view.quorumWithout(r, m.Id, view.Active):
		return rpctypes.ErrGRPCUnhealthy
	}
	return nil
}

// update counts the member as gone if it is to be called at another address, since it is
// until it has been restarted there.
func update(r *wire.Roster, m *wire.Member, peerURLs []string, view View) error {
	moves := len(m.PeerUrls) == 0 || m.PeerUrls[0] != peerURLs[0]
	m.PeerUrls = peerURLs
	switch {
	case taken(r, m):
		return rpctypes.ErrGRPCPeerURLExist
	case moves && len(Voters(r)) > 1 && !view.quorumWithout(r, m.Id, view.Active):
		return rpctypes.ErrGRPCUnhealthy
	}
	return nil
}

// Promote gives m its vote in next, which is from Next, or says why it may not have one.
func Promote(next *wire.Roster, m *wire.Member, view View) error {
	switch {
	case !m.Learner:
		return rpctypes.ErrGRPCMemberNotLearner
	case !view.InStep(m.Id):
		return rpctypes.ErrGRPCLearnerNotReady
	}
	if UnderWay(next) == nil { // A swap leaves as many voters as there were.
		if err := checkGrowth(next, m, 0, view); err != nil {
			return err
		}
	}
	if m.Learner, m.Standby, m.WantsVote = false, false, false; !hasQuorum(next, view.Active) {
		return rpctypes.ErrGRPCUnhealthy
	}
	return nil
}

// taken reports whether another member has one of m's peer URLs.
func taken(r *wire.Roster, m *wire.Member) bool {
	return slices.ContainsFunc(r.Members, func(other *wire.Member) bool {
		return other != m && slices.ContainsFunc(other.PeerUrls, func(u string) bool { return slices.Contains(m.PeerUrls, u) })
	})
}

func hasQuorum(r *wire.Roster, active func(id uint64) bool) bool {
	voters := Voters(r)
	quorum := len(voters)/2 + 1
	return len(slices.DeleteFunc(voters, func(id uint64) bool { return !active(id) })) >= quorum
}
