package lab

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

// A fakeMember answers Status and MemberList, or turns every caller away as a slow replica does.
type fakeMember struct {
	pb.UnimplementedMaintenanceServer
	pb.UnimplementedClusterServer
	id, leader, term uint64
	refuses          bool
	members          *[]*pb.Member
}

func (m *fakeMember) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	if m.refuses {
		return nil, status.Error(codes.Unavailable, "try another replica")
	}
	return &pb.StatusResponse{Header: &pb.ResponseHeader{MemberId: m.id}, Leader: m.leader, RaftTerm: m.term}, nil
}

func (m *fakeMember) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	if m.refuses {
		return nil, status.Error(codes.Unavailable, "try another replica")
	}
	return &pb.MemberListResponse{Members: *m.members}, nil
}

// watching returns a patient whose cluster is the members, which get the IDs 1, 2 and so on.
func watching(t *testing.T, members ...*fakeMember) *patient {
	p := &patient{progress: progress{out: io.Discard}, positions: map[uint64]int{}}
	var list []*pb.Member
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for i, m := range members {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		url := "http://" + listener.Addr().String()
		m.id, m.members = uint64(i+1), &list
		list = append(list, &pb.Member{ID: m.id, ClientURLs: []string{url}})
		p.Load.Endpoints = append(p.Load.Endpoints, url)
		server := grpc.NewServer()
		pb.RegisterMaintenanceServer(server, m)
		pb.RegisterClusterServer(server, m)
		defer serving.Go(func() { _ = server.Serve(listener) }) // once the list is complete
		t.Cleanup(server.Stop)
	}
	var err error
	p.cli, err = clientv3.New(clientv3.Config{Endpoints: p.Load.Endpoints, Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { p.cli.Close() })
	return p
}

func TestALeaderThatTurnsClientsAwayIsFound(t *testing.T) {
	p := watching(t, &fakeMember{leader: 2, term: 7}, &fakeMember{refuses: true}, &fakeMember{leader: 2, term: 7})
	if position, term := p.leader(t.Context()); position != 1 || term != 7 {
		t.Errorf("found the replica at %d in term %d, want 1 and 7", position, term)
	}
}

func TestADeposedLeaderIsNotBelieved(t *testing.T) {
	p := watching(t, &fakeMember{leader: 1, term: 6}, &fakeMember{refuses: true}, &fakeMember{leader: 2, term: 7})
	if position, term := p.leader(t.Context()); position != 1 || term != 7 {
		t.Errorf("found the replica at %d in term %d, want 1 and 7", position, term)
	}
}

// An error from inject ends the server.
func TestAFaultThatFindsNoLeaderIsSkipped(t *testing.T) {
	p := watching(t, &fakeMember{}, &fakeMember{}, &fakeMember{})
	fault := scenario.Fault{Span: scenario.Span{For: 0.1}, Kind: scenario.Pause, Target: scenario.Leader}
	p.Load.Scenario = &scenario.Scenario{Faults: []scenario.Fault{fault}}
	if err := p.inject(t.Context(), time.Now()); err != nil || len(p.missed) != 1 {
		t.Errorf("it gave %v, and missed %v", err, p.missed)
	}
}
