package audit

import (
	"slices"
	"testing"
	"time"
)

// A forgery spoils a copy of a sound record in one way. It must replace what it changes behind a
// pointer or in an inner slice, which the copy shares.
type forgery struct {
	name   string
	breaks promise
	spoil  func(t *testing.T, rec *record)
}

// last returns the last element that fits. A run without one has not tested what the forgery is about.
func last[T any](t *testing.T, all []T, fits func(T) bool) *T {
	for i := range slices.Backward(all) {
		if fits(all[i]) {
			return &all[i]
		}
	}
	t.Fatal("the record has nothing of the kind")
	return nil
}

func isPut(c call) bool { return c.changed() && c.puts != nil }

var forgeries = []forgery{
	{"a lost write", durable, func(t *testing.T, rec *record) {
		last(t, rec.calls, isPut).value = "lost"
	}},
	{"a refused write that was applied", once, func(t *testing.T, rec *record) {
		last(t, rec.calls, isPut).outcome = refused
	}},
	{"a write applied twice", once, func(_ *testing.T, rec *record) {
		rec.log[1].events = slices.Clone(rec.log[1].events)
		rec.log[1].events[0].value = rec.log[0].events[0].value
	}},
	{"a stale read", linearizable, func(t *testing.T, rec *record) {
		line := newTimeline(rec)
		stale := func(c call) bool { return c.local && c.outcome == answered && c.revision < line.before(c.start) }
		last(t, rec.calls, stale).local = false
	}},
	{"a wrong read", correct, func(t *testing.T, rec *record) {
		c := last(t, rec.calls, func(c call) bool { return c.outcome == answered && c.read != nil })
		c.read = new(*c.read)
		c.read.sum++
	}},
	{"a lost lock that still seems held", correct, func(t *testing.T, rec *record) {
		lost := func(c call) bool { return c.outcome == answered && c.fenced && c.puts == nil && !c.succeeded }
		last(t, rec.calls, lost).succeeded = true
	}},
	{"a miscounted delete", correct, func(t *testing.T, rec *record) {
		last(t, rec.calls, func(c call) bool { return c.deleted > 0 }).deleted++
	}},
	{"Status from an empty disk", caughtUp, func(t *testing.T, rec *record) {
		r := rec.restarts[0]
		late := func(c call) bool { return c.local && c.outcome == answered && c.replica == r.replica }
		last(t, rec.calls, late).revision = 1
	}},
	{"an early expiry", leaseLasts, func(_ *testing.T, rec *record) {
		for i := range rec.leases {
			rec.leases[i].promised += expiryAllowance
		}
	}},
	{"a late expiry", leaseEnds, func(_ *testing.T, rec *record) {
		for i := range rec.leases {
			rec.leases[i].ttl -= expiryAllowance + 2*time.Second
		}
	}},
	{"a holder that jumped the queue", exclusive, func(t *testing.T, rec *record) {
		c := last(t, rec.calls, func(c call) bool { return c.fenced && c.succeeded })
		c.guard = new(*c.guard)
		c.guard.revision++
	}},
	{"a gap in a watch", gapFree, func(t *testing.T, rec *record) {
		w := last(t, rec.watches, func(w watch) bool { return len(w.batches) > 1 && w.batches[0].events > 0 })
		w.batches = w.batches[1:]
	}},
	{"a repeat in a watch", gapFree, func(t *testing.T, rec *record) {
		w := last(t, rec.watches, func(w watch) bool { return len(w.batches) > 1 && w.batches[0].events > 0 })
		w.batches = slices.Concat(w.batches[:1], w.batches)
	}},
	{"a write without permission", permitted, func(t *testing.T, rec *record) {
		last(t, rec.calls, isPut).forbidden = true
	}},
}

// testForgeries shows that each check can fail, and that the run gave it something to judge.
func testForgeries(t *testing.T, rec *record) {
	for _, f := range forgeries {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			forged := &record{
				calls: slices.Clone(rec.calls), leases: slices.Clone(rec.leases), watches: slices.Clone(rec.watches),
				restarts: rec.restarts, log: slices.Clone(rec.log),
			}
			f.spoil(t, forged)
			if len(check(forged).violations[f.breaks]) == 0 {
				t.Errorf("the checker still finds that %s", f.breaks)
			}
		})
	}
}
