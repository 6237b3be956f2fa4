// Package knownbug marks the test of an open bug as expected to fail.
package knownbug

import (
	"regexp"
	"testing"
)

// Expect takes the outcome of a check that the named bug breaks. The test passes only while the check
// fails with an error that matches the expression symptom, so that docs/known-issues.md stays true.
func Expect(t testing.TB, bug, symptom string, outcome error) {
	t.Helper()
	switch {
	case outcome == nil:
		t.Errorf("%s no longer shows: make this an ordinary test, and take it out of docs/known-issues.md", bug)
	case !regexp.MustCompile(symptom).MatchString(outcome.Error()):
		t.Errorf("%s should show as %q, but the check failed in another way: %v", bug, symptom, outcome)
	default:
		t.Logf("%s shows, as expected: %v", bug, outcome)
	}
}
