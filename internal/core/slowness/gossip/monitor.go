package gossip

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/slowness/uplink"
)

// Packets counts those sent, and those of them that had to be sent again.
type Packets = struct{ Sent, Lost uint64 }

// Config is what a Monitor needs. replica.Config describes the two functions.
type Config struct {
	Health    *health.Detector
	Processor func() health.Processor
	Uplink    func() uplink.Sample
	Log       *slog.Logger
}

// A Monitor measures this replica, and gives the detector both that and what the peers report.
type Monitor struct {
	cfg Config

	meter    health.Meter
	uplink   uplink.Meter
	capacity health.Capacity // as last assessed

	assessedAt     time.Duration
	newAccusations bool // some peer's have changed in number since then
	peers          group.PerPeer[peer]
}

type peer struct {
	roundTrips latency.Histogram
	// The latest counts of packets to it, and from its present process.
	packetsOut, packetsIn Packets
}

// NewMonitor returns a Monitor that has measured nothing.
func NewMonitor(cfg Config) *Monitor { return &Monitor{cfg: cfg} }

// Late is told that one of the replica's two loops has been kept waiting.
func (m *Monitor) Late(late, now time.Duration) { m.meter.Late(late, now) }

// Applied is told how long the state loop took over some commands.
func (m *Monitor) Applied(commands int, took, now time.Duration) {
	m.meter.Applied(commands, took, now)
}

// LoopDelay is the longest that either loop has lately been kept waiting.
func (m *Monitor) LoopDelay(now time.Duration) time.Duration { return m.meter.Worst(now) }

// Link is what this replica's network link could send, as last assessed.
func (m *Monitor) Link() uplink.Figures { return m.capacity.Link }

// Delays is what the replica knows of its own queues.
type Delays struct {
	Disk, State time.Duration
	// DiskLoad is as in health.Report.
	DiskLoad time.Duration
	// DiskBacklogged says that what waits for the disk has nearly filled the leader's window.
	DiskBacklogged bool
}

// AssessIsDue reports whether to call Assess now.
func (m *Monitor) AssessIsDue(now time.Duration) bool {
	return m.newAccusations || now-m.assessedAt >= assessEvery
}

// Assess has the detector look at the evidence. It reports whether the peers should hear
// at once what came of that, and whether some verdict has changed.
func (m *Monitor) Assess(v group.View, own Delays) (announce, verdictChanged bool) {
	m.assessedAt, m.newAccusations = v.Now, false
	m.uplink.Observe(m.cfg.Uplink())
	link := m.uplink.Figures()
	before := m.capacity.Link
	narrowed := link.Capacity > 0 && (before.Capacity == 0 || linkowner.Wider*float64(link.Capacity) < float64(before.Capacity))
	linkIsNews := link.Full > 0 && link.Full != before.Full || narrowed // Probes wait behind the data that fills the link.
	m.capacity = health.Capacity{Processor: m.cfg.Processor(), Cost: m.meter.Cost(v.Now), Link: link}
	accusationsChanged, changed := m.cfg.Health.Update(health.Report{
		DiskDelay: own.Disk, DiskLoad: own.DiskLoad, LoopDelay: m.LoopDelay(v.Now), StateDelay: own.State, DiskBacklogged: own.DiskBacklogged, Capacity: m.capacity,
		Leading: v.Leads(),
	}, v.Now)
	for _, id := range changed {
		if verdict := m.cfg.Health.Verdict(id); verdict.Resource == health.None {
			m.cfg.Log.Info("replica is healthy again", "replica", v.Name(id))
		} else {
			m.cfg.Log.Warn("replica is slow", "replica", v.Name(id), "resource", verdict.Resource.String(), "evidence", verdict.Evidence())
		}
	}
	return linkIsNews || accusationsChanged || len(changed) > 0, len(changed) > 0
}

// Describe adds this replica's measurements and accusations to a report.
func (m *Monitor) Describe(report *wire.Report, own Delays, now time.Duration) {
	c := m.capacity
	report.DiskDelay, report.StateDelay, report.DiskBacklogged = int64(own.Disk), int64(own.State), own.DiskBacklogged
	report.DiskLoad = int64(own.DiskLoad)
	report.LoopDelay, report.Cost = int64(m.LoopDelay(now)), int64(c.Cost)
	report.CpuLimit, report.CpuUsed, report.CpuCores = uint32(1000*c.Limit), uint32(1000*c.Used), uint32(c.Cores)
	report.LinkRecent, report.LinkBest, report.LinkLimit = c.Link.Recent, c.Link.Best, c.Link.Limit
	report.LinkFull, report.LinkQueues = c.Link.Full, c.Link.Queues
	report.LinkCapacity, report.LinkCarried = c.Link.Capacity, c.Link.Carried
	report.LinkRate, report.LinkSpare = c.Link.Rate, c.Link.Spare
	report.LinkQuorumWait, report.LinkAnswerWait = int64(c.Link.QuorumWait), int64(c.Link.AnswerWait)
	report.SlowMembers = m.cfg.Health.SlowMembers()
	for _, a := range m.cfg.Health.Accusations() {
		report.Accusations = append(report.Accusations, &wire.Accusation{
			Member: a.Member, Resource: uint32(a.Resource), Delay: int64(a.Delay), Usual: int64(a.Usual),
			Loss: a.Loss, UsualLoss: a.UsualLoss, Pause: a.Pause, LossInward: a.LossInward,
		})
	}
}

// healthReportIn is the converse of Describe.
func healthReportIn(report *wire.Report) health.Report {
	t := health.Report{
		DiskDelay: time.Duration(report.DiskDelay), DiskLoad: time.Duration(report.DiskLoad), LoopDelay: time.Duration(report.LoopDelay),
		Interval: min(time.Duration(report.Interval), health.Freshness/2), SlowMembers: report.SlowMembers,
		DiskBacklogged: report.DiskBacklogged, StateDelay: time.Duration(report.StateDelay), Leading: report.Leading,
		Capacity: health.Capacity{
			Processor: health.Processor{
				Limit: float64(report.CpuLimit) / 1000, Used: float64(report.CpuUsed) / 1000, Cores: float64(report.CpuCores),
			},
			Cost: time.Duration(report.Cost),
			Link: uplink.Figures{
				Recent: report.LinkRecent, Best: report.LinkBest, Limit: report.LinkLimit, Full: report.LinkFull, Queues: report.LinkQueues,
				Load: linkowner.Load{
					Capacity: report.LinkCapacity, Carried: report.LinkCarried, Rate: report.LinkRate, Spare: report.LinkSpare,
					QuorumWait: time.Duration(report.LinkQuorumWait), AnswerWait: time.Duration(report.LinkAnswerWait),
				},
			},
		},
	}
	for _, a := range report.Accusations {
		t.Accusations = append(t.Accusations, health.Accusation{
			Member: a.Member, Resource: health.Resource(a.Resource), Delay: time.Duration(a.Delay), Usual: time.Duration(a.Usual),
			Loss: a.Loss, UsualLoss: a.UsualLoss, Pause: a.Pause, LossInward: a.LossInward,
		})
	}
	return t
}

// Sending is given a report that is about to go to p, and the network's latest count of packets to p.
func (m *Monitor) Sending(p *group.Peer, report *wire.Report, packets Packets, now time.Duration) {
	if added, ok := advance(&m.peers.Of(p).packetsOut, packets); ok {
		m.cfg.Health.Carried(p.ID, added.Sent, added.Lost, now)
		m.cfg.Health.SentTo(p.ID, added.Sent, added.Lost, now)
	}
	report.PacketsSent, report.PacketsLost = packets.Sent, packets.Lost
	if report.Probe {
		m.cfg.Health.Probed(p.ID, time.Duration(report.SentAt))
	}
}

// advance moves a count on, and returns what was added to it. It reports false if the count has begun again.
func advance(known *Packets, latest Packets) (added Packets, ok bool) {
	before := *known
	*known = latest
	return Packets{Sent: latest.Sent - before.Sent, Lost: latest.Lost - before.Lost}, latest.Sent >= before.Sent && latest.Lost >= before.Lost
}

// Restarted is given the first report of a new process of p's.
func (m *Monitor) Restarted(p *group.Peer, report *wire.Report, now time.Duration) {
	m.peers.Of(p).packetsIn = Packets{Sent: report.PacketsSent, Lost: report.PacketsLost}
	m.cfg.Health.Restarted(p.ID, now)
}

// Received is told that p's report has replaced an earlier one. Heard must follow.
func (m *Monitor) Received(p *group.Peer, earlier *wire.Report, now time.Duration) {
	m.newAccusations = m.newAccusations || len(p.Report.Accusations) != len(earlier.Accusations)
	if added, ok := advance(&m.peers.Of(p).packetsIn, Packets{Sent: p.Report.PacketsSent, Lost: p.Report.PacketsLost}); ok {
		m.cfg.Health.Carried(p.ID, added.Sent, added.Lost, now)
	}
}

// Heard gives the detector what p's latest report says, and how far p is behind.
func (m *Monitor) Heard(v group.View, p *group.Peer) {
	lag := v.LagOf(p.Report.Applied)
	if p.Report.Leading || v.Leader == raft.None {
		lag = 0 // there is nothing to be behind
	}
	m.cfg.Health.Heard(p.ID, healthReportIn(p.Report), lag, v.Now)
}

// Echoed is given p's answer to one of this process's probes. loaded says that a catch-up is filling the link.
func (m *Monitor) Echoed(p *group.Peer, answer *wire.Message, loaded bool, now time.Duration) {
	sentAt := time.Duration(answer.Echo.SentAt)
	m.cfg.Health.Echoed(p.ID, sentAt, now)
	m.peers.Of(p).roundTrips.Add(now - sentAt)
	p.Echoed(answer.Boot, sentAt)
	p.Path.Timed(now-sentAt, loaded, now)
}

// RoundTrips returns the times of all of p's answers to probes.
func (m *Monitor) RoundTrips(p *group.Peer) latency.Histogram { return m.peers.Of(p).roundTrips }
