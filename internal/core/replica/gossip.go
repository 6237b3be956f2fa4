package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/catchup"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/slowness/netpath"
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

// A peer is what this replica knows of another.
type peer struct {
	ID      uint64
	Name    string
	Learner bool
	address string // at which it is called
	movedAt uint64 // the first entry since that changed

	incarnation  uint64
	report       *wire.Report // its latest; never nil
	progressMark *wire.Mark   // that came with it
	heardAt      time.Duration
	knowsMe      bool // the report was made after this run began
	differs      bool // its state's hash was not ours when last compared
	history      peerHistory
	former       []formerRun
	ousted       formerRun // stands for every run that is not heeded, since a later one was let in

	arrivingUntil time.Duration // a long message of its counts as on its way

	warning    voterWarning
	newcomers  *wire.Floors // that its latest unanimous campaign would let in
	link       link
	roundTrips latency.Histogram
	probeAt    time.Duration    // none is sent sooner
	path       netpath.Estimate // to its present run
	// The latest counts of packets to it, and from it in its present run.
	packetsOut, packetsIn Packets

	batch   wire.BatchID // the latest that it has forwarded
	catchUp catchup.Peer
}

// present reports whether p and this run have lately heard each other.
func (p *peer) present(now time.Duration) bool { return p.knowsMe && now-p.heardAt < health.Freshness }

// attends reports whether p is present and has a vote.
func (p *peer) attends(now time.Duration) bool { return !p.Learner && p.present(now) }

func (r *Replica) noteRoundTrip(p *peer, took time.Duration) {
	p.roundTrips.Add(took)
	p.path.Timed(took, r.fetcher.LoadsLink(), r.now)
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

	hashes   []stateHash
	diverged bool
}

type stateHash struct{ index, hash uint64 }

func (r *Replica) peer(id uint64) *peer {
	for _, p := range r.peers {
		if p.ID == id {
			return p
		}
	}
	return nil
}

// reportedLeader returns the peer that says it leads, in a term no older than ours. It is
// how a replica that takes no part in consensus knows of a leader.
func (r *Replica) reportedLeader() (leader *peer) {
	for _, p := range r.peers {
		if p.report.Leading && p.present(r.now) && p.report.Term >= r.term && (leader == nil || p.report.Term > leader.report.Term) {
			leader = p
		}
	}
	return leader
}

// report describes this replica, leaving out what depends on the recipient.
func (r *Replica) report() *wire.Report {
	last, capacity, users := r.memLog.last(), r.gossip.capacity, r.LatestAuth()
	report := &wire.Report{
		Term: r.term, Leading: r.role == raft.StateLeader, Electors: r.electors(),
		FirstIndex: r.memLog.base.Index + 1, LastIndex: last.Index, LastTerm: last.Term, Applied: r.applied(),
		Standing: r.recovery.level, Whole: r.walQueue.State().Whole && !r.lostEntries(), Existing: r.cfg.Existing,
		Claim: r.claim(), Doubt: r.doubt(), Resumed: r.recovery.resumed,
		Importing: r.fetcher.importing(), KeepAfter: r.fetcher.KeepAfter(&r.summary, r.commit), Unfit: r.unfit(),
		DiskDelay: int64(r.diskDelay()), LoopDelay: int64(r.loopDelay()), Convicts: r.health.Convicts(),
		RosterVersion: r.roster.Version, Introduction: r.introduction, Drained: r.drained(), AuthEnabled: users.Enabled(),
		WantsCopies: r.wantsCopies(), DiskBacklogged: r.diskBacklogged(),
		CpuLimit: uint32(1000 * capacity.Limit), CpuUsed: uint32(1000 * capacity.Used), CpuCores: uint32(capacity.Cores),
		Cost:       int64(capacity.Cost),
		LinkRecent: capacity.Link.Recent, LinkBest: capacity.Link.Best, LinkLimit: capacity.Link.Limit, LinkFull: capacity.Link.Full,
		LinkQueues:  capacity.Link.Queues,
		MemoryHolds: r.limits.StateBytes, OldestRead: r.oldestRead(), HistoryBytes: r.summary.HistoryBytes,
		DiskHolds: r.checkpoints.DiskHolds(), NoRoomForBase: r.checkpoints.NoRoomForBase(), RefusingPuts: r.leaderState.disks.Limit().NoPuts,
		LogRoom:     r.logRoom(),
		RenewalWait: int64(r.frontend.RenewalWait()), AuthHash: users.Hash(),
		UnreadWait: int64(r.cfg.Unread()), RelayWait: int64(r.horizon.RelayWait(r.now)), LacksHistory: r.summary.LacksHistory,
	}
	if p := r.peer(r.leader); p != nil && r.now < p.arrivingUntil {
		report.AwaitsRest = r.term
	}
	report.StateDelay = int64(r.handoff.delay(r.now))
	r.reportTickAge(report)
	r.describeLinks(report)
	report.WantedLeases = r.summary.Expiries.Wanted
	report.WantsDurable = r.farFromLeader()
	report.Vouches = r.canAttest()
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
	if len(r.peers) > 0 && r.due(g.probedAt+min(every, g.interval)) {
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
			if p := r.peer(id); progress.Next <= r.memLog.base.Index || p != nil && p.link.laggard {
				behind = append(behind, id)
			}
		})
	}
	for _, p := range r.peers {
		interval, due := r.paceProbes(p, lane)
		if !due {
			continue
		}
		report := r.report()
		report.Interval = int64(interval)
		report.SentAt, report.Probe, report.YouAreBehind = int64(g.reportedAt), lane == wire.Log, slices.Contains(behind, p.ID)
		r.countPackets(p, &p.packetsOut, r.cfg.Effects.Packets(p.ID))
		report.PacketsSent, report.PacketsLost = p.packetsOut.Sent, p.packetsOut.Lost
		if report.Probe {
			r.health.Probed(p.ID, g.reportedAt)
			r.probeDirectLink(p)
		}
		report.Testimony = r.attestation(p)
		report.YouAreLeaving = r.asksToLeave(p.ID)
		if left := r.riskLeft(); left > 0 {
			report.RiskUntil = p.report.SentAt + int64(left) // its clock has passed that of its latest report
		}
		m := &wire.Message{Report: report}
		if report.Testimony == nil { // That has them all, and the recipient reads only one of the two.
			m.Floors = r.admissionsAheadOf(p)
		}
		if p.report.RosterVersion < r.roster.Version || !p.present(r.now) { // one that knows no roster is silent
			m.Roster = r.roster
		}
		if r.histories.elder != nil { // its members call only those of the founders that they still have
			m.Roster = r.histories.elder
		}
		r.send(p, lane, m)
	}
}

// countPackets tells the detector what has been added to one of p's counts.
func (r *Replica) countPackets(p *peer, known *Packets, latest Packets) {
	if latest.Sent >= known.Sent && latest.Lost >= known.Lost {
		sent, lost := latest.Sent-known.Sent, latest.Lost-known.Lost
		r.health.Carried(p.ID, sent, lost, r.now)
		if known == &p.packetsOut {
			r.health.SentTo(p.ID, sent, lost, r.now)
		}
	}
	*known = latest
}

func (r *Replica) receiveReport(p *peer, m *wire.Message) {
	report := m.Report
	if report.Probe {
		r.send(p, wire.Log, &wire.Message{ToBoot: m.Boot, Echo: &wire.Echo{SentAt: report.SentAt}})
	}
	packets := Packets{Sent: report.PacketsSent, Lost: report.PacketsLost}
	if m.Boot != p.incarnation {
		if p.hearsFormerRun(m.Boot, r.now) {
			return
		}
		p.supersede(r.now)
		r.adoptReaders(p)
		p.incarnation, p.differs, p.packetsIn, r.gossip.urgent = m.Boot, false, packets, true
		p.path = netpath.Estimate{}
		r.health.Restarted(p.ID, r.now)
	} else if report.SentAt <= p.report.SentAt {
		return
	}
	if report.Importing && !p.report.Importing {
		r.adoptReaders(p)
	}
	r.gossip.newTestimony = r.gossip.newTestimony || len(report.Accusations) != len(p.report.Accusations)
	p.report, p.progressMark, p.heardAt, p.knowsMe = report, m.Footing, r.now, m.ToBoot == r.incarnation
	r.countPackets(p, &p.packetsIn, packets)
	r.noteLinks(p)
	r.renewClaim(p)
	r.noteTickAge(report)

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
	lag := r.lagOf(report.Applied)
	if report.Leading || r.leader == raft.None {
		lag = 0 // there is nothing to be behind
	}
	r.health.Heard(p.ID, attestation, lag, r.now)

	spent := report.Term <= r.election.leftIn && m.Footing != nil // A leader of the last release has no other way to let an elector in.
	// With an older roster, its electors may not have been all the voters.
	if report.Leading && !spent && report.RosterVersion >= r.roster.Version {
		r.noteElectors(report.Term, report.Electors)
	}
	if report.YouAreBehind {
		r.correctLeader(p)
	}
	if report.YouAreLeaving && report.Term >= r.term {
		r.leave()
	}
	r.noteLongMessages(p)
	if r.role == raft.StateLeader && (!r.inLaterEra(report.Term) || r.inLaterEra(electedTerm(m))) {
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
	own := health.Testimony{DiskDelay: r.diskDelay(), LoopDelay: r.loopDelay(), Capacity: g.capacity}
	own.DiskBacklogged = r.diskBacklogged()
	own.StateDelay = r.handoff.delay(r.now)
	accusations, changed := r.health.Update(own, r.now)
	r.watchUnread()
	r.background.SetLeeway(r.health.Leeway())
	g.urgent = g.urgent || accusations || len(changed) > 0
	for _, id := range changed {
		r.statusChanged = true
		if v := r.health.Verdict(id); v.Resource == health.None {
			r.log.Info("replica is healthy again", "replica", r.name(id))
		} else {
			r.log.Warn("replica is slow", "replica", r.name(id), "resource", v.Resource.String(), "evidence", v.Evidence())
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
func (r *Replica) compareHash(p *peer) {
	for _, mine := range slices.Backward(r.gossip.hashes) {
		if mine.index == p.report.HashIndex {
			p.differs = mine.hash != p.report.Hash
			break
		}
	}
	differing := 0
	for _, p := range r.peers {
		if p.differs && !p.Learner {
			differing++
		}
	}
	if differing >= r.quorum {
		r.diverge()
	}
}

func (r *Replica) diverge() {
	if !r.gossip.diverged {
		r.gossip.diverged, r.gossip.urgent = true, true
		r.log.Error(divergedAdvice, "index", r.applied())
	}
}
