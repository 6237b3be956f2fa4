package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/harness/sim/cpu"
	"github.com/quarrystone/steadyhand/internal/harness/sim/nic"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// restartAfter is how long a supervisor takes to start a process that has exited.
const restartAfter = 200 * time.Millisecond

// A Machine is the hardware of one member, which outlasts its processes.
type Machine struct {
	// BytesASecond, if not zero, is the bandwidth that all catch-up traffic to this machine shares.
	BytesASecond int
	bulkUntil    time.Duration
	bulkBytes    int

	checkpointBytes int // written in all

	// CPU multiplies the time that work takes.
	CPU float64
	// Fsync is the usual time of a sync.
	Fsync time.Duration
	// DiskBytesASecond, if not zero, limits what the disk takes. It needs Hardware.
	DiskBytesASecond float64
	// LogUncached has reads of the log for peers count against that limit.
	LogUncached bool
	// Disk may be replaced while the machine is down.
	Disk *vfs.Mem

	// Zone is what its processes are started with.
	Zone string

	// Cores and Card are nil without Hardware.
	Cores   *cpu.Processor
	Card    *nic.Card
	threads *threads

	c     *Cluster
	index int
	id    uint64 // zero for a spare
	name  string
	rate  float64 // of its clock
	store *store.Store

	program, newestRun uint32 // the one installed, and the newest that has ever been started

	wanted  bool           // the operator has asked for it to be added
	invited *wire.Roster   // that added it, unless it is a founder
	named   []*wire.Member // by its flags, if the operator has brought them up to date
	process *process       // nil while it is down
	starts  int            // a planned start is off if this has moved

	double *Machine // the other on which its member runs, if any
	moved  bool     // the member's address is that one's

	pausedUntil, stalledUntil, logHungUntil, filesHungUntil time.Duration

	readsHungUntil     time.Duration // of its log, while writes and syncs go on
	withholds, ignores withholding   // of what it sends, and what it is sent

	listenFirst time.Duration // as in replica.Config
	growth      members.Flags // the same
	flags       uint64        // the same

	record   []byte // in its memory
	promises promises

	lost    bool // its disk has lost something, and it has not been confirmed since
	flips   int  // how many flipped bits its disk may hold
	mended  int  // how many of those came before it last wrote its log, which mends the identity file
	tainted bool // its state may rightly differ from the others'

	chainless []*vfs.Mem // those of its disks, old copies too, whose checkpoints were discarded and not replaced
}

func newMachine(c *Cluster, index int) *Machine {
	return &Machine{
		CPU: 1, Fsync: c.cfg.Fsync, Disk: vfs.NewMem(), program: newProgram,
		c: c, index: index, name: fmt.Sprint("r", index+1),
		rate: 1 + c.cfg.Drift*(2*c.rand.Float64()-1), store: store.New(),
	}
}

var downStatus = &service.Status{Waiting: "down"}

// Status is the latest that the replica published.
func (m *Machine) Status() *service.Status {
	if m.process == nil {
		return downStatus
	}
	return m.process.status
}

// Pending is how many writes the replica has taken from clients and not answered.
func (m *Machine) Pending() int {
	if m.process == nil {
		return 0
	}
	return m.process.replica.Figures().Pending
}

// Start recovers the disk and runs a replica, unless one is running.
func (m *Machine) Start() { m.start(false) }

func (m *Machine) start(continues bool) {
	c := m.c
	if m.starts++; m.process != nil || m.id == 0 {
		return
	}
	m.store.Reset()
	m.store.LimitVersion(m.program)
	m.newestRun = max(m.newestRun, m.program)
	files, recovered, err := datadir.Open(m.Disk, m.identity(),
		datadir.Options{SegmentBytes: c.cfg.SegmentBytes, RetainedLogBytes: c.cfg.Limits.RetainedLogBytes / 4}, replica.Machine(m.store))
	if err != nil {
		c.Reached["recovery interrupted"]++
		m.exit(err)
		return
	}
	c.trace(m.name, "starts: %+v, checkpoint %d, log after %v +%d, damage %q",
		recovered.State, recovered.Checkpoint.Index, recovered.Base, len(recovered.Entries), recovered.Damage)
	m.checkDamage(recovered.Damage)
	p := &process{Machine: m, files: files, startedAt: c.now, status: downStatus}
	m.process = p
	c.noteOutage()
	c.ledger.started(p, recovered, c.cfg.TrustDisk || continues)
	p.replica, err = replica.New(replica.Config{
		ClusterID: 1, ID: m.id, Name: m.name, Zone: m.Zone, Roster: m.firstRoster(recovered), Limits: c.cfg.Limits,
		TrustDisk: c.cfg.TrustDisk, Continues: continues,
		Record: m.record, KeepRecord: m.keepRecord, Named: m.named, Growth: m.growth, Flags: m.flags, ListenFirst: m.listenFirst,
		HeardRoster: datadir.HeardRoster(m.Disk, m.identity()), KeepRoster: p.keepRoster,
		Processor: p.Usage, Uplink: p.Uplink, CatchUpDemand: p.setCatchUpDemand, Unread: p.unread, Stopwatch: p.Elapsed, TimeOfDay: c.timeOfDay, TokenSecret: c.newTokenSecret,
		WatchProgressEvery: 300 * time.Millisecond, PostRequests: p.startStateThread(), ReadLog: p.logReader(), Scrub: p.scrubber(),
		Rand: rand.New(rand.NewPCG(c.rand.Uint64(), 0)), Log: slog.New(logTap{m}), Effects: p,
	}, m.store, recovered, p.clock())
	if err != nil {
		panic(err)
	}
	p.wake(c.now)
	p.prepareSegments()
}

func (m *Machine) identity() datadir.Identity {
	return datadir.Identity{ClusterID: 1, MemberID: m.id, Name: m.name}
}

// keepRoster takes two syncs. A write that fails is as if the peer's call had been lost.
func (p *process) keepRoster(roster []byte) {
	p.onDisk(2*p.Fsync, &p.filesHungUntil, func() {
		if datadir.KeepRoster(p.Disk, p.identity(), roster) != nil && p.Disk.Crashed() {
			p.exit(vfs.ErrCrashed)
		}
	})
}

func (m *Machine) keepRecord(record []byte) (failed bool) {
	if m.c.cfg.Records {
		m.record = record
	}
	return false
}

// StartAfter plans a Start, which any earlier Start or crash calls off.
func (m *Machine) StartAfter(d time.Duration) {
	m.starts++
	planned := m.starts
	m.c.After(d, func() {
		if m.starts == planned {
			m.Start()
		}
	})
}

// exit ends a process whose disk has failed it, and has it started again.
func (m *Machine) exit(err error) {
	m.c.trace(m.name, "exits: %v", err)
	switch {
	case m.Disk.Crashed():
		m.c.Reached["power cut within a disk operation"]++
		m.PowerOff()
	case errors.As(err, new(*version.OutdatedError)):
		m.endOutdated("at its log")
		return
	case errors.As(err, new(*version.FormatError)) && m.program == oldProgram:
		m.endOutdated("at its checkpoint")
		return
	case errors.Is(err, vfs.ErrSyncFailed), errors.Is(err, vfs.ErrFull):
		if m.process != nil {
			m.c.Reached["exit on a failed sync"]++
			m.process.close()
		}
		m.Kill()
	case errors.Is(err, datadir.ErrUnowned) && m.flips-m.mended > 1 && m.Member() == nil:
		return // Nobody repairs a removed member's folder, so flipped bits add up there, and nobody needs it.
	case errors.Is(err, datadir.ErrUnowned) && m.flips-m.mended > 1:
		// Every file that names the folder's owner is ruined, which no one bit can do. The operator does as the error says.
		m.Replace(vfs.NewMem())
	default:
		m.c.fail("no operator", "%s cannot go on: %v", m.name, err)
	}
	m.StartAfter(restartAfter)
}

// Kill ends the process. What it wrote without syncing stays in the cache.
func (m *Machine) Kill() {
	if m.process != nil {
		m.c.trace(m.name, "ends")
		m.noteDeleting("process ends")
	}
	m.process, m.pausedUntil = nil, 0
	m.c.noteOutage()
	m.starts++
	m.Disk.Kill()
}

// PowerOff ends the process, and loses its record and any part of what it had not synced.
func (m *Machine) PowerOff() {
	m.Kill()
	m.record = nil
	m.Disk.Crash(m.c.rand)
}

// Stop asks the process to hand over and end, and then calls stopped.
func (m *Machine) Stop(stopped func()) {
	if p := m.process; p != nil {
		p.post(input{do: func(now time.Duration) {
			p.replica.Stop()
			p.stopBy, p.stopped = now+handOverTime, stopped
		}})
	}
}

// Replace cuts the power and swaps the disk, for an empty one or an old copy.
func (m *Machine) Replace(with *vfs.Mem) {
	m.PowerOff()
	with.Crash(m.c.rand)
	m.Disk, m.lost = with, true
	m.mended = 0 // an old copy may hold any of the flips
}

// FlipBit cuts the power and damages the disk.
func (m *Machine) FlipBit() {
	m.PowerOff()
	m.c.trace(m.name, "has a bit flipped in %s", m.Disk.FlipBit(m.c.rand))
	m.lost = true
	m.flips++
}

// Pause freezes the process.
func (m *Machine) Pause(d time.Duration) {
	m.pausedUntil = max(m.pausedUntil, m.c.now+d)
	if m.Cores != nil {
		m.Cores.Freeze(m.pausedUntil)
	}
}

// HangDisk blocks every write.
func (m *Machine) HangDisk(d time.Duration) {
	m.logHungUntil, m.filesHungUntil = max(m.logHungUntil, m.c.now+d), max(m.filesHungUntil, m.c.now+d)
}

// JumpClock moves the clock forward.
func (m *Machine) JumpClock(d time.Duration) {
	if p := m.process; p != nil {
		p.jumped += d
		p.wake(m.c.now)
	}
}

// AcceptRisk gives the operator's word. Promises may be broken afterwards, so if it is
// taken, all checking ends but that of revisions.
func (m *Machine) AcceptRisk() error {
	p := m.process
	err := p.replica.AcceptRisk(nil, 0, p.clock())
	if p.wake(m.c.now); err == nil {
		m.c.stopChecking()
	}
	return err
}
