package differential

import (
	"context"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
)

// alarm leaves to plain gRPC what the client has no method for.
func (d clientDriver) alarm(ctx context.Context, r *pb.AlarmRequest) (proto.Message, error) {
	switch {
	case r.Action == pb.AlarmRequest_GET && r.Alarm == pb.AlarmType_NONE:
		resp, err := d.AlarmList(ctx)
		return (*pb.AlarmResponse)(resp), err
	case r.Action == pb.AlarmRequest_DEACTIVATE:
		resp, err := d.AlarmDisarm(ctx, &clientv3.AlarmMember{MemberID: r.MemberID, Alarm: r.Alarm})
		return (*pb.AlarmResponse)(resp), err
	}
	return d.leases.do(ctx, r)
}

// normalizeMaintenance drops the hashes, which only one cluster's members share, and the
// revision, which etcd leaves out of some of these answers.
func normalizeMaintenance(resp proto.Message) {
	switch r := resp.(type) {
	case *pb.HashResponse:
		r.Hash = 0
	case *pb.HashKVResponse:
		r.Hash = 0
	case *pb.AlarmResponse:
		r.Header = nil
	}
}

func TestAlarms(t *testing.T) {
	eachWay(t, func(t *testing.T, p *pair, _ target.Client) {
		key := []byte("a")
		put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}
		remove := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key}}}
		lease := int64(0)
		alarm := func(action pb.AlarmRequest_AlarmAction, kind pb.AlarmType) {
			lease++
			p.do(&pb.AlarmRequest{Action: action, MemberID: 7, Alarm: kind})
			for _, req := range []proto.Message{
				&pb.AlarmRequest{}, &pb.AlarmRequest{Alarm: pb.AlarmType_CORRUPT},
				&pb.PutRequest{Key: key}, &pb.RangeRequest{Key: key},
				&pb.TxnRequest{Failure: []*pb.RequestOp{put}}, &pb.TxnRequest{Success: []*pb.RequestOp{remove}},
				&pb.DeleteRangeRequest{Key: key}, &pb.CompactionRequest{Revision: p.revision},
				&pb.LeaseGrantRequest{ID: lease, TTL: 1000}, &pb.LeaseKeepAliveRequest{ID: 1}, &pb.LeaseRevokeRequest{ID: max(lease, 2)},
			} {
				p.do(req)
			}
		}
		alarm(pb.AlarmRequest_ACTIVATE, pb.AlarmType_NONE)
		for _, kind := range []pb.AlarmType{pb.AlarmType_NOSPACE, pb.AlarmType_CORRUPT} {
			alarm(pb.AlarmRequest_ACTIVATE, kind)
			alarm(pb.AlarmRequest_ACTIVATE, kind)
			alarm(pb.AlarmRequest_DEACTIVATE, kind)
			alarm(pb.AlarmRequest_DEACTIVATE, kind)
		}
	})
}

func TestHashes(t *testing.T) {
	eachWay(t, func(t *testing.T, p *pair, _ target.Client) {
		for _, req := range []proto.Message{
			&pb.RangeRequest{Key: []byte("a")}, &pb.PutRequest{Key: []byte("a")}, &pb.PutRequest{Key: []byte("b")},
			&pb.DeleteRangeRequest{Key: []byte("a")}, &pb.CompactionRequest{Revision: 3, Physical: true},
		} {
			p.do(req)
			p.settle()
			p.do(&pb.HashRequest{})
			for rev := range p.revision + 2 {
				// For the very revision compacted at, etcd repeats an answer from before the compaction.
				if compaction, _ := req.(*pb.CompactionRequest); compaction == nil || rev != compaction.Revision {
					p.do(&pb.HashKVRequest{Revision: rev})
				}
			}
		}
		// What the two have in common is that a cluster's members agree.
		var hashes []uint32
		for range p.steady.raw.conns {
			whole, _ := p.steady.raw.do(t.Context(), &pb.HashRequest{})
			hashes = append(hashes, whole.(*pb.HashResponse).GetHash())
		}
		if len(slices.Compact(hashes)) != 1 || hashes[0] == 0 {
			t.Errorf("the members' hashes are %d", hashes)
		}
	})
}

func TestMovingTheLeaderNowhere(t *testing.T) {
	t.Parallel()
	p := newPair(t, plainGRPC)
	outcomes := func(s *side) (said []string) {
		for _, conn := range s.raw.conns {
			m := pb.NewMaintenanceClient(conn)
			if _, err := m.Defragment(t.Context(), &pb.DefragmentRequest{}); err != nil {
				t.Errorf("%s: %v", s.name, err)
			}
			st, err := m.Status(t.Context(), &pb.StatusRequest{})
			if err != nil || st.Leader != st.Header.MemberId {
				continue
			}
			for _, to := range []uint64{st.Leader, 12345} {
				if _, err = m.MoveLeader(t.Context(), &pb.MoveLeaderRequest{TargetID: to}); status.Convert(err).Message() == "etcdserver: not leader" {
					return nil
				}
				said = append(said, describeError(err))
			}
			return said
		}
		return nil
	}
	want, got := outcomes(p.etcd), outcomes(p.steady)
	for tries := 0; got == nil && tries < 10; tries++ { // a busy machine moves the leader too
		p.settle()
		got = outcomes(p.steady)
	}
	if len(want) != 2 || !slices.Equal(got, want) {
		t.Errorf("      etcd: %q\nSteadyhand: %q", want, got)
	}
	_, err := pb.NewMaintenanceClient(p.steady.raw.next()).Downgrade(t.Context(), &pb.DowngradeRequest{Version: "3.6"})
	if status.Code(err) != codes.Unimplemented && !target.IsControl() {
		t.Errorf("a downgrade: %v", err)
	}
}
