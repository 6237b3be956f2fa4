package members

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A standby is a member without a vote that is kept ready to take that of a slow voter. Raft and etcd's API see a learner.

var (
	errTooManyStandbys = status.Errorf(codes.FailedPrecondition, "steadyhand: a cluster may have at most %d standbys", MaxStandbys)
	errNoStandbysYet   = status.Errorf(codes.FailedPrecondition,
		"steadyhand: standbys and a leader's zone need cluster version %d: upgrade every member, and run `steadyhand upgrade finalize`", version.Fourth)
)

// Standbys returns the IDs of the standbys.
func Standbys(r *wire.Roster) (ids []uint64) {
	for _, m := range r.GetMembers() {
		if m.Standby {
			ids = append(ids, m.Id)
		}
	}
	return ids
}

// Pool returns the voters and the standbys, among whom swaps move the votes. It is nil if the cluster has had no use for swaps.
func Pool(r *wire.Roster) (ids []uint64) {
	if r.Swaps == nil && Standbys(r) == nil {
		return nil
	}
	for _, m := range r.Members {
		if m.Standby || !m.Learner {
			ids = append(ids, m.Id)
		}
	}
	return ids
}

func needsStandbys(op api.Op) bool { return op == api.Op_OP_STANDBY_ADD || op == api.Op_OP_SWAP }

// CheckVersion refuses a command that the roster's cluster version lacks. A frontend must ask before it forwards one:
// an older program would log it as unknown, and keep another result for it than this one does.
func CheckVersion(op api.Op, r *wire.Roster) error {
	if needsStandbys(op) && ClusterVersion(r) < version.Fourth {
		return errNoStandbysYet
	}
	return nil
}
