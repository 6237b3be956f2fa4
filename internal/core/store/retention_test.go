package store

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
)

// A retainer is a leader's store, and a follower's that has another policy.
type retainer struct {
	t                *testing.T
	leader, follower *Store
}

func newRetainer(t *testing.T, p mvcc.Policy) retainer {
	r := retainer{t, newStore(t), newStore(t)}
	r.leader.Retain(p)
	r.follower.Retain(mvcc.Policy{Revisions: 1})
	return r
}

func (r retainer) log(e *wire.Entry) {
	r.t.Helper()
	apply(r.leader, e)
	apply(r.follower, e)
	tidy(r.leader)
	if r.leader.Hash() != r.follower.Hash() {
		r.t.Fatal("the follower's policy has changed its state")
	}
}

// write overwrites one key once a second.
func (r retainer) write(d time.Duration, valueBytes int) {
	r.t.Helper()
	for range d / time.Second {
		r.log(entryOf(command(putOf(keyName(0), valueBytes))))
		for range 2 {
			horizon := r.leader.Horizon()
			r.log(&wire.Entry{Tick: &wire.Tick{FromMs: r.leader.Clock(), ElapsedMs: 500, TrimTo: horizon.TrimTo(horizon.Read)}})
		}
	}
}

// expect compares how many seconds of those writes can be read.
func (r retainer) expect(when string, want time.Duration) {
	r.t.Helper()
	s := r.leader
	held := time.Duration(s.Revision()-max(s.Compacted(), 1)) * time.Second
	slack := 4*time.Second + want/200
	if span := s.Horizon().Span; held < want || held > want+slack || (span-held).Abs() > slack {
		r.t.Fatalf("%s, the history has %v and reports %v, want %v", when, held, span, want)
	}
}

func TestHistoryLastsFiveMinutesUnlessAClientCompacts(t *testing.T) {
	r := newRetainer(t, mvcc.DefaultPolicy())
	r.write(10*time.Minute, 1)
	r.expect("by default", 5*time.Minute)

	r.log(entryOf(command(&pb.CompactionRequest{Revision: r.leader.Revision()})))
	r.write(20*time.Minute, 1)
	r.expect("after a compaction", 20*time.Minute)

	restarted := newStore(t)
	restarted.Retain(mvcc.DefaultPolicy())
	transfer(t, r.leader, restarted, nil, 1<<20)
	r.leader = restarted
	compacted := restarted.Compacted()
	r.write(20*time.Minute, 1)
	if restarted.Compacted() != compacted {
		t.Fatal("a restarted leader trimmed the history of a client that compacts")
	}
	r.write(25*time.Hour, 1)
	r.expect("a day after the last compaction", 5*time.Minute)
}

// B2453.
func TestARestartedReplicaKnowsWhenAClientLastCompacted(t *testing.T) {
	r := newRetainer(t, mvcc.DefaultPolicy())
	r.leader.riseTo(version.Fifth)
	r.follower.riseTo(version.Fifth)
	restart := func() {
		restarted := newStore(t)
		transfer(t, r.leader, restarted, nil, 1<<20)
		r.leader = restarted
		r.leader.Retain(mvcc.DefaultPolicy())
	}
	r.leader.jump, r.follower.jump = 1, 1
	r.log(&wire.Entry{ClockMicros: earliestClock + 1})
	r.write(10*time.Minute, 1)
	r.expect("after a jump", 5*time.Minute)

	trimmed := r.leader.Compacted()
	r.log(entryOf(command(&pb.CompactionRequest{Revision: trimmed - 1})))
	restart()
	if r.write(24*time.Hour, 1); r.leader.Compacted() != trimmed {
		t.Fatal("a restarted leader trimmed the history of a client that compacts")
	}
	restart()
	r.write(2*time.Hour, 1)
	r.expect("26 hours after the last compaction", 5*time.Minute)
}

func TestARestoreIsNoClientThatCompacts(t *testing.T) {
	r := newRetainer(t, mvcc.DefaultPolicy())
	r.leader.jump, r.follower.jump = 1, 1
	r.log(&wire.Entry{ClockMicros: earliestClock + 1})
	r.write(10*time.Minute, 1)
	r.expect("after a jump", 5*time.Minute)
}

func TestAHeavyWritersHistoryIsCutToAFixedSizeOrThatOfTheData(t *testing.T) {
	const writeBytes = 10_000
	valueBytes := writeBytes - 200
	r := newRetainer(t, mvcc.Policy{Period: time.Hour, Bytes: 50 * writeBytes})
	r.write(5*time.Minute, valueBytes)
	r.expect("with little data", 50*time.Second)

	r.log(entryOf(command(putOf(keyName(1), 100*writeBytes))))
	r.write(5*time.Minute, valueBytes)
	r.expect("with more data", 101*time.Second)

	r.write(20*time.Second, 100*writeBytes)
	r.expect("however large the writes", 5*time.Second)
}

func TestRetentionByRevisions(t *testing.T) {
	r := newRetainer(t, mvcc.Policy{Revisions: 100})
	r.write(5*time.Minute, 1)
	r.expect("with the last five seconds", 105*time.Second)
}

func TestAListKeepsItsRevisionOnlyForSoLong(t *testing.T) {
	r := newRetainer(t, mvcc.Policy{Period: time.Minute})
	r.write(2*time.Minute, 1)
	page := everything()
	page.Revision = r.leader.Revision()
	var lasted time.Duration
	for ; lasted < time.Hour; lasted += 25 * time.Second {
		if _, err := run(t, r.leader, page); err != nil {
			break
		}
		r.write(25*time.Second, 1)
	}
	if lasted < 11*time.Minute || lasted > 12*time.Minute {
		t.Errorf("the list lasted %v, want ten minutes beyond the period", lasted)
	}
	r.write(time.Minute, 1)
	r.expect("after the list", time.Minute)
}

func TestNoPolicyOrListOutgrowsTheLimitInBytes(t *testing.T) {
	r := newRetainer(t, mvcc.DefaultPolicy())
	r.log(&wire.Entry{Tick: &wire.Tick{HistoryBytes: 10_000}})
	r.leader.NoteReader(1)
	r.write(20*time.Second, 1000)
	if got := r.leader.HistoryBytes(); got > 10_000 {
		t.Errorf("the history has %d bytes", got)
	}
}
