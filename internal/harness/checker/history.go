// Package checker describes what clients sent and got back, and checks that record against
// the promises: linearizability, no lost write, exactly once, watches, leases, fencing tokens
// and convergence. It does no I/O and knows nothing of the server, so the same checks judge a
// real cluster, a simulated one, or etcd.
//
// A history must hold every write to its keys, and the keys must be absent when it begins.
// Every write stores a value with an ID of its own, so a value that is read names its writer.
package checker

import (
	"fmt"
	"iter"
	"time"
)

// A Key numbers one key. Watches cover ranges of numbers.
type Key uint32

// Kind says what an Op asked for, and so which of its fields count.
type Kind uint8

// The kinds of Op. "Seen" means Value and Modified, the key's mod revision (0: absent).
const (
	Get       Kind = iota + 1 // a linearizable read, or one key of a range, as seen at Revision
	Guard                     // a transaction at Revision found that Key was last written at Modified
	Put                       // writes Value, attached to Lease if that is not 0
	Fill                      // a Put that shares its revision with other Fills
	Swap                      // a Put that required the key to be last written at Modified
	Increment                 // a Put to a key that only Increments write; the key's version became Version
	Fenced                    // a Put by the holder of the lock whose token is Modified
	Delete                    // removes a key that exists; if Modified is not 0, it required that revision

	Renew // grants or renews Lease for TTL

	WatchStart // Watch asks for the changes to [Key, KeyEnd) from Revision on
	WatchEvent // Watch was told that Value was put in Key at Revision
	WatchEnd   // if OK, Watch was owed everything up to Revision; if Refused, it was told why it ended

	Digest  // one replica's keys from Key on hashed to Value at Revision; Note names the replica
	Garbled // an answer that made no sense by itself, described in Note
)

var kindNames = [...]string{"?", "get", "guard", "put", "fill", "swap", "increment", "fenced put", "delete",
	"renew", "watch start", "watch event", "watch end", "digest", "garbled answer"}

func (k Kind) String() string {
	if int(k) >= len(kindNames) {
		return kindNames[0]
	}
	return kindNames[k]
}

// Outcome says how an Op ended. A conditional write whose condition failed, and a delete that
// found nothing, are recorded as the Get that they amount to.
type Outcome uint8

// The outcomes.
const (
	OK      Outcome = iota
	Unknown         // no answer: it may take effect once, at any time after Sent
	Refused         // it certainly had no effect; for Renew, the lease was gone
)

// An Op is one request and its answer. Retries under one identity are one Op.
// The Ops of one watch must appear in the order in which they happened; others in any order.
type Op struct {
	Kind       Kind
	Outcome    Outcome
	Key        Key
	KeyEnd     Key
	Sent, Done time.Duration // since any origin that the whole history shares
	Revision   int64         // from the answer's header
	Modified   int64
	Value      uint64 // never 0 for a real value
	Version    int64
	Lease      int64
	TTL        time.Duration
	Watch      uint64
	Note       string
}

func (o *Op) puts() bool   { return o.Kind >= Put && o.Kind <= Fenced }
func (o *Op) writes() bool { return o.Kind >= Put && o.Kind <= Delete }

// ordered reports whether the op has a known place in the order of revisions.
func (o *Op) ordered() bool { return o.Outcome == OK && o.Kind >= Get && o.Kind <= Delete }

func (o *Op) String() string {
	return fmt.Sprintf("%v of key %#x (value %#x, modified %d, revision %d, sent %.6f s, done %.6f s)",
		o.Kind, uint32(o.Key), o.Value, o.Modified, o.Revision, o.Sent.Seconds(), o.Done.Seconds())
}

// A History is everything that clients sent and got back.
type History struct {
	// Ops is read three times and never held, so it may be far larger than memory.
	Ops iter.Seq[Op]
	// ClockError is the most by which the clocks of two recorders may differ.
	ClockError time.Duration
	// Exclusive says that nobody else wrote to the store, so each revision can be accounted for.
	Exclusive bool
	// Jumps is how many times the revision may have jumped, as it does at an accepted risk. No acknowledged write may be lost by that.
	Jumps int
	// Outages are the times, if known, when a majority was not running. They must not overlap.
	// Without them, one that is over within a slot of 100 ms counts against abandoned leases.
	Outages []Outage
	// ExpiryLag has, for some leases, how far beyond ExpiryGrace the promise lets their expiry lag in this history.
	ExpiryLag map[int64]time.Duration
}

// An Outage is a stretch of time without a quorum.
type Outage struct{ From, To time.Duration }

// A Promise names what a Violation breaks.
type Promise string

// The promises that Check holds a history to.
const (
	Linearizable Promise = "linearizable"
	Durable      Promise = "durable" // a read missed an acknowledged write
	ExactlyOnce  Promise = "exactly-once"
	Watches      Promise = "watch"
	Leases       Promise = "lease"
	Fencing      Promise = "fencing"
	Convergence  Promise = "convergence"
	WellFormed   Promise = "well-formed"
)

// A Violation is one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Detail  string  `json:"detail"`
}

// A Verdict is what Check found, and how much it looked at: a clean verdict on an empty
// history means little.
type Verdict struct {
	Violations int             `json:"violations"`
	ByPromise  map[Promise]int `json:"by_promise,omitempty"`
	Examples   []Violation     `json:"examples,omitempty"` // the first few of each promise

	Ops           int `json:"ops"`
	Writes        int `json:"acknowledged_writes"`
	UnknownWrites int `json:"unknown_writes"`
	WatchEvents   int `json:"watch_events"`
	WatchesEnded  int `json:"watches_ended_with_reason"`
	Expiries      int `json:"expiries_seen"`
	FencedWrites  int `json:"fenced_writes"`
	Digests       int `json:"digests"`
	SearchedKeys  int `json:"porcupine_keys"`
	UndecidedKeys int `json:"porcupine_undecided"` // the search ran out of time
}

const examplesPerPromise = 5

func (v *Verdict) fail(p Promise, format string, args ...any) {
	if v.ByPromise == nil {
		v.ByPromise = map[Promise]int{}
	}
	v.Violations++
	if v.ByPromise[p]++; v.ByPromise[p] <= examplesPerPromise {
		v.Examples = append(v.Examples, Violation{p, fmt.Sprintf(format, args...)})
	}
}
