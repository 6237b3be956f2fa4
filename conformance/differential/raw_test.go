package differential

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/conformance/internal/encodings"
)

// A driver is one way of talking to a server.
type driver interface {
	do(context.Context, proto.Message) (proto.Message, error)
	// watch opens a stream. Its responses, in the form that they have on the wire, go to out.
	watch(ctx context.Context, out chan<- *pb.WatchResponse) (send func(*pb.WatchRequest) error, err error)
}

// rangeStream marks a range that is to be read with RangeStream. Its chunks are merged.
type rangeStream struct{ *pb.RangeRequest }

// rawDriver uses plain gRPC, taking turns among the replicas.
type rawDriver struct {
	conns []*grpc.ClientConn
	turn  int
}

func newRawDriver(t *testing.T, endpoints []string, options ...grpc.DialOption) *rawDriver {
	d := new(rawDriver)
	options = append([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()), encodings.Strict(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32), grpc.WaitForReady(true)),
	}, options...)
	for _, endpoint := range endpoints {
		conn, err := grpc.NewClient("passthrough:///"+endpoint, options...)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		d.conns = append(d.conns, conn)
	}
	return d
}

func (d *rawDriver) next() *grpc.ClientConn {
	d.turn++
	return d.conns[d.turn%len(d.conns)]
}

func (d *rawDriver) do(ctx context.Context, req proto.Message) (proto.Message, error) {
	conn := d.next()
	kv, leases := pb.NewKVClient(conn), pb.NewLeaseClient(conn)
	switch r := req.(type) {
	case *pb.RangeRequest:
		return kv.Range(ctx, r)
	case *rangeStream:
		return readStream(ctx, kv, r.RangeRequest)
	case *pb.PutRequest:
		return kv.Put(ctx, r)
	case *pb.DeleteRangeRequest:
		return kv.DeleteRange(ctx, r)
	case *pb.TxnRequest:
		return kv.Txn(ctx, r)
	case *pb.CompactionRequest:
		return kv.Compact(ctx, r)
	case *pb.LeaseGrantRequest:
		return leases.LeaseGrant(ctx, r)
	case *pb.LeaseRevokeRequest:
		return leases.LeaseRevoke(ctx, r)
	case *pb.LeaseTimeToLiveRequest:
		return leases.LeaseTimeToLive(ctx, r)
	case *pb.LeaseLeasesRequest:
		return leases.LeaseLeases(ctx, r)
	case *pb.AlarmRequest:
		return pb.NewMaintenanceClient(conn).Alarm(ctx, r)
	case *pb.HashRequest:
		return pb.NewMaintenanceClient(conn).Hash(ctx, r)
	case *pb.HashKVRequest:
		return pb.NewMaintenanceClient(conn).HashKV(ctx, r)
	case *pb.LeaseKeepAliveRequest:
		return renewOnce(ctx, leases, r)
	}
	if resp, known, err := doInLine(ctx, conn, req); known {
		return resp, err
	}
	panic(fmt.Sprintf("unknown request %T", req))
}

func readStream(ctx context.Context, kv pb.KVClient, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	stream, err := kv.RangeStream(ctx, r)
	if err != nil {
		return nil, err
	}
	whole := new(pb.RangeResponse)
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return whole, nil
		} else if err != nil {
			return nil, err
		}
		if whole.Header != nil || whole.Count != 0 || whole.More {
			return nil, errors.New("a chunk other than the last had a header, a count or more")
		}
		proto.Merge(whole, chunk.RangeResponse)
	}
}

// renewOnce half-closes at once, and requires the answer and then the end of the stream.
func renewOnce(ctx context.Context, leases pb.LeaseClient, r *pb.LeaseKeepAliveRequest) (*pb.LeaseKeepAliveResponse, error) {
	stream, err := leases.LeaseKeepAlive(ctx)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(stream.Send(r), stream.CloseSend()); err != nil {
		return nil, err
	}
	resp, err := stream.Recv()
	if err != nil {
		return nil, err
	}
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("the stream did not end cleanly: %w", err)
	}
	return resp, nil
}

func (d *rawDriver) watch(ctx context.Context, out chan<- *pb.WatchResponse) (func(*pb.WatchRequest) error, error) {
	stream, err := pb.NewWatchClient(d.next()).Watch(ctx)
	if err != nil {
		return nil, err
	}
	go func() {
		defer close(out)
		for {
			resp, err := stream.Recv()
			if err != nil {
				return
			}
			deliver(ctx, out, resp)
		}
	}()
	return stream.Send, nil
}

func deliver(ctx context.Context, out chan<- *pb.WatchResponse, resp *pb.WatchResponse) {
	select {
	case out <- resp:
	case <-ctx.Done():
	}
}
