// Package members holds the rules of membership: what a roster is, and what each of etcd's
// Cluster requests makes of one. It is pure, and never modifies a roster that it is given.
package members

import (
	"cmp"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

const (
	// Founders is the version of the roster that a cluster begins with.
	Founders = 1
	// Raft reserves the highest IDs.
	maxID = 1<<63 - 1
)

// Find returns the member with the given ID, or nil.
func Find(r *wire.Roster, id uint64) *wire.Member {
	for _, m := range r.GetMembers() {
		if m.Id == id {
			return m
		}
	}
	return nil
}

// Voters returns the IDs of the members that are not learners.
func Voters(r *wire.Roster) []uint64 { return idsOf(r, false) }

// Learners returns those of the rest, standbys included.
func Learners(r *wire.Roster) []uint64 { return idsOf(r, true) }

func idsOf(r *wire.Roster, learners bool) (ids []uint64) {
	for _, m := range r.GetMembers() {
		if m.Learner == learners {
			ids = append(ids, m.Id)
		}
	}
	return ids
}

// WellFormed reports whether some leader could have made r.
func WellFormed(r *wire.Roster) bool {
	odd := func(m *wire.Member) bool {
		return m.Id == 0 || m.Id > maxID || Find(r, m.Id) != m || m.Standby && !m.Learner
	}
	return r.GetVersion() >= Founders && r.Version < 1<<62 && len(r.Members) <= MaxMembers &&
		!slices.ContainsFunc(r.Members, odd) && len(Voters(r)) > 0
}

// GrewFrom reports whether r has or has had every member of earlier, and has one that earlier never had.
func GrewFrom(r, earlier *wire.Roster) bool {
	hasStranger := func(of, to *wire.Roster) bool {
		return slices.ContainsFunc(of.Members, func(m *wire.Member) bool { return Find(to, m.Id) == nil && !slices.Contains(to.Removed, m.Id) })
	}
	return len(earlier.Members) > 0 && !hasStranger(earlier, r) && hasStranger(r, earlier)
}

// WentOnWithout is for the rosters of two histories that have parted, and reports whether the member id is on the wrong
// side. It is if theirs counts on its vote, beside a voter that own knows nothing of or has yet to promote. A sole voter is
// also on the wrong side of those who have removed it. Members that came after the parting have no vote in the other roster.
func WentOnWithout(theirs, own *wire.Roster, id uint64) bool {
	voters, ours := Voters(theirs), Voters(own)
	isNew := func(voter uint64) bool {
		mayBeDemoted := Find(own, voter).GetStandby() && swapsEnded(own) > swapsEnded(theirs)
		return !slices.Contains(ours, voter) && !slices.Contains(own.Removed, voter) && !mayBeDemoted
	}
	replaced := len(ours) == 1 && slices.Contains(theirs.Removed, id)
	mayBeAncient := len(own.Removed) >= maxRemoved && theirs.Version < own.Version
	return (slices.Contains(voters, id) || replaced) && slices.ContainsFunc(voters, isNew) && !mayBeAncient
}

// Name is what operators call a member, which may have yet to start, or have been removed.
func Name(r *wire.Roster, id uint64) string {
	return cmp.Or(Find(r, id).GetName(), strconv.FormatUint(id, 16))
}

// Next returns a copy of r to make a change in.
func Next(r *wire.Roster) *wire.Roster {
	next := proto.CloneOf(r)
	next.Version++
	return next
}

// ListResponse returns r as the encoded answer to an encoded MemberListRequest, which may have an api.MemberListExtension.
func ListResponse(r *wire.Roster, request []byte) []byte {
	response := encode(&pb.MemberListResponse{Header: &pb.ResponseHeader{}, Members: list(r)})
	if asked := new(api.MemberListExtension); proto.Unmarshal(request, asked) == nil && asked.Standbys != nil {
		return append(response, encode(&api.MemberListExtension{Standbys: &api.Standbys{Ids: Standbys(r), Swaps: r.Swaps, Zones: zonesOf(r)}})...)
	}
	return response
}

func list(r *wire.Roster) (members []*pb.Member) {
	for _, m := range r.Members {
		members = append(members, describe(m))
	}
	return members
}

func describe(m *wire.Member) *pb.Member {
	return &pb.Member{ID: m.Id, Name: m.Name, PeerURLs: m.PeerUrls, ClientURLs: m.ClientUrls, IsLearner: m.Learner}
}

// encode passes over the one possible error, text that is not UTF-8: the bytes are complete.
func encode(m proto.Message) []byte {
	b, _ := proto.Marshal(m)
	return b
}
