package differential

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// askEtcd makes up for a regression in etcd 3.7.4, whose keys-only ranges give every key lease 0.
// It asks for whole keys in their place, and removes the values.
func (p *pair) askEtcd(ctx context.Context, req proto.Message) (proto.Message, error) {
	asked := withValues(req)
	resp, err := p.etcd.do(ctx, asked)
	if err == nil {
		removeValues(req, resp)
	} else if asked != req { // It changed nothing, and an error may state the request's size.
		return p.etcd.do(ctx, req)
	}
	return resp, err
}

func withValues(req proto.Message) proto.Message {
	switch r := req.(type) {
	case *rangeStream:
		return &rangeStream{withValues(r.RangeRequest).(*pb.RangeRequest)}
	case *pb.RangeRequest:
		r = proto.CloneOf(r)
		r.KeysOnly = false
		return r
	case *pb.TxnRequest:
		r = proto.CloneOf(r)
		askForValues(r)
		return r
	}
	return req
}

func askForValues(txn *pb.TxnRequest) {
	for _, op := range slices.Concat(txn.GetSuccess(), txn.GetFailure()) {
		if r := op.GetRequestRange(); r != nil {
			r.KeysOnly = false
		}
		askForValues(op.GetRequestTxn())
	}
}

func removeValues(req, resp proto.Message) {
	switch r := req.(type) {
	case *rangeStream:
		removeValues(r.RangeRequest, resp)
	case *pb.RangeRequest:
		for _, kv := range resp.(*pb.RangeResponse).GetKvs() {
			if r.KeysOnly {
				kv.Value = nil
			}
		}
	case *pb.TxnRequest:
		txn, ops := resp.(*pb.TxnResponse), r.GetFailure()
		if txn.GetSucceeded() {
			ops = r.Success
		}
		for i, one := range txn.GetResponses() {
			removeValues(ops[i].GetRequestRange(), one.GetResponseRange())
			removeValues(ops[i].GetRequestTxn(), one.GetResponseTxn())
		}
	}
}
