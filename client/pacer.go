package client

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// A process is busy from when it uses busyShare of its processors until it uses less than calmShare.
	busyShare = 0.7
	calmShare = 0.5
	// A call takes about a third of maxTimeACall, and pacing saves a fifth of that. A process that uses more is busy with other work.
	maxTimeACall = 150 * time.Microsecond
	// That is checked after every sampleCalls calls, but at most once in minSampleTime. A client that needs over
	// maxSampleTime for so many has too few for them to share packets.
	sampleCalls   = 64
	minSampleTime = 100 * time.Millisecond
	maxSampleTime = sampleCalls * maxSpacing

	maxSpacing = 4 * time.Millisecond
	// Beyond maxPaced calls in a packet, there is little left to save.
	maxPaced = 16
)

// A pacer spaces out a client's packets while its process is short of processor time, so that each carries several calls.
// A packet costs both ends several times what a call does.
//
// Invariants:
//   - No call waits unless the process is busy, largely with calls, and this client has hundreds of calls a second.
//   - None waits for longer than maxSpacing, or than calls of its kind take at best.
//   - A call waits before it is routed, so the wait counts against no replica and causes no hedge.
type pacer struct {
	// cpuTime returns the processor time that the process has used, divided by the processors that it may use. It may be nil.
	cpuTime func() time.Duration
	// allCalls counts the calls of all the process's clients, as of their latest samples. It is nil if cpuTime is.
	allCalls *atomic.Int64

	busy      bool
	calls     int // since sampledAt
	sampledAt time.Time
	used      time.Duration // cpuTime then
	counted   int64         // allCalls then

	sentAt  time.Time
	waiting []uint64 // calls' IDs, oldest first; some may have ended
}

// processCalls is a pacer's allCalls.
var processCalls atomic.Int64

// add takes a new call, and returns until when it should wait, if at all. Best is about the least time that its kind takes.
func (p *pacer) add(id uint64, best time.Duration, now time.Time) time.Time {
	p.count(now)
	p.waiting = append(p.waiting, id)
	if !p.busy || len(p.waiting) >= maxPaced || now.Sub(p.sampledAt) > maxSampleTime {
		return now
	}
	return p.sentAt.Add(min(best, maxSpacing))
}

// count now and then decides whether the process is busy.
func (p *pacer) count(now time.Time) {
	p.calls++
	if p.calls < sampleCalls || p.cpuTime == nil {
		return
	}
	elapsed := now.Sub(p.sampledAt)
	if elapsed < minSampleTime {
		return
	}
	used, counted := p.cpuTime(), p.allCalls.Add(int64(p.calls))
	share := float64(used-p.used) / float64(elapsed)
	short := share >= busyShare || (p.busy && share >= calmShare)
	timeACall := (used - p.used) * time.Duration(runtime.GOMAXPROCS(0)) / time.Duration(counted-p.counted)
	p.busy = short && elapsed <= maxSampleTime && timeACall <= maxTimeACall
	p.calls, p.sampledAt = 0, now
	p.used, p.counted = used, counted
}

// release records that a packet is to be sent, and returns the calls that waited for it. They are valid until the next add.
func (p *pacer) release(now time.Time) []uint64 {
	released := p.waiting
	p.waiting = p.waiting[:0]
	p.sentAt = now
	return released
}
