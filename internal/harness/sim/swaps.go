package sim

import (
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// SeedWithSwaps is like Seed, but standbys take the votes of voters among the faults, both unasked and at an operator's
// request. In every fourth seed the operator also adds, promotes and removes members.
func SeedWithSwaps(seed uint64, trace io.Writer, verbose bool) Result {
	return seedWithSwaps(seed, trace, verbose, nil)
}

// seedWithSwaps is given the names of the machines' zones, if any. One of those should then lead.
func seedWithSwaps(seed uint64, trace io.Writer, verbose bool, zones []string) Result {
	cfg, standbys, onlySwaps := randomConfig(seed), 1+int(seed/4%members.MaxStandbys), seed%4 != 0
	if cfg.Replicas, cfg.Spares = max(cfg.Replicas, 3), standbys; !onlySwaps {
		cfg.Spares += 2
	}
	cfg.Zones = zones
	return play(cfg, trace, verbose, func(c *Cluster) {
		c.StartStandbys(standbys)
		if zones != nil {
			c.SetSwaps(&api.SwapRequest{LeaderZone: &pick(c.rand, c.Members()...).Zone}, func(error) {})
		}
		c.SetSwaps(&api.SwapRequest{DelayMs: time.Second.Milliseconds()}, func(error) {})
		if seed%16 == 1 {
			c.pauseStandbyAmidSwap()
		}
		x := newChaos(c)
		x.end, x.onlySwaps = x.end+c.now, onlySwaps
		x.kinds = append(x.kinds, fault{"lasting fault", (*chaos).lastingFault})
		if c.chance(0.3) { // It leaves little time for swaps.
			x.kinds = append(x.kinds, fault{"former voters gather", (*chaos).gatherFormerVoters})
		}
		x.backUpAll()
		x.After(x.end-c.now-1500*time.Millisecond, func() { x.gatherFormerVoters(nil, time.Second) }) // when there are most of those
		x.swapByHand(pick(c.rand, 200*time.Millisecond, 500*time.Millisecond, time.Minute))
		x.run()
		c.Finish()
	})
}

// StartStandbys makes standbys of the first so many spares, and returns when every member's disk knows of them all.
func (c *Cluster) StartStandbys(n int) []*Machine {
	standbys := c.Machines[c.cfg.Replicas:][:n]
	for _, m := range standbys {
		c.AddStandby(m, func(error) {})
		if !c.RunUntil(patience, func() bool { return c.operator.open == 0 && m.Member().GetStandby() }) {
			c.fail("progress", "%s was not added as a standby%s", m.name, c.describe())
		}
		m.Start()
	}
	lacksOne := func(m *Machine) bool { return len(members.Standbys(m.store.Roster())) < n }
	if !c.RunUntil(patience, func() bool { return c.Whole() && !slices.ContainsFunc(c.Members(), lacksOne) }) {
		c.fail("progress", "the standbys did not start%s", c.describe())
	}
	c.Run(10 * c.cfg.Fsync)
	return standbys
}

// AddStandby asks for m to be added as a standby, and tells done of the answer.
func (c *Cluster) AddStandby(m *Machine, done func(error)) {
	m.wanted = true
	c.ask(api.Op_OP_STANDBY_ADD, &pb.MemberAddRequest{PeerURLs: []string{m.peerURL()}}, done)
}

// SetSwaps sends an operator's request about swaps, and tells done of the answer.
func (c *Cluster) SetSwaps(request *api.SwapRequest, done func(error)) {
	c.ask(api.Op_OP_SWAP, request, done)
}

// Swaps is the latest committed roster's record of swaps, which may be nil.
func (c *Cluster) Swaps() *api.Swaps { return c.ledger.roster().Swaps }

// swapByHand asks for a swap about every so often until the faults end.
func (x *chaos) swapByHand(every time.Duration) {
	if x.now >= x.end {
		return
	}
	x.After(x.gap(every), func() { x.swapByHand(every) })
	if x.operator.open >= maxOpenRequests {
		return
	}
	request := &api.SwapRequest{From: pick(x.rand, members.Voters(x.ledger.roster())...)}
	if leader := x.Leader(); leader != nil && x.chance(0.2) {
		request.From = leader.id
	}
	if x.chance(0.3) {
		request.To = pick(x.rand, x.Members()...).id
	}
	x.SetSwaps(request, func(error) {})
}

// pauseStandbyAmidSwap begins a swap, and keeps its standby paused for long enough to have it abandoned. Among faults the logged
// clock hardly moves, so this comes before them, and they begin at about the time that the leader gives up.
func (c *Cluster) pauseStandbyAmidSwap() {
	const pausedFor = 15 * time.Second
	c.Run(2 * time.Second) // A standby that has just caught up is on probation.
	c.SetSwaps(&api.SwapRequest{From: pick(c.rand, members.Voters(c.ledger.roster())...)}, func(error) {})
	if !c.RunUntil(time.Second, func() bool { return members.UnderWay(c.ledger.roster()) != nil }) {
		return
	}
	standby := c.machine(members.UnderWay(c.ledger.roster()).To)
	c.Run(c.upTo(25 * time.Millisecond))
	c.trace("--", "pause amid a swap: %s, for %v", standby.name, pausedFor)
	standby.Pause(pausedFor)
	c.Run(9500*time.Millisecond + c.upTo(2*time.Second))
}

// lastingFault lasts for long enough to cost a voter its vote.
func (x *chaos) lastingFault(m *Machine, _ time.Duration) {
	d := min(1500*time.Millisecond+x.upTo(3*time.Second), x.end-x.now)
	pick(x.rand, x.slowDisk, x.slowNetwork, (*Machine).Pause, (*Machine).HangDisk)(m, d)
}

// gatherFormerVoters gives an earlier set of voters its best chance to elect a leader. All of them reboot, as many as may
// get their oldest disks back, and the other members are cut off.
func (x *chaos) gatherFormerVoters(_ *Machine, d time.Duration) {
	gathered := members.Voters(pick(x.rand, x.ledger.rosters...))
	d = min(d+time.Second, x.end-x.now)
	for _, i := range x.rand.Perm(len(gathered)) {
		m := x.machine(gathered[i])
		if backups := x.backups[m.index]; len(backups) > 0 && !x.cfg.TrustDisk && (x.mayLose(m) || x.onlySwaps && x.minorityOfVotersLost(m)) {
			m.Replace(m.copyDisk(backups[0]))
		}
		m.PowerOff()
		m.StartAfter(x.upTo(d / 20))
	}
	x.sever(d, func(from, to *Machine) bool {
		return slices.Contains(gathered, from.id) != slices.Contains(gathered, to.id)
	})
}

func (x *chaos) backUpAll() {
	for _, m := range x.Members() {
		x.backups[m.index] = append(x.backups[m.index], m.copyDisk(m.Disk))
	}
}

// minorityOfVotersLost is minorityLost where only swaps change the voters. A standby's disk then counts only once a swap to it has begun.
func (c *Cluster) minorityOfVotersLost(also *Machine) bool {
	roster, lost := c.ledger.roster(), 0
	for _, m := range c.Members() {
		if (m.lost || m == also) && (!m.Member().Learner || m.id == members.UnderWay(roster).GetTo()) {
			lost++
		}
	}
	return lost <= (c.cfg.Replicas-1)/2
}

// anotherFounderHasItsDisk reports whether m may be emptied. Founders that are all empty could found a second cluster.
func (c *Cluster) anotherFounderHasItsDisk(m *Machine) bool {
	return slices.ContainsFunc(c.Machines[:c.cfg.Replicas], func(other *Machine) bool { return other != m && !other.lost })
}

// checkSwap holds each newly committed roster to the rules of swaps.
func (c *Cluster) checkSwap(before, next *wire.Roster) {
	was, is := members.UnderWay(before), members.UnderWay(next)
	usual := func(r *wire.Roster, swap *api.Swap) int { // the number of voters between swaps
		if voters := members.Voters(r); swap == nil || !slices.Contains(voters, swap.To) {
			return len(voters)
		}
		return len(members.Voters(r)) - 1
	}
	switch {
	case (was != nil || is != nil) && usual(before, was) != usual(next, is):
		c.fail("swaps", "a swap changes the number of voters, from %v to %v", before, next)
	case is != nil && !slices.Contains(members.Voters(next), is.From):
		c.fail("swaps", "a voter was demoted before its swap ended: %v", next)
	case len(members.Standbys(next)) > members.MaxStandbys:
		c.fail("swaps", "there are too many standbys: %v", next)
	case was == nil && is != nil && !slices.Contains([]string{"", zoneWithQuorum(before, nil)}, zoneWithQuorum(before, is)):
		c.fail("swaps", "a swap gives a zone a quorum: %v", next)
	case was == nil && is != nil && is.Reason != members.ByOperator:
		c.Reached["swap begun unasked"]++
		c.Reached["swap for "+is.Reason]++
		if before.Swaps.GetSettings().GetPaused() {
			c.fail("swaps", "a swap began although they are paused: %v", is)
		}
	case was != nil && is == nil:
		c.Reached[next.Swaps.Recent[len(next.Swaps.Recent)-1].State.String()]++
		if c.machine(was.To).index < c.cfg.Replicas {
			c.Reached["swap to a former voter"]++
		}
	}
	if was != nil && before.Lineage.GetCommittedTerm() != next.Lineage.GetCommittedTerm() {
		c.Reached["swap taken over by another leader"]++
	}
}

// zoneWithQuorum returns the zone that has most of a roster's votes, or "". It counts them as after a swap, unless that is nil.
func zoneWithQuorum(r *wire.Roster, swap *api.Swap) string {
	votes := map[string]int{}
	for _, m := range r.Members {
		if !m.Learner && m.Id != swap.GetFrom() || m.Id == swap.GetTo() {
			if votes[m.Zone]++; 2*votes[m.Zone] > len(members.Voters(r)) {
				return m.Zone
			}
		}
	}
	return ""
}
