package wholenode

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

// A watcher follows a range of keys for the whole run, through as many watches as it takes.
type watcher struct {
	*user
	from, to checker.Key
	restless bool // it ends each watch soon, and starts the next where that stopped, or from "now"

	position atomic.Int64 // the revision up to which it has had every change, or an excuse
	owed     atomic.Int64 // set at the end: the revision that it should have reached
}

func (w *watcher) run(ctx context.Context) {
	for resume := false; ctx.Err() == nil; {
		if !resume {
			resp, err := w.read(w.from, w.to)
			if err != nil {
				sleep(ctx, 100*ms)
				continue
			}
			w.position.Store(resp.Header.Revision)
		}
		resume = w.watch(ctx)
	}
}

// watch records one watch. It reports whether the next can start where this one stopped.
func (w *watcher) watch(ctx context.Context) (resume bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	id, from := w.lastID.Add(1), w.position.Load()+1
	fromNow, start := w.restless && rand.N(2) == 0, clientv3.WithRev(from)
	if fromNow {
		start = clientv3.WithCreatedNotify()
	}
	responses := w.cli.Watch(ctx, keyName(w.from), clientv3.WithRange(keyName(w.to)), start, clientv3.WithProgressNotify())
	if fromNow {
		created := <-responses
		if !created.Created || created.Err() != nil {
			if ctx.Err() == nil {
				w.failf("%s: a watch from now was not created: %v", w.name, created.Err())
			}
			return false
		}
		from = created.Header.Revision + 1
		w.position.Store(from - 1)
	}
	w.record(checker.Op{Kind: checker.WatchStart, Watch: id, Key: w.from, KeyEnd: w.to, Revision: from, Sent: w.now(), Note: w.name})
	w.logf("%s: watch %x begins at revision %d", w.name, id, from)
	end := checker.Op{Kind: checker.WatchEnd, Watch: id, Note: w.name}
	defer func() { w.record(end) }()
	for resp := range responses {
		if err := resp.Err(); err != nil && ctx.Err() == nil {
			if end.Outcome = checker.Refused; !errors.Is(err, rpctypes.ErrCompacted) || w.position.Load() >= w.compacted.Load() {
				w.failf("%s: watch %x ended after revision %d, with nothing compacted beyond %d: %v (%d)",
					w.name, id, w.position.Load(), w.compacted.Load(), err, resp.CompactRevision)
			}
			return false
		}
		for _, e := range resp.Events {
			revision := e.Kv.ModRevision
			if fromNow && !w.native && revision == from-1 && w.position.Load() == revision {
				continue // If it has had no event yet, etcd's client resumes at the revision of the creation, on etcd too.
			}
			if reached := w.position.Swap(revision); revision <= reached {
				w.failf("%s: watch %x got revision %d after it was told that it had all up to %d", w.name, id, revision, reached)
			}
			w.record(checker.Op{Kind: checker.WatchEvent, Watch: id, Key: keyNumber(e.Kv.Key), Revision: revision, Value: w.idOf(e.Kv), Done: w.now(), Note: w.name})
		}
		if resp.IsProgressNotify() {
			w.count("progress notices")
			w.position.Store(max(w.position.Load(), resp.Header.Revision))
		}
		if w.restless && rand.N(30) == 0 {
			end.Revision = w.position.Load()
			return true
		}
	}
	if end.Revision = w.owed.Load(); ctx.Err() == nil {
		end.Outcome = checker.Unknown
	}
	return false
}
