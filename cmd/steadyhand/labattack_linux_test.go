package main

import (
	"regexp"
	"testing"
)

// A busy machine may be slow, or change its leader, so this asks only that each trial runs to its end
// with right answers and measured memory, and that the attacker gets through to the store.
func TestLabAttackReportsEachAttack(t *testing.T) {
	mustRefuse(t, "there is no attack", "lab", "attack", "kindness")
	out, stderr, _ := steadyhand(t, "lab", "attack", "sessions",
		"--rate=200", "--clients=2", "--replicas=3", "--duration=2s", "--dir", t.TempDir())
	row := regexp.MustCompile(`(?m)^sessions +\S+ +\S+ +\d+ +\d+ +[1-9]\d* +(ok|((failures|slow|leader),? )+) .*\d+ OK`)
	if !row.MatchString(out) {
		t.Errorf("no good row in:\n%s%s", out, stderr)
	}
}
