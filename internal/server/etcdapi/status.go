package etcdapi

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// Version is the etcd release whose API is served. Clients choose features by it: Kubernetes
// trusts progress notices only from releases that it knows to get them right.
const Version = "3.7.4"

// StorageVersion is what that release reports for its cluster and its files.
const StorageVersion = "3.7.0"

// servingStatus returns the status from which a call may be answered. A replica that is not serving
// may have only an old or empty disk to go by, so the call is refused, with the reason.
func (g *generation) servingStatus(ctx context.Context) (*service.Status, error) {
	st, _ := g.backend.Status()
	replica, isReplica := g.backend.(service.Maintainer)
	if isReplica && st.Serving {
		st = replica.FreshStatus(ctx)
	}
	if !st.Serving {
		return nil, notServing(st)
	}
	if isReplica && st.AuthEnabled { // The call's guard may have run before the replica knew the users.
		return st, clientError(service.RequireUser(ctx, g.backend, g.credentialOf(ctx)))
	}
	return st, nil
}

func notServing(st *service.Status) error {
	return status.Errorf(codes.Unavailable, "%s: %s", status.Convert(api.ErrNotServing).Message(), st.PublicWaiting())
}

// statusWithRevision is servingStatus for a response that has a revision. A relay has none of its
// own, and asks the cluster.
func (g *generation) statusWithRevision(ctx context.Context) (*service.Status, error) {
	st, err := g.servingStatus(ctx)
	_, isReplica := g.backend.(service.Maintainer)
	if err != nil || isReplica {
		return st, err
	}
	if st.Leader == 0 {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	current := *st
	current.Revision, err = g.currentRevision(ctx)
	return &current, err
}

// currentRevision makes the cheapest linearizable read that needs no permission.
func (g *generation) currentRevision(ctx context.Context) (int64, error) {
	body, err := g.run(ctx, api.Op_OP_AUTH_STATUS, nil)
	if err != nil {
		return 0, err
	}
	var resp pb.AuthStatusResponse
	err = unmarshal(body, &resp)
	return resp.Header.GetRevision(), err
}

func (g *generation) status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	st, err := g.statusWithRevision(ctx)
	if err != nil {
		return nil, err
	}
	size, quota := st.Usage()
	return &pb.StatusResponse{
		Header:           header(st, st.Revision),
		Version:          Version,
		StorageVersion:   StorageVersion,
		DbSize:           max(1, size), // etcdctl divides by it
		DbSizeInUse:      max(1, size),
		DbSizeQuota:      quota,
		Leader:           st.Leader,
		RaftIndex:        st.Commit,
		RaftTerm:         st.Term,
		RaftAppliedIndex: st.Applied,
		Errors:           append(troubles(st), describeAlarms(st)...),
		IsLearner:        isLearner(st),
		DowngradeInfo:    &pb.DowngradeInfo{},
	}, nil
}

// troubles explains why a replica has no leader. Tools take any entry to mean that the
// endpoint is unhealthy, so a replica that can answer reports nothing, not even slow peers.
func troubles(st *service.Status) []string {
	if st.Leader != 0 {
		return nil
	}
	lines := []string{rpctypes.ErrNoLeader.Error()}
	if st.Waiting != "" {
		lines = append(lines, "steadyhand: "+st.Waiting)
	}
	for _, m := range st.Members {
		if m.Slow != "" {
			lines = append(lines, fmt.Sprintf("steadyhand: %s is slow (%s): %s", m.Name, m.Slow, m.Evidence))
		}
	}
	return lines
}

// defragment succeeds for the sake of existing scripts. There is no file to defragment.
func (g *generation) defragment(ctx context.Context, _ *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	st, err := g.statusWithRevision(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.DefragmentResponse{Header: header(st, st.Revision)}, nil
}
