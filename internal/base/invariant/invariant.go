// Package invariant asserts what the core's code takes for granted. The checks run in servers too, so each must take
// constant time, or a little for each item that its caller handles anyway. They are of two kinds.
//
// Holds and Ordered panic. They are for one replica's own part in consensus: its term, vote, log and role. To go on
// could lose a write or give a wrong answer, whereas the cluster is built to survive a crash, and a restart rebuilds all
// of that from the disk. What the log contains must not be able to fail such a check.
//
// Expect and ExpectOrdered only take note, except in tests. They are for accounts, and for the store. Every replica applies
// the same entries, so a panic in the store would stop all of them at once, and again at every start.
//
// Callers guard the checks with Enabled:
//
//	if invariant.Enabled {
//		invariant.Ordered("applied <= commit", applied, commit)
//	}
package invariant

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"testing"
)

// Only a test may change these, while nothing else runs.
var (
	// Enabled is cleared to show the harm that a bug would do unchecked, and to measure the checks' cost.
	Enabled = true
	// Strict makes every check panic. It is set in test binaries, and in the replicas that tests start.
	Strict = testing.Testing()
)

// Holds panics, naming the invariant, unless the condition is true.
func Holds(invariant string, condition bool) {
	if !condition {
		stop(invariant)
	}
}

// Ordered panics, naming the invariant and the values, if any value is less than the one before it.
func Ordered[T cmp.Ordered](invariant string, values ...T) {
	if !slices.IsSorted(values) {
		stop(describe(invariant, values))
	}
}

// Expect is Holds for an invariant without which the process should go on. See Unmet.
func Expect(invariant string, condition bool) {
	if !condition {
		note(invariant)
	}
}

// ExpectOrdered is Ordered for such an invariant.
func ExpectOrdered[T cmp.Ordered](invariant string, values ...T) {
	if !slices.IsSorted(values) {
		note(describe(invariant, values))
	}
}

func describe[T any](invariant string, values []T) string {
	return fmt.Sprintf("%s: %v", invariant, slices.Clone(values)) // The clone keeps the caller's values off the heap.
}

func stop(broken string) { panic("broken invariant: " + broken) }

var unmet struct {
	sync.Mutex
	times uint64
	first string
}

func note(broken string) {
	if Strict {
		stop(broken)
	}
	unmet.Lock()
	defer unmet.Unlock()
	unmet.times, unmet.first = unmet.times+1, cmp.Or(unmet.first, broken)
}

// Unmet returns how often Expect and ExpectOrdered have failed in this process, and describes the first failure.
func Unmet() (times uint64, first string) {
	unmet.Lock()
	defer unmet.Unlock()
	return unmet.times, unmet.first
}
