package audit

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"testing"
)

// identities matches the parts of an error that differ from call to call.
var identities = regexp.MustCompile(`\S*\d\S*`)

var logMessage = regexp.MustCompile(`level=\w+ msg=("[^"]*"|\S+)`)

// describe logs how much the run covered.
func describe(t *testing.T, rec *record, report report) {
	counts := map[string]int{}
	for _, c := range rec.calls {
		counts["calls"]++
		for name, is := range map[string]bool{
			"acknowledged writes":       c.changed(),
			"bare comparisons answered": c.outcome == answered && c.guard != nil && c.puts == nil && c.read == nil,
			"deletes of over 4096 keys": c.deleted > 4096,
			"costly writes answered":    c.changed() && c.read != nil && c.read.count > 5000,
			"writes under the lock":     c.changed() && c.fenced,
			"stale tokens refused":      c.outcome == answered && c.fenced && !c.succeeded,
			"answers to Status":         c.way == "Status",
			fmt.Sprintf("%v: %.100s", c.outcome, identities.ReplaceAllString(c.err, "*")): c.err != "",
		} {
			if is {
				counts[name]++
			}
		}
	}
	for _, w := range rec.watches {
		for _, b := range w.batches {
			counts["watch events"] += b.events
		}
	}
	logCounts(t, counts)
	t.Logf("%d revisions, %d watches, %d restarts; %d leases, of which %d were lost; the longest overrun was %v",
		len(rec.log), len(rec.watches), len(rec.restarts), len(rec.leases), report.lostLeases, report.overrun)
}

// describeLogs counts the replicas' messages, which show the paths that the faults drove them down.
func (r *run) describeLogs() {
	counts := map[string]int{}
	for i := range replicas {
		for _, message := range logMessage.FindAllString(r.cluster.Log(i), -1) {
			counts[identities.ReplaceAllString(message, "*")]++
		}
	}
	logCounts(r.t, counts)
}

func logCounts(t *testing.T, counts map[string]int) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%9d %s", counts[name], name)
	}
}
