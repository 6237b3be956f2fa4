package audit

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"
)

// firstRevision is that of a new cluster's first write.
const firstRevision = 2

// A model answers questions about any revision, from the log alone.
type model struct {
	log      []revision
	keys     []string  // sorted
	versions [][]entry // of each of the keys, oldest first
}

func newModel(log []revision) *model {
	byKey := map[string][]entry{}
	for _, r := range log {
		for _, e := range r.events {
			byKey[e.key] = append(byKey[e.key], e)
		}
	}
	m := &model{log: log, keys: slices.Sorted(maps.Keys(byKey))}
	for _, key := range m.keys {
		m.versions = append(m.versions, byKey[key])
	}
	return m
}

func (m *model) last() int64 { return int64(len(m.log)) + firstRevision - 1 }

func (m *model) events(revision int64) []entry {
	if revision < firstRevision || revision > m.last() {
		return nil
	}
	return m.log[revision-firstRevision].events
}

// each visits the keys of a span that exist at a revision, in order.
func (m *model) each(s span, revision int64, visit func(entry)) {
	first, _ := slices.BinarySearch(m.keys, s.key)
	for i := first; i < len(m.keys) && s.contains(m.keys[i]); i++ {
		versions := m.versions[i]
		n := sort.Search(len(versions), func(j int) bool { return versions[j].modified > revision })
		if n > 0 && versions[n-1].version > 0 {
			visit(versions[n-1])
		}
	}
}

// get returns the zero entry for a key that does not exist.
func (m *model) get(key string, revision int64) (found entry) {
	m.each(span{key: key}, revision, func(e entry) { found = e })
	return found
}

func (m *model) count(s span, revision int64) (n int64) {
	m.each(s, revision, func(entry) { n++ })
	return n
}

// holds evaluates a guard. As in etcd, an empty span is compared as one key of zeros.
func (m *model) holds(g *guard, revision int64) bool {
	if g == nil {
		return true
	}
	meets := func(e entry) bool {
		switch g.comparison {
		case modifiedAt:
			return e.modified == g.revision
		case createdAt:
			return e.created == g.revision
		default:
			return e.modified < g.revision
		}
	}
	all, empty := true, true
	m.each(g.span, revision, func(e entry) {
		all = all && meets(e)
		empty = false
	})
	if empty {
		return meets(entry{})
	}
	return all
}

// A sighting is proof that a revision existed at some time.
type sighting struct {
	at       time.Duration
	revision int64
}

// A timeline is sightings in which both the time and the revision rise.
type timeline []sighting

func newTimeline(rec *record) (line timeline) {
	var all []sighting
	for _, c := range rec.calls {
		if c.outcome == answered {
			all = append(all, sighting{c.end, c.revision})
		}
	}
	for _, r := range rec.log {
		all = append(all, sighting{r.seen, r.number})
	}
	slices.SortFunc(all, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	line = timeline{{}}
	for _, s := range all {
		if s.revision > line[len(line)-1].revision {
			line = append(line, s)
		}
	}
	return line
}

// before returns the highest revision that anyone had seen before a time.
func (l timeline) before(at time.Duration) int64 {
	n := sort.Search(len(l), func(i int) bool { return l[i].at >= at })
	return l[max(n, 1)-1].revision
}

// reached returns when a revision of the log, or a later one, was first seen.
func (l timeline) reached(revision int64) time.Duration {
	return l[sort.Search(len(l), func(i int) bool { return l[i].revision >= revision })].at
}

// served returns how much of an interval the cluster spent making revisions. An outage counts only
// for a moment, as it does for leases.
func (l timeline) served(from, to time.Duration) (total time.Duration) {
	const moment = 50 * time.Millisecond
	for i := sort.Search(len(l), func(i int) bool { return l[i].at >= from }) + 1; i < len(l) && l[i].at <= to; i++ {
		total += min(l[i].at-l[i-1].at, moment)
	}
	return total
}
