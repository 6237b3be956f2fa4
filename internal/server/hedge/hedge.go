// Package hedge decides whether a replica runs a hedge or declines it.
//
// A client cannot tell a slow replica from a stall of the whole cluster, so in a stall every client
// hedges at once. Running all those copies would double the load just when there is a backlog to clear,
// which makes further calls late, and they are hedged in turn. The replica that receives a hedge can
// tell: if its own calls are about as late, and the client's first replica is running, it would do
// no better. Declining costs it one small answer, and never reaches its loop.
//
// The package reads no clock. Times are positive offsets on any monotonic clock.
package hedge

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/quarrystone/steadyhand/api"
)

// A Class is a set of calls that stall together. Writes can wait for disks while reads go on.
type Class uint8

// The classes.
const (
	Read Class = iota
	Write
	classes
)

// ClassOf returns the class of a command. A transaction counts as a write, even if it only reads.
func ClassOf(op api.Op) Class {
	if op == api.Op_OP_RANGE {
		return Read
	}
	return Write
}

// A Gate holds one replica's evidence. The zero value is ready, and it is safe for concurrent use.
type Gate struct {
	mu      sync.Mutex
	samples [classes]sample
	heardAt map[uint64]time.Duration // by member
}

// A sample times one call after another. It ends when that call or any later one is answered, so it
// follows the quickest calls, and one that is slow by nature does not pass for a stall.
//
// Nearly all calls neither begin nor end a sample. They learn that without the gate's mutex.
type sample struct {
	began         atomic.Int64  // zero between samples; it changes only under the mutex
	took, endedAt time.Duration // of the call that ended the last one

	_           cpu.CacheLinePad
	newestBegan atomic.Int64 // of any call, so every call writes it
	_           cpu.CacheLinePad
}

// delay is the least that a call now has to wait.
func (s *sample) delay(now time.Duration) time.Duration {
	var delay time.Duration
	if began := time.Duration(s.began.Load()); began != 0 {
		delay = now - began
	}
	if now-s.endedAt < s.took {
		delay = max(delay, s.took)
	}
	return delay
}

// Began records that a call has arrived. It must be followed by Ended, however the call ends.
func (g *Gate) Began(class Class, now time.Duration) {
	s := &g.samples[class]
	s.newestBegan.Store(int64(now))
	if s.began.Load() == 0 {
		g.mu.Lock()
		defer g.mu.Unlock()
		s.began.CompareAndSwap(0, int64(now))
	}
}

// Awaits reports whether the end of a call that arrived at the given time would end a sample. If not, Ended may be left out.
func (g *Gate) Awaits(class Class, began time.Duration) bool {
	sampled := time.Duration(g.samples[class].began.Load())
	return sampled != 0 && began >= sampled
}

// Ended records the end of a call that arrived at the given time.
func (g *Gate) Ended(class Class, began, now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if s := &g.samples[class]; g.Awaits(class, began) {
		s.began.Store(0)
		s.took, s.endedAt = now-began, now
	}
}

// Heard records that a message has come from another member.
func (g *Gate) Heard(member uint64, now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.heardAt == nil {
		g.heardAt = map[uint64]time.Duration{}
	}
	g.heardAt[member] = now
}

// Admits reports whether to run a hedge for a call that has waited so long for the given member. It
// is worth running if this replica would answer in under half that time, or if that member has been silent
// for as long. In the second case the copy is needed, and had better be in place when the stall ends.
// A request that has not waited is no hedge, and is always admitted.
func (g *Gate) Admits(class Class, member uint64, waited, now time.Duration) bool {
	if waited == 0 {
		return true
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	heardAt, known := g.heardAt[member]
	if !known || now-heardAt >= waited/2 {
		return true
	}
	// A replica that has taken no call for a while knows too little. This hedge will show how quickly it answers.
	s := &g.samples[class]
	return s.delay(now) < waited/2 || now-time.Duration(s.newestBegan.Load()) >= 2*waited
}
