package audit

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

type promise string

const (
	durable      promise = "an acknowledged write is kept"
	linearizable promise = "no answer is older than one that came before its call"
	correct      promise = "an answer is the state at its revision"
	once         promise = "a write is applied at most once, and never if it was refused"
	caughtUp     promise = "a restarted replica catches up before it answers"
	leaseLasts   promise = "a lease lasts as long as it was told"
	leaseEnds    promise = "an abandoned lease expires"
	exclusive    promise = "only the oldest contender holds a lock"
	gapFree      promise = "a watch is ordered and gap-free, or says why it ended"
	permitted    promise = "a call without permission is refused"
)

// expiryAllowance is how much service an abandoned lease may outlast its TTL by: the 5 s that
// queued renewals can add, and 2 s for the slack and the next tick.
const expiryAllowance = 7 * time.Second

// A report is the checker's verdict.
type report struct {
	violations map[promise][]string
	// lostLeases expired before their holders gave them up, with no renewal acknowledged in time.
	lostLeases int
	// overrun is the most service by which an abandoned lease outlasted its TTL.
	overrun time.Duration
}

type checker struct {
	report
	*model
	rec      *record
	timeline timeline
	written  map[string][]int64 // the revisions at which each value was put
}

// check holds a record to every promise. Every answer names its revision, so the order of the calls
// is known, and linearizability needs no search: each answer must be the state at its revision, and
// that revision must be no older than any which had been seen when the call began.
func check(rec *record) report {
	k := &checker{
		report: report{violations: map[promise][]string{}},
		model:  newModel(rec.log), rec: rec, timeline: newTimeline(rec), written: map[string][]int64{},
	}
	if !k.checkLog() {
		return k.report
	}
	for _, c := range rec.calls {
		k.checkEffect(c)
		if c.outcome == answered {
			k.checkAge(c)
			k.checkAnswer(c)
		}
	}
	k.checkOrigins()
	for _, l := range rec.leases {
		k.checkLease(l)
	}
	for _, w := range rec.watches {
		k.checkWatch(w)
	}
	return k.report
}

func (k *checker) violated(p promise, format string, args ...any) {
	k.violations[p] = append(k.violations[p], fmt.Sprintf(format, args...))
}

// checkLog reports whether the log has every revision, without which nothing else can be judged.
func (k *checker) checkLog() bool {
	for i, r := range k.log {
		if r.number != int64(i)+firstRevision {
			k.violated(gapFree, "the log has revision %d in place of %d", r.number, i+firstRevision)
			return false
		}
		for _, e := range r.events {
			old := k.get(e.key, r.number-1)
			if e.version == 0 {
				if old.version == 0 {
					k.violated(correct, "%+v deletes nothing", e)
				}
				continue
			}
			if old.version == 0 {
				old.created = r.number
			}
			if e.version != old.version+1 || e.created != old.created {
				k.violated(correct, "%+v follows %+v", e, old)
			}
			if !slices.Contains(k.written[e.value], r.number) && !strings.HasPrefix(e.key, lockPrefix) {
				k.written[e.value] = append(k.written[e.value], r.number)
			}
		}
	}
	return true
}

// checkEffect checks what a call's puts did to the log, whether or not it was answered.
func (k *checker) checkEffect(c call) {
	if len(c.puts) == 0 {
		return
	}
	revisions := k.written[c.value]
	if c.changed() && !slices.Contains(revisions, c.revision) || c.outcome == applied && len(revisions) == 0 {
		k.violated(durable, "%v is in the log at %v", c, revisions)
	}
	if len(revisions) == 0 {
		return
	}
	if len(revisions) > 1 || c.outcome == refused || c.outcome == answered && !c.succeeded {
		k.violated(once, "%v is in the log at %v", c, revisions)
	}
	at := revisions[0]
	if c.forbidden {
		k.violated(permitted, "%v is in the log at %d", c, at)
	}
	if at <= k.timeline.before(c.start) {
		k.violated(linearizable, "%v is in the log at %d, which had been seen before", c, at)
	}
	if !k.holds(c.guard, at-1) {
		k.violated(correct, "%v is in the log at %d, where its condition is false", c, at)
	}
	if !slices.EqualFunc(k.events(at), c.puts, func(e entry, key string) bool {
		return e.key == key && e.value == c.value && e.lease == int64(c.lease)
	}) {
		k.violated(durable, "%v is not what revision %d did", c, at)
	}
	if c.fenced {
		k.checkHolder(c, at)
	}
}

// checkHolder requires that nobody is ahead of a lock's holder. Since the token is the revision
// that created the holder's key, tokens then never fall.
func (k *checker) checkHolder(c call, revision int64) {
	k.each(prefix(lockPrefix), revision, func(e entry) {
		if e.created < c.guard.revision {
			k.violated(exclusive, "%v succeeded behind %+v", c, e)
		}
	})
}

func (k *checker) checkAge(c call) {
	if !c.local {
		floor := k.timeline.before(c.start)
		if c.revision < floor || c.revision == floor && c.changed() {
			k.violated(linearizable, "%v began after revision %d was seen", c, floor)
		}
		return
	}
	for _, r := range k.rec.restarts {
		if r.replica == c.replica && r.at < c.start && c.revision < k.timeline.before(r.at) {
			k.violated(caughtUp, "%v, though revision %d was seen before the restart at %v",
				c, k.timeline.before(r.at), r.at)
		}
	}
}

func (k *checker) checkAnswer(c call) {
	if c.revision > k.last() {
		k.violated(durable, "%v is beyond the log, which ends at %d", c, k.last())
		return
	}
	if c.forbidden {
		k.violated(permitted, "%v was answered", c)
	}
	before := c.revision
	if c.changed() {
		before--
	}
	if k.holds(c.guard, before) != c.succeeded {
		k.violated(correct, "%v has the wrong branch", c)
	}
	if !c.succeeded {
		return
	}
	if c.fenced {
		k.checkHolder(c, c.revision)
	}
	if c.delete != nil {
		existed, left := k.count(*c.delete, before), k.count(*c.delete, c.revision)
		if existed != c.deleted || left != 0 || c.changed() && int64(len(k.events(c.revision))) != existed {
			k.violated(correct, "%v found %d keys and left %d", c, existed, left)
		}
	}
	if c.read != nil {
		k.checkRead(c)
	}
}

func (k *checker) checkRead(c call) {
	want, at := *c.read, c.revision
	want.count, want.sum = 0, 0
	if want.at != 0 {
		at = want.at
	}
	k.each(want.span, at, func(e entry) {
		want.count++
		if !want.countOnly && (want.limit == 0 || want.count <= want.limit) {
			want.sum = e.fold(want.sum)
		}
	})
	if want != *c.read {
		k.violated(correct, "%v should have read %+v", c, want)
	}
}

// checkOrigins requires a cause for every revision. A delete has no value to know it by, so each
// one in doubt may account for one revision.
func (k *checker) checkOrigins() {
	values, deletes := map[string]bool{}, map[int64]bool{}
	var inDoubt []call
	for _, c := range k.rec.calls {
		values[c.value] = true
		switch {
		case c.delete != nil && c.changed():
			deletes[c.revision] = true
		case c.delete != nil && (c.outcome == unknown || c.outcome == applied):
			inDoubt = append(inDoubt, c)
		}
	}
	// A narrow delete is matched first, which leaves the wide ones for revisions that need them.
	slices.SortStableFunc(inDoubt, func(a, b call) int { return len(a.delete.end) - len(b.delete.end) })
	for _, r := range k.log {
		first, last := r.events[0], r.events[len(r.events)-1]
		switch {
		case strings.HasPrefix(first.key, lockPrefix):
		case first.version > 0:
			if !values[first.value] {
				k.violated(once, "nobody wrote %+v", first)
			}
		case !deletes[r.number] && k.get(first.key, r.number-1).lease == 0:
			i := slices.IndexFunc(inDoubt, func(c call) bool {
				return c.delete.contains(first.key) && c.delete.contains(last.key) &&
					k.timeline.before(c.start) < r.number && k.count(*c.delete, r.number) == 0
			})
			if i < 0 {
				k.violated(once, "no call accounts for the delete of %+v", first)
				continue
			}
			inDoubt = slices.Delete(inDoubt, i, i+1)
		}
	}
}

// checkLease judges an expiry by bounds that the clients' own delays cannot tighten: the lease was
// gone when its end was first seen, and alive when any call began that did not see it.
func (k *checker) checkLease(l lease) {
	i, found := slices.BinarySearch(k.keys, l.key)
	if !found {
		return
	}
	end := k.versions[i][len(k.versions[i])-1]
	if end.version > 0 {
		k.violated(leaseEnds, "%+v never expired", l)
		return
	}
	gone := k.timeline.reached(end.modified)
	if l.missing != 0 {
		gone = min(gone, l.missing)
	}
	if gone < l.promised {
		k.violated(leaseLasts, "%+v was gone at %v", l, gone)
	}
	if gone <= l.abandoned {
		k.lostLeases++
	}
	if l.inDoubt {
		return
	}
	var alive time.Duration
	for i := range k.rec.calls {
		c := &k.rec.calls[i]
		if c.outcome == answered && !c.local && c.revision < end.modified {
			alive = max(alive, c.start)
		}
	}
	overrun := k.timeline.served(l.abandoned, alive) - l.ttl
	k.overrun = max(k.overrun, overrun)
	if overrun > expiryAllowance {
		k.violated(leaseEnds, "%+v outlasted its TTL by %v of service", l, overrun)
	}
}

func (k *checker) checkWatch(w watch) {
	if w.silent {
		k.violated(gapFree, "a watch of %v by %s ended without an error", w.span, w.way)
	}
	next := w.from
	for _, got := range w.batches {
		if got.revision > k.last() || got.events > 0 && got.revision < next {
			k.violated(gapFree, "a watch of %v by %s got %+v when %d was due", w.span, w.way, got, next)
			return
		}
		for ; next <= got.revision; next++ {
			want := k.batch(w.span, next, got.previous > 0)
			if got.previous != want.previous { // An event from before the compacted revision has no prev_kv.
				want.previous, want.previousSum = got.previous, got.previousSum
			}
			if next < got.revision && want.events > 0 || next == got.revision && got != want {
				k.violated(gapFree, "a watch of %v by %s got %+v in place of %+v", w.span, w.way, got, want)
				return
			}
		}
	}
}

func (m *model) batch(s span, revision int64, withPrevious bool) batch {
	b := batch{revision: revision}
	for _, e := range m.events(revision) {
		if !s.contains(e.key) {
			continue
		}
		b.events++
		b.sum = e.fold(b.sum)
		if withPrevious && e.version != 1 {
			b.previous++
			b.previousSum = m.get(e.key, revision-1).fold(b.previousSum)
		}
	}
	return b
}
