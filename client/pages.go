package client

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
)

// leastPageKeys is the limit from which a page takes long enough to be worth a second call.
const leastPageKeys = 128

// isPastPage reports whether a request is a linearizable read of many keys at a named revision, as a list's later pages are.
func isPastPage(in *pb.RangeRequest) bool {
	readsMany := len(in.RangeEnd) > 0 && in.Limit >= leastPageKeys && !in.CountOnly
	return readsMany && in.Revision > 0 && !in.Serializable
}

// readPastPage fetches a page while a quorum is asked, and not afterwards.
//
// What a range held at a revision is the same at every replica that has it, so a serializable read brings the keys. Only the
// header, the caller's rights and whether the revision is compacted depend on the present. A linearizable read of one
// key of the same range gives those, and the whole call takes effect where that one does.
func readPastPage(ctx context.Context, r *router, in *pb.RangeRequest) (*pb.RangeResponse, error) {
	keys := proto.CloneOf(in)
	keys.Serializable = true
	check := &pb.RangeRequest{Key: in.Key, RangeEnd: in.RangeEnd, Revision: in.Revision, Limit: 1, KeysOnly: true}
	api.MarkLaterPage(check)

	history := r.usedHistory()
	var page, present *pb.RangeResponse
	both, bothCtx := errgroup.WithContext(ctx)
	both.Go(func() (err error) {
		present, err = command[pb.RangeResponse](bothCtx, r, api.Op_OP_RANGE, read, check)
		return err
	})
	both.Go(func() error {
		page, _ = command[pb.RangeResponse](bothCtx, r, api.Op_OP_RANGE, read, keys) // Its error may be out of date.
		return nil
	})
	if err := both.Wait(); err != nil {
		return nil, err
	}
	if ofOneHistory := r.usedHistory() == history; page == nil || !ofOneHistory {
		return command[pb.RangeResponse](ctx, r, api.Op_OP_RANGE, read, in)
	}
	page.Header = present.Header
	return page, nil
}
