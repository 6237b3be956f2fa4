// Package knownbug marks the test of an open bug as expected to fail.
package knownbug

import "testing"

// Expect takes the outcome of a check that the named bug breaks. The test passes while the check
// fails, and fails once it passes, so that the README's known issues stay true.
func Expect(t testing.TB, bug string, outcome error) {
	t.Helper()
	if outcome == nil {
		t.Errorf("%s no longer shows: make this an ordinary test, and take it out of the README's known issues", bug)
		return
	}
	t.Logf("%s shows, as expected: %v", bug, outcome)
}
