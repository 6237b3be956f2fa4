package mvcc

import (
	"cmp"
	"sort"
	"time"
)

const (
	// DefaultPeriod and DefaultBytes are what is kept when the operator says nothing.
	DefaultPeriod = 5 * time.Minute
	DefaultBytes  = 1 << 30

	// leastAge is for how long every revision is wanted. It lets a list ask for its second page, and the leader hear of that.
	leastAge = 5 * time.Second
	// ReaderTimeout is for how long a reader's revision is wanted after each sign of progress.
	ReaderTimeout = 30 * time.Second
	// longestOvertime is how far beyond the period readers can keep a revision.
	longestOvertime = 10 * time.Minute
	// compactorTimeout is for how long a client that has compacted is expected to do so again. It allows for a daily job.
	compactorTimeout = 25 * time.Hour

	// resolution is the fraction of the history, by time or by size, that may pass between two samples.
	resolution = 1024
)

// A Policy says which revisions are wanted. The zero value wants all.
// Whatever is wanted, the history never outgrows its limit in bytes.
type Policy struct {
	// Period is for how long a revision is wanted after it has ceased to be the newest.
	Period time.Duration
	// Revisions is how many are wanted, if there is no Period.
	Revisions int64
	// Lag makes Period and Revisions want what they wanted so long ago.
	Lag time.Duration
	// Bytes, unless zero, cuts the period short when the history is larger than both this and the live keys and values.
	Bytes int64
	// YieldsToClients wants all revisions for as long as some client compacts.
	YieldsToClients bool
}

// DefaultPolicy keeps a heavy writer's memory flat, and leaves the history of Kubernetes to Kubernetes.
func DefaultPolicy() Policy {
	return Policy{Period: DefaultPeriod, Bytes: DefaultBytes, YieldsToClients: true}
}

// A Moment describes the store at a tick.
type Moment struct {
	Clock     time.Duration // the logged one
	Revision  int64
	Compacted int64
	ByClient  bool  // a client's request set Compacted
	LiveBytes int64 // of the keys and values that exist
	PastBytes int64 // grows by the memory of whatever becomes history
	// LastCompaction is the Clock at a client's latest request to compact, or zero if the state does not say.
	LastCompaction time.Duration
}

// A Horizon is what one replica wants of the history.
type Horizon struct {
	Wanted int64 // the oldest revision that the policy wants, or zero for all
	Read   int64 // the oldest that this replica's readers are using, or zero for none
	Oldest int64 // the oldest that any reader may keep

	// Span is how far back the history is known to reach. Period is how far it should, or zero if the policy does not say.
	Span, Period time.Duration
}

// TrimTo returns the revision to which a leader may trim, or zero. Read is the oldest in use at any replica.
func (h Horizon) TrimTo(read int64) int64 {
	if read == 0 {
		return h.Wanted
	}
	return min(h.Wanted, max(read, h.Oldest))
}

// OlderRead returns the older of two values of Horizon.Read.
func OlderRead(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// A Retention works out a replica's Horizon. It trims nothing: the leader logs what its own says, and
// every replica obeys that.
//
// Invariants:
//   - Every field of the samples rises, or stays, from one to the next.
//   - What happened before the first sample counts as having happened at it. So a replica that has just
//     started, or copied its state, wants too much history, and never too little.
type Retention struct {
	policy  Policy
	samples []sample
	reads   []sample // the oldest revision that was read in each recent second
	horizon Horizon

	compactorUntil time.Duration
}

type sample struct {
	clock     time.Duration
	revision  int64
	pastBytes int64
}

// SetPolicy takes effect at the next tick.
func (r *Retention) SetPolicy(p Policy) { r.policy = p }

// Forget is for when the store's state is replaced. It keeps only the policy.
func (r *Retention) Forget() { *r = Retention{policy: r.policy} }

// Begin is Forget for a history that is known to start now, and so has no client that compacts.
func (r *Retention) Begin(m Moment) {
	r.Forget()
	r.addSample(m)
}

// Horizon is as of the last tick, but for later reads.
func (r *Retention) Horizon() Horizon { return r.horizon }

// NoteCompaction is for a client's request that has succeeded.
func (r *Retention) NoteCompaction(clock time.Duration) { r.compactorUntil = clock + compactorTimeout }

// NoteRead says that a reader has made progress at a revision.
func (r *Retention) NoteRead(clock time.Duration, revision int64) {
	r.horizon.Read = OlderRead(r.horizon.Read, revision)
	second := clock.Truncate(time.Second) + time.Second
	if n := len(r.reads); n > 0 && r.reads[n-1].clock == second {
		r.reads[n-1].revision = min(r.reads[n-1].revision, revision)
		return
	}
	r.reads = append(r.reads, sample{clock: second, revision: revision})
}

// Tick brings the horizon up to date.
func (r *Retention) Tick(m Moment) {
	switch {
	case m.LastCompaction > 0:
		r.NoteCompaction(m.LastCompaction)
	case len(r.samples) == 0 && m.ByClient:
		r.NoteCompaction(m.Clock)
	}
	r.addSample(m)
	for len(r.samples) > 1 && r.samples[0].revision < m.Compacted {
		r.samples = r.samples[1:]
	}
	for len(r.reads) > 0 && m.Clock > r.reads[0].clock+ReaderTimeout {
		r.reads = r.reads[1:]
	}
	r.horizon = Horizon{
		Wanted: r.wanted(m),
		Oldest: r.revisionAt(m.Clock - r.policy.Period - r.policy.Lag - longestOvertime),
		Span:   m.Clock - r.samples[0].clock,
	}
	if !m.ByClient {
		r.horizon.Period = r.policy.Period
	}
	for _, read := range r.reads {
		r.horizon.Read = OlderRead(r.horizon.Read, read.revision)
	}
}

// addSample spaces the samples in proportion to the history, so that there are a few thousand however long that is.
func (r *Retention) addSample(m Moment) {
	if n := len(r.samples); n > 0 {
		first, last := r.samples[0], r.samples[n-1]
		timePassed := m.Clock-last.clock > (m.Clock-first.clock)/resolution
		bytesPassed := m.PastBytes-last.pastBytes > (m.PastBytes-first.pastBytes)/resolution
		if due := timePassed || bytesPassed; !due || m.Revision == last.revision {
			return
		}
	}
	r.samples = append(r.samples, sample{clock: m.Clock, revision: m.Revision, pastBytes: m.PastBytes})
}

func (r *Retention) wanted(m Moment) (oldest int64) {
	p := r.policy
	newest := r.revisionAt(m.Clock - leastAge)
	switch {
	case p.YieldsToClients && m.Clock < r.compactorUntil:
		return 0
	case p.Period > 0:
		oldest = r.revisionAt(m.Clock - p.Period - p.Lag)
	case p.Revisions > 0:
		oldest = max(r.revisionAt(m.Clock-max(p.Lag, leastAge))-p.Revisions, 0)
	}
	if p.Bytes > 0 {
		most := max(p.Bytes, m.LiveBytes)
		oldest = max(oldest, r.revisionBefore(func(s sample) bool { return m.PastBytes-s.pastBytes < most }))
	}
	return min(oldest, newest)
}

// revisionAt returns a revision that the store had reached by a time, or zero.
func (r *Retention) revisionAt(clock time.Duration) int64 {
	return r.revisionBefore(func(s sample) bool { return s.clock > clock })
}

// revisionBefore returns that of the last sample which is not recent, or zero.
func (r *Retention) revisionBefore(recent func(sample) bool) int64 {
	i := sort.Search(len(r.samples), func(i int) bool { return recent(r.samples[i]) })
	if i == 0 {
		return 0
	}
	return r.samples[i-1].revision
}
