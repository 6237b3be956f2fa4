// Package pipeline passes a series of items through stages, each of which has a goroutine.
//
// Invariants:
//   - Every stage sees the items in the order in which they were made, and none that an earlier stage failed on.
//   - An item is with one stage at a time, and is then used again, so memory is bounded.
package pipeline

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// Run has fill make items, of which up to depth exist, until it reports the last or anything fails. It returns once
// no stage is running, with the error that doing it all in turn would have met first.
func Run[T any](depth int, fill func(*T) (last bool, err error), stages ...func(*T) error) error {
	free := make(chan *T, depth)
	for range depth {
		free <- new(T)
	}
	var running sync.WaitGroup
	var failed atomic.Bool
	errs := make([]error, len(stages))
	first := free
	for i, stage := range slices.Backward(stages) {
		in, out := make(chan *T, depth), first
		first = in
		running.Go(func() {
			defer close(out)
			for item := range in {
				errs[i] = stage(item)
				if errs[i] != nil {
					failed.Store(true)
					return
				}
				out <- item
			}
		})
	}
	var fillErr error
	for last := false; !last; {
		item := <-free
		if failed.Load() {
			break
		}
		last, fillErr = fill(item)
		if fillErr != nil {
			break
		}
		first <- item
	}
	close(first)
	running.Wait()
	slices.Reverse(errs) // A later stage has an earlier item.
	return cmp.Or(append(errs, fillErr)...)
}

// Each calls task with each number below n, on all the cores, and returns when all are done.
func Each(n int, task func(i int)) { EachOn(runtime.GOMAXPROCS(0), n, task) }

// EachOn is Each on so many cores at most. The tasks begin in order.
func EachOn(cores, n int, task func(i int)) {
	var taken atomic.Int64
	var workers sync.WaitGroup
	for range min(cores, n) {
		workers.Go(func() {
			for i := int(taken.Add(1)); i <= n; i = int(taken.Add(1)) {
				task(i - 1)
			}
		})
	}
	workers.Wait()
}
