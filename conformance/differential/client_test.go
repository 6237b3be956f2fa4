package differential

import (
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
)

// clientDriver uses a *clientv3.Client as an application would.
type clientDriver struct {
	*clientv3.Client
	// leases carries grants, since the client's own Grant cannot choose the lease's ID.
	leases *rawDriver
}

func (d clientDriver) do(ctx context.Context, req proto.Message) (proto.Message, error) {
	switch r := req.(type) {
	case *pb.RangeRequest:
		resp, err := d.Get(ctx, string(r.Key), getOptions(r)...)
		return (*pb.RangeResponse)(resp), err
	case *rangeStream:
		stream, err := d.GetStream(ctx, string(r.Key), getOptions(r.RangeRequest)...)
		if err != nil {
			return nil, err
		}
		resp, err := clientv3.GetStreamToGetResponse(stream)
		return (*pb.RangeResponse)(resp), err
	case *pb.PutRequest:
		resp, err := d.Put(ctx, string(r.Key), string(r.Value), putOptions(r)...)
		return (*pb.PutResponse)(resp), err
	case *pb.DeleteRangeRequest:
		resp, err := d.Delete(ctx, string(r.Key), deleteOptions(r)...)
		return (*pb.DeleteRangeResponse)(resp), err
	case *pb.TxnRequest:
		resp, err := d.Txn(ctx).If(comparisons(r.Compare)...).Then(operations(r.Success)...).Else(operations(r.Failure)...).Commit()
		return (*pb.TxnResponse)(resp), err
	case *pb.CompactionRequest:
		resp, err := d.Compact(ctx, r.Revision, when(r.Physical, clientv3.WithCompactPhysical())...)
		return (*pb.CompactionResponse)(resp), err
	case *pb.AlarmRequest:
		return d.alarm(ctx, r)
	case *pb.HashRequest:
		return d.leases.do(ctx, r)
	case *pb.HashKVRequest:
		resp, err := d.HashKV(ctx, d.Endpoints()[0], r.Revision)
		return (*pb.HashKVResponse)(resp), err
	}
	return d.doLease(ctx, req)
}

func (d clientDriver) doLease(ctx context.Context, req proto.Message) (proto.Message, error) {
	switch r := req.(type) {
	case *pb.LeaseGrantRequest:
		if r.ID != 0 {
			return d.leases.do(ctx, r)
		}
		resp, err := d.Grant(ctx, r.TTL)
		if err != nil {
			return nil, err
		}
		return &pb.LeaseGrantResponse{Header: resp.ResponseHeader, ID: int64(resp.ID), TTL: resp.TTL, Error: resp.Error}, nil
	case *pb.LeaseRevokeRequest:
		resp, err := d.Revoke(ctx, clientv3.LeaseID(r.ID))
		return (*pb.LeaseRevokeResponse)(resp), err
	case *pb.LeaseKeepAliveRequest:
		resp, err := d.KeepAliveOnce(ctx, clientv3.LeaseID(r.ID))
		if err != nil {
			return nil, err
		}
		return &pb.LeaseKeepAliveResponse{Header: resp.ResponseHeader, ID: int64(resp.ID), TTL: resp.TTL}, nil
	case *pb.LeaseTimeToLiveRequest:
		resp, err := d.TimeToLive(ctx, clientv3.LeaseID(r.ID), when(r.Keys, clientv3.WithAttachedKeys())...)
		if err != nil {
			return nil, err
		}
		return &pb.LeaseTimeToLiveResponse{Header: resp.ResponseHeader, ID: int64(resp.ID), TTL: resp.TTL, GrantedTTL: resp.GrantedTTL, Keys: resp.Keys}, nil
	case *pb.LeaseLeasesRequest:
		resp, err := d.Leases(ctx)
		if err != nil {
			return nil, err
		}
		list := &pb.LeaseLeasesResponse{Header: resp.ResponseHeader}
		for _, l := range resp.Leases {
			list.Leases = append(list.Leases, &pb.LeaseStatus{ID: int64(l.ID)})
		}
		return list, nil
	}
	panic(fmt.Sprintf("unknown request %T", req))
}

func when[T any](condition bool, option T) []T {
	if condition {
		return []T{option}
	}
	return nil
}

func getOptions(r *pb.RangeRequest) []clientv3.OpOption {
	return slices.Concat([]clientv3.OpOption{
		clientv3.WithRange(string(r.RangeEnd)), clientv3.WithLimit(r.Limit), clientv3.WithRev(r.Revision),
		clientv3.WithSort(clientv3.SortTarget(r.SortTarget), clientv3.SortOrder(r.SortOrder)),
		clientv3.WithMinModRev(r.MinModRevision), clientv3.WithMaxModRev(r.MaxModRevision),
		clientv3.WithMinCreateRev(r.MinCreateRevision), clientv3.WithMaxCreateRev(r.MaxCreateRevision),
	}, when(r.Serializable, clientv3.WithSerializable()), when(r.KeysOnly, clientv3.WithKeysOnly()), when(r.CountOnly, clientv3.WithCountOnly()))
}

func putOptions(r *pb.PutRequest) []clientv3.OpOption {
	return slices.Concat(when(r.Lease != 0, clientv3.WithLease(clientv3.LeaseID(r.Lease))), when(r.PrevKv, clientv3.WithPrevKV()),
		when(r.IgnoreValue, clientv3.WithIgnoreValue()), when(r.IgnoreLease, clientv3.WithIgnoreLease()))
}

func deleteOptions(r *pb.DeleteRangeRequest) []clientv3.OpOption {
	return append(when(r.PrevKv, clientv3.WithPrevKV()), clientv3.WithRange(string(r.RangeEnd)))
}

func comparisons(from []*pb.Compare) (to []clientv3.Cmp) {
	for _, c := range from {
		to = append(to, clientv3.FromCompare(c))
	}
	return to
}

func operations(from []*pb.RequestOp) (to []clientv3.Op) {
	for _, op := range from {
		if r := op.GetRequestRange(); r != nil {
			to = append(to, clientv3.OpGet(string(r.Key), getOptions(r)...))
		} else if r := op.GetRequestPut(); r != nil {
			to = append(to, clientv3.OpPut(string(r.Key), string(r.Value), putOptions(r)...))
		} else if r := op.GetRequestDeleteRange(); r != nil {
			to = append(to, clientv3.OpDelete(string(r.Key), deleteOptions(r)...))
		} else if r := op.GetRequestTxn(); r != nil {
			to = append(to, clientv3.OpTxn(comparisons(r.Compare), operations(r.Success), operations(r.Failure)))
		}
	}
	return to
}

// watch numbers the client's watches in order of creation. Each one's last response, made
// when its channel closes, is a cancellation without a header.
func (d clientDriver) watch(ctx context.Context, out chan<- *pb.WatchResponse) (func(*pb.WatchRequest) error, error) {
	var cancels []context.CancelFunc
	return func(req *pb.WatchRequest) error {
		if r := req.GetCancelRequest(); r != nil {
			cancels[r.WatchId]()
			return nil
		}
		r := req.GetCreateRequest()
		if r == nil {
			return d.RequestProgress(ctx)
		}
		id := int64(len(cancels))
		watchCtx, cancel := context.WithCancel(ctx)
		cancels = append(cancels, cancel)
		responses := d.Watch(watchCtx, string(r.Key), watchOptions(r)...)
		go func() {
			created := false
			for resp := range responses {
				wire := &pb.WatchResponse{
					Header: resp.Header, WatchId: id, Events: resp.Events, Created: !created,
					Canceled: resp.Canceled, CompactRevision: resp.CompactRevision,
				}
				if err := resp.Err(); err != nil {
					wire.CancelReason = err.Error()
				}
				deliver(ctx, out, wire)
				if created = true; wire.Created && wire.Canceled {
					return
				}
				if wire.Canceled {
					break // etcd's client may add the error of an earlier, refused watch.
				}
			}
			<-watchCtx.Done()
			deliver(ctx, out, &pb.WatchResponse{WatchId: id, Canceled: true})
		}()
		return nil
	}, nil
}

func watchOptions(r *pb.WatchCreateRequest) []clientv3.OpOption {
	return slices.Concat(
		[]clientv3.OpOption{clientv3.WithRange(string(r.RangeEnd)), clientv3.WithRev(r.StartRevision), clientv3.WithCreatedNotify()},
		when(r.PrevKv, clientv3.WithPrevKV()), when(r.Fragment, clientv3.WithFragment()),
		when(slices.Contains(r.Filters, pb.WatchCreateRequest_NOPUT), clientv3.WithFilterPut()),
		when(slices.Contains(r.Filters, pb.WatchCreateRequest_NODELETE), clientv3.WithFilterDelete()))
}
