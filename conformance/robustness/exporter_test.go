package robustness

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/tests/v3/robustness/model"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A committedLog holds committed entries by their index.
type committedLog map[uint64]*raftpb.Entry

// These make a committedLog a datadir.Machine that ignores checkpoints.
func (l committedLog) Import([]byte) error        { return nil }
func (l committedLog) Reset()                     { clear(l) }
func (l committedLog) ApplyEntry(e *raftpb.Entry) { l[e.GetIndex()] = e }

// readLog recovers a stopped replica's folder as a restart would, and returns the committed
// entries after its last checkpoint.
func readLog(dir string) (committedLog, error) {
	folder, err := vfs.OS(dir)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	owner, err := datadir.Owner(folder)
	if err != nil {
		return nil, err
	}
	log := committedLog{}
	files, recovered, err := datadir.Open(folder, owner, datadir.Options{}, log)
	if err != nil {
		return nil, err
	}
	defer files.Close()
	if len(recovered.Damage) > 0 {
		return nil, fmt.Errorf("%s is damaged: %q", dir, recovered.Damage)
	}
	return log, nil
}

// mergeLogs returns the cluster's log from its first entry. A replica that took a checkpoint or
// copied state lacks the beginning, so every entry need only be in one log. Those that have it must agree.
func mergeLogs(logs []committedLog) ([]*raftpb.Entry, error) {
	merged := committedLog{}
	for _, log := range logs {
		for index, e := range log {
			other := merged[index]
			if other != nil && (other.GetTerm() != e.GetTerm() || !bytes.Equal(other.Data, e.Data)) {
				return nil, fmt.Errorf("two replicas have committed different entries at index %d", index)
			}
			merged[index] = e
		}
	}
	var entries []*raftpb.Entry
	for _, index := range slices.Sorted(maps.Keys(merged)) {
		want := uint64(len(entries) + 1)
		if index != want {
			return nil, fmt.Errorf("entry %d is in no replica's log: all have taken a checkpoint since", want)
		}
		entries = append(entries, merged[index])
	}
	return entries, nil
}

// An exporter turns log entries into the requests that etcd's model replays.
//
// The log may hold a command several times, since it is forwarded again when the leader changes.
// The exporter picks the copy that counts by the rule in api/command.proto. It does not ask the
// store, whose running a command twice would then be copied into what its answers are checked against.
// The store supplies only the IDs of new leases, which are drawn from its state and are not in the log.
type exporter struct {
	store  *store.Store
	seen   map[commandID]bool
	lowest map[uint64]uint64 // by session: lower sequence numbers no longer run
	leases map[int64]bool

	requests []model.EtcdRequest
	skipped  int // copies of commands that do not count
}

type commandID struct{ session, sequence uint64 }

// exportRequests returns the requests that took effect, in order, and how many copies it skipped.
func exportRequests(entries []*raftpb.Entry) (requests []model.EtcdRequest, skipped int, err error) {
	x := exporter{store: store.New(), seen: map[commandID]bool{}, lowest: map[uint64]uint64{}, leases: map[int64]bool{}}
	defer x.store.Close()
	for _, e := range entries {
		if err := x.addEntry(e); err != nil {
			return nil, 0, fmt.Errorf("entry %d: %w", e.GetIndex(), err)
		}
	}
	return x.requests, x.skipped, nil
}

// errExpiry ends an export, because expiry is no request and the model would not know of it.
// The suite's leases last two hours.
var errExpiry = errors.New("a lease ended without being revoked, which etcd's model cannot express")

func (x *exporter) addEntry(e *raftpb.Entry) error {
	entry := new(wire.Entry)
	if err := proto.Unmarshal(e.Data, entry); err != nil {
		return err
	}
	var err error
	x.store.Apply(e.GetIndex(), e.GetTerm(), entry, func(b *wire.Batch, i int, result store.Result) {
		err = errors.Join(err, x.addCommand(b.Commands[i], result))
	})
	if err == nil && x.store.Leases() < len(x.leases) {
		return errExpiry
	}
	return err
}

// counts records a copy of a command, and reports whether it is the one that runs.
func (x *exporter) counts(c *api.Command) bool {
	if c.Session == 0 {
		return true
	}
	id := commandID{c.Session, c.Sequence}
	first := !x.seen[id]
	x.seen[id] = true
	x.lowest[c.Session] = max(x.lowest[c.Session], c.LowestUnanswered)
	return first && c.Sequence >= x.lowest[c.Session]
}

func (x *exporter) addCommand(c *api.Command, result store.Result) error {
	if !x.counts(c) {
		x.skipped++
		return nil
	}
	var request model.EtcdRequest
	var err error
	switch c.Op {
	case api.Op_OP_MEMBER_ADD, api.Op_OP_MEMBER_REMOVE, api.Op_OP_MEMBER_UPDATE, api.Op_OP_MEMBER_PROMOTE:
		return nil
	case api.Op_OP_PUT:
		r := new(pb.PutRequest)
		err = proto.Unmarshal(c.Body, r)
		request = single(putOperation(r))
	case api.Op_OP_DELETE_RANGE:
		r := new(pb.DeleteRangeRequest)
		err = proto.Unmarshal(c.Body, r)
		request = single(deleteOperation(r))
	case api.Op_OP_TXN:
		request, err = decodeTxn(c.Body)
	case api.Op_OP_COMPACT:
		r := new(pb.CompactionRequest)
		err = proto.Unmarshal(c.Body, r)
		request = model.EtcdRequest{Type: model.Compact, Compact: &model.CompactRequest{Revision: r.Revision}}
	case api.Op_OP_LEASE_GRANT:
		r := new(pb.LeaseGrantResponse)
		err = errors.Join(result.Err, proto.Unmarshal(result.Body, r))
		x.leases[r.ID] = true
		request = model.EtcdRequest{Type: model.LeaseGrant, LeaseGrant: &model.LeaseGrantRequest{LeaseID: r.ID}}
	case api.Op_OP_LEASE_REVOKE:
		r := new(pb.LeaseRevokeRequest)
		err = proto.Unmarshal(c.Body, r)
		delete(x.leases, r.ID)
		request = model.EtcdRequest{Type: model.LeaseRevoke, LeaseRevoke: &model.LeaseRevokeRequest{LeaseID: r.ID}}
	default:
		return fmt.Errorf("etcd's model has no %v", c.Op)
	}
	x.requests = append(x.requests, request)
	return err
}

// single is the model's form of a lone put or delete.
func single(op model.EtcdOperation) model.EtcdRequest {
	return model.EtcdRequest{Type: model.Txn, Txn: &model.TxnRequest{OperationsOnSuccess: []model.EtcdOperation{op}}}
}

func putOperation(r *pb.PutRequest) model.EtcdOperation {
	put := model.PutOptions{Key: string(r.Key), Value: model.ToValueOrHash(string(r.Value)), LeaseID: r.Lease}
	return model.EtcdOperation{Type: model.PutOperation, Put: put}
}

func deleteOperation(r *pb.DeleteRangeRequest) model.EtcdOperation {
	return model.EtcdOperation{Type: model.DeleteOperation, Delete: model.DeleteOptions{Key: string(r.Key)}}
}

func rangeOperation(r *pb.RangeRequest) model.EtcdOperation {
	options := model.RangeOptions{Start: string(r.Key), End: string(r.RangeEnd), Limit: r.Limit, KeysOnly: r.KeysOnly}
	return model.EtcdOperation{Type: model.RangeOperation, Range: options}
}

func decodeTxn(body []byte) (model.EtcdRequest, error) {
	r := new(pb.TxnRequest)
	if err := proto.Unmarshal(body, r); err != nil {
		return model.EtcdRequest{}, err
	}
	txn := new(model.TxnRequest)
	for _, c := range r.Compare {
		if c.Result != pb.Compare_EQUAL || c.Target != pb.Compare_MOD && c.Target != pb.Compare_VERSION {
			return model.EtcdRequest{}, fmt.Errorf("etcd's model has no comparison like %v", c)
		}
		txn.Conditions = append(txn.Conditions, model.EtcdCondition{
			Key: string(c.Key), ExpectedRevision: c.GetModRevision(), ExpectedVersion: c.GetVersion(),
		})
	}
	var successErr, failureErr error
	txn.OperationsOnSuccess, successErr = operations(r.Success)
	txn.OperationsOnFailure, failureErr = operations(r.Failure)
	return model.EtcdRequest{Type: model.Txn, Txn: txn}, errors.Join(successErr, failureErr)
}

func operations(branch []*pb.RequestOp) ([]model.EtcdOperation, error) {
	var ops []model.EtcdOperation
	for _, op := range branch {
		switch r := op.Request.(type) {
		case *pb.RequestOp_RequestPut:
			ops = append(ops, putOperation(r.RequestPut))
		case *pb.RequestOp_RequestDeleteRange:
			ops = append(ops, deleteOperation(r.RequestDeleteRange))
		case *pb.RequestOp_RequestRange:
			ops = append(ops, rangeOperation(r.RequestRange))
		default:
			return nil, fmt.Errorf("etcd's model has no operation like %v", op)
		}
	}
	return ops, nil
}
