package etcdapi

import (
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/service"
)

// Version is the etcd release whose API is served. Clients choose features by it: Kubernetes
// trusts progress notices only from releases that it knows to get them right.
const Version = "3.7.4"

// StorageVersion is what that release reports for its cluster and its files.
const StorageVersion = "3.7.0"

func (s *Server) status(*pb.StatusRequest) (*pb.StatusResponse, error) {
	st, _ := s.backend.Status()
	return &pb.StatusResponse{
		Header:           header(st, st.Revision),
		Version:          Version,
		StorageVersion:   StorageVersion,
		DbSize:           max(1, st.StateBytes), // etcdctl divides by it
		DbSizeInUse:      max(1, st.StateBytes),
		DbSizeQuota:      st.QuotaBytes,
		Leader:           st.Leader,
		RaftIndex:        st.Commit,
		RaftTerm:         st.Term,
		RaftAppliedIndex: st.Applied,
		Errors:           append(troubles(st), describeAlarms(st)...),
		IsLearner:        isLearner(st),
		DowngradeInfo:    &pb.DowngradeInfo{},
	}, nil
}

// troubles explains why a replica cannot answer. Tools take any entry to mean that the
// endpoint is unhealthy, so a replica that can answer reports nothing, not even slow peers.
func troubles(st *service.Status) []string {
	if st.Serving && st.Leader != 0 {
		return nil
	}
	var lines []string
	if st.Leader == 0 {
		lines = append(lines, rpctypes.ErrNoLeader.Error())
	}
	if !st.Serving {
		lines = append(lines, "steadyhand: this replica is not serving")
	}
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
func (s *Server) defragment(*pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	st, _ := s.backend.Status()
	return &pb.DefragmentResponse{Header: header(st, st.Revision)}, nil
}

func (s *Server) memberList(*pb.MemberListRequest) (*pb.MemberListResponse, error) {
	st, _ := s.backend.Status()
	resp := &pb.MemberListResponse{Header: header(st, 0)}
	for _, m := range st.Members {
		resp.Members = append(resp.Members, &pb.Member{ID: m.ID, Name: m.Name, PeerURLs: m.PeerURLs, ClientURLs: m.ClientURLs, IsLearner: m.Learner})
	}
	return resp, nil
}

func (s *Server) checkHealth(req *healthpb.HealthCheckRequest) (*healthpb.HealthCheckResponse, error) {
	if req.Service != "" {
		return nil, status.Error(codes.NotFound, "unknown service")
	}
	st, _ := s.backend.Status()
	return &healthpb.HealthCheckResponse{Status: healthOf(st, req)}, nil
}

func (g *generation) watchHealth(stream grpc.ServerStream) error {
	req := new(healthpb.HealthCheckRequest)
	if err := stream.RecvMsg(req); err != nil {
		return err
	}
	told := healthpb.HealthCheckResponse_UNKNOWN
	for {
		st, changed := g.backend.Status()
		if now := healthOf(st, req); now != told {
			told = now
			if err := stream.SendMsg(&healthpb.HealthCheckResponse{Status: now}); err != nil {
				return err
			}
		}
		select {
		case <-changed:
		case <-g.retired:
			return errTryElsewhere
		case <-stream.Context().Done():
			return contextError(stream.Context())
		}
	}
}

func healthOf(st *service.Status, req *healthpb.HealthCheckRequest) healthpb.HealthCheckResponse_ServingStatus {
	switch {
	case req.Service != "":
		return healthpb.HealthCheckResponse_SERVICE_UNKNOWN
	case st.Serving:
		return healthpb.HealthCheckResponse_SERVING
	}
	return healthpb.HealthCheckResponse_NOT_SERVING
}
