package client

import (
	"context"
	"fmt"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/metadata"
)

// A watcher implements clientv3.Watcher. clientv3's own cannot be used over a moving connection:
// it repeats a revision when it resumes some watches, and buffers without limit.
type watcher struct {
	r       *router
	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	running sync.WaitGroup
	closing func() bool // reports whether Client.Close is known to have been called

	mu      sync.Mutex
	watches map[*watch]string // to the metadata of their contexts
}

func newWatcher(r *router, closing func() bool) *watcher {
	w := &watcher{r: r, closing: closing, watches: map[*watch]string{}}
	w.ctx, w.cancel = context.WithCancel(r.ctx)
	return w
}

// Watch returns once a replica has created the watch, or it has ended.
func (ws *watcher) Watch(ctx context.Context, key string, opts ...clientv3.OpOption) clientv3.WatchChan {
	md, _ := metadata.FromOutgoingContext(ctx)
	w := newWatch(ws.r, clientv3.OpWatch(key, opts...), requiresLeader(md))
	w.token = tokenIn(md)
	ws.mu.Lock()
	if ws.ctx.Err() != nil {
		ws.mu.Unlock()
		close(w.out)
		return w.out
	}
	ws.watches[w] = metadataKey(ctx)
	ws.running.Go(func() {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(ws.ctx, cancel)()
		w.run(ctx)
		ws.mu.Lock()
		defer ws.mu.Unlock()
		delete(ws.watches, w)
	})
	ws.mu.Unlock()
	<-w.started
	return w.out
}

// RequestProgress applies, as in clientv3, to the watches whose contexts have the same metadata.
func (ws *watcher) RequestProgress(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	if ws.ctx.Err() != nil {
		return errClosed
	}
	key := metadataKey(ctx)
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for w, theirs := range ws.watches {
		if theirs == key {
			w.progressWanted.Add(1)
			signal(w.wake)
		}
	}
	return nil
}

func metadataKey(ctx context.Context) string {
	md, _ := metadata.FromOutgoingContext(ctx)
	return fmt.Sprint(map[string][]string(md))
}

// Close ends every watch. It is also the one hook that lets Client.Close wait for the connections.
func (ws *watcher) Close() error {
	ws.mu.Lock()
	ws.cancel()
	ws.mu.Unlock()
	ws.running.Wait()
	if ws.closing() {
		ws.r.close()
	}
	return nil
}

func createRequest(op clientv3.Op) *pb.WatchCreateRequest {
	req := &pb.WatchCreateRequest{
		Key: op.KeyBytes(), RangeEnd: op.RangeBytes(),
		PrevKv: op.IsPrevKV(), ProgressNotify: op.IsProgressNotify(), Fragment: op.IsFragment(),
	}
	if op.IsFilterPut() {
		req.Filters = append(req.Filters, pb.WatchCreateRequest_NOPUT)
	}
	if op.IsFilterDelete() {
		req.Filters = append(req.Filters, pb.WatchCreateRequest_NODELETE)
	}
	return req
}
