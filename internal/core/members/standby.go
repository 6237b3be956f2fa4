package members

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A standby is a member without a vote that is kept ready to take that of a slow voter. Raft and etcd's API see a learner.

var errTooManyStandbys = status.Errorf(codes.FailedPrecondition, "steadyhand: a cluster may have at most %d standbys", MaxStandbys)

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
