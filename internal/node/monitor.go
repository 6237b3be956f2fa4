package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/invariant"
	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/node/logqueue"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
	"github.com/quarrystone/steadyhand/internal/server/native"
)

const (
	figuresEvery = 250 * time.Millisecond
	// vitalsWindow is how many of those periods a replica's vitals cover.
	vitalsWindow = 4
	// A member that led this shortly before its verdict lost the office by it. The replicas
	// reach a verdict at slightly different times, and the first few are enough to act.
	deposedWithin = 500 * time.Millisecond
)

// A monitor keeps the figures that operators see. The loop hands it a snapshot now and then;
// it adds what lies outside the loop, publishes that, and sends the other replicas a summary.
// So every replica can describe the whole cluster from memory, and looking asks nothing of
// the loop or of any peer.
type monitor struct {
	// The loop's alone.
	syncs   latency.Histogram
	takenAt time.Duration
	ledAt   map[uint64]time.Duration

	snapshots chan *service.Figures // one waits at most; the next is dropped
	servers   atomic.Pointer[clientServers]
	latest    atomic.Pointer[service.Figures]

	mu     sync.Mutex                             // for replacing vitals, which the loop reads without it
	vitals atomic.Pointer[map[uint64]heardVitals] // by member, this one included
}

type clientServers struct {
	native *native.Server
	etcd   *etcdapi.Server
}

type heardVitals struct {
	*api.Vitals
	at time.Duration
}

func newMonitor() *monitor {
	m := &monitor{ledAt: map[uint64]time.Duration{}, snapshots: make(chan *service.Figures, 1)}
	m.latest.Store(new(service.Figures))
	m.vitals.Store(&map[uint64]heardVitals{})
	return m
}

func (m *monitor) heard(from uint64, v *api.Vitals, now time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	vitals := maps.Clone(*m.vitals.Load())
	vitals[from] = heardVitals{v, now}
	m.vitals.Store(&vitals)
}

// annotate adds to a status that is about to be published.
func (m *monitor) annotate(s *service.Status, now time.Duration) {
	m.ledAt[s.Leader] = now
	vitals := *m.vitals.Load()
	for i := range s.Members {
		member := &s.Members[i]
		if v, ok := vitals[member.ID]; ok {
			member.Vitals, member.VitalsAge = v.Vitals, now-v.at
		}
		ledAt, led := m.ledAt[member.ID]
		member.Deposed = member.Slow != "" && led && s.Leader != 0 && s.Leader != member.ID && now-ledAt < member.SlowFor+deposedWithin
	}
}

// takeFigures runs on the loop.
func (n *node) takeFigures(now time.Duration) {
	n.recorder.Advance(now)
	if n.cfg.StoreBytes != nil {
		n.cfg.StoreBytes.Store(n.replica.StoreBytes())
	}
	m := n.monitor
	if now-m.takenAt < figuresEvery {
		return
	}
	n.clientQueue.gatherBy(n.replica.Gathering())
	f := n.replica.Figures()
	f.Syncs, m.takenAt = m.syncs, now
	select {
	case m.snapshots <- f:
	default:
	}
}

// addTroubles fills in what an operator should know, beyond the figures.
func (n *node) addTroubles(v *api.Vitals, status *service.Status) {
	v.Waiting, v.Troubles = waitingFor(status), status.Troubles
	if v.OpenPeerPort = n.openPeerPort != ""; v.OpenPeerPort && status.AuthEnabled {
		v.Troubles = append(slices.Clip(v.Troubles), "authentication is on and its peer port has no TLS, so it will not start again without --trust-peer-network")
	}
	if n.noInodes.Load() {
		v.Troubles = append(slices.Clip(v.Troubles), "the disk has no inodes left, so it can neither write a checkpoint nor restart")
	}
	if trouble := n.backupTrouble(); trouble != "" {
		v.Troubles = append(slices.Clip(v.Troubles), trouble)
	}
	var ofArchive string
	if v.Archive, ofArchive = n.describeArchive(status); ofArchive != "" {
		v.Troubles = append(slices.Clip(v.Troubles), ofArchive)
	}
	if damage := n.describeDamage(); damage != "" {
		v.Troubles = append(slices.Clip(v.Troubles), damage)
	}
}

// shareFigures completes each snapshot and passes it on, until ctx ends.
func (n *node) shareFigures(ctx context.Context) {
	type snapshot struct {
		*service.Figures
		at time.Duration
	}
	m := n.monitor
	recent := []snapshot{{new(service.Figures), n.now()}}
	space := newSpaceLog(n.log)
	var shared *api.Vitals
	broken := brokenInvariants{log: n.log}
	share := func(v *api.Vitals, status *service.Status) {
		n.addTroubles(v, status)
		if broken.trouble != "" {
			v.Troubles = append(slices.Clip(v.Troubles), broken.trouble)
		}
		m.heard(status.MemberID, v, n.now())
		for _, member := range status.Members {
			if member.ID != status.MemberID {
				n.transport.Send(member.ID, wire.Control, &wire.Message{Vitals: v})
			}
		}
		shared = v
	}
	for {
		status, changed := n.Status()
		if shared != nil && shared.Waiting != waitingFor(status) {
			// The others would go on telling operators that this replica is not ready.
			share(proto.CloneOf(shared), status)
		}
		var f *service.Figures
		select {
		case <-ctx.Done():
			return
		case <-changed:
			continue
		case f = <-m.snapshots:
		}
		if s := m.servers.Load(); s != nil {
			f.NativeClients, f.EtcdClients = s.native.Clients(), s.etcd.Clients()
		}
		f.MemoryDamages = n.cfg.Damage.Times
		broken.note(invariant.Unmet())
		f.BrokenInvariants = broken.times
		m.latest.Store(f)

		now := n.now()
		v := vitalsBetween(recent[0].Figures, f)
		v.Window = int64(now - recent[0].at)
		if s := m.servers.Load(); s != nil {
			near, far := s.etcd.ClientRoundTrips()
			v.NearClients, v.FarClients = int64(near), int64(far)
		}
		status, _ = n.Status()
		space.observe(f.Queues, status.Alarms, now)
		noteDetours(v, status.Members)
		share(v, status)
		recent = append(recent[max(0, len(recent)+1-vitalsWindow):], snapshot{f, now})
	}
}

func noteDetours(v *api.Vitals, members []service.Member) {
	for _, trip := range v.RoundTrips {
		for _, m := range members {
			if m.ID == trip.To {
				trip.Via = m.Via
			}
		}
	}
}

func waitingFor(status *service.Status) string {
	if status.Serving {
		return ""
	}
	return status.Waiting
}

func vitalsBetween(from, to *service.Figures) *api.Vitals {
	failed := func(f *service.Figures) uint64 { return f.Refused + f.FailedReads + f.FailedWrites }
	calls, reads := to.Writes.Since(from.Writes), to.Reads.Since(from.Reads)
	calls.Merge(reads.Counts[:])
	v := &api.Vitals{
		Clients: uint32(to.NativeClients + to.EtcdClients), Latencies: calls.Counts[:], Failed: failed(to) - failed(from),
		SyncP99:   int64(max(to.Syncs.Since(from.Syncs).Quantile(0.99), to.DiskDelay)),
		LoopDelay: int64(to.LoopDelay), Copying: to.Copying, CopiedBytes: to.CopiedBytes,
		Build: &api.Build{Name: version.String(), OldestVersion: version.Oldest, NewestVersion: version.Newest},
	}
	for _, p := range to.Peers {
		if i := slices.IndexFunc(from.Peers, func(earlier service.PeerFigures) bool { return earlier.ID == p.ID }); i >= 0 {
			p.RoundTrips = p.RoundTrips.Since(from.Peers[i].RoundTrips)
		}
		v.RoundTrips = append(v.RoundTrips, &api.RoundTrip{To: p.ID, P99: int64(p.RoundTrips.Quantile(0.99))})
	}
	return v
}

// figuresAge is the time since the loop's latest snapshot, if it has taken any.
func (n *node) figuresAge() (age time.Duration, taken bool) {
	status, _ := n.Status()
	own, taken := (*n.monitor.vitals.Load())[status.MemberID]
	return n.now() - own.at, taken
}

// Figures returns the loop's latest snapshot, with the queues outside the loop as they are now.
func (n *node) Figures() *service.Figures {
	f := *n.monitor.latest.Load()
	f.Age, _ = n.figuresAge()
	f.PeerTraffic = n.transport.Traffic()
	f.BackupsFailing, f.BackedUpAt = n.backupTrouble() != "", n.backupHealth.SavedAt()
	st, _ := n.Status()
	f.Archive = n.archiveHealth.Vitals(st.HistoryID, time.Now())
	f.Calls, f.CostlyCalls, f.Stages = n.recorder.Calls(n.auth.Load(), n.now()), n.recorder.CostlyCalls(), n.observer.Figures()
	f.Queues = slices.Concat(f.Queues, n.transport.Queues(), n.logins.Queues())
	f.Queues = append(f.Queues, service.Bytes("inbox", n.inbox.Bytes(), n.cfg.Budget.InboxBytes/2), n.clientQueue.figure())
	n.auditor.AddFigures(&f)
	if o := n.cfg.LogOutput; o != nil {
		f.Queues = append(f.Queues, service.Bytes("log_lines", o.Bytes(), logqueue.MaxBytes))
	}
	if s := n.monitor.servers.Load(); s != nil {
		f.Relays = s.native.Relays()
		f.GRPCCalls = s.etcd.Calls()
		f.Queues = slices.Concat(f.Queues, s.native.Queues(), s.native.FullestQueues(), s.etcd.FullestQueues())
	}
	return &f
}
