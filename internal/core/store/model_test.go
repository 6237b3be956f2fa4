package store

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"
)

// A model answers valid requests in the plainest way: by replaying a list of all changes.
type model struct {
	changes             []*mvccpb.KeyValue // version 0 for a deletion
	rev, begin          int64
	compacted, explicit int64
	leases              map[int64]*modelLease
	clock               int64
}

type modelLease struct{ ttl, renewed int64 }

func newModel() *model {
	return &model{rev: 1, compacted: -1, explicit: -1, leases: map[int64]*modelLease{}}
}

func (m *model) header() *pb.ResponseHeader { return &pb.ResponseHeader{Revision: m.rev} }

func (m *model) keys(key, end []byte, rev int64) (kvs []*mvccpb.KeyValue) {
	state := map[string]*mvccpb.KeyValue{}
	for _, kv := range m.changes {
		inRange := bytes.Equal(kv.Key, key) && len(end) == 0 ||
			bytes.Compare(kv.Key, key) >= 0 && (string(end) == "\x00" || bytes.Compare(kv.Key, end) < 0)
		if inRange && kv.ModRevision <= rev {
			state[string(kv.Key)] = kv
		}
	}
	for _, k := range slices.Sorted(maps.Keys(state)) {
		if state[k].Version > 0 {
			kvs = append(kvs, proto.CloneOf(state[k]))
		}
	}
	return kvs
}

func (m *model) record(kv *mvccpb.KeyValue) {
	m.rev = m.begin + 1
	kv.ModRevision = m.rev
	m.changes = append(m.changes, kv)
}

func (m *model) run(request proto.Message) (proto.Message, error) {
	m.begin = m.rev
	switch r := request.(type) {
	case *pb.RangeRequest:
		if err := m.checkRange(r); r.Revision > 0 && err != nil {
			return nil, err
		}
		return m.get(r), nil
	case *pb.PutRequest:
		if err := m.checkPut(r); err != nil {
			return nil, err
		}
		return m.put(r), nil
	case *pb.DeleteRangeRequest:
		return m.delete(r), nil
	case *pb.TxnRequest:
		taken := map[*pb.TxnRequest]bool{}
		if err := m.decide(r, taken); err != nil {
			return nil, err
		}
		response := m.txn(r, taken)
		response.Header = m.header()
		return response, nil
	case *pb.CompactionRequest:
		if r.Revision <= m.explicit {
			return nil, rpctypes.ErrGRPCCompacted
		} else if r.Revision > m.rev {
			return nil, rpctypes.ErrGRPCFutureRev
		}
		m.explicit, m.compacted = r.Revision, max(m.compacted, r.Revision)
		return &pb.CompactionResponse{Header: m.header()}, nil
	}
	return m.runLease(request)
}

func (m *model) runLease(request proto.Message) (proto.Message, error) {
	id := request.(interface{ GetID() int64 }).GetID()
	l := m.leases[id]
	switch r := request.(type) {
	case *pb.LeaseGrantRequest:
		if l != nil {
			return nil, rpctypes.ErrGRPCLeaseExist
		}
		m.leases[id] = &modelLease{ttl: max(r.TTL, 2), renewed: m.clock}
		return &pb.LeaseGrantResponse{Header: m.header(), ID: id, TTL: max(r.TTL, 2)}, nil
	case *pb.LeaseRevokeRequest:
		if l == nil {
			return nil, rpctypes.ErrGRPCLeaseNotFound
		}
		m.revoke(id)
		return &pb.LeaseRevokeResponse{Header: m.header()}, nil
	case *pb.LeaseKeepAliveRequest:
		if l == nil {
			return &pb.LeaseKeepAliveResponse{Header: m.header(), ID: id}, nil
		}
		l.renewed = m.clock
		return &pb.LeaseKeepAliveResponse{Header: m.header(), ID: id, TTL: l.ttl}, nil
	}
	response := &pb.LeaseTimeToLiveResponse{Header: m.header(), ID: id, TTL: -1}
	if l != nil {
		response.TTL, response.GrantedTTL = max(l.renewed+l.ttl*1000-m.clock, 0)/1000, l.ttl
		response.Keys = m.attached(id)
	}
	return response, nil
}

func (m *model) attached(id int64) (keys [][]byte) {
	for _, kv := range m.keys([]byte{0}, []byte{0}, m.rev) {
		if kv.Lease == id {
			keys = append(keys, kv.Key)
		}
	}
	return keys
}

func (m *model) revoke(id int64) {
	m.begin = m.rev
	for _, key := range m.attached(id) {
		m.record(&mvccpb.KeyValue{Key: key})
	}
	delete(m.leases, id)
}

func (m *model) tick(millis int64) {
	millis = min(millis, 10_000)
	for _, l := range m.leases {
		if l.renewed == m.clock {
			l.renewed += max(millis-500, 0)
		}
	}
	m.clock += millis
	deadline := func(id int64) int64 { return m.leases[id].renewed + m.leases[id].ttl*1000 + 1000 }
	ids := slices.SortedFunc(maps.Keys(m.leases), func(a, b int64) int {
		return cmp.Or(cmp.Compare(deadline(a), deadline(b)), cmp.Compare(a, b))
	})
	for _, id := range ids {
		if deadline(id) <= m.clock {
			m.revoke(id)
		}
	}
}

func (m *model) checkRange(r *pb.RangeRequest) error {
	if r.Revision > m.rev {
		return rpctypes.ErrGRPCFutureRev
	} else if r.Revision != 0 && r.Revision < m.compacted {
		return rpctypes.ErrGRPCCompacted
	}
	return nil
}

func (m *model) get(r *pb.RangeRequest) *pb.RangeResponse {
	kvs := m.keys(r.Key, r.RangeEnd, cmp.Or(max(r.Revision, 0), m.rev))
	response := &pb.RangeResponse{Header: m.header(), Count: int64(len(kvs))}
	if r.CountOnly {
		return response
	}
	filtered := r.MinModRevision != 0 || r.MaxModRevision != 0 || r.MinCreateRevision != 0 || r.MaxCreateRevision != 0
	if r.Limit > 0 && r.SortOrder == pb.RangeRequest_NONE && !filtered {
		kvs = kvs[:min(len(kvs), int(r.Limit)+1)]
	}
	kvs = slices.DeleteFunc(kvs, func(kv *mvccpb.KeyValue) bool {
		return kv.ModRevision < r.MinModRevision || kv.ModRevision > cmp.Or(r.MaxModRevision, m.rev) ||
			kv.CreateRevision < r.MinCreateRevision || kv.CreateRevision > cmp.Or(r.MaxCreateRevision, m.rev)
	})
	slices.SortStableFunc(kvs, func(a, b *mvccpb.KeyValue) int {
		if r.SortOrder == pb.RangeRequest_DESCEND {
			a, b = b, a
		}
		return []int{
			bytes.Compare(a.Key, b.Key), cmp.Compare(a.Version, b.Version), cmp.Compare(a.CreateRevision, b.CreateRevision),
			cmp.Compare(a.ModRevision, b.ModRevision), bytes.Compare(a.Value, b.Value),
		}[r.SortTarget]
	})
	if r.Limit > 0 && len(kvs) > int(r.Limit) {
		kvs, response.More = kvs[:r.Limit], true
	}
	for _, kv := range kvs {
		if r.KeysOnly {
			kv.Value = nil
		}
	}
	response.Kvs = kvs
	return response
}

func (m *model) checkPut(r *pb.PutRequest) error {
	if r.Lease != 0 && m.leases[r.Lease] == nil {
		return rpctypes.ErrGRPCLeaseNotFound
	} else if (r.IgnoreValue || r.IgnoreLease) && m.keys(r.Key, nil, m.rev) == nil {
		return rpctypes.ErrGRPCKeyNotFound
	}
	return nil
}

func (m *model) put(r *pb.PutRequest) *pb.PutResponse {
	kv := &mvccpb.KeyValue{Key: r.Key, Value: r.Value, Lease: r.Lease, Version: 1, CreateRevision: m.begin + 1}
	response := new(pb.PutResponse)
	for _, old := range m.keys(r.Key, nil, m.rev) {
		kv.Version, kv.CreateRevision = old.Version+1, old.CreateRevision
		if r.IgnoreValue {
			kv.Value = old.Value
		}
		if r.IgnoreLease {
			kv.Lease = old.Lease
		}
		if r.PrevKv {
			response.PrevKv = old
		}
	}
	m.record(kv)
	response.Header = m.header()
	return response
}

func (m *model) delete(r *pb.DeleteRangeRequest) *pb.DeleteRangeResponse {
	kvs := m.keys(r.Key, r.RangeEnd, m.rev)
	for _, kv := range kvs {
		m.record(&mvccpb.KeyValue{Key: kv.Key})
	}
	response := &pb.DeleteRangeResponse{Header: m.header(), Deleted: int64(len(kvs))}
	if r.PrevKv {
		response.PrevKvs = kvs
	}
	return response
}

func (m *model) fails(c *pb.Compare) bool {
	kvs := m.keys(c.Key, c.RangeEnd, m.rev)
	if kvs == nil && c.Target == pb.Compare_VALUE {
		return true
	} else if kvs == nil {
		kvs = []*mvccpb.KeyValue{{}}
	}
	return slices.ContainsFunc(kvs, func(kv *mvccpb.KeyValue) bool {
		order := []int{
			cmp.Compare(kv.Version, c.GetVersion()), cmp.Compare(kv.CreateRevision, c.GetCreateRevision()),
			cmp.Compare(kv.ModRevision, c.GetModRevision()), bytes.Compare(kv.Value, c.GetValue()), cmp.Compare(kv.Lease, c.GetLease()),
		}[c.Target]
		return ![]bool{order == 0, order > 0, order < 0, order != 0}[c.Result]
	})
}

func branch(r *pb.TxnRequest, succeeded bool) []*pb.RequestOp {
	if succeeded {
		return r.Success
	}
	return r.Failure
}

func (m *model) decide(r *pb.TxnRequest, taken map[*pb.TxnRequest]bool) (err error) {
	taken[r] = !slices.ContainsFunc(r.Compare, m.fails)
	for _, op := range branch(r, taken[r]) {
		switch o := op.Request.(type) {
		case *pb.RequestOp_RequestRange:
			err = cmp.Or(err, m.checkRange(o.RequestRange))
		case *pb.RequestOp_RequestPut:
			err = cmp.Or(err, m.checkPut(o.RequestPut))
		case *pb.RequestOp_RequestTxn:
			err = cmp.Or(err, m.decide(o.RequestTxn, taken))
		}
	}
	return err
}

func (m *model) txn(r *pb.TxnRequest, taken map[*pb.TxnRequest]bool) *pb.TxnResponse {
	response := &pb.TxnResponse{Header: new(pb.ResponseHeader), Succeeded: taken[r]}
	for _, op := range branch(r, taken[r]) {
		out := new(pb.ResponseOp)
		switch o := op.Request.(type) {
		case *pb.RequestOp_RequestRange:
			out.Response = &pb.ResponseOp_ResponseRange{ResponseRange: m.get(o.RequestRange)}
		case *pb.RequestOp_RequestPut:
			out.Response = &pb.ResponseOp_ResponsePut{ResponsePut: m.put(o.RequestPut)}
		case *pb.RequestOp_RequestDeleteRange:
			out.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: m.delete(o.RequestDeleteRange)}
		case *pb.RequestOp_RequestTxn:
			out.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: m.txn(o.RequestTxn, taken)}
		}
		response.Responses = append(response.Responses, out)
	}
	return response
}
