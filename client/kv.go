package client

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// command runs one command whose response is an R.
func command[R any, P interface {
	*R
	response
}](ctx context.Context, r *router, op api.Op, class class, in proto.Message) (*R, error) {
	buf := bodyBuffers.get()
	defer buf.release()
	var err error
	if buf.bytes, err = (proto.MarshalOptions{}).MarshalAppend(buf.bytes, in); err != nil {
		return nil, status.Errorf(codes.Internal, "steadyhand: encoding the request: %v", err)
	}
	out := new(R)
	if err := r.exchange(ctx, op, class, buf.bytes, P(out)); err != nil {
		return nil, err
	}
	return out, nil
}

// kv is clientv3's KV, with a short cut for a Put or Get without options. The long way copies
// the value once more, and takes twice the stack.
type kv struct {
	clientv3.KV
	r *router
}

// Field numbers of PutRequest. The key's is the same in RangeRequest.
const keyField, valueField = 1, 2

func (k *kv) Put(ctx context.Context, key, value string, opts ...clientv3.OpOption) (*clientv3.PutResponse, error) {
	if len(opts) > 0 {
		return k.KV.Put(ctx, key, value, opts...)
	}
	buf, out := bodyBuffers.get(), new(pb.PutResponse)
	defer buf.release()
	buf.bytes = appendField(appendField(buf.bytes, keyField, key), valueField, value)
	if err := k.r.exchange(ctx, api.Op_OP_PUT, write, buf.bytes, out); err != nil {
		return nil, clientv3.ContextError(ctx, err)
	}
	return (*clientv3.PutResponse)(out), nil
}

func (k *kv) Get(ctx context.Context, key string, opts ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	if len(opts) > 0 {
		return k.KV.Get(ctx, key, opts...)
	}
	buf, out := bodyBuffers.get(), new(pb.RangeResponse)
	defer buf.release()
	buf.bytes = appendField(buf.bytes, keyField, key)
	if err := k.r.exchange(ctx, api.Op_OP_RANGE, read, buf.bytes, out); err != nil {
		return nil, clientv3.ContextError(ctx, err)
	}
	return (*clientv3.GetResponse)(out), nil
}

// appendField encodes exactly as protobuf does, since an Identity's fingerprint depends on it.
func appendField(b []byte, field protowire.Number, s string) []byte {
	if s == "" {
		return b
	}
	return protowire.AppendString(protowire.AppendTag(b, field, protowire.BytesType), s)
}

// kvStub stands in for the gRPC stub beneath clientv3's KV.
type kvStub struct{ r *router }

func (s kvStub) Range(ctx context.Context, in *pb.RangeRequest, _ ...grpc.CallOption) (*pb.RangeResponse, error) {
	if isPastPage(in) {
		return readPastPage(ctx, s.r, in)
	}
	return command[pb.RangeResponse](ctx, s.r, api.Op_OP_RANGE, read, in)
}

func (s kvStub) Put(ctx context.Context, in *pb.PutRequest, _ ...grpc.CallOption) (*pb.PutResponse, error) {
	return command[pb.PutResponse](ctx, s.r, api.Op_OP_PUT, write, in)
}

func (s kvStub) DeleteRange(ctx context.Context, in *pb.DeleteRangeRequest, _ ...grpc.CallOption) (*pb.DeleteRangeResponse, error) {
	return command[pb.DeleteRangeResponse](ctx, s.r, api.Op_OP_DELETE_RANGE, write, in)
}

func (s kvStub) Compact(ctx context.Context, in *pb.CompactionRequest, _ ...grpc.CallOption) (*pb.CompactionResponse, error) {
	return command[pb.CompactionResponse](ctx, s.r, api.Op_OP_COMPACT, write, in)
}

func (s kvStub) Txn(ctx context.Context, in *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	class := read
	if mayWrite(in) {
		class = write
	}
	return command[pb.TxnResponse](ctx, s.r, api.Op_OP_TXN, class, in)
}

func mayWrite(txn *pb.TxnRequest) bool {
	return anyOp(txn, func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil })
}

// anyOp looks in both branches, and inside nested transactions.
func anyOp(txn *pb.TxnRequest, matches func(*pb.RequestOp) bool) bool {
	has := func(op *pb.RequestOp) bool {
		if nested := op.GetRequestTxn(); nested != nil {
			return anyOp(nested, matches)
		}
		return matches(op)
	}
	return slices.ContainsFunc(txn.Success, has) || slices.ContainsFunc(txn.Failure, has)
}

// streamBase is the part of grpc.ClientStream for which clientv3 has little or no use.
type streamBase struct{ ctx context.Context }

func (s streamBase) Context() context.Context   { return s.ctx }
func (streamBase) Header() (metadata.MD, error) { return nil, nil }
func (streamBase) Trailer() metadata.MD         { return nil }
func (streamBase) CloseSend() error             { return nil }
func (streamBase) SendMsg(any) error            { return errors.ErrUnsupported }
func (streamBase) RecvMsg(any) error            { return errors.ErrUnsupported }
