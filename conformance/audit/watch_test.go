package audit

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// watchedPrefixes have watchers both inside and outside the tree that is deleted.
var watchedPrefixes = []string{appPrefix, hotPrefix, treePrefix, treePrefix + "12", leasePrefix}

// keepLog records every event until ctx ends, and publishes how far it has come.
func (r *run) keepLog(ctx context.Context, reached *atomic.Int64) {
	var log []revision
	for resp := range r.root.Watch(ctx, "/", clientv3.WithPrefix(), clientv3.WithRev(1)) {
		if resp.Err() != nil && ctx.Err() == nil {
			r.t.Errorf("the watch of every key ended: %v", resp.Err())
		}
		for i, event := range resp.Events {
			if i == 0 || event.Kv.ModRevision != log[len(log)-1].number {
				log = append(log, revision{number: event.Kv.ModRevision, seen: r.now()})
			}
			last := &log[len(log)-1]
			last.events = append(last.events, entryOf(event.Kv))
			reached.Store(last.number)
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rec.log = log
}

// follow watches a span until ctx ends. Whenever a stream ends, or has lasted for its stay, the
// next resumes by another way.
func (r *run) follow(ctx context.Context, rng *rand.Rand, s span, ways []way, stay time.Duration, at *atomic.Int64) {
	at.Store(1)
	for sleep(ctx, 10*time.Millisecond) {
		streamCtx, cancel := context.WithTimeout(ctx, stay)
		w := r.stream(streamCtx, rng, s, pick(rng, ways), at)
		cancel()
		r.mu.Lock()
		r.rec.watches = append(r.rec.watches, w)
		r.mu.Unlock()
	}
}

func (r *run) stream(ctx context.Context, rng *rand.Rand, s span, by way, at *atomic.Int64) watch {
	w := watch{span: s, way: by.name, from: at.Load() + 1}
	options := []clientv3.OpOption{clientv3.WithRange(s.end), clientv3.WithRev(w.from), clientv3.WithProgressNotify()}
	if rng.IntN(2) == 0 {
		options = append(options, clientv3.WithPrevKV())
	}
	if rng.IntN(2) == 0 {
		options = append(options, clientv3.WithFragment())
	}
	responses := by.Watch(ctx, s.key, options...)
	for {
		select {
		case <-ctx.Done():
			return w
		case resp, open := <-responses:
			if !open {
				deadline, _ := ctx.Deadline()
				w.silent = ctx.Err() == nil && time.Now().Before(deadline)
				return w
			}
			if resp.Err() != nil {
				if ctx.Err() == nil {
					r.t.Logf("%v: a watch by %s ended: %v", r.now(), by.name, resp.Err())
				}
				at.Store(max(at.Load(), resp.CompactRevision))
				return w
			}
			w.add(resp)
			if len(w.batches) > 0 {
				at.Store(max(at.Load(), w.batches[len(w.batches)-1].revision))
			}
		}
	}
}

func (w *watch) add(resp clientv3.WatchResponse) {
	if resp.IsProgressNotify() {
		w.batches = append(w.batches, batch{revision: resp.Header.Revision})
	}
	for i, event := range resp.Events {
		if i == 0 || event.Kv.ModRevision != w.batches[len(w.batches)-1].revision {
			w.batches = append(w.batches, batch{revision: event.Kv.ModRevision})
		}
		b := &w.batches[len(w.batches)-1]
		b.events++
		b.sum = entryOf(event.Kv).fold(b.sum)
		if event.PrevKv != nil {
			b.previous++
			b.previousSum = entryOf(event.PrevKv).fold(b.previousSum)
		}
	}
}
