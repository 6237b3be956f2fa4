// Package health turns evidence about replicas into verdicts on which are slow. It does no
// I/O and reads no clock.
//
// Each replica watches all the others, accuses those that do much worse than a quorum does, and
// tells everyone. A verdict needs accusations from a majority, so a sick replica's opinion cannot
// win. Since a quorum is the yardstick, nobody is accused when all are slow.
//
// The evidence is chosen not to depend on load: silence, which a backlog does not cause; delay that
// never drains; lost packets; and the time to sync and to apply, which is the same work on every
// replica. A CPU quota that all replicas share is allowed for by capacity.go.
//
// A verdict does nothing by itself. Package failover decides who leads, and each client where its calls go.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/latency"
)

// A Resource is what makes a replica slow.
type Resource uint32

// The resources. None means healthy.
const (
	None Resource = iota
	Disk
	CPU
	Network
	Behind
	Cores // the processor is not stopped, but slow
	Silent
	Narrowed // the link has lost much of its capacity
	Stalled  // the state loop stands still, though the consensus loop runs
	resources
)

func (r Resource) String() string {
	names := [...]string{"", "disk", "cpu", "network", "behind", "cpu", "silent", "network", "cpu"}
	if int(r) >= len(names) {
		return "unknown"
	}
	return names[r]
}

// An Accusation is one replica's finding that Member took Delay where a quorum takes Usual.
// If Loss is not zero the finding is instead that its link loses that share of packets, where
// a quorum's lose UsualLoss.
type Accusation struct {
	Member          uint64
	Resource        Resource
	Delay, Usual    time.Duration
	Loss, UsualLoss uint32 // in millionths
	Pause           bool   // Delay and Usual are silences, and not round trips
	LossInward      bool   // whatever else it names, the accuser's packets are being lost on their way to Member
}

// Evidence is the accusation in words.
func (a Accusation) Evidence() string {
	if a.Resource == Network && a.Loss > 0 {
		return fmt.Sprintf("loses %.1f%% of packets against %.1f%% on its peers", float64(a.Loss)/1e4, float64(a.UsualLoss)/1e4)
	}
	what := "replies take"
	if a.Pause {
		what = "falls silent for"
	}
	switch a.Resource {
	case None:
		return ""
	case Disk:
		what = "fsync takes"
	case Behind:
		what = "applies entries late by"
	case Cores:
		return fmt.Sprintf("applies a command in %v against %v on its peers", a.Delay, a.Usual)
	case Narrowed:
		return fmt.Sprintf("its link is full at %s, having carried %s", rateText(a.Delay), rateText(a.Usual))
	case Stalled:
		what = "its state loop stands still for"
	case Silent:
		what = "no reply for"
	}
	text := latency.Text
	if text(a.Delay) == text(a.Usual) {
		text = func(d time.Duration) string { return fmt.Sprintf("%.3f ms", 1000*d.Seconds()) }
	}
	return fmt.Sprintf("%s %s against %s on its peers", what, text(a.Delay), text(a.Usual))
}

// Gross reports whether the fault is far beyond any that load could cause.
func (a Accusation) Gross() bool {
	const grossLoss = 50_000 // 5%
	grossDisk := a.Resource == Disk && a.Delay >= diskRule.acute+4*a.Usual
	return a.Resource == Silent || grossDisk || a.Loss >= grossLoss
}

// RulesOutPause reports whether the fault is one that no pause could explain.
func (a Accusation) RulesOutPause() bool { return a.Resource == Narrowed || a.Loss > 0 }

// Report is what a replica says of itself and of the others.
type Report struct {
	// DiskDelay is its latest sync, or the one in progress if that is longer.
	DiskDelay time.Duration
	// DiskLoad is the part of that which a well disk would need for the bytes concerned. It is no sign of slowness.
	DiskLoad time.Duration
	// DiskBacklogged says that so much waits for its disk that the leader will soon send it no more.
	DiskBacklogged bool
	// LoopDelay is how late its loop has recently run. It leads to no verdict, and only tells a
	// slow CPU from a slow network.
	LoopDelay time.Duration
	// StateDelay is how long its state loop has now kept a batch waiting.
	StateDelay time.Duration
	// Interval is the longest that it will wait before it sends something more.
	Interval time.Duration
	Leading  bool
	Capacity
	Accusations []Accusation
	// SlowMembers are the members that it holds to be slow or on probation.
	SlowMembers []uint64
}

const (
	// Freshness is how long a report counts. Replicas must report more often than this.
	Freshness = 300 * time.Millisecond
	// LastReportCounts is how long it counts against the replica that heard it, if it calls that one slow. That replica's fault may be what keeps newer reports away.
	LastReportCounts = 3 * time.Second

	// An observer that was itself stopped for longer than this cannot tell whose fault a
	// late reply is.
	blindAfter = 3 * time.Millisecond

	// syncWindow is how long, at least, a quorum's long syncs excuse any one disk's. It spans a few of an overload's.
	syncWindow = time.Second
	// normalPauseWindow is how long, at least, a pause counts towards what is normal for these machines.
	normalPauseWindow = 4 * time.Second
	// Healthy machines that pause for up to briefPause every few seconds also pause for just under
	// rarePause, about once in rareWindow.
	briefPause = 10 * ms
	rarePause  = 16 * ms
	rareWindow = time.Minute

	// A round trip within one rack takes up to nearRoundTrip. What it takes beyond that earns allowanceFactor
	// times as much allowance, up to maxAllowance.
	nearRoundTrip   = 400 * time.Microsecond
	allowanceFactor = 32
	maxAllowance    = 30 * ms
	// A leader gets no more than jitterFactor times what the p99 of round trips exceeds the least, or than a change takes.
	jitterFactor      = 8
	roundTripsAChange = 2
)

// A Detector is one replica's view of the health of all.
type Detector struct {
	self    *member
	members []*member // the voters, who alone are witnesses and yardsticks
	judged  []*member // those, and then the learners
	other   member    // stands in for anyone else
	quorum  int
	updated time.Duration

	usualSync recentMax     // of UsualDisk
	meanReply time.Duration // a moving average of UsualReply, less its rare extremes

	accusations []Accusation
	scratch     []time.Duration
}

type member struct {
	id uint64

	probes  probes
	heardAt time.Duration
	report  Report
	lag     time.Duration

	silentFrom           time.Duration // its latest message of any kind, plus the observer's own pauses since
	throttling           time.Duration // that its load explains, given its quota and its link
	worstPause           recentMax
	pausesUntil          time.Duration // it counts as a machine that pauses briefly
	pauses, disk, behind gauge
	longPauses           longPauses
	replies, cost        standingDelay
	distance             distanceGauge
	narrowing, stalls    gauge
	queue                gauge
	saturatedUntil       time.Duration // it counts towards a saturated quorum
	fullUntil            time.Duration // its link counts as lately full
	replyTail            tail
	loss, lossInward     lossGauge
	pauseTail, lagTail   tail
	charge               Accusation // this observer's own
	verdict              verdictState
	filledAsLeader       bool // its link has been measured, and has had a queue since it began to lead
	slowerToReply        bool // than a quorum, by however little
	backlogged           bool // its disk, at any time in the present verdict
	announced            Resource
}

// NewDetector returns the detector of replica self, which need not be among the voters.
func NewDetector(self uint64, voters []uint64, now time.Duration) *Detector {
	d := &Detector{self: &member{id: self, heardAt: now}, updated: now}
	d.SetMembers(voters, nil, now)
	return d
}

// SetMembers follows a change of membership, and keeps the evidence on those who stay.
func (d *Detector) SetMembers(voters, learners []uint64, now time.Duration) {
	var members []*member
	for _, id := range slices.Concat(voters, learners) {
		m := d.member(id)
		if id == d.self.id {
			m = d.self
		} else if m == &d.other {
			m = &member{id: id, heardAt: now, silentFrom: now}
		}
		members = append(members, m)
	}
	d.judged, d.members, d.quorum = members, members[:len(voters)], len(voters)/2+1
}

func (d *Detector) member(id uint64) *member {
	for _, m := range d.judged {
		if m.id == id {
			return m
		}
	}
	d.other = member{}
	return &d.other
}

// Probed records a probe sent to id.
func (d *Detector) Probed(id uint64, now time.Duration) { d.member(id).probes.sent(now) }

// Echoed records id's answer to the probe sent at sentAt.
func (d *Detector) Echoed(id uint64, sentAt, now time.Duration) {
	m := d.member(id)
	m.probes.answered(sentAt, now)
	m.distance.answered(now - sentAt)
}

// Received records a message of any kind from id.
func (d *Detector) Received(id uint64, now time.Duration) {
	m := d.member(id)
	m.worstPause.observe(m.overdue(now), normalPauseWindow, now)
	m.silentFrom = now
}

// Arriving records part of a long message from id. Its next report waits behind that, so the last one stands.
func (d *Detector) Arriving(id uint64, now time.Duration) {
	d.Received(id, now)
	d.member(id).heardAt = now
}

// overdue is how long ago m should have been heard from.
func (m *member) overdue(now time.Duration) time.Duration {
	if m.report.Interval == 0 { // It has promised nothing yet.
		return max(0, now-m.silentFrom-Freshness/2)
	}
	return max(0, now-m.silentFrom-m.report.Interval)
}

// Reply is how long id now takes to answer a probe, or its state loop to take work, beyond what its load explains.
func (d *Detector) Reply(id uint64, now time.Duration) time.Duration {
	m := d.member(id)
	return max(0, max(m.probes.delay(now), m.report.StateDelay)-m.throttling)
}

// Silence is for how long id has been overdue, beyond what its load explains.
func (d *Detector) Silence(id uint64, now time.Duration) time.Duration {
	m := d.member(id)
	if m == d.self || m == &d.other {
		return 0
	}
	return max(0, m.overdue(now)-m.throttling)
}

// NormalPause is the longest pause that is normal on these machines: most of them have lately made one as long.
func (d *Detector) NormalPause(now time.Duration) time.Duration {
	return d.usual(func(m *member) time.Duration { return m.worstPause.value(normalPauseWindow, now) })
}

// RarePause is the silence that id may have without being sick, going by the other machines. It is
// zero while none of them has been known to pause briefly.
func (d *Detector) RarePause(id uint64, now time.Duration) time.Duration {
	for _, m := range d.members {
		if m.id != id && now < m.pausesUntil {
			return rarePause
		}
	}
	return 0
}

func (m *member) notePause(length, now time.Duration) {
	if blindAfter <= length && length <= briefPause {
		m.pausesUntil = now + rareWindow
	}
}

// DistanceAllowance is how much longer a pause may be because the replicas are far apart. Every call and every change
// of leader takes several round trips, so a short pause then matters less and its remedy costs more.
// Unlike NormalPause, it is known before any pause has been seen, and load does not move it.
func (d *Detector) DistanceAllowance() time.Duration {
	roundTrip := d.usual(func(m *member) time.Duration { return m.probes.best })
	return min(allowanceFactor*max(roundTrip-nearRoundTrip, 0), maxAllowance)
}

// LeaderAllowance is the part of the allowance that a leader gets. It stands for pauses that have yet to be seen, so
// paths whose round trips hardly vary earn only what a change of leader takes.
func (d *Detector) LeaderAllowance() time.Duration {
	roundTrip := d.usual(func(m *member) time.Duration { return m.probes.best })
	jitter := d.usual(func(m *member) time.Duration { return time.Duration(m.replyTail) - m.probes.best })
	return min(d.DistanceAllowance(), max(roundTripsAChange*roundTrip, jitterFactor*jitter))
}

// Heard records id's report, and how long ago this replica applied what id has not.
func (d *Detector) Heard(id uint64, t Report, lag, now time.Duration) {
	m := d.member(id)
	m.report, m.lag, m.heardAt = t, lag, now
	d.noteSaturation(m, now)
	m.notePause(t.LoopDelay, now)
}

// Carried records that so many more packets have been sent between this replica and id, either
// way, and that so many had to be sent again.
func (d *Detector) Carried(id uint64, sent, lost uint64, now time.Duration) {
	d.weighLoss(&d.member(id).loss, sent, lost, now)
}

// SentTo is like Carried, for those among the packets that this replica sent.
func (d *Detector) SentTo(id uint64, sent, lost uint64, now time.Duration) {
	d.weighLoss(&d.member(id).lossInward, sent, lost, now)
}

func (d *Detector) weighLoss(g *lossGauge, sent, lost uint64, now time.Duration) {
	if len(d.members) >= 3 && sent+lost > 0 {
		g.observe(float64(sent), float64(lost), d.usualLoss((*lossGauge).longRun), now)
	}
}

// usualLoss returns the least share that a quorum is within. This replica, which loses nothing to itself, is one of those.
func (d *Detector) usualLoss(share func(*lossGauge) float64) float64 {
	if len(d.members) < 3 {
		return 0
	}
	shares := make([]float64, 0, 8)
	for _, m := range d.members {
		if m != d.self {
			shares = append(shares, share(&m.loss))
		}
	}
	slices.Sort(shares)
	return shares[d.quorum-2]
}

// Gross reports whether id has a fault that no load could cause. A burst can overflow a replica's own
// queue, so only packets lost on their way to it count. They do whatever its verdict names, since loss
// also makes a replica look stopped, and its link narrow.
func (d *Detector) Gross(id uint64, now time.Duration) bool {
	m := d.member(id)
	inward := Accusation{Loss: uint32(1e6 * m.lossInward.share)}
	return m.verdict.Loss == 0 && m.verdict.Gross() || m.lossInward.tripped(now) && inward.Gross()
}

// Lossy reports whether packets are being lost on their way to id, which its own bursts cannot cause. The word of
// any healthy member will do, since loss stalls a connection, which then carries too few packets to show it.
func (d *Detector) Lossy(id uint64, now time.Duration) bool {
	shows := func(a Accusation) bool { return a.Member == id && a.LossInward }
	return slices.ContainsFunc(d.members, func(witness *member) bool {
		return witness.fresh(now) && witness.verdict.Resource == None && slices.ContainsFunc(witness.report.Accusations, shows)
	})
}

// Loss is the share of packets lost between this replica and id, or zero unless that is a pattern.
func (d *Detector) Loss(id uint64, now time.Duration) float64 {
	if g := &d.member(id).loss; g.tripped(now) {
		return g.share
	}
	return 0
}

// LinksLosing counts this replica's links that have just lost any packet. That proves nothing, but it is
// highest at a replica with a bad card long before there is a verdict.
func (d *Detector) LinksLosing(now time.Duration) (links uint32) {
	for _, m := range d.members {
		if now < m.loss.recentUntil {
			links++
		}
	}
	return links
}

// Restarted forgets what was held against id's previous run.
func (d *Detector) Restarted(id uint64, now time.Duration) {
	m := d.member(id)
	*m = member{id: id, heardAt: now, silentFrom: now, announced: m.announced}
}

// Paused tells the detector that this replica has just lost so much time itself.
func (d *Detector) Paused(length, now time.Duration) {
	if length < blindAfter {
		return
	}
	// The pause may have begun at any moment since the loop last ran, and not only when it was next due.
	away := max(length, now-d.updated)
	d.updated = now
	d.self.worstPause.observe(length, normalPauseWindow, now)
	d.self.notePause(length, now)
	for _, m := range d.judged {
		m.probes.excuse(length, now)
		m.silentFrom = min(m.silentFrom+away, now)
	}
}

// Update weighs the evidence, with what this replica says of itself. It reports
// whether the set of members that this replica accuses has changed, which the others should
// hear at once, and the members whose verdicts have.
func (d *Detector) Update(own Report, now time.Duration) (accusations bool, verdicts []uint64) {
	d.self.report, d.self.heardAt = own, now
	d.noteSaturation(d.self, now)
	usualCapacity := d.usualCapacity()
	usualReply := d.UsualReply(now)
	normalPause := d.NormalPause(now)
	usualPause := norm{
		now:     d.usual(func(m *member) time.Duration { return d.Silence(m.id, now) }),
		tail:    d.usual(func(m *member) time.Duration { return time.Duration(m.pauseTail) }),
		longest: normalPause,
	}
	usualDisk := d.diskNorm(now)
	usualReplyTail := d.usual(func(m *member) time.Duration { return time.Duration(m.replyTail) })
	harmful := harmfulRise(usualReplyTail, usualDisk.now)
	usualLag := norm{
		now:     d.usual(func(m *member) time.Duration { return m.ifFresh(m.lag, now) }),
		tail:    max(usualPause.tail, d.usual(func(m *member) time.Duration { return time.Duration(m.lagTail) })),
		longest: d.DistanceAllowance(),
	}
	usualLoss := d.usualLoss((*lossGauge).lately)
	usualStall := usualPause
	usualStall.now = d.usual(func(m *member) time.Duration { return m.ifFresh(m.report.StateDelay, now) })
	elapsed := now - d.updated
	d.updated = now
	d.meanReply += (min(usualReply, harmful) - d.meanReply) * min(elapsed, window) / window
	distance := distanceNorm{usual: usualReply, mean: d.meanReply, harmful: harmful, normalPause: normalPause}
	distance.paired = d.pairedPaths(queueTolerance, func(g *distanceGauge) bool { return g.mild }, now)
	distance.briefly = d.pairedPaths(queueTolerance/briefFraction, func(g *distanceGauge) bool { return g.brief }, now)

	d.accusations = d.accusations[:0]
	for i, m := range d.judged {
		if i >= len(d.members) && (m.report.Interval == 0 || d.quorum == 1) {
			continue // The learner has yet to start, or there is no other link to compare its own with.
		}
		forProcessor := throttling(m.report.Capacity, usualCapacity)
		m.throttling = max(forProcessor, d.observeLink(m, now))
		silence := d.Silence(m.id, now)
		m.pauses.observe(pauseRule, silence, usualPause, elapsed, now)
		if m.longPauses.observe(silence, usualPause, now) {
			m.pauses.until = now + accusationHold
		}
		m.pauseTail.observe(silence, elapsed)
		reply := m.probes.delay(now)
		m.replies.observe(reply, usualReply, queueMargin+2*usualReply+m.throttling, normalPause, elapsed, now)
		m.replyTail.observe(reply, elapsed)
		m.distance.observe(reply, m.throttling, distance, elapsed, now)
		m.cost.observe(m.report.Cost, usualCapacity.Cost, costRatio*usualCapacity.Cost, 0, elapsed, now)
		if link := m.report.Link; d.narrowed(m) && reply > queueMargin+2*usualReply+m.throttling && m.fresh(now) {
			m.narrowing = gauge{until: now + accusationHold, delay: timeAMegabyte(link.Full), usual: timeAMegabyte(link.Recent)}
		}
		if m.report.Link.Full > 0 && m.fresh(now) {
			m.fullUntil = now + fullLasts
		}
		d.observeQueue(m, reply, norm{now: usualReply, tail: usualReplyTail}, elapsed, now)
		m.slowerToReply = reply > 2*usualReply
		if m.fresh(now) {
			m.lagTail.observe(m.lag, elapsed)
			// A sync is timed by the process, so it includes any wait for a processor.
			m.disk.observe(diskRule, m.report.DiskDelay-m.report.DiskLoad-max(forProcessor, min(m.report.LoopDelay, QuotaPeriod)), usualDisk, elapsed, now)
			m.behind.observe(lagRule, m.lag-m.throttling, usualLag, elapsed, now)
			m.stalls.observe(stallRule, m.report.StateDelay-m.throttling, usualStall, elapsed, now)
		}
		charge := m.diagnose(usualPause.tail, usualLoss, now)
		charge.LossInward = m.lossInward.tripped(now)
		accusations = accusations || (charge.Resource == None) != (m.charge.Resource == None)
		if m.charge = charge; charge.Resource != None {
			d.accusations = append(d.accusations, charge)
		}
	}
	d.self.report.Accusations = d.accusations
	return accusations, d.judge(now)
}

// diskNorm allows for a quorum's recent syncs if they were long, since full disks fall behind by turns.
func (d *Detector) diskNorm(now time.Duration) norm {
	usual := norm{now: d.UsualDisk(now)}
	if sync := d.usualSync.value(syncWindow, now); sync > QuotaPeriod {
		usual.tail = sync
	}
	if usual.now < time.Hour { // A quorum is heard.
		d.usualSync.observe(usual.now, syncWindow, now)
	}
	return usual
}

// Accusations returns this replica's own, valid until the next Update.
func (d *Detector) Accusations() []Accusation { return d.accusations }

// UsualReply is the time within which a quorum answers this replica's probes.
func (d *Detector) UsualReply(now time.Duration) time.Duration {
	return d.usual(func(m *member) time.Duration { return m.probes.delay(now) })
}

// UsualQueueing is like UsualReply, less what each link takes at its best.
func (d *Detector) UsualQueueing(now time.Duration) time.Duration {
	return d.usual(func(m *member) time.Duration { return max(0, m.probes.delay(now)-m.probes.best) })
}

// UsualDisk is the time within which a quorum syncs its log. It is huge while no quorum is heard.
func (d *Detector) UsualDisk(now time.Duration) time.Duration {
	return d.usual(func(m *member) time.Duration { return m.ifFresh(m.report.DiskDelay, now) })
}

// usual returns the least delay that a quorum is within, so at most a minority exceeds it.
func (d *Detector) usual(delay func(*member) time.Duration) time.Duration {
	if len(d.members) == 0 {
		return time.Hour
	}
	d.scratch = d.scratch[:0]
	for _, m := range d.members {
		d.scratch = append(d.scratch, delay(m))
	}
	slices.Sort(d.scratch)
	return d.scratch[d.quorum-1]
}

func (m *member) fresh(now time.Duration) bool { return now-m.heardAt < Freshness }

func (m *member) ifFresh(delay, now time.Duration) time.Duration {
	if m.fresh(now) {
		return delay
	}
	return time.Hour
}

// diagnose names the likeliest cause of whatever this observer holds against m.
func (m *member) diagnose(usualTail time.Duration, usualLoss float64, now time.Duration) Accusation {
	charge := func(r Resource, g *gauge) Accusation {
		return Accusation{Member: m.id, Resource: r, Delay: g.delay, Usual: g.usual, Pause: g == &m.pauses}
	}
	reply := &m.pauses
	if !reply.tripped(now) {
		reply = &m.replies.gauge
	}
	switch {
	case reply.tripped(now) && !m.fresh(now) && m.probes.delay(now) > 4*Freshness:
		return charge(Silent, reply)
	case reply.tripped(now) && m.report.LoopDelay > max(pauseRule.margin+2*usualTail, reply.delay/8):
		return charge(CPU, reply)
	case m.narrowing.tripped(now):
		return charge(Narrowed, &m.narrowing)
	case m.loss.tripped(now) && m.loss.share > 2*usualLoss:
		return Accusation{Member: m.id, Resource: Network, Loss: uint32(1e6 * m.loss.share), UsualLoss: uint32(1e6 * m.loss.usual)}
	case reply.tripped(now):
		return charge(Network, reply)
	case m.cost.tripped(now) && (m.slowerToReply || m.charge.Resource == Cores):
		return charge(Cores, &m.cost.gauge)
	case m.distance.tripped(now):
		return charge(Network, &m.distance.gauge)
	case m.disk.tripped(now):
		return charge(Disk, &m.disk)
	case m.behind.tripped(now):
		return charge(Behind, &m.behind)
	case m.stalls.tripped(now):
		return charge(Stalled, &m.stalls)
	}
	return Accusation{}
}

// judge counts the accusations, and keeps the verdicts on voters to a minority.
func (d *Detector) judge(now time.Duration) (changed []uint64) {
	slow := 0
	for i, m := range d.judged {
		m.verdict.update(d.majorityCharge(m, now), d.upheld(m, now), now)
		m.backlogged = m.verdict.Resource != None && (m.backlogged || m.report.DiskBacklogged)
		if m.verdict.Resource != None && i < len(d.members) {
			slow++
		}
	}
	for ; slow > max(len(d.members)-d.quorum, 0); slow-- {
		// Pardon whoever has behaved for longest; or else one that is merely behind, which a
		// slow leader can cause; or else the latest to get a verdict.
		blame := func(m *member) int {
			if m.verdict.Resource == Behind {
				return 0
			}
			return 1
		}
		slowMembers := slices.DeleteFunc(slices.Clone(d.members), func(m *member) bool { return m.verdict.Resource == None })
		slices.MinFunc(slowMembers, func(a, b *member) int {
			return cmp.Or(cmp.Compare(a.verdict.accusedAt, b.verdict.accusedAt), blame(a)-blame(b), cmp.Compare(b.verdict.since, a.verdict.since))
		}).verdict.release(now)
	}
	for _, m := range d.judged {
		if m.announced != m.verdict.Resource {
			m.announced, changed = m.verdict.Resource, append(changed, m.id)
			if m.announced == None {
				d.forgetLoss(m)
			}
		}
	}
	return changed
}

// upheld reports whether a majority, with this replica, holds m to be slow. Each keeps its
// own count of relapses, so without this one of them could insist long after the others.
func (d *Detector) upheld(m *member, now time.Duration) bool {
	judges := 1
	for _, judge := range d.members {
		if judge.fresh(now) && slices.Contains(judge.report.SlowMembers, m.id) {
			judges++
		}
	}
	return judges >= d.quorum
}

// SlowMembers returns the members against which there is a verdict.
func (d *Detector) SlowMembers() (ids []uint64) {
	for _, m := range d.judged {
		if m.verdict.Resource != None {
			ids = append(ids, m.id)
		}
	}
	return ids
}

// majorityCharge returns what a majority holds against m, in the words of the first accuser
// to name the resource that most do.
func (d *Detector) majorityCharge(m *member, now time.Duration) (charge Accusation) {
	var named [resources]int
	var first [resources]Accusation
	accusers := 0
	for _, witness := range d.members {
		i := slices.IndexFunc(witness.report.Accusations, func(a Accusation) bool { return a.Member == m.id })
		lastReport := m == d.self && now-witness.heardAt < LastReportCounts && slices.Contains(witness.report.SlowMembers, m.id)
		stands := witness.fresh(now) || lastReport
		if i < 0 || !stands || witness.report.Accusations[i].Resource >= resources {
			continue
		}
		a := witness.report.Accusations[i]
		if named[a.Resource]++; named[a.Resource] == 1 {
			first[a.Resource] = a
		}
		if accusers++; named[a.Resource] > named[charge.Resource] || accusers == 1 {
			charge = first[a.Resource]
		}
	}
	if accusers < d.quorum {
		return Accusation{}
	}
	return charge
}

// Verdict returns why id is slow, or on probation after having been. Its Resource is None
// for a healthy member.
func (d *Detector) Verdict(id uint64) Accusation { return d.member(id).verdict.Accusation }

// SlowPeriod returns how long the verdict against id has stood, and for how much of that nobody
// has accused it. Both are zero if there is none.
func (d *Detector) SlowPeriod(id uint64, now time.Duration) (length, quiet time.Duration) {
	s := &d.member(id).verdict
	if s.Resource == None {
		return 0, 0
	}
	return now - s.since, now - s.accusedAt
}

// Relapsed reports whether the verdict against id came just after another.
func (d *Detector) Relapsed(id uint64) bool { return d.Slow(id) && d.member(id).verdict.relapsed }

// Slow reports whether there is a verdict against id.
func (d *Detector) Slow(id uint64) bool { return d.Verdict(id).Resource != None }

// Harmless reports whether there is a verdict against id that its clients need not act on. A replica with a slow
// disk answers from memory as quickly as any, until it falls behind, and the others need it to carry its share.
// A verdict stays harmful once the disk has been backlogged, or clients would leave and return at every sync.
func (d *Detector) Harmless(id uint64, now time.Duration) bool {
	m := d.member(id)
	return m.verdict.Resource == Disk && !m.backlogged && !m.behind.tripped(now)
}

// Lasting reports whether id has been slow for long enough to be worth a costly remedy.
func (d *Detector) Lasting(id uint64) bool {
	s := &d.member(id).verdict
	return s.Resource != None && s.lasting
}

// SyncsPromptly reports whether id's latest sync, or the one in progress, is about as quick as a
// quorum's. It needs no history, so it also finds a disk that has only just gone slow.
func (d *Detector) SyncsPromptly(id uint64, now time.Duration) bool {
	return d.member(id).report.DiskDelay <= diskRule.margin+2*d.UsualDisk(now)
}

// Charged reports whether a majority accuses id right now, even if there is no room for one more verdict.
func (d *Detector) Charged(id uint64) bool { return d.member(id).verdict.accused }

// Accused reports whether id is slow right now, rather than on probation.
func (d *Detector) Accused(id uint64) bool {
	s := &d.member(id).verdict
	return s.Resource != None && s.accused
}
