// Package health turns evidence about replicas into verdicts on which are slow. It does no
// I/O and reads no clock.
//
// Each replica times all the others, accuses those that are much slower than a quorum is,
// and tells everyone. A verdict needs accusations from a majority, so a sick replica's
// opinion cannot win. Since a quorum is the yardstick, nobody is accused when all are slow,
// and no threshold depends on what the hardware is.
package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/latency"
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
	Silent
)

func (r Resource) String() string {
	names := [...]string{"", "disk", "cpu", "network", "behind", "silent"}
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
}

// Evidence is the accusation in words.
func (a Accusation) Evidence() string {
	if a.Resource == Network && a.Loss > 0 {
		return fmt.Sprintf("loses %.1f%% of packets against %.1f%% on its peers", float64(a.Loss)/1e4, float64(a.UsualLoss)/1e4)
	}
	what := "replies take"
	switch a.Resource {
	case None:
		return ""
	case Disk:
		what = "fsync takes"
	case Behind:
		what = "applies entries late by"
	case Silent:
		what = "no reply for"
	}
	return fmt.Sprintf("%s %s against %s on its peers", what, latency.Text(a.Delay), latency.Text(a.Usual))
}

// Testimony is what a replica says of itself and of the others.
type Testimony struct {
	// DiskDelay is its latest sync, or the one in progress if that is longer.
	DiskDelay time.Duration
	// LoopDelay is how late its loop has recently run. It convicts nobody, and only tells a
	// slow CPU from a slow network.
	LoopDelay   time.Duration
	Accusations []Accusation
	// Convicts are the members that it holds to be slow or on probation.
	Convicts []uint64
}

const (
	// Freshness is how long testimony counts. Replicas must testify more often than this.
	Freshness = 300 * time.Millisecond

	// An observer that was itself stopped for longer than this cannot tell whose fault a
	// late reply is.
	blindAfter = 10 * time.Millisecond
)

// A Detector is one replica's view of the health of all.
type Detector struct {
	self    *member
	members []*member // the voters, who alone judge and are judged
	other   member    // stands in for anyone else
	quorum  int
	updated time.Duration
	surge   surge

	accusations []Accusation
	scratch     []time.Duration
}

type member struct {
	id uint64

	probes    probes
	heardAt   time.Duration
	testimony Testimony
	lag       time.Duration

	floor                            floor
	pauses, drag, rise, disk, behind gauge
	loss                             lossGauge
	replyTail, lagTail               tail
	charge                           Accusation // this observer's own
	sentence                         sentence
	announced                        Resource
}

// NewDetector returns the detector of replica self, which need not be among the voters.
func NewDetector(self uint64, voters []uint64, now time.Duration) *Detector {
	d := &Detector{self: &member{id: self, heardAt: now}, updated: now}
	d.SetVoters(voters, now)
	return d
}

// SetVoters follows a change of membership, and keeps the evidence on those who stay.
func (d *Detector) SetVoters(voters []uint64, now time.Duration) {
	var members []*member
	for _, id := range voters {
		m := d.member(id)
		if id == d.self.id {
			m = d.self
		} else if m == &d.other {
			m = &member{id: id, heardAt: now}
		}
		members = append(members, m)
	}
	d.members, d.quorum = members, len(members)/2+1
}

func (d *Detector) member(id uint64) *member {
	for _, m := range d.members {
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
	m.floor.observe(now - sentAt)
}

// Heard records id's testimony, and how long ago this replica applied what id has not.
func (d *Detector) Heard(id uint64, t Testimony, lag, now time.Duration) {
	m := d.member(id)
	m.testimony, m.lag, m.heardAt = t, lag, now
}

// Carried records that so many more packets have been sent between this replica and id, either
// way, and that so many had to be sent again.
func (d *Detector) Carried(id uint64, sent, lost uint64, now time.Duration) {
	shares := make([]float64, 0, 8)
	for _, m := range d.members {
		if m != d.self {
			shares = append(shares, m.loss.longRun())
		}
	}
	if slices.Sort(shares); len(d.members) >= 3 && sent+lost > 0 {
		// This replica, which loses nothing to itself, is one of the quorum.
		d.member(id).loss.observe(float64(sent), float64(lost), shares[d.quorum-2], now)
	}
}

// Excuse lets id off the time that its unanswered probes have taken so far.
func (d *Detector) Excuse(id uint64, now time.Duration) { d.member(id).probes.excuse(now, now) }

// Restarted forgets what was held against id's previous run.
func (d *Detector) Restarted(id uint64, now time.Duration) {
	m := d.member(id)
	*m = member{id: id, heardAt: now, announced: m.announced}
}

// Paused tells the detector that this replica has just lost so much time itself.
func (d *Detector) Paused(length, now time.Duration) {
	if length < blindAfter {
		return
	}
	d.updated = now
	for _, m := range d.members {
		m.probes.excuse(length, now)
	}
}

// Update weighs the evidence, with this replica's own disk and loop delays. It reports
// whether the set of members that this replica accuses has changed, which the others should
// hear at once, and the members whose verdicts have.
func (d *Detector) Update(disk, loop, now time.Duration) (accusations bool, verdicts []uint64) {
	d.self.testimony, d.self.heardAt = Testimony{DiskDelay: disk, LoopDelay: loop}, now
	usualReply := norm{d.UsualReply(now), d.usual(func(m *member) time.Duration { return time.Duration(m.replyTail) })}
	usualDisk := norm{now: d.UsualDisk(now)}
	allowance := d.surge.allowance(d.worstReply(now), now)
	usualReply.tail, usualDisk.tail = max(usualReply.tail, allowance), allowance
	usualLag := norm{
		d.usual(func(m *member) time.Duration { return m.ifFresh(m.lag, now) }),
		max(usualReply.tail, d.usual(func(m *member) time.Duration { return time.Duration(m.lagTail) })),
	}
	usualRise := norm{d.usual(func(m *member) time.Duration { return m.floor.suspectedRise() }), max(allowance, usualDisk.now/8)}
	elapsed := now - d.updated
	d.updated = now

	d.accusations = d.accusations[:0]
	for _, m := range d.members {
		reply := m.probes.delay(now)
		m.pauses.observe(pauseRule, reply, usualReply, elapsed, now)
		m.drag.observe(dragRule, reply, norm{usualReply.now, allowance}, elapsed, now)
		m.rise.observe(riseRule, m.floor.rise(), norm{usualRise.now, max(usualRise.tail, m.floor.slack())}, elapsed, now)
		m.replyTail.observe(reply, elapsed)
		if m.fresh(now) {
			m.lagTail.observe(m.lag, elapsed)
			m.disk.observe(diskRule, m.testimony.DiskDelay, usualDisk, elapsed, now)
			m.behind.observe(lagRule, m.lag, usualLag, elapsed, now)
		}
		charge := m.diagnose(usualReply.tail, now)
		accusations = accusations || (charge.Resource == None) != (m.charge.Resource == None)
		if m.charge = charge; charge.Resource != None {
			d.accusations = append(d.accusations, charge)
		}
	}
	d.self.testimony.Accusations = d.accusations
	return accusations, d.judge(now)
}

// Accusations returns this replica's own, valid until the next Update.
func (d *Detector) Accusations() []Accusation { return d.accusations }

// UsualReply is the time within which a quorum answers this replica's probes.
func (d *Detector) UsualReply(now time.Duration) time.Duration {
	return d.usual(func(m *member) time.Duration { return m.probes.delay(now) })
}

// UsualQueueing is like UsualReply, less what each link takes at its best.
func (d *Detector) UsualQueueing(now time.Duration) time.Duration {
	return d.usual(func(m *member) time.Duration { return max(0, m.probes.delay(now)-m.floor.base) })
}

// worstReply is the longest that a replica in good standing takes to answer probes.
func (d *Detector) worstReply(now time.Duration) (worst time.Duration) {
	for _, m := range d.members {
		if m.sentence.Resource == None {
			worst = max(worst, m.probes.delay(now))
		}
	}
	return worst
}

// UsualDisk is the time within which a quorum syncs its log. It is huge while no quorum is heard.
func (d *Detector) UsualDisk(now time.Duration) time.Duration {
	return d.usual(func(m *member) time.Duration { return m.ifFresh(m.testimony.DiskDelay, now) })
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
func (m *member) diagnose(usualTail, now time.Duration) Accusation {
	charge := func(r Resource, g *gauge) Accusation {
		return Accusation{Member: m.id, Resource: r, Delay: g.delay, Usual: g.usual}
	}
	reply := &m.pauses
	if !reply.tripped(now) {
		reply = &m.drag
	}
	switch {
	case reply.tripped(now) && !m.fresh(now) && m.probes.delay(now) > 4*Freshness:
		return charge(Silent, reply)
	case reply.tripped(now) && m.testimony.LoopDelay > max(pauseRule.margin+2*usualTail, reply.delay/8):
		return charge(CPU, reply)
	case m.loss.tripped(now):
		return Accusation{Member: m.id, Resource: Network, Loss: uint32(1e6 * m.loss.share), UsualLoss: uint32(1e6 * m.loss.usual)}
	case reply.tripped(now):
		return charge(Network, reply)
	case m.rise.tripped(now):
		return Accusation{Member: m.id, Resource: Network, Delay: m.floor.base + m.rise.delay, Usual: m.floor.base + m.rise.usual}
	case m.disk.tripped(now):
		return charge(Disk, &m.disk)
	case m.behind.tripped(now):
		return charge(Behind, &m.behind)
	}
	return Accusation{}
}

// judge counts the accusations, and keeps the verdicts to a minority.
func (d *Detector) judge(now time.Duration) (changed []uint64) {
	slow := 0
	for _, m := range d.members {
		m.sentence.update(d.majorityCharge(m, now), d.upheld(m, now), now)
		if m.sentence.Resource != None {
			slow++
		}
	}
	for ; slow > max(len(d.members)-d.quorum, 0); slow-- {
		// Pardon whoever has behaved for longest; or else one that is merely behind, which a
		// slow leader can cause; or else the latest to be convicted.
		blame := func(m *member) int {
			if m.sentence.Resource == Behind {
				return 0
			}
			return 1
		}
		convicts := slices.DeleteFunc(slices.Clone(d.members), func(m *member) bool { return m.sentence.Resource == None })
		slices.MinFunc(convicts, func(a, b *member) int {
			return cmp.Or(cmp.Compare(a.sentence.accusedAt, b.sentence.accusedAt), blame(a)-blame(b), cmp.Compare(b.sentence.since, a.sentence.since))
		}).sentence.release(now)
	}
	for _, m := range d.members {
		if m.announced != m.sentence.Resource {
			m.announced, changed = m.sentence.Resource, append(changed, m.id)
		}
	}
	return changed
}

// upheld reports whether a majority, with this replica, holds m to be slow. Each keeps its
// own count of relapses, so without this one of them could insist long after the others.
func (d *Detector) upheld(m *member, now time.Duration) bool {
	judges := 1
	for _, judge := range d.members {
		if judge.fresh(now) && slices.Contains(judge.testimony.Convicts, m.id) {
			judges++
		}
	}
	return judges >= d.quorum
}

// Convicts returns the members against which there is a verdict.
func (d *Detector) Convicts() (ids []uint64) {
	for _, m := range d.members {
		if m.sentence.Resource != None {
			ids = append(ids, m.id)
		}
	}
	return ids
}

// majorityCharge returns what a majority holds against m, in the words of the first accuser
// to name the resource that most do.
func (d *Detector) majorityCharge(m *member, now time.Duration) (charge Accusation) {
	var named [Silent + 1]int
	var first [Silent + 1]Accusation
	accusers := 0
	for _, witness := range d.members {
		i := slices.IndexFunc(witness.testimony.Accusations, func(a Accusation) bool { return a.Member == m.id })
		if i < 0 || !witness.fresh(now) || witness.testimony.Accusations[i].Resource > Silent {
			continue
		}
		a := witness.testimony.Accusations[i]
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
func (d *Detector) Verdict(id uint64) Accusation { return d.member(id).sentence.Accusation }

// Spell returns how long the verdict against id has stood, and for how much of that nobody
// has accused it. Both are zero if there is none.
func (d *Detector) Spell(id uint64, now time.Duration) (length, quiet time.Duration) {
	s := &d.member(id).sentence
	if s.Resource == None {
		return 0, 0
	}
	return now - s.since, now - s.accusedAt
}

// Slow reports whether there is a verdict against id.
func (d *Detector) Slow(id uint64) bool { return d.Verdict(id).Resource != None }

// Lasting reports whether id has been slow for long enough to be worth a costly remedy.
func (d *Detector) Lasting(id uint64) bool {
	s := &d.member(id).sentence
	return s.Resource != None && s.lasting
}

// Suspects reports whether this replica, for its part, accuses id.
func (d *Detector) Suspects(id uint64) bool { return d.member(id).charge.Resource != None }

// Accused reports whether id is slow right now, rather than on probation.
func (d *Detector) Accused(id uint64) bool {
	s := &d.member(id).sentence
	return s.Resource != None && s.accused
}
