package client

import "time"

const (
	// A process is busy from when it uses busyShare of its processors until it uses less than calmShare.
	busyShare = 0.7
	calmShare = 0.5
	// That is looked at after every sampleCalls calls, but at most once in minSampleTime. A client that needs over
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
//   - No call waits unless the process is busy, and this client has hundreds of calls a second.
//   - None waits for longer than maxSpacing, or than calls of its kind take at best.
//   - A call waits before it is routed, so the wait counts against no replica and causes no hedge.
type pacer struct {
	// cpuTime returns the processor time that the process has used, divided by the processors that it may use. It may be nil.
	cpuTime func() time.Duration

	busy      bool
	calls     int // since sampledAt
	sampledAt time.Time
	used      time.Duration // cpuTime then, or zero if it was not read

	sentAt  time.Time
	waiting []uint64 // calls' IDs, oldest first; some may have ended
}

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
	if p.calls < sampleCalls {
		return
	}
	elapsed := now.Sub(p.sampledAt)
	if elapsed < minSampleTime {
		return
	}
	before := p.used
	p.calls, p.sampledAt, p.used = 0, now, 0
	if p.cpuTime != nil {
		p.used = p.cpuTime()
	}
	share := float64(p.used-before) / float64(elapsed)
	short := share >= busyShare || (p.busy && share >= calmShare)
	p.busy = short && elapsed <= maxSampleTime
}

// release records that a packet is to be sent, and returns the calls that waited for it. They are valid until the next add.
func (p *pacer) release(now time.Time) []uint64 {
	released := p.waiting
	p.waiting = p.waiting[:0]
	p.sentAt = now
	return released
}
