package audit

import (
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A record is everything that the clients sent and got. Its times are since the start of the run.
type record struct {
	calls    []call
	leases   []lease
	watches  []watch
	restarts []restart
	// log is what one watch of every key delivered. It is not trusted: every answer, every other
	// watch and each replica's final copy must agree with it.
	log []revision
}

// A span is the keys from key up to but excluding end, or the one key if end is empty.
type span struct{ key, end string }

func prefix(p string) span { return span{p, clientv3.GetPrefixRangeEnd(p)} }

func (s span) contains(key string) bool {
	return key == s.key || key > s.key && key < s.end
}

type outcome int

const (
	answered outcome = iota
	refused          // The error promises that the call had no effect, and never will.
	unknown          // The call may take effect, once.
	applied          // The call took effect, but its result was lost.
)

func (o outcome) String() string { return [...]string{"answered", "refused", "unknown", "applied"}[o] }

type comparison int

const (
	modifiedAt comparison = iota
	createdAt
	modifiedBefore
)

// A guard is a transaction's condition, which every key of the span must meet.
type guard struct {
	span
	comparison comparison
	revision   int64
}

// A read is a range request with its answer.
type read struct {
	span
	at, limit int64
	countOnly bool

	count int64
	sum   uint64
}

// A call is one request with its answer. If the guard holds it puts, deletes and reads, in that order.
type call struct {
	way        string
	start, end time.Duration

	guard  *guard
	puts   []string
	value  string // unique to the call, and shortened once it is recorded
	lease  clientv3.LeaseID
	delete *span
	read   *read
	// ballast is bytes in a branch that never runs. They fill queues and the log, but not the history.
	ballast int

	local     bool // It may be stale: a serializable read, or Status.
	replica   int  // the only replica that a local call can reach
	fenced    bool // Its sender believes that it holds the lock, and the guard names its key.
	forbidden bool // Its user has no right to make it.

	outcome   outcome
	err       string
	revision  int64
	succeeded bool
	deleted   int64
}

func (c call) String() string {
	return fmt.Sprintf("{%s %v..%v guard=%+v puts=%q value=%q delete=%v read=%+v local=%t replica=%d: "+
		"%v %q revision=%d succeeded=%t deleted=%d}",
		c.way, c.start, c.end, c.guard, c.puts[:min(2, len(c.puts))], c.value, c.delete, c.read, c.local, c.replica,
		c.outcome, c.err, c.revision, c.succeeded, c.deleted)
}

// changed reports whether the answer says that the call made a revision.
func (c call) changed() bool {
	return c.outcome == answered && c.succeeded && (len(c.puts) > 0 || c.deleted > 0)
}

// A lease is seen through the one key that is attached to it.
type lease struct {
	key string
	ttl time.Duration
	// promised is the latest time until which a grant, renewal or TimeToLive said that it would last.
	promised time.Duration
	// abandoned is when its holder's last call returned.
	abandoned time.Duration
	// missing is when a renewal or TimeToLive first said that it was gone, or zero.
	missing time.Duration
	// inDoubt is set if some renewal had no answer, and so might have been applied later.
	inDoubt bool
}

// A watch is one stream, from its creation to its end.
type watch struct {
	span
	way     string
	from    int64
	batches []batch
	silent  bool // It ended by itself, and without an error.
}

// A batch is the events of one revision in one response, or a progress notice if there are none.
type batch struct {
	revision         int64
	events, previous int
	sum, previousSum uint64
}

// A restart is when a replica's process had ended, and the next was about to start.
type restart struct {
	replica int
	at      time.Duration
}

type revision struct {
	number int64
	seen   time.Duration
	events []entry
}

// An entry is a key as one revision left it. A deleted key has version 0.
type entry struct {
	key, value                        string
	created, modified, version, lease int64
}

func entryOf(kv *mvccpb.KeyValue) entry {
	return entry{
		string(kv.Key), shorten(string(kv.Value)), kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease,
	}
}

// fold adds the entry to a checksum that depends on the order.
func (e entry) fold(sum uint64) uint64 {
	for _, part := range [...]uint64{
		xxhash.Sum64String(e.key), xxhash.Sum64String(e.value),
		uint64(e.created), uint64(e.modified), uint64(e.version), uint64(e.lease),
	} {
		sum = (sum ^ part) * 0x9e3779b97f4a7c15
		sum ^= sum >> 29
	}
	return sum
}

// shorten replaces a value's padding with a checksum.
func shorten(value string) string {
	name, padding, padded := strings.Cut(value, " ")
	if !padded {
		return value
	}
	return fmt.Sprintf("%s+%x", name, crc32.ChecksumIEEE([]byte(padding)))
}
