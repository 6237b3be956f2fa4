package sim

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

const (
	// What a turn of the loop costs on a healthy processor.
	turnCost  = 10 * time.Microsecond
	inputCost = 3 * time.Microsecond
	byteCost  = 2 * time.Nanosecond

	// maxIdleTurns in a row, each asking at once for the next, is a loop that spins.
	maxIdleTurns = 5000

	statusEvery   = 10 * time.Millisecond
	handOverTime  = time.Second
	fullDiskRetry = 250 * time.Millisecond
	prepareEvery  = 100 * time.Millisecond
	sweepEvery    = 20 * time.Millisecond
)

// A process is one run of a replica. It does what package node does with goroutines: a loop,
// a writer of the log and a writer of checkpoints.
type process struct {
	*Machine
	replica *replica.Replica
	files   *datadir.Storage
	status  *service.Status
	roster  *wire.Roster
	witness witness
	boot    uint64 // as its messages give it

	startedAt, jumped, statusAt time.Duration

	stateThread *stateThread // nil if the replica steps its own state loop

	inbox     []input
	turnAt    time.Duration // when the loop next runs
	turnDue   bool
	busyUntil time.Duration
	idleTurns int
	stopBy    time.Duration
	stopped   func()

	records    []wal.Record
	lastRecord uint64
	release    uint64
	logging    bool
	sweeping   bool
	chunks     []checkpointer.Chunk
	throttle   throttle

	calls, callBytes, renewalBytes int // taken and not answered

	metering
	gauges
}

// An input is a peer's message, or anything else that the loop should do.
type input struct {
	from    uint64
	message *wire.Message
	bytes   int
	do      func(now time.Duration)
}

func (p *process) alive() bool { return p.process == p }

// clock is the time as this process sees it.
func (p *process) clock() time.Duration {
	return time.Duration(float64(p.c.now-p.startedAt)*p.rate) + p.jumped
}

func (p *process) post(in input) {
	p.inbox = append(p.inbox, in)
	p.wake(p.c.now)
}

// wake sees that the loop has a turn by the given time, or as soon after as it can.
func (p *process) wake(at time.Duration) {
	at = max(at, p.busyUntil, p.pausedUntil)
	if p.turnDue && p.turnAt <= at {
		return
	}
	p.turnAt, p.turnDue = at, true
	p.c.agenda.add(at, func() {
		if !p.alive() || !p.turnDue || p.turnAt != at {
			return
		}
		if p.turnDue = false; at < p.pausedUntil {
			p.wake(at)
		} else if p.threads != nil {
			p.meteredTurn()
		} else {
			p.turn()
		}
	})
}

// turn feeds the replica all that is waiting. What it sends leaves when the work is paid for.
func (p *process) turn() {
	c, now, cost := p.c, p.clock(), turnCost
	for _, in := range p.inbox {
		cost += inputCost + time.Duration(in.bytes)*byteCost
	}
	p.busyUntil = c.now + time.Duration(float64(cost)*p.CPU)
	if p.idleTurns++; len(p.inbox) > 0 {
		p.idleTurns = 0
	}
	for i := 0; i < len(p.inbox); i++ {
		if in := p.inbox[i]; in.message != nil {
			c.ledger.received(p, in.message)
			p.replica.Receive(in.from, in.message, now)
			p.greet(in.from, in.message)
		} else {
			in.do(now)
		}
	}
	clear(p.inbox)
	p.inbox = p.inbox[:0]
	next := p.replica.Step(now)
	if p.replica.StatusChanged() || now-p.statusAt >= statusEvery {
		p.status, p.statusAt = p.replica.Status(), now
	}
	c.ledger.stepped(p)
	c.revisions.stepped(p)

	if p.stopped != nil && (p.replica.Idle() || now >= p.stopBy) {
		p.close()
		_ = p.files.Close()
		p.Kill()
		p.stopped()
		return
	}
	if p.endIfOutdated() || p.startAgainIfStranded() {
		return
	}
	if next > now {
		p.idleTurns = 0
	} else if p.idleTurns > maxIdleTurns {
		c.fail("no spinning", "%s took %d turns in a row without an input", p.name, p.idleTurns)
	}
	p.wake(c.now + time.Duration(math.Ceil(float64(next-now)/p.rate)) + 1)
}

func (p *process) startAgainIfStranded() bool {
	stranded, confirmed := p.replica.MustReload()
	if stranded {
		p.c.Reached["stranded leader starts again"]++
		p.close()
		_ = p.files.Close()
		p.Kill()
		p.start(confirmed)
	}
	return stranded
}

func (p *process) close() {
	if p.stateThread != nil {
		p.stateThread.drain()
	}
	if p.replica.Close(); p.calls != 0 {
		p.c.fail("one answer to each call", "%s closed with %d calls unanswered", p.name, p.calls)
	}
}

// Send implements replica.Effects.
func (p *process) Send(to uint64, lane wire.Lane, m *wire.Message) {
	p.boot = m.Boot
	p.c.ledger.sent(p, to, m)
	switch recipient := p.c.machine(to).reachedFrom(p.Machine); {
	case recipient == nil:
	case p.threads != nil:
		p.sendMetered(recipient, lane, m)
	default:
		p.c.transmit(p.Machine, recipient, lane, m, max(p.c.now, p.busyUntil))
	}
}

// SetRoster implements replica.Effects.
func (p *process) SetRoster(r *wire.Roster) {
	if l := &p.c.ledger; p.c.rack != nil && p.c.cfg.Spares > 0 && r.Version > l.roster().Version {
		l.noteRoster(r) // With hardware, the ledger follows no log.
	}
	p.c.ledger.stepped(p) // a new member gets its machine before it gets a message
	p.roster = r
}

// WriteLog implements replica.Effects.
func (p *process) WriteLog(number uint64, r wal.Record) {
	p.c.ledger.logged(p, r)
	if p.threads != nil {
		p.chargeLogging(r)
	}
	p.records, p.lastRecord = append(p.records, r), number
	p.startLogging()
}

// ReleaseLog implements replica.Effects.
func (p *process) ReleaseLog(index uint64) {
	p.release = max(p.release, index)
	p.startLogging()
}

// WriteChunk implements replica.Effects.
func (p *process) WriteChunk(chunk checkpointer.Chunk) {
	if p.threads != nil {
		p.chargeChunk(chunk)
	}
	if p.chunks = append(p.chunks, chunk); len(p.chunks) == 1 {
		p.writeChunk()
	}
	p.c.ledger.chunkQueued(p)
	p.noteDeleting("chunk written")
}

// DiskRoom implements replica.Effects.
func (p *process) DiskRoom() int64 { return p.files.Room() }

// DiskCapacity implements replica.Effects.
func (p *process) DiskCapacity() int64 { return p.files.Capacity() }

// onDisk runs f after d, or once the process and the disk can go on, if the process lasts.
func (p *process) onDisk(d time.Duration, hungUntil *time.Duration, f func()) {
	p.c.After(d, func() {
		switch wait := max(*hungUntil, p.pausedUntil) - p.c.now; {
		case !p.alive():
		case wait > 0:
			p.onDisk(wait, hungUntil, f)
		default:
			f()
		}
	})
}

func (p *process) startLogging() {
	if !p.logging {
		p.logging = true
		p.onDisk(p.busyUntil-p.c.now, &p.logHungUntil, p.writeLog)
	}
}

// writeLog commits all the records that are waiting with one sync.
func (p *process) writeLog() {
	var err error
	if p.release != 0 {
		err, p.release = p.files.Log.Release(p.release), 0
	}
	if err == nil {
		err = p.files.Log.Write(p.records)
	}
	records, last := p.records, p.lastRecord
	switch {
	case errors.Is(err, vfs.ErrFull):
		p.c.Reached["log waits for room"]++
		p.onDisk(fullDiskRetry, &p.logHungUntil, p.writeLog)
		return
	case err != nil:
		p.exit(err)
		return
	case len(records) == 0:
		p.logging = false
		return
	}
	p.records = nil
	p.onDisk(p.c.around(p.Fsync)+p.throttleLog(records), &p.logHungUntil, func() {
		if err := p.files.Log.Sync(); err != nil {
			p.exit(err)
			return
		}
		p.c.ledger.synced(p, records)
		p.post(input{do: func(now time.Duration) { p.replica.LogSynced(last, now) }})
		p.writeLog()
	})
}

func (p *process) prepareSegments() {
	p.onDisk(p.c.around(prepareEvery), &p.filesHungUntil, func() {
		if p.files.Log.Prepare() != nil && p.Disk.Crashed() {
			p.exit(vfs.ErrCrashed)
			return
		}
		p.prepareSegments()
	})
}

// sweep frees old checkpoints a step at a time, while there are any.
func (p *process) sweep() {
	if p.sweeping || !p.files.Checkpoints.Unswept() {
		return
	}
	p.sweeping = true
	p.onDisk(sweepEvery, &p.filesHungUntil, func() {
		p.sweeping = false
		p.files.Sweep()
		p.sweep()
	})
}

func (p *process) writeChunk() {
	chunk, takes := p.chunks[0], p.Fsync/8
	if chunk.Commit != nil {
		takes = 2 * p.Fsync
	} else if chunk.Flush > 0 {
		takes = p.Fsync
	}
	if takes = p.c.around(takes); chunk.Flush > 0 {
		takes += p.throttleDelay(int64(chunk.Flush))
	}
	began := p.c.now
	p.onDisk(takes, &p.filesHungUntil, func() {
		p.files.MakeRoom(len(chunk.Data))
		err := chunk.WriteTo(p.files.Checkpoints)
		p.files.MakeRoom(0)
		p.sweep()
		p.noteChunk(chunk, err)
		if failure := p.files.Log.Failed(); p.Disk.Crashed() || err != nil && failure != nil {
			p.exit(cmp.Or(failure, vfs.ErrCrashed))
			return
		}
		flushTook := p.c.now - began
		p.post(input{do: func(now time.Duration) { p.replica.ChunkWritten(err, flushTook, now) }})
		if p.chunks = p.chunks[1:]; len(p.chunks) > 0 {
			p.writeChunk()
		}
	})
}
