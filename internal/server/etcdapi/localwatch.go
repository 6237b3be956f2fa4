package etcdapi

import (
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// A localSender wakes the goroutine of a local caller's stream.
type localSender chan struct{}

func (s localSender) Wake(poll.Urgency) { signal(s) }

// watch serves a Watch stream for local callers: see watches.
func (g *generation) watch(stream grpc.ServerStream) error {
	ctx := stream.Context()
	leaderLost := g.streamLeader.lostFor(ctx)
	woken := make(localSender, 1)
	sink := &watchSink{backlogs: g.backlogs, holder: g.holderOf(ctx), sender: woken}
	defer sink.close()
	source := g.backend.OpenWatch(sink, g.credentialOf(ctx), sink.holder)
	defer source.Close()
	requests := make(chan *pb.WatchRequest)
	go func() {
		defer g.contain(sink.End)
		readWatchRequests(stream, requests, sink)
	}()

	var held *pb.WatchRequest // until the sink has room
	for {
		next := requests
		if held != nil {
			next = nil
		}
		select {
		case held = <-next:
		case <-woken:
		case <-g.retired:
			return errTryElsewhere
		case <-leaderLost:
			return rpctypes.ErrGRPCNoLeader
		case <-ctx.Done():
			return contextError(ctx)
		}
		sent, err := g.sendQueued(stream, sink)
		if err != nil {
			return err
		}
		resume := sink.release(sent)
		if held != nil && !sink.isFull() {
			if held.GetCreateRequest() != nil && !isLasting(ctx) && service.IsExpiredJWT(g.credentialOf(ctx)) {
				held = service.RefuseExpiredWatch(g.backend, held)
			}
			source.Request(held)
			held = nil
		}
		if resume {
			source.Resume()
		}
	}
}

// sendQueued returns the size of what it has sent, or else why the stream ends.
func (g *generation) sendQueued(stream grpc.ServerStream, sink *watchSink) (bytes int, _ error) {
	batch, end := sink.take()
	for _, r := range batch {
		if r.refusesToken() && g.outlivedReceipts(stream.Context()) {
			return 0, errTryElsewhere
		}
		if err := stream.SendMsg(g.withHeader(r.head, r.events)); err != nil {
			return 0, err
		}
		bytes += r.size()
	}
	return bytes, end
}

func readWatchRequests(from grpc.ServerStream, to chan<- *pb.WatchRequest, sink *watchSink) {
	for {
		req := new(pb.WatchRequest)
		switch err := from.RecvMsg(req); {
		case errors.Is(err, io.EOF): // As in etcd, watches go on after a half-close.
			return
		case err != nil:
			sink.End(err)
			return
		case !handOver(from.Context(), to, req):
			return
		}
	}
}
