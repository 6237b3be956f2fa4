package forward

import (
	"context"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// A floor is the highest revision that the Switch's clients have been shown, by any source.
type floor struct{ revision atomic.Int64 }

func (f *floor) get() int64 { return f.revision.Load() }

func (f *floor) raise(to int64) {
	for was := f.get(); was < to; was = f.get() {
		f.revision.CompareAndSwap(was, to)
	}
}

// FreshStatus is the replica's, with a revision no older than any forwarded answer. Its indexes show the lag.
func (s *Switch) FreshStatus(ctx context.Context) *service.Status {
	shown := s.floor.get()
	status := *s.cfg.Replica.FreshStatus(ctx)
	status.Revision = max(status.Revision, shown)
	return &status
}

// withFloor makes a watch from now begin after all that the Switch's clients have been shown, at whichever source creates it.
func (s *Switch) withFloor(r *pb.WatchRequest) *pb.WatchRequest {
	if create := r.GetCreateRequest(); create == nil || create.StartRevision != 0 {
		return r
	}
	r = proto.CloneOf(r)
	api.SetFloor(r.GetCreateRequest(), s.floor.get())
	return r
}

// creationHead has the answer to such a creation say when "now" was, since that is where its client would resume.
func (ws *watches) creationHead(id, revision int64, head []byte) []byte {
	if ws.recreating > 0 {
		return head
	}
	if floor := api.FloorOf(ws.unanswered[0].GetCreateRequest()); floor > revision {
		return encode(&pb.WatchResponse{WatchId: id, Created: true}, floor)
	}
	return head
}

// linearizable returns the body of a serializable read as that of a linearizable one. For any other command it returns nil.
func linearizable(c *api.Command) []byte {
	var request proto.Message
	var ranges []*pb.RangeRequest
	var read pb.RangeRequest
	var txn pb.TxnRequest
	switch {
	case c.Op == api.Op_OP_RANGE && proto.Unmarshal(c.Body, &read) == nil:
		request = &read
		ranges = append(ranges, &read)
	case c.Op == api.Op_OP_TXN && proto.Unmarshal(c.Body, &txn) == nil:
		request = &txn
		for _, op := range slices.Concat(txn.Success, txn.Failure) {
			ranges = append(ranges, op.GetRequestRange())
		}
	}
	if len(ranges) == 0 {
		return nil
	}
	for _, r := range ranges {
		if !r.GetSerializable() {
			return nil
		}
		r.Serializable = false
	}
	body, _ := proto.Marshal(request) // It has no strings.
	return body
}
