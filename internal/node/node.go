// Package node runs a replica for real. It is the only place that joins the protocol to
// goroutines, sockets, disks and the clock.
//
// One goroutine, the loop, owns the replica. Everything that can block has a goroutine of
// its own, and speaks to the loop through a bounded queue.
package node

import (
	"context"
	crand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/cpu"

	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/store/request"
	"github.com/quarrystone/steadyhand/internal/node/cpuquota"
	"github.com/quarrystone/steadyhand/internal/node/forward"
	"github.com/quarrystone/steadyhand/internal/observe/activity"
	"github.com/quarrystone/steadyhand/internal/observe/audit"
	"github.com/quarrystone/steadyhand/internal/observe/explain"
	"github.com/quarrystone/steadyhand/internal/peer"
	"github.com/quarrystone/steadyhand/internal/server/hedge"
	"github.com/quarrystone/steadyhand/internal/server/login"
	"github.com/quarrystone/steadyhand/internal/server/login/uses"
	"github.com/quarrystone/steadyhand/internal/server/netio/egress"
	"github.com/quarrystone/steadyhand/internal/server/netio/unread"
	"github.com/quarrystone/steadyhand/internal/server/ports"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A setup is what a replica has before it knows who it is.
type setup struct {
	cfg     Config
	flags   *cluster // the one that --initial-cluster and the token would found
	keys    keys
	named   []*wire.Member // see namedMembers
	founds  bool           // see mayFound
	trusted bool           // the next run follows a confirmed one, and the data folder has been held since
	audit   *audit.Log     // nil if there is none

	saysExisting bool // cfg.Existing as it was given, since a mistake in the other initial flags sets it
}

type node struct {
	tasksLeftAt time.Duration // when the loop last left clients' tasks waiting, if it did; only it uses this

	cfg     Config
	log     *slog.Logger
	cluster *cluster
	flags   *cluster       // as in setup
	named   []*wire.Member // the same
	growth  members.Flags
	keys    keys
	started time.Time

	clientListeners, peerListeners []net.Listener

	inbox       *queue.Queue[event]
	clientQueue *clientQueue
	unread      unread.Gauge
	status      atomic.Pointer[publishedStatus]
	auth        atomic.Pointer[auth.State]
	tokenUses   *uses.Table
	logins      *login.Authenticator
	transport   *peer.Transport
	link        *egress.Link
	forwarder   *forward.Switch
	goodbyes    atomic.Pointer[<-chan struct{}] // see makeWay
	starvation  *starvation
	hedges      hedge.Gate

	// Every call writes this. Beside the fields that every call reads, it would take those out of the other cores' caches.
	_        cpu.CacheLinePad
	received atomic.Uint64
	_        cpu.CacheLinePad

	movedWatches movedWatches

	canOverflow func() bool // whether the store has room on the disk; nil if it never has

	loading atomic.Bool // the data folder is being read
	looping atomic.Bool // the loop is running, so what is asked of it will be done
	writer  *writer
	monitor *monitor

	recorder  activity.Recorder
	auditor   *audit.Auditor // nil if there is no audit log
	observer  *explain.Observer
	reporting *semaphore.Weighted // see Activity

	noInodes atomic.Bool // on the data folder's disk

	backups    atomic.Int32 // being sent to clients
	logStreams atomic.Int32 // to archivers
	moving     atomic.Bool  // a client is moving the leader

	shelfPrepared <-chan error     // how the first try of the folder of backups ended
	backupFolder  *snapshot.Folder // that try's, and then runBackups's
	backupHealth  snapshot.Health
	archiveHealth snapshot.ArchiveHealth
	firstRun      bool // the data folder was empty, so no earlier run has had a turn to save a backup

	readiness    *readiness
	endorsements endorsements
	openPeerPort string // see findOpenPort
	founds       bool   // as in setup
	trusted      bool   // likewise
	witnesses    *witnesses
	restored     bool // as in wire.Hello; it is set before any peer is called

	// The loop's alone.
	replica       *replica.Replica
	stateRunner   *stateRunner
	hasServed     bool
	stateLoopFull bool            // of tasks, so that the backlog must wait
	statusWaiters []chan struct{} // see FreshStatus
	foundDamage   bool            // in the data folder, which may then hold more than was recovered
}

// Run serves until ctx ends, and then hands over and stops. It returns early, with the
// reason, if the replica cannot start or its disk fails.
func Run(ctx context.Context, cfg Config) error {
	for _, advertised := range cfg.AdvertiseClientURLs {
		// One that is also listened on may be only the default, and is checked under that flag.
		if err := ports.CheckClientURL(advertised); err != nil && !slices.Contains(cfg.ListenClientURLs, advertised) {
			return fmt.Errorf("--advertise-client-urls: %w", err)
		}
	}
	for _, listened := range cfg.ListenPeerURLs {
		// Replicas watch the TCP statistics of their links, so no Unix socket will do.
		if _, err := ports.HostPort(listened); err != nil {
			return fmt.Errorf("--listen-peer-urls: %w", err)
		}
	}
	if cfg.ScrubEvery < 0 {
		return errors.New("--corrupt-check-time must not be negative")
	}
	if err := cfg.Backups.check(); err != nil {
		return err
	}
	dataDir, err := filepath.Abs(cfg.DataDir)
	if err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	cfg.DataDir = dataDir
	s, err := newSetup(cfg)
	if err != nil {
		return err
	}
	defer s.keys.watch()()
	if err := s.newWitnesses().checkProgram(ctx); err != nil {
		return err
	}
	folder, err := cfg.openFolder()
	if err != nil {
		return err
	}
	defer folder.Close()
	if s.audit, err = audit.Open(cfg.Audit, cfg.Name, cfg.Log); err != nil {
		return err
	}
	defer s.audit.Close()
	return s.serve(ctx, folder)
}

// open returns a node that is listening, and a function that ends it.
func (s *setup) open(c cluster) (n *node, closeAll func(), err error) {
	cfg := s.cfg
	n = &node{cfg: cfg, log: cfg.Log, cluster: &c, flags: s.flags, keys: s.keys, witnesses: s.newWitnesses(), started: time.Now()}
	n.founds, n.named, n.trusted, n.growth = s.founds, s.named, s.trusted, s.growthFlags(&c)
	n.inbox = queue.New[event](cfg.Budget.InboxBytes / 2) // As much again may be in the loop's hands.
	n.clientQueue = newClientQueue(cfg.Budget.InboxBytes, cfg.Budget.Limits.RenewalBytes/2)
	n.clientQueue.gatherBy(replica.Gathering{Period: 2 * cfg.Budget.Limits.BatchSpacing, Batches: 1})
	n.monitor, n.logins = newMonitor(), login.NewDesk(n, cfg.Login)
	n.logins.LimitBytes(cfg.Budget.LoginBytes)
	n.auditor = s.audit.Auditor(audited{n}, request.Limits(cfg.Budget.Requests))
	n.reporting = semaphore.NewWeighted(1)
	n.tokenUses = n.newTokenUses()
	n.readiness = newReadiness(n.log)
	n.endorsements.bySigner, n.endorsements.changed = map[uint64]endorsed{}, make(chan struct{}, 1)
	n.status.Store(&publishedStatus{new(service.Status), make(chan struct{})}) // The observer reads it, even if listening fails.
	var stopObserver func()
	if n.observer, stopObserver, err = cfg.startObserver(n.explaining()); err != nil {
		n.logins.Close()
		return nil, nil, err
	}
	closeAll = func() {
		ports.CloseAll(slices.Concat(n.clientListeners, n.peerListeners))
		n.logins.Close()
		stopObserver()
	}
	if n.clientListeners, err = cfg.listenForClients(n.keys.clients); err == nil {
		n.peerListeners, err = cfg.listenForPeers(n.keys.peers)
	}
	if err != nil {
		closeAll()
		return nil, nil, err
	}
	n.log.Info("listening", "listen", ports.URLs(n.clientListeners), "listen_peers", ports.URLs(n.peerListeners))
	n.cfg.AdvertiseClientURLs = ports.WithGivenPorts(cfg.AdvertiseClientURLs, cfg.ListenClientURLs, n.clientListeners)
	if url := outOfReach(s.flags.member().PeerUrls, n.peerListeners); url != "" {
		n.log.Warn("other machines cannot call this replica, since --listen-peer-urls has only loopback addresses", "they_call", url)
	}
	n.openPeerPort = n.findOpenPort()
	n.connect()
	n.forwarder = n.newForwarder()
	return n, closeAll, nil
}

// runAs runs the replica as one member of one cluster.
func (s *setup) runAs(ctx context.Context, c cluster, folder vfs.FS) error {
	n, closeAll, err := s.open(c)
	if err != nil {
		return err
	}
	defer closeAll()
	if damage := n.describeDamage(); damage != "" {
		n.log.Error(damage, "times", n.cfg.Damage.Times)
	}
	n.publishIdle(Starting + readingFolder)
	owner, _ := datadir.Owner(folder) // Opening the folder reports any error.
	if err := n.prepareBackups(owner.MemberID == 0, len(c.roster.GetMembers()) == 1); err != nil {
		return err
	}
	stopConsole, err := n.serveConsole()
	if err != nil {
		return err
	}
	defer stopConsole()
	return n.run(ctx, folder, n.clientListeners, n.peerListeners)
}

// connect prepares the transport, which learns of its peers from the replica.
func (n *node) connect() {
	n.starvation = &starvation{self: n.cluster.self, quorum: 1, reports: map[uint64]verdictOnSelf{}}
	n.link = egress.New(n.cfg.Budget.Limits.LinkBytesASecond)
	n.transport = peer.New(peer.Config{
		Secure: n.keys.dialPeer, Greet: n.greet, Greeted: n.endorsements.note, Foreign: n.witnesses.doubt, Forwarded: n.serveForwarded,
		ClusterID: n.cluster.id, ID: n.cluster.self, ClientURLs: n.cfg.AdvertiseClientURLs, Log: n.log, Idle: n.cfg.Idle, Link: n.link,
		Deliver: func(from uint64, m *wire.Message, bytes int) {
			n.hedges.Heard(from, n.now())
			if m.Vitals != nil {
				n.monitor.heard(from, m.Vitals, n.now())
				return
			}
			if n.receiveUses(from, m) {
				return
			}
			if m.Report != nil {
				n.starvation.heard(from, m)
			}
			if m.Report.Suspects(n.cluster.self) { // The loop may be what is slow.
				n.cfg.Idle.Stir()
			}
			n.queueMessage(from, m, bytes)
		},
	})
}

func (n *node) run(ctx context.Context, folder vfs.FS, clientListeners, peerListeners []net.Listener) error {
	// The others outlive ctx, since handing over needs them.
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	var others sync.WaitGroup
	defer others.Wait()
	defer stop()
	defer n.inbox.Close()
	defer n.clientQueue.close()
	others.Go(func() { n.notifySystemd(running) })
	others.Go(func() { n.serveClients(running, clientListeners) })
	started := make(chan struct{})
	others.Go(func() { n.acceptPeers(running, peerListeners, started) })

	st := store.New()
	defer st.Close()
	st.LimitMemory(n.cfg.Budget.Limits.Memory)
	defer n.overflowToDisk(st)()
	defer populateAhead(st, &n.loading)()
	n.supplyResponses(st, &others)
	culprit := newCulpritTracker(n.cfg, os.Stderr)
	culprit.reportLastRun()
	defer culprit.close()
	st.Observe(culprit.observe)
	files, recovered, err := n.recoverState(ctx, folder, st)
	culprit.leaveNoTrace()
	if err != nil {
		return err
	}
	n.foundDamage, n.restored = len(recovered.Damage) > 0, st.Lineage().JustRestored()
	culprit.lastReplayed = recovered.Base.Index + uint64(len(recovered.Entries))
	n.writer = newWriter(files, n)
	oldLog := newLogReader(files.Log, n.inbox)
	processor := new(cpuquota.Watcher)
	others.Go(func() { processor.Run(running, n.cfg.Idle) })
	n.forgetEarlierCluster(folder, recovered)
	keeper, record := n.openRecord()
	defer keeper.close()
	rosters, heard := n.openHeardRoster(folder)
	n.stateRunner = newStateRunner(n.now)
	n.replica, err = replica.New(replica.Config{
		ClusterID: n.cluster.id, ID: n.cluster.self, Name: n.cfg.Name, ClientURLs: n.cfg.AdvertiseClientURLs, Flags: n.flagsToRecord(st.Roster()),
		Zone: n.cfg.Zone, Roster: n.cluster.roster, Named: n.named, ListenFirst: n.listenFirst(recovered, record), Existing: !n.founds, Limits: n.cfg.Budget.Limits,
		Growth: n.growth, HeardRoster: heard, KeepRoster: rosters.keep, DiskLearnt: n.writer.learnt(), HeapHasRoom: n.heapHasRoomFor,
		Processor: processor.Latest, Uplink: n.transport.Uplink, Stopwatch: n.now, PostRequests: n.stateRunner.post,
		Unread:    func() time.Duration { return n.unread.Wait(n.now()) },
		TimeOfDay: func() int64 { return time.Now().UnixMicro() }, TokenSecret: newTokenSecret,
		TrustDisk: n.cfg.TrustDisk, Continues: n.trusted, Record: record, KeepRecord: keeper.keep, WatchProgressEvery: n.cfg.WatchProgressEvery,
		Scrub: n.writer.scrubber.check, ScrubEvery: n.cfg.ScrubEvery,
		CatchUpDemand: n.link.SetCatchUpDemand, ReadLog: oldLog.read, Recorder: n.auditor.Recorder(&n.recorder), Rand: freshRand(), Log: n.log, Effects: effects{n.transport, n.writer, n},
	}, st, recovered, n.now())
	if err != nil {
		return errors.Join(err, files.Close())
	}
	n.log.Info("started", "name", n.cfg.Name, "member", fmt.Sprintf("%x", n.cluster.self),
		"cluster", fmt.Sprintf("%x", n.cluster.id), "index", recovered.State.Commit, "took", time.Since(n.started),
		"memory_budget", n.cfg.Budget.String(), "build", version.String())

	others.Go(func() { n.writer.run(running) })
	others.Go(func() { oldLog.run(running) })
	n.startServices(running, &others)
	others.Go(func() { rosters.run(running) })
	close(started)
	others.Go(func() { n.warnIfExposed(running, clientListeners, peerListeners) })
	// A replica that is stopping takes no writes, so those who wait for locks leave first.
	serving, stopServing := context.WithCancel(context.Background())
	defer stopServing()
	defer context.AfterFunc(ctx, func() {
		if servers := n.monitor.servers.Load(); servers != nil {
			servers.etcd.EndWaits()
		}
		stopServing()
	})()
	go n.stateRunner.run(n.replica.StateLoop(), culprit, n.restartIfDamaged) // The loop stops it.
	return keeper.afterLoop(n.loop(serving))
}

// startServices starts the goroutines that work beside a replica, until running ends.
func (n *node) startServices(running context.Context, others *sync.WaitGroup) {
	others.Go(func() { n.shareFigures(running) })
	others.Go(func() { n.followTokenUses(running) })
	others.Go(func() { n.transport.Run(running) })
	others.Go(func() { n.witnesses.watch(running, n.cluster.id) })
	others.Go(func() { n.keepEndorsements(running) })
	others.Go(func() { n.runBackups(running) })
	others.Go(func() { n.recallLoans(running) })
}

func (n *node) acceptPeers(ctx context.Context, listeners []net.Listener, started <-chan struct{}) {
	ports.Accept(ctx, listeners, ports.PeerRoom(), func(l net.Listener, socket net.Conn) {
		if conn := ports.Handshake(ctx, l, socket); conn != nil && n.transport.HoldUntil(ctx, conn, started) {
			n.servePeer(ctx, conn)
		}
	})
}

func freshRand() *rand.Rand {
	var seed [32]byte
	_, _ = crand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}

// recoverState loads the data folder into st, waiting for room if the disk is full.
func (n *node) recoverState(ctx context.Context, folder vfs.FS, st *store.Store) (*datadir.Storage, datadir.Recovered, error) {
	identity := n.cluster.identity(n.cfg.Name)
	n.loading.Store(true)
	defer n.loading.Store(false)
	// Unlike a newcomer, a founder gets here without having met a peer that it can work with.
	mayNeverJoin := n.founds && len(n.flags.roster.Members) > 1
	options := datadir.Options{RetainedLogBytes: n.cfg.Budget.Limits.RetainedLogBytes / 4, LeaveEmpty: mayNeverJoin}
	var spared []int64
	shed := func() {
		st.Shedder().Spare(spared)
		n.shedHistory(st)
	}
	for {
		machine := newLoader(st, n.newLoadProgress(datadir.BytesToLoad(folder)).add)
		machine.grown = func() {
			if shed != nil {
				shed()
			}
			if n.cfg.StoreBytes != nil {
				n.cfg.StoreBytes.Store(st.ResidentBytes())
			}
		}
		files, recovered, err := datadir.Open(folder, identity, options, machine)
		machine.close()
		if err == nil && shed != nil && st.Shedder().Misread() {
			n.log.Warn("a logged command reads history that does not fit --memory-budget; reading the folder again, and keeping that")
			_ = files.Close()  // Opening it again reports any error.
			if spared != nil { // Those were not all.
				shed = nil
			}
			spared = st.Shedder().Read()
			st.Reset()
			continue
		}
		if rev := st.Shedder().TrimTo(); rev != 0 {
			n.log.Warn("the oldest history does not fit --memory-budget, or is not in the folder; this replica serves once the leader has trimmed it", "to_revision", rev)
		}
		for _, damage := range recovered.Damage {
			n.log.Error("the data folder is damaged, and will be repaired from the other replicas", "damage", damage)
		}
		if err == nil && n.flagsWereCorrected(recovered) {
			return nil, recovered, errors.Join(errFlagsCorrected, files.Close())
		}
		if refusal := n.checkPeerPortAtStart(st, recovered); err == nil && refusal != nil {
			return nil, recovered, errors.Join(refusal, files.Close())
		}
		if !errors.Is(err, vfs.ErrFull) {
			if err != nil {
				err = fmt.Errorf("data folder %s: %w", n.cfg.DataDir, err)
			}
			return files, recovered, err
		}
		n.log.Error("the disk is full; waiting for room", "folder", n.cfg.DataDir)
		n.publishIdle(Starting + "the disk is full")
		st.Reset()
		select {
		case <-ctx.Done():
			return nil, recovered, err
		case <-time.After(2 * fullDiskRetry):
		}
	}
}

// shedHistory keeps a start within the budget. With other members it takes what the machine can spare, and
// then the overflow file, since their leader may have a larger budget, and may never trim what would be shed.
func (n *node) shedHistory(st *store.Store) {
	spareBytes := n.cfg.Budget.SpareBytes
	if len(n.cluster.roster.GetMembers()) == 1 && len(st.Roster().GetMembers()) <= 1 {
		spareBytes = 0
	} else if n.canOverflow != nil && n.canOverflow() {
		return
	}
	replica.ShedHistory(st, &n.cfg.Budget.Limits, spareBytes)
}

func (n *node) now() time.Duration { return time.Since(n.started) }

type effects struct {
	*peer.Transport
	*writer
	node *node
}

// Send leaves it to the loop to flush the transport.
func (e effects) Send(to uint64, lane wire.Lane, m *wire.Message) { e.Gather(to, lane, m) }
