// Package replica is the consensus loop of one replica. It drives Raft, and joins the parts that make every other decision.
//
// It does no I/O, starts no goroutine and reads no clock. Its owner reports events by calling its methods from one
// goroutine, calls Step after each batch of events, and carries out the Effects. So the same code runs in a server and in
// the simulator, and nothing in it can wait for a disk or a peer. Times are offsets on any monotonic clock.
// The store and the watches belong to another loop, package state: see stateloop.go.
//
// Each part owns its state, and is listed in Replica. The loop shows a part a group.View, and carries out what the part
// returns: by a call to Raft, a record for the disk, or a message. A new rule belongs in a part, and not here.
//
// Invariants, which invariants.go asserts:
//
//   - The base of the log in memory <= applied <= commit <= last index.
//   - A vote or an acknowledgement leaves only when every earlier record is durable. Nothing else waits for this replica's disk.
//   - Only a confirmed process with a whole store serves.
//
// For example, a write comes to Submit, and the frontend forwards it to the leader's takeBatch. There stepLeader proposes
// it. At each replica drainRaft passes the entry to storeAppend, which queues it for the disk, and LogSynced later releases
// the acknowledgement. Once it is committed the applier hands it to the state loop, and TakeResults answers the client.
package replica

import (
	"fmt"
	"log/slog"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/authority"
	"github.com/quarrystone/steadyhand/internal/core/election"
	"github.com/quarrystone/steadyhand/internal/core/frontend"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/handover"
	"github.com/quarrystone/steadyhand/internal/core/leaseclock"
	"github.com/quarrystone/steadyhand/internal/core/limits/admission"
	"github.com/quarrystone/steadyhand/internal/core/limits/background"
	"github.com/quarrystone/steadyhand/internal/core/limits/disklimit"
	"github.com/quarrystone/steadyhand/internal/core/limits/diskowner"
	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
	"github.com/quarrystone/steadyhand/internal/core/limits/throttle"
	"github.com/quarrystone/steadyhand/internal/core/reconfig"
	"github.com/quarrystone/steadyhand/internal/core/recovery/catchup"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/recovery/forks"
	"github.com/quarrystone/steadyhand/internal/core/recovery/rejoin"
	"github.com/quarrystone/steadyhand/internal/core/replication/direct"
	"github.com/quarrystone/steadyhand/internal/core/replication/fanout"
	"github.com/quarrystone/steadyhand/internal/core/replication/lognotes"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/core/replication/proposer"
	"github.com/quarrystone/steadyhand/internal/core/replication/raftnode"
	"github.com/quarrystone/steadyhand/internal/core/replication/timing"
	"github.com/quarrystone/steadyhand/internal/core/replication/walqueue"
	"github.com/quarrystone/steadyhand/internal/core/serving"
	"github.com/quarrystone/steadyhand/internal/core/slowness/detour"
	"github.com/quarrystone/steadyhand/internal/core/slowness/gossip"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/slowness/replacement"
	"github.com/quarrystone/steadyhand/internal/core/slowness/router"
	"github.com/quarrystone/steadyhand/internal/core/slowness/standstill"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// A Replica is one process of one member.
type Replica struct {
	cfg           Config
	limits        Limits
	log           *slog.Logger
	incarnation   uint64 // as in group.Group
	newestVersion uint32 // the newest cluster version that this program knows

	now   time.Duration
	timer group.Timer // when Step next has work to do

	// Raft, its log, and what a leader does with it.
	raft          *raftnode.Node
	memLog        memlog.Log
	links         group.PerPeer[link]
	voteRequester uint64 // the incarnation whose vote request is being answered
	group         *group.Group
	walQueue      *walqueue.Queue
	syncs         admission.SyncGauge
	wal           walWriter
	leaderState   leaderState
	forwards      forwards
	intake        linkowner.Intake
	clock         *leaseclock.Clock
	direct        *direct.Agent
	spreader      *fanout.Spreader
	restorer      *fanout.BatchRestorer
	feedStripper  *fanout.BatchStripper // for the standbys that this replica feeds

	// Who may take part, and who leads.
	rejoin   *rejoin.Process
	forks    *forks.Guard
	hashes   forks.Hashes
	election *election.Driver
	handover *handover.Handover
	reconfig *reconfig.Planner
	judge    *authority.Judge

	// Finding and avoiding slowness.
	reports     *gossip.Schedule
	monitor     *gossip.Monitor
	longWrite   gossip.LongWrite
	linkTest    *gossip.LinkTest
	health      *health.Detector
	routes      *detour.Table
	router      *router.Router
	replacement *replacement.Replacer
	standstill  standstill.Watch

	// Clients, and the state loop that serves them.
	gate             *serving.Gate
	frontend         *frontend.Frontend
	throttle         *throttle.Throttle
	timing           *timing.Tracker
	stateLoop        *state.Loop // only stateloop.go uses it
	stateLoopQueue   stateLoopQueue
	applier          applier
	summary          state.Summary // of the store, as of the latest result
	readers          readers
	deferrable       deferrable
	hugeReadsResting bool
	diverged         bool // as in group.View
	statusChanged    bool

	// Checkpoints, backups and catch-ups, which share the background budget with huge reads.
	background  *background.Budget
	disk        *diskowner.Owner
	checkpoints *checkpointer.Checkpointer
	disks       *disklimit.Governor
	exports     exports
	fetcher     fetcher
	donor       *catchup.Donor
	archive     *catchup.Archive
	notes       *lognotes.Notes

	tally         tally
	leaderChanges uint64
}

// New starts a replica from what datadir.Open recovered into st, by way of Machine.
func New(cfg Config, st *store.Store, from datadir.Recovered, now time.Duration) (*Replica, error) {
	if err := cfg.check(); err != nil {
		return nil, fmt.Errorf("replica: %w", err)
	}
	cfg.setDefaults()
	r := &Replica{
		cfg: cfg, limits: cfg.Limits, log: cfg.Log, now: now, timer: group.Timer{At: now},
		incarnation: cfg.Rand.Uint64() | 1, statusChanged: true, newestVersion: st.NewestVersion(),
	}
	r.group = group.New(cfg.ID, r.incarnation)
	r.raft = raftnode.New(raftnode.Config{ID: cfg.ID, BatchBytes: r.limits.BatchBytes, WindowBytes: r.limits.WindowBytes, Log: &r.memLog})
	r.forks = forks.New(cfg.Log)
	r.rejoin = rejoin.New(rejoin.Config{
		TrustDisk: cfg.TrustDisk, Continues: cfg.Continues, Record: cfg.Record, KeepRecord: cfg.KeepRecord,
		Named: cfg.Named, Flags: cfg.Growth, Roster: cfg.Roster, Forks: r.forks, Log: cfg.Log,
	}, now)
	r.health = health.NewDetector(cfg.ID, nil, now)
	r.routes = detour.NewTable(cfg.ID, health.Freshness)
	r.router = router.New(r.group, r.routes, cfg.Effects, cfg.Log)
	r.reports = gossip.NewSchedule(r.limits.BusyProbeEvery, r.limits.IdleProbeEvery)
	r.monitor = gossip.NewMonitor(gossip.Config{Health: r.health, Processor: cfg.Processor, Uplink: cfg.Uplink, Log: cfg.Log})
	r.replacement = replacement.New(replacement.Config{
		Self: cfg.ID, Health: r.health, Log: cfg.Log, Name: r.group.Name, MaxRoundTrip: group.HeartbeatInterval,
		WakeAt: func(at time.Duration) { r.due(at) },
	})
	r.linkTest = gossip.NewLinkTest(r.replacement, r.routes, cfg.Log)
	r.startCatchUp()
	r.stateLoop = newStateLoop(&cfg, st)
	r.summary = r.stateLoop.Summary()
	r.notes = newLogNotes(&r.limits, st, now)
	// A donor earns by whole entries, of up to proposer.BatchesAnEntry.
	r.background = background.New(r.limits.CopyBytesASecond, r.limits.BatchBytes, 2*proposer.BatchesAnEntry*r.limits.BatchBytes)
	r.startFrontend()
	r.direct = direct.New(direct.Config{From: r.limits.DirectFrom, Send: r.send, Release: r.leaderState.readRounds.Release})
	r.spreader = fanout.NewSpreader(r.limits.LinkBytesASecond, r.limits.BatchSpacing, catchUpAfter)
	r.restorer, r.feedStripper = fanout.NewBatchRestorer(r.limits.WindowBytes/2, r.memLog.Checksum), fanout.NewBatchStripper(r.memLog.Checksum)
	r.clock = leaseclock.New(r.limits.CallTimeout, now)
	r.walQueue = walqueue.New(cfg.ID, from.State)
	r.startCheckpoints(from)
	r.wal = walWriter{queue: r.walQueue, process: r.rejoin, checkpoints: r.checkpoints, owner: r.disk, disk: cfg.Effects, unaltered: from.Unaltered()}
	r.judge = authority.New(r.rejoin)
	r.election = election.New(election.Config{
		ListenFirst: cfg.ListenFirst, Existing: cfg.Existing, Rand: cfg.Rand, Log: cfg.Log,
		Process: r.rejoin, Forks: r.forks, Judge: r.judge, Disks: r.disks, WAL: r.walQueue,
	}, now)
	r.handover = handover.New()
	r.reconfig = reconfig.New(reconfig.Config{
		Self: &wire.Member{Name: cfg.Name, Zone: cfg.Zone, ClientUrls: cfg.ClientURLs, Flags: cfg.Flags}, Founders: cfg.Roster,
		NewestVersion: r.newestVersion, Rand: cfg.Rand, Routes: r.routes, Progress: r.raft.Progress, NextIndex: r.nextIndex,
		TimeOfDay: cfg.TimeOfDay, Flags: cfg.Growth, Named: cfg.Named,
	})
	r.gate = serving.New(serving.Config{
		Process: r.rejoin, Forks: r.forks, Election: r.election, Handover: r.handover,
		Clock: r.clock, Disks: r.disks, WAL: r.walQueue, Routes: r.routes,
	})
	r.resetLeaderState()
	if err := r.startConsensus(from); err != nil {
		return nil, fmt.Errorf("replica: %w", err)
	}
	first, isGiven := r.forks.FirstRoster(r.view(), cfg.Roster, cfg.HeardRoster)
	if r.adoptRoster(first); isGiven {
		r.forks.StoreRoster(r.view(), nil, r.cfg.KeepRoster)
	}
	r.applyRejoinDecision(r.rejoin.Start(r.view(), from))
	r.divergeIfMisread()
	return r, nil
}

// Receive handles a message from a peer. It ignores one that makes no sense.
func (r *Replica) Receive(from uint64, m *wire.Message, now time.Duration) {
	r.advance(now)
	r.router.Received(from, m, r.now)
	switch {
	case m.Arriving:
		r.noteArriving(r.group.Peer(from), m.Boot)
	case m.BulkArriving:
		r.noteBulkArriving(r.group.Peer(from))
	case m.Detour == nil:
		r.receive(from, m)
	case r.group.Peer(from) != nil:
		if unwrapped := r.router.Unwrap(m.Detour); unwrapped != nil {
			r.receive(m.Detour.From, unwrapped)
		}
	}
}

// receive handles a message that from wrote, by whichever way it came.
func (r *Replica) receive(from uint64, m *wire.Message) {
	if r.rejoin.ShowsRestore(r.incarnation, m) {
		r.applyRejoinDecision(r.rejoin.NoteRestore())
	}
	if r.rejoin.Restored() {
		return
	}
	if m.Roster != nil {
		r.stopIfOutgrown(m.Roster)
	}
	if !wellFormed(m) || !r.screen(r.group.Peer(from), m) {
		return
	}
	if m.Roster != nil && !r.forks.IsForeign(r.view(), m.Roster) {
		r.receiveRoster(m.Roster)
	}
	p := r.group.Peer(from)
	if p == nil || !r.admitsProgram(p, m) || r.isSuperseded(p, m) {
		return
	}
	r.health.Received(from, r.now)
	r.timing.Received(from, m, r.now)
	r.applyRejoinDecision(r.rejoin.NoteTerm(r.view(), rejoin.ElectedTerm(m)))
	r.applyRejoinDecision(r.rejoin.LearnMessageMarks(r.view(), m))
	switch forMe := m.ToBoot == r.incarnation; {
	case m.Raft != nil:
		r.receiveInOrder(p, m)
	case m.Report != nil:
		r.receiveReport(p, m)
	case m.Forward != nil:
		if r.forwards.accept(r.view(), p, m) {
			r.takeBatch(proposer.Forwarded{Batch: m.Forward, Applied: m.Applied, Holders: m.Holders})
		}
	case m.Poll != nil:
		r.reports.NoteRequest(r.now)
		r.direct.AnswerPoll(r.view(), r.directSelf(), p, m)
	case m.Durable != nil && forMe:
		r.direct.Count(r.view(), from, m.Durable)
	case m.Copy != nil:
		r.keepCopy(m.Copy)
		r.releaseAppends()
	case m.UserCalls != nil:
		r.throttle.Charge(r.throttleView(), m.UserCalls)
	case m.Want != nil:
		r.receiveWant(p, m.Want)
	case m.ReadRequest != nil:
		r.receiveReadRequest(p, m)
	case m.Fetch != nil:
		r.receiveFetch(p, m.Boot, m.Fetch)
	case m.ReadReply != nil && forMe:
		r.takeReadReply(m.ReadReply, timing.WaitIn(m))
	case m.Echo != nil && forMe:
		r.monitor.Echoed(p, m, r.fetcher.LoadsLink(), r.now)
		r.background.Observe(r.health.UsualQueueing(r.now), r.now) // it may carry no writes of its own
	case m.Piece != nil && forMe:
		r.receivePiece(p, m.Piece)
	case m.Invitation != nil && forMe:
		if handover.MayAccept(r.view(), p, m.Invitation) && r.rejoin.Confirmed() && !r.cannotLead() {
			r.campaignNow()
		}
	}
}

// send stamps a message with what every receiver checks first, and sends it to p by the present route.
func (r *Replica) send(p *group.Peer, lane wire.Lane, m *wire.Message) {
	v := r.view()
	m.Boot, m.Lineage = r.incarnation, r.forks.Lineage(v).Brief().Encode()
	r.timing.Sending(m)
	if m.ToBoot == 0 {
		m.ToBoot = p.Incarnation
	}
	r.rejoin.Stamp(p, m)
	r.router.Send(p.ID, lane, m)
}

// Step does the work that events and the passing of time have made due, in a bounded
// amount. It returns when it wants to be called again, which may be now.
func (r *Replica) Step(now time.Duration) (next time.Duration) {
	if r.rejoin.Restored() {
		return now + r.limits.IdleProbeEvery
	}
	r.advance(now)
	r.postRequests()
	r.timer.At = now + r.limits.IdleProbeEvery
	r.drainRaft()

	r.stepSlowness()
	r.stepRejoin()
	r.stepElection()
	r.stepRestorer()
	r.stepFrontend()
	r.stepLeader()
	r.drainRaft()

	r.stepDirect()
	r.applier.supply(r.view(), &r.stateLoopQueue, r.frontend, &r.limits)
	r.stepReads()
	if r.applier.pending == 0 {
		if forecast := r.judge.NextForecast(r.view()); forecast != nil {
			r.stateLoopQueue.start(forecast)
		}
	}
	r.fetcher.Step(r.fetcherView())
	r.stepDonor()
	r.stepCheckpoints()
	r.stepExports()
	r.stepStateLoop()
	r.applyRejoinDecision(r.rejoin.LogIsDurableTo(r.view(), r.walQueue.Synced()))
	r.drainRaft()

	r.updateServing()
	r.postLateRequests()
	r.stepReports()
	r.stepTally()
	r.planWakeUp()
	if invariant.Enabled {
		r.assertStepped()
	}
	return r.timer.At
}

// Stop makes the replica refuse new calls and hand over its leadership. It goes on working.
func (r *Replica) Stop() {
	r.gate.Stop()
	r.reports.Announce()
}

// Idle reports whether the replica could now vanish unnoticed.
func (r *Replica) Idle() bool {
	return r.frontend.HeldBytes() == 0 && r.throttle.Idle() && (r.group.Quorum() == 1 || !r.raft.Leads())
}

// Close ends every call and watch. The replica must not be used afterwards. An owner that runs the
// state loop must first stop doing so, and pass on the batches that are on their way in either direction.
func (r *Replica) Close() {
	r.cfg.PostRequests = nil
	r.Stop()
	r.updateServing()
	r.postRequests()
	r.stepThrottle(math.MaxInt64)
	r.now += r.limits.CallTimeout
	r.frontend.ExpireWrites(r.frontendView())
}

// view is what the policies are shown of the group, and of this replica's place in it.
func (r *Replica) view() group.View {
	return group.View{
		Group: r.group, Now: r.now, Role: r.raft.Role(), Leader: r.raft.Leader(), Term: r.raft.Term(), Commit: r.raft.Commit(), Log: &r.memLog,
		Store: &r.summary, Applied: r.applied(), Copying: r.fetcher.importing(), Diverged: r.diverged,
		Health: r.health, Timer: &r.timer,
	}
}

// advance moves the clock, and notes whether the loop has been kept waiting.
func (r *Replica) advance(now time.Duration) {
	if late := now - max(r.now, r.timer.At); late > 0 {
		r.monitor.Late(late, now)
		r.health.Paused(late, now)
		r.stateLoopQueue.excuse(late)
		r.timing.Late(late, now)
	}
	r.now = max(r.now, now)
	r.clock.Advance(!r.gate.CutOff(), r.now)
}

// due reports whether the time has come, and otherwise asks for a Step when it does.
func (r *Replica) due(at time.Duration) bool { return r.timer.Due(at, r.now) }

// mayWork reports whether a background job may do its next piece, and otherwise asks for a Step when it may.
func (r *Replica) mayWork(job background.Job) bool { return r.due(r.background.ReadyAt(job, r.now)) }

// again asks for another Step at once.
func (r *Replica) again() { r.timer.At = r.now }

// Machine returns the adapter through which datadir.Open recovers into st.
func Machine(st *store.Store) datadir.Machine { return machine{st} }

// DecodeEntry returns what a replica would apply for an entry of its log. It shares the entry's bytes.
func DecodeEntry(e *raftpb.Entry) *wire.Entry { return memlog.Decode(e) }

type machine struct{ *store.Store }

func (m machine) Import(chunk []byte) error {
	_, _, err := m.Store.Import(chunk)
	return err
}

func (m machine) ApplyEntry(e *raftpb.Entry) { Replay(m.Store, e, memlog.Decode(e)) }

// Settle keeps a folder from being opened whose log has gone beyond this program.
func (m machine) Settle() error { return m.Outdated() }

// Replay applies an entry of a recovered log, given what DecodeEntry made of it.
func Replay(st *store.Store, e *raftpb.Entry, decoded *wire.Entry) {
	st.Apply(e.GetIndex(), e.GetTerm(), decoded, nil)
	for st.CollectGarbage(state.TidyBudget) {
	}
}
