package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/checker"
)

// This file has the steps before and after the load. They are not timed, and repeat what fails.

// patience is how long they wait for one answer.
const patience = 2 * time.Minute

// insist repeats a request, each time as a new one, until it is answered.
func (g *Generator) insist(ctx context.Context, request func(caller) error, n int) error {
	for end := time.Now().Add(patience); ; n++ {
		err := request(caller{Generator: g, Client: g.clients[n%len(g.clients)], ctx: ctx, timeout: 10 * time.Second})
		if err == nil || time.Now().After(end) || !sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

// each insists on request(0) to request(n-1), a few at a time, and stops at the first that fails.
func (g *Generator) each(ctx context.Context, n, parallel int, request func(c caller, i int) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var next atomic.Int64
	var workers sync.WaitGroup
	for range parallel {
		workers.Go(func() {
			for i := int(next.Add(1) - 1); i < n && ctx.Err() == nil; i = int(next.Add(1) - 1) {
				if err := g.insist(ctx, func(c caller) error { return request(c, i) }, i); err != nil {
					stop(err)
				}
			}
		})
	}
	workers.Wait()
	return context.Cause(ctx)
}

// Prepare stores this generator's share of the keys, opens every connection, starts the
// watchers and grants the leases. It returns when the load is due to start, which for several
// generators is the same instant. It calls stored once the keys are, before any lease is running.
func (g *Generator) Prepare(ctx context.Context, stored func()) (start time.Time, err error) {
	if err := g.setUp(ctx); err != nil {
		return start, err
	}
	stored()
	if start, err = g.meet(ctx, beforeLoad); err != nil {
		return start, fmt.Errorf("waiting for the other parts: %w", err)
	}
	if err := g.each(ctx, len(g.leases), 256/min(g.Parts, 16), func(c caller, i int) error {
		id, err := c.grant(g.Scenario.LeaseTTL)
		g.leases[i].Store(id)
		return err
	}); err != nil {
		return start, fmt.Errorf("granting the leases: %w", err)
	}
	if g.Parts == 1 {
		start = time.Now()
	}
	return start, nil
}

func (g *Generator) setUp(ctx context.Context) error {
	keys := g.Scenario.Keys
	batch := max(1, min(64, 1<<19/g.Scenario.ValueBytes))
	if err := g.each(ctx, (keys+batch-1)/batch, max(1, 16/g.Parts), func(c caller, i int) error {
		if i%g.Parts != g.Part-1 {
			return nil
		}
		return c.fill(checker.Key(i*batch), checker.Key(min((i+1)*batch, keys)))
	}); err != nil {
		return fmt.Errorf("storing the keys: %w", err)
	}
	if g.Scenario.StoreAllKeys && g.Part == 1 {
		c := g.background(0)
		if err := errors.Join(c.fill(resourceKeys, resourceKeys+locks), c.fill(watchedKeys, watchedKeys+watched)); err != nil {
			return fmt.Errorf("storing the other keys: %w", err)
		}
	}
	if err := g.each(ctx, len(g.clients), 64, func(c caller, _ int) error {
		_, err := c.read(watchedKeys, 1)
		return err
	}); err != nil {
		return fmt.Errorf("connecting: %w", err)
	}
	g.startWatchers(ctx)
	return nil
}

// Finish gives the watchers time to catch up, and reads its share of the keys back, so that a lost write shows.
func (g *Generator) Finish(ctx context.Context) error {
	if _, err := g.meet(ctx, afterLoad); err != nil {
		return fmt.Errorf("waiting for the other parts: %w", err)
	}
	if err := g.finishWatchers(ctx); err != nil {
		return fmt.Errorf("the last write: %w", err)
	}
	pages := g.jobPages()
	for i, p := range append(g.pages(), page{lockKeys, locks}) {
		if i%g.Parts == g.Part-1 {
			pages = append(pages, p)
		}
	}
	if err := g.each(ctx, len(pages), max(1, 8/g.Parts), func(c caller, i int) error {
		_, err := c.read(pages[i].from, pages[i].n)
		return err
	}); err != nil {
		return fmt.Errorf("reading everything back: %w", err)
	}
	return nil
}

type page struct{ from, n checker.Key }

// pages covers the keys that no lease can take away.
func (g *Generator) pages() []page {
	pages := []page{{counterKeys, counters}, {resourceKeys, locks}, {watchedKeys, watched}}
	return append(pages, g.pagesOf(dataKeys, checker.Key(g.Scenario.Keys))...)
}

// pagesOf divides n keys with full-sized values into reads of a modest size.
func (g *Generator) pagesOf(first, n checker.Key) (pages []page) {
	size := checker.Key(max(1, min(500, 1<<19/g.Scenario.ValueBytes)))
	for done := checker.Key(0); done < n; done += size {
		pages = append(pages, page{first + done, min(size, n-done)})
	}
	return pages
}
