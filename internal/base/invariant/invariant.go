// Package invariant asserts what the core's code takes for granted.
//
// Assertions are on in every test binary, which includes the simulator, and in the replicas that tests start. Callers
// guard them with Enabled, so that a server pays for one predictable branch and evaluates nothing:
//
//	if invariant.Enabled {
//		invariant.Ordered("applied <= commit", applied, commit)
//	}
package invariant

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
)

// Enabled says whether to check invariants. Only a test may change it, while nothing else runs.
var Enabled = testing.Testing()

// Holds panics, naming the invariant, unless the condition is true.
func Holds(invariant string, condition bool) {
	if !condition {
		panic("broken invariant: " + invariant)
	}
}

// Ordered panics, naming the invariant and the values, if any value is less than the one before it.
func Ordered[T cmp.Ordered](invariant string, values ...T) {
	if !slices.IsSorted(values) {
		// The clone keeps the caller's values off the heap.
		panic(fmt.Sprintf("broken invariant: %s: %v", invariant, slices.Clone(values)))
	}
}
