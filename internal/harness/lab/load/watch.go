package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

const (
	watchCatchUp   = 30 * time.Second // how long watchers get, after the load, to reach the last write
	resumeAfter    = 100              // events, for the watchers that test resuming
	maxOpenUpdates = 64
)

// A watcher follows the watched keys for the whole run, through as many watches as it takes.
type watcher struct {
	client   int
	position atomic.Int64 // the revision up to which it has had every change, or an excuse
	owed     atomic.Int64 // set at the end: the revision that it should have reached
}

func (g *Generator) startWatchers(ctx context.Context) {
	ctx, g.endWatches = context.WithCancel(ctx)
	for i := range g.Scenario.Watchers {
		w := &watcher{client: i}
		g.watchers = append(g.watchers, w)
		g.watching.Go(func() {
			for resume := false; ctx.Err() == nil; {
				if !resume {
					resp, err := g.background(i).read(watchedKeys, 1)
					if err != nil {
						sleep(ctx, 100*time.Millisecond)
						continue
					}
					w.position.Store(resp.Header.Revision)
				}
				resume = g.watch(ctx, w)
			}
		})
	}
}

// watch records one watch. It reports whether the next can start where this one stopped.
func (g *Generator) watch(ctx context.Context, w *watcher) (resume bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	id, from := g.newID(), w.position.Load()+1
	g.Record(checker.Op{Kind: checker.WatchStart, Watch: id, Key: watchedKeys, KeyEnd: watchedKeys + watched, Revision: from})
	end := checker.Op{Kind: checker.WatchEnd, Watch: id}
	defer func() { g.Record(end) }()

	events := 0
	cli := g.background(w.client).Client
	for resp := range cli.Watch(ctx, g.name(watchedKeys), clientv3.WithRange(g.name(watchedKeys+watched)), clientv3.WithRev(from)) {
		if err := resp.Err(); err != nil && ctx.Err() == nil {
			end.Outcome, end.Note = checker.Refused, err.Error()
			sleep(ctx, 100*time.Millisecond)
			return false
		}
		for _, e := range resp.Events {
			key, _ := g.number(e.Kv.Key)
			g.Record(checker.Op{Kind: checker.WatchEvent, Watch: id, Key: key, Revision: e.Kv.ModRevision, Value: g.idOf(key, e.Kv), Done: g.now()})
			w.position.Store(e.Kv.ModRevision)
		}
		if events += len(resp.Events); w.client%4 == 0 && events >= resumeAfter {
			w.client += 4 // it moves to another connection, and perhaps another replica
			return true
		}
	}
	if end.Revision = w.owed.Load(); ctx.Err() == nil {
		end.Outcome = checker.Unknown
	}
	return false
}

func (g *Generator) updateWatched(ctx context.Context) {
	var updates sync.WaitGroup
	defer updates.Wait()
	room := make(chan struct{}, maxOpenUpdates) // when it is full, updates are skipped
	for n := 0; sleep(ctx, time.Duration(float64(time.Second)/g.Scenario.Updates)); n++ {
		select {
		case room <- struct{}{}:
			updates.Go(func() {
				_, _ = g.background(n).put(watchedKeys+checker.Key(n%watched), 0) // the record has the outcome
				<-room
			})
		default:
		}
	}
}

// finishWatchers writes once more, and holds every open watch to delivering that.
func (g *Generator) finishWatchers(ctx context.Context) error {
	var last int64
	if err := g.insist(ctx, func(c caller) (err error) {
		last, err = c.put(watchedKeys, 0)
		return err
	}, 0); err != nil {
		return err
	}
	deadline := time.Now().Add(watchCatchUp)
	for _, w := range g.watchers {
		for w.position.Load() < last && time.Now().Before(deadline) {
			if !sleep(ctx, 10*time.Millisecond) {
				return ctx.Err()
			}
		}
		w.owed.Store(last)
	}
	g.endWatches()
	g.watching.Wait()
	return nil
}
