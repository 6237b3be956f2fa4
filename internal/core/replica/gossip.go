package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/recovery/rejoin"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/slowness/uplink"
)

const (
	// busyFor is how long after a client's request probes keep their fast pace.
	busyFor = 5 * time.Second
	// assessEvery is the least time between two looks at the evidence.
	assessEvery = time.Millisecond
	// maxHashes is how many recent hashes are kept to compare with peers'.
	maxHashes = 64
)

// A gossipPeer is what gossip keeps for each peer.
type gossipPeer struct {
	differs    bool // its state's hash was not ours when last compared
	roundTrips latency.Histogram
	probeAt    time.Duration // none is sent sooner
	// The latest counts of packets to it, and from it in its present run.
	packetsOut, packetsIn Packets
}

func (r *Replica) noteRoundTrip(p *group.Peer, took time.Duration) {
	r.gossip.peers.Of(p).roundTrips.Add(took)
	p.Path.Timed(took, r.fetcher.LoadsLink(), r.now)
}

// gossip sends every peer a report many times a second. Reports double as probes, and go
// the way of real requests: through the log's connection, and the loops at both ends.
type gossip struct {
	probedAt   time.Duration
	reportedAt time.Duration // makes the times on reports distinct
	urgent     bool          // something has changed that the others should hear now
	busyAt     time.Duration
	interval   time.Duration // until the next probe, as the last one promised

	assessedAt     time.Duration
	newTestimony   bool
	meter          health.Meter
	uplink         uplink.Meter
	capacity       health.Capacity // as last assessed
	linkTest       linkTest
	longWriteUntil time.Duration // a leader has lately said that it was sending one
	narrowUntil    time.Duration // this replica's link has lately been too narrow for copies

	peers group.PerPeer[gossipPeer]

	hashes []stateHash
}

type stateHash struct{ index, hash uint64 }

// report describes this replica, leaving out what depends on the recipient.
func (r *Replica) report() *wire.Report {
	last, capacity, users := r.memLog.Last(), r.gossip.capacity, r.LatestAuth()
	report := &wire.Report{
		Term: r.term, Leading: r.role == raft.StateLeader, Electors: r.election.Electors(r.view()),
		FirstIndex: r.memLog.Base().Index + 1, LastIndex: last.Index, LastTerm: last.Term, Applied: r.applied(),
		Existing:  r.cfg.Existing,
		Importing: r.fetcher.importing(), KeepAfter: r.fetcher.KeepAfter(&r.summary, r.commit), Unfit: r.unfit(),
		DiskDelay: int64(r.walQueue.Delay(r.now)), LoopDelay: int64(r.loopDelay()), Convicts: r.health.Convicts(),
		RosterVersion: r.group.Roster().Version, Introduction: r.reconfig.Introduction(r.view()), Drained: r.handover.Leaving(r.now) && !r.serving && r.frontend.OwesOnlyChanges(), AuthEnabled: users.Enabled(),
		WantsCopies: r.wantsCopies(), DiskBacklogged: r.diskBacklogged(),
		CpuLimit: uint32(1000 * capacity.Limit), CpuUsed: uint32(1000 * capacity.Used), CpuCores: uint32(capacity.Cores),
		Cost:       int64(capacity.Cost),
		LinkRecent: capacity.Link.Recent, LinkBest: capacity.Link.Best, LinkLimit: capacity.Link.Limit, LinkFull: capacity.Link.Full,
		LinkQueues:  capacity.Link.Queues,
		MemoryHolds: r.limits.StateBytes, OldestRead: r.readers.oldest(r.view()), HistoryBytes: r.summary.HistoryBytes,
		RenewalWait: int64(r.frontend.RenewalWait()), AuthHash: users.Hash(),
		UnreadWait: int64(r.cfg.Unread()), LacksHistory: r.summary.LacksHistory,
	}
	if p := r.group.Peer(r.leader); p != nil && r.now < p.ArrivingUntil {
		report.AwaitsRest = r.term
	}
	report.StateDelay = int64(r.handoff.delay(r.now))
	r.clock.Describe(r.view(), report)
	r.disks.Describe(report)
	r.describeLinks(report)
	report.WantsDurable = r.farFromLeader()
	r.rejoin.Describe(r.view(), report, r.walQueue.State().Whole)
	report.NewestVersion = r.upgrade.newest
	report.LongWrite = r.now < r.leaderState.longWriteUntil
	r.replacement.Describe(report, r.now)
	if n := len(r.gossip.hashes); n > 0 {
		report.HashIndex, report.Hash = r.gossip.hashes[n-1].index, r.gossip.hashes[n-1].hash
	}
	for _, a := range r.health.Accusations() {
		report.Accusations = append(report.Accusations, &wire.Accusation{
			Member: a.Member, Resource: uint32(a.Resource), Delay: int64(a.Delay), Usual: int64(a.Usual),
			Loss: a.Loss, UsualLoss: a.UsualLoss, Pause: a.Pause, LossInward: a.LossInward})
	}
	return report
}

func (r *Replica) stepGossip() {
	g := &r.gossip
	every := r.limits.IdleProbeEvery
	if r.busy() {
		every = r.limits.BusyProbeEvery
	}
	if g.urgent {
		g.urgent = false
		r.broadcast(wire.Control)
	}
	if len(r.group.Peers()) > 0 && r.due(g.probedAt+min(every, g.interval)) {
		g.probedAt, g.interval = r.now, every
		r.due(r.now + every)
		r.broadcast(wire.Log)
	}
}

func (r *Replica) broadcast(lane wire.Lane) {
	g := &r.gossip
	g.reportedAt = max(r.now, g.reportedAt+1)
	var behind []uint64
	if r.role == raft.StateLeader {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if p := r.group.Peer(id); progress.Next <= r.memLog.Base().Index || p != nil && r.links.Of(p).laggard {
				behind = append(behind, id)
			}
		})
	}
	for _, p := range r.group.Peers() {
		interval, due := r.paceProbes(p, lane)
		if !due {
			continue
		}
		report := r.report()
		report.Interval = int64(interval)
		report.SentAt, report.Probe, report.YouAreBehind = int64(g.reportedAt), lane == wire.Log, slices.Contains(behind, p.ID)
		r.countPackets(p, &r.gossip.peers.Of(p).packetsOut, r.cfg.Effects.Packets(p.ID))
		report.PacketsSent, report.PacketsLost = r.gossip.peers.Of(p).packetsOut.Sent, r.gossip.peers.Of(p).packetsOut.Lost
		if report.Probe {
			r.health.Probed(p.ID, g.reportedAt)
			r.probeDirectLink(p)
		}
		report.Testimony = r.rejoin.Attestation(r.view(), p)
		report.YouAreLeaving = r.reconfig.AsksToLeave(p.ID, r.now)
		if left := r.election.RiskLeft(r.view()); left > 0 {
			report.RiskUntil = p.Report.SentAt + int64(left) // its clock has passed that of its latest report
		}
		m := &wire.Message{Report: report}
		if report.Testimony == nil { // That has them all, and the recipient reads only one of the two.
			m.Floors = r.rejoin.AdmissionsAheadOf(p)
		}
		if p.Report.RosterVersion < r.group.Roster().Version || !p.Present(r.now) { // one that knows no roster is silent
			m.Roster = r.group.Roster()
		}
		if r.forks.Outgrown() { // its members call only those of the founders that they still have
			m.Roster = r.forks.Original()
		}
		r.send(p, lane, m)
	}
}

// countPackets tells the detector what has been added to one of p's counts.
func (r *Replica) countPackets(p *group.Peer, known *Packets, latest Packets) {
	if latest.Sent >= known.Sent && latest.Lost >= known.Lost {
		sent, lost := latest.Sent-known.Sent, latest.Lost-known.Lost
		r.health.Carried(p.ID, sent, lost, r.now)
		if known == &r.gossip.peers.Of(p).packetsOut {
			r.health.SentTo(p.ID, sent, lost, r.now)
		}
	}
	*known = latest
}

func (r *Replica) answerProbe(p *group.Peer, m *wire.Message) {
	if m.Report.GetProbe() {
		r.send(p, wire.Log, &wire.Message{ToBoot: m.Boot, Echo: &wire.Echo{SentAt: m.Report.SentAt}})
	}
}

func (r *Replica) receiveReport(p *group.Peer, m *wire.Message) {
	report := m.Report
	r.answerProbe(p, m)
	packets := Packets{Sent: report.PacketsSent, Lost: report.PacketsLost}
	if m.Boot != p.Incarnation {
		if p.HeardFormer(m.Boot, r.now) {
			return
		}
		p.Restarted(m.Boot, r.now)
		r.readers.adopt(p, r.now)
		r.gossip.peers.Of(p).differs, r.gossip.peers.Of(p).packetsIn, r.gossip.urgent = false, packets, true
		r.health.Restarted(p.ID, r.now)
	} else if report.SentAt <= p.Report.SentAt {
		return
	}
	if report.Importing && !p.Report.Importing {
		r.readers.adopt(p, r.now)
	}
	r.gossip.newTestimony = r.gossip.newTestimony || len(report.Accusations) != len(p.Report.Accusations)
	p.TakeReport(m, r.incarnation, r.now)
	r.countPackets(p, &r.gossip.peers.Of(p).packetsIn, packets)
	r.noteLinks(p)
	r.renewClaim(p)
	r.clock.NoteReport(report, r.now)

	attestation := health.Testimony{
		DiskDelay: time.Duration(report.DiskDelay), LoopDelay: time.Duration(report.LoopDelay),
		Interval: min(time.Duration(report.Interval), health.Freshness/2), Convicts: report.Convicts,
		DiskBacklogged: report.DiskBacklogged, StateDelay: time.Duration(report.StateDelay),
		Capacity: health.Capacity{
			Processor: health.Processor{
				Limit: float64(report.CpuLimit) / 1000, Used: float64(report.CpuUsed) / 1000, Cores: float64(report.CpuCores),
			},
			Cost: time.Duration(report.Cost),
			Link: uplink.Figures{
				Recent: report.LinkRecent, Best: report.LinkBest, Limit: report.LinkLimit, Full: report.LinkFull, Queues: report.LinkQueues,
			},
		},
	}
	for _, a := range report.Accusations {
		attestation.Accusations = append(attestation.Accusations, health.Accusation{
			Member: a.Member, Resource: health.Resource(a.Resource), Delay: time.Duration(a.Delay), Usual: time.Duration(a.Usual),
			Loss: a.Loss, UsualLoss: a.UsualLoss, Pause: a.Pause, LossInward: a.LossInward})
	}
	lag := r.view().LagOf(report.Applied)
	if report.Leading || r.leader == raft.None {
		lag = 0 // there is nothing to be behind
	}
	r.health.Heard(p.ID, attestation, lag, r.now)

	r.obey(r.rejoin.NoteLeader(r.view(), m))
	if report.YouAreBehind {
		r.correctLeader(p)
	}
	if report.YouAreLeaving && report.Term >= r.term {
		r.announceIf(r.handover.Leave(r.now))
	}
	r.noteLongMessages(p)
	if r.role == raft.StateLeader && (!r.view().InLaterEpoch(report.Term) || r.view().InLaterEpoch(rejoin.ElectedTerm(m))) {
		r.adoptTerm(report.Term) // an unconfirmed replica in a later term has no other way to say so
	}
	r.compareHash(p)
}

func (r *Replica) noteLoopDelay(late, now time.Duration) {
	r.gossip.meter.Late(late, now)
	r.health.Paused(late, now)
	r.handoff.excuse(late)
}

func (r *Replica) loopDelay() time.Duration { return r.gossip.meter.Worst(r.now) }

func (r *Replica) assessHealth() {
	g := &r.gossip
	if !g.newTestimony && r.now-g.assessedAt < assessEvery {
		return
	}
	g.assessedAt, g.newTestimony = r.now, false
	g.uplink.Observe(r.cfg.Uplink())
	link := g.uplink.Figures()
	// Probes wait behind the data that fills the link.
	g.urgent = g.urgent || link.Full > 0 && link != g.capacity.Link
	g.capacity = health.Capacity{Processor: r.cfg.Processor(), Cost: g.meter.Cost(r.now), Link: link}
	own := health.Testimony{DiskDelay: r.walQueue.Delay(r.now), LoopDelay: r.loopDelay(), Capacity: g.capacity}
	own.DiskBacklogged = r.diskBacklogged()
	own.StateDelay = r.handoff.delay(r.now)
	accusations, changed := r.health.Update(own, r.now)
	r.clock.NoteUnread(r.view(), r.cfg.Unread())
	r.background.SetLeeway(r.health.Leeway())
	g.urgent = g.urgent || accusations || len(changed) > 0
	for _, id := range changed {
		r.statusChanged = true
		if v := r.health.Verdict(id); v.Resource == health.None {
			r.log.Info("replica is healthy again", "replica", r.group.Name(id))
		} else {
			r.log.Warn("replica is slow", "replica", r.group.Name(id), "resource", v.Resource.String(), "evidence", v.Evidence())
		}
	}
}

func (r *Replica) noteHash(index, hash uint64) {
	g := &r.gossip
	if g.hashes = append(g.hashes, stateHash{index, hash}); len(g.hashes) > maxHashes {
		g.hashes = g.hashes[1:]
	}
}

// compareHash takes this replica out of service once a quorum's state differs from its own.
func (r *Replica) compareHash(p *group.Peer) {
	for _, mine := range slices.Backward(r.gossip.hashes) {
		if mine.index == p.Report.HashIndex {
			r.gossip.peers.Of(p).differs = mine.hash != p.Report.Hash
			break
		}
	}
	differing := 0
	for _, p := range r.group.Peers() {
		if r.gossip.peers.Of(p).differs && !p.Learner {
			differing++
		}
	}
	if differing >= r.group.Quorum() {
		r.diverge()
	}
}

func (r *Replica) diverge() {
	if !r.diverged {
		r.diverged, r.gossip.urgent = true, true
		r.log.Error(divergedAdvice, "index", r.applied())
	}
}

// announceIf has the peers sent a report at the end of this Step, if there is news.
func (r *Replica) announceIf(news bool) { r.gossip.urgent = r.gossip.urgent || news }
