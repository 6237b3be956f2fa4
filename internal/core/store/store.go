// Package store is the replicated state machine: etcd's keys, revisions and leases, and the
// client sessions that make a retried command run once.
//
// A Store belongs to one goroutine. It does no I/O and reads no clock, and the same log
// entries always give the same results and the same Hash. Keys and values live outside the
// Go heap. Work that can be long is done in slices: see Reading, Tidy and Export.
package store

import (
	"math"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/lease"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/store/arena"
	"github.com/quarrystone/steadyhand/internal/core/store/lessor"
	"github.com/quarrystone/steadyhand/internal/core/store/lockqueue"
	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
	"github.com/quarrystone/steadyhand/internal/core/store/quota"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
	"github.com/quarrystone/steadyhand/internal/core/store/session"
)

const (
	// DefaultHistoryBytes and DefaultQuotaBytes hold until a tick carries other limits.
	DefaultHistoryBytes = 256 << 20
	DefaultQuotaBytes   = 8 << 30
	// MaxSessionBytes is about the most that sessions and kept results add to an export.
	MaxSessionBytes = 2 * session.MaxKeptBytes
)

// A Result is the outcome of a command.
type Result struct {
	// Body is the encoded etcd response, with only the revision in its header. It is on the
	// Go heap, may be shared, and is never modified.
	Body []byte
	// Err is a gRPC status error.
	Err error
	// Excess is what this copy of the command cost beyond what is in proportion to its size.
	Excess int64
	// Needed, with ErrDeferred, is the least that the command costs. It was counted only until that proved too much.
	Needed int
	// Kept says that the command did not run now, and that this is what its session has for its identity.
	Kept bool

	unbuilt bool // the response would have been too large to keep
	keptSum uint32
}

// CheckedBody returns Body, for a caller that is about to send it. It panics if that was damaged while it was kept: see package intact.
func (r Result) CheckedBody() []byte {
	session.CheckBody(r.Body, r.keptSum)
	return r.Body
}

// A Store is one replica's copy of the state. It runs the log's commands, and leaves each part of the state to its owner:
// the keys to a table, the leases to a lessor, the locks' lines to lockqueue, and the freeing of old records to a collector.
type Store struct {
	table table
	counters
	leases           lessor.Lessor
	sessions         session.Cache
	roster           *wire.Roster
	restoredSettings *api.SwapSettings // they count until a roster is logged
	auth             *auth.State
	tokenSecret      auth.Secret // which auth has too, unless it is nil
	alarms           alarms
	lineage          lineage.Lineage
	jump             jump
	skipped          skips

	locks          lockqueue.Queues
	quotas         quota.Table
	reserve        quota.Reserve
	clusterVersion uint32

	// The rest is local: it may differ between replicas, and changes no command's result.
	index, term  uint64
	written      int64      // about the size of an export of every record that this store has made
	added        int64      // about the memory that commands have taken for records, ever
	readings     []*Reading // those under way, which hold Tidy back
	spareReading *Reading   // zeroed, or nil
	epoch        uint64     // changes when readings lose their ground

	gc       collector
	exporter exporter
	importer Importer
	shedder  Shedder

	newestVersion uint32

	retention mvcc.Retention
	responses responses
	limits    MemoryLimits
	awaited   func(*api.Command) bool
	renewed   func(*wire.Batch, []Renewed)

	longestKeys longestKeys

	trial             quota.Trial
	quotaFigures      service.QuotaFigures
	quotaFiguresFresh bool

	rules   uint32 // of the entry being applied; see version.Rules
	ration  ration
	running *api.Command
	lent    bool  // its identity is from a frontend
	meter   meter // of the running command
	nested  []nestedField

	hollowUntil int64 // the last revision that replaced a hollow record; see leanexport.go
	pastReads   uint64

	callers   callers
	omissions []Omission
	observer  func(Place, *api.Command)
	position  uint64 // of the latest command, in its entry
	skipping  bool   // that command is not to be run

	noSpace   bool  // as the latest entry says
	noPuts    bool  // likewise
	maxKeys   int64 // likewise
	sliceKeys int64 // likewise
	writeRev  int64 // the revision that the running command writes at
	request   request.Request
	decided   *wire.Change // of the entry being applied
	response  []byte
	bodies    bodySlab
	batch     []ref
}

// counters is the replicated state that is neither key, lease nor session.
type counters struct {
	rev     int64
	nextSeq uint64
	spent   int64 // history cost of all records ever written

	compacted      int64  // the oldest readable revision; -1 at first, as in etcd
	explicit       int64  // the same, counting only clients' Compact requests
	explicitAt     int64  // from version.Fifth: the clock, plus one, at the last such request. Otherwise 0.
	historySeq     uint64 // the first record after the compacted revision
	compactedSpent int64  // history cost of the records before it

	clock                    int64
	historyLimit, quotaLimit int64
	grants                   uint64 // lease IDs drawn
}

type position struct {
	rev int64
	seq uint64
}

// New returns an empty store, at revision 1. It maps no memory until the first write.
func New() *Store {
	s := &Store{responses: responses{limitBytes: math.MaxInt32}, newestVersion: version.Newest}
	s.Reset()
	return s
}

// MapAhead makes the store map its memory one region before it needs it, and report each such
// region, so that another goroutine can Populate it. Report must not block. Values over
// 16 KiB live in other regions, which are not reported.
func (s *Store) MapAhead(report func(region []byte)) { s.table.arena.MapAhead(report) }

// Populate takes the page faults of a region from MapAhead. Any goroutine may call it, until Close.
func Populate(region []byte) { arena.Populate(region) }

// AnswerOnly tells the store which commands a client is waiting for at this replica. The others get
// api.ErrResultDropped in place of a response that is too large to keep, as a later retry would.
func (s *Store) AnswerOnly(awaited func(*api.Command) bool) { s.awaited = awaited }

// Reset empties the store, keeping its memory for reuse.
func (s *Store) Reset() {
	*s = Store{
		table: table{arena: s.table.arena},
		counters: counters{
			rev: 1, nextSeq: 1, historySeq: 1, compacted: -1, explicit: -1,
			historyLimit: DefaultHistoryBytes, quotaLimit: DefaultQuotaBytes,
		},
		responses: s.responses, limits: s.limits, awaited: s.awaited, renewed: s.renewed,
		epoch: s.epoch + 1, observer: s.observer, omissions: s.omissions, retention: s.retention,
		clusterVersion: version.First, newestVersion: s.newestVersion,
	}
	s.retention.Forget()
	s.gc = newCollector(s)
	s.exporter = exporter{from: s}
	s.importer = Importer{into: s}
	s.shedder = Shedder{from: s}
	s.table.reset(&s.leases)
	s.leases.Clear(0)
	s.sessions.Reset()
	s.locks = lockqueue.New(lockKeys{&s.table})
	s.quotas = quota.NewTable(s.table.eachSize)
}

// Close empties the store and returns its memory to the system.
func (s *Store) Close() {
	s.table.arena.Close()
	s.Reset()
}

// Apply runs a log entry, which may be nil, and reports each command's result to done, which
// may be nil too. It keeps none of the entry's bytes. The store must be Whole, or Outdated.
func (s *Store) Apply(index, term uint64, e *wire.Entry, done func(b *wire.Batch, i int, r Result)) {
	if s.Outdated() != nil {
		return
	}
	if !s.Whole() {
		panic("store: Apply during an import")
	}
	mark, e := splitMark(e)
	s.jumpIfDue(term, e)
	if invariant.Enabled && s.omissions == nil { // Their revisions have no records.
		defer s.assertApplied(s.counters)
	}
	s.extendLineage(index, term, mark, e.GetTick())
	s.index, s.term, s.position = index, term, 0
	s.rules = e.GetRules()
	s.callers.beginEntry()
	s.sessions.BeginEntry(e, s.runs(version.Third))
	s.observe(0, nil)
	s.auth = s.sealing().begin(s.auth, e)
	s.noSpace, s.maxKeys = e.GetNoSpace(), e.GetMaxWriteKeys()
	s.noPuts = e.GetNoPuts()
	s.ration.beginEntry(e)
	s.sliceKeys = e.GetDeleteSliceKeys()
	firstSeq, addedBefore := s.nextSeq, s.added
	prefetched := 0
	for j, b := range e.GetBatches() {
		s.renewSets(b)
		s.ration.batch = b.GetCostAllowance()
		for i, c := range b.GetCommands() {
			if prefetched == 0 {
				prefetched = s.prefetchCommands(e.Batches[j:], i)
			}
			prefetched--
			prefetch.Bodies(b.Commands, i, func(c **api.Command) []byte { return (*c).GetBody() })
			result := s.command(c, c.GetSession() == b.Incarnation)
			if done != nil {
				done(b, i, result)
			}
		}
	}
	if change := e.GetChange(); change != nil {
		s.applyChange(change, done)
	}
	s.keepElection(mark != 0 && e == nil)
	s.takeTokenSecret(e)
	s.request.Clear()
	s.running = nil
	if tick := e.GetTick(); tick != nil && tick.FromMs == s.clock {
		s.tick(tick)
	}
	s.trim(int(s.writtenSince(firstSeq)))
	if s.rules >= 1 && s.trimBytes(2*(s.added-addedBefore)) {
		s.trim(0) // A deletion may have been in its way.
	}
	s.observeRest()
}

// runCommand runs one command within what its batch and its entry have left.
func (s *Store) runCommand(c *api.Command, lent bool) Result {
	s.running = c
	s.lent = lent
	s.meter = newMeter(len(c.GetBody()), s.ration.allowance(), s.ration.maxCost)
	firstSeq := s.nextSeq
	result := s.run(c, lent)
	// Deleted keys are not in the estimate, but those that come after pay for them.
	result.Excess = max(s.meter.excess(), s.writtenSince(firstSeq)*writeCost-s.meter.free)
	s.ration.spend(result.Excess)
	if result.Err == ErrDeferred {
		result.Needed = int(min(s.meter.spent, s.ration.maxCost))
	}
	return result
}

func (s *Store) run(c *api.Command, lent bool) Result {
	user, refusal := s.callers.identify(s.auth, c.GetCredential())
	if refusal != nil && s.showsTicket(c) {
		return s.runAs(nil, c) // It cannot run twice, so it needs no session.
	}
	if refusal != nil && c.GetOp() != api.Op_OP_AUTH_STATUS {
		return s.writeOnce(c, lent, user, refusal) // whatever its body
	}
	if quota.IsCommand(c.GetOp()) && !s.runs(version.Fourth) {
		return Result{Err: quota.ErrNeedsUpgrade} // An older program refuses it here too, before it has a session.
	}
	kind, err := s.request.Parse(c.GetOp(), c.GetBody(), request.Limits(HighestRequestLimits))
	if err != nil {
		return Result{Err: err}
	}
	if kind != Write { // No frontend logs a read, so these need no limit on their ranges.
		result, _ := s.Read(c.Op, c.Body).As(c.Credential).Step(unlimited)
		return Result{Body: result.Body, Err: result.Err}
	}
	if maxCost := s.ration.maxCostOf(len(c.Body), s.request.Parts); maxCost != s.ration.maxCost {
		s.meter = newMeter(len(c.Body), s.ration.allowance(), maxCost)
	}
	s.meter.charge(int64(s.request.Parts) * parseCost)
	return s.writeOnce(c, lent, user, refusal)
}

// ExpiryLag is for how many milliseconds a tick spares the leases that have run out.
func ExpiryLag(t *wire.Tick) int64 {
	return max(min(t.RenewalWaitMs, lease.LongestLagMillis), min(t.UnreadMs, lease.LongestUnreadMillis), 0)
}

func (s *Store) tick(t *wire.Tick) {
	millis := min(max(t.ElapsedMs, 0), longestTick(s.rules))
	s.clock += millis
	s.leases.Tick(millis, s.runs(version.Third))
	if t.HistoryBytes > 0 {
		s.historyLimit = t.HistoryBytes
	}
	if t.QuotaBytes > 0 {
		s.quotaLimit = t.QuotaBytes
	}
	s.advanceDeletions()
	s.expireLeases(t)
	s.tickLocks(t)
	s.noteRoom()
	tenants{s}.tick()
	s.sessions.Expire(s.clock)
	s.exporter.expire(s.clock)
	s.trimTo(t.TrimTo)
	s.retention.Tick(s.moment())
}

// Applied identifies the last entry applied.
func (s *Store) Applied() (index, term uint64) { return s.index, s.term }

// Revision is the revision of the newest change.
func (s *Store) Revision() int64 { return s.rev }

// Clock is the logged time, in milliseconds.
func (s *Store) Clock() int64 { return s.clock }

// Bytes is the size of the keys that exist and their present values. It falls only some ticks
// after the deletion of a large range.
func (s *Store) Bytes() int64 { return s.table.liveBytes }

// Hash summarises the replicated state in constant time. Replicas that have applied the
// same entries have the same hash.
func (s *Store) Hash() uint64 {
	sessions := s.sessions.Digest()
	parts := s.auth.Hash() + s.alarms.hash() + sessions.Floors + s.skipped.hash() + s.table.deletionsHash()
	parts += uint64(s.jump) + s.locks.Hash() + s.quotas.Hash() + s.reserve.Hash() + uint64(s.explicitAt)
	return parts + mix(s.table.liveHash, s.leases.Hash(), sessions.Sessions, sessions.MinBorn, sessions.Uses,
		uint64(s.rev), s.nextSeq, uint64(s.spent),
		uint64(s.compacted), uint64(s.explicit), s.historySeq, uint64(s.compactedSpent),
		uint64(s.clock), uint64(s.historyLimit), uint64(s.quotaLimit), s.grants)
}
