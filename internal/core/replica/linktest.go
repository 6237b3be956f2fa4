package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/slowness/replacement"
	"github.com/quarrystone/steadyhand/internal/core/slowness/uplink"
)

const (
	// linkTestLasts spans one whole window of the uplink's meter, wherever that begins.
	linkTestLasts = 250 * time.Millisecond
	// A test offers this many times the rate that it has to beat.
	linkTestMargin = 1.2
	// A step sends at most maxPaddings of paddingBytes.
	paddingBytes = 32 << 10
	maxPaddings  = 64
)

// A linkTest tells two narrow links from links that are all narrow, without another change of leader.
// When a leader is kept because its link is as full as a former one's was, one follower sends the others
// padding at a higher rate. Its meter and its reports do the rest: if the link carries that, the limit
// is no longer a shared one, and the leader is replaced. A long write has links tested in the same way,
// until one proves wider or a quorum's are known to be narrow. Links may mend, so while a leader is kept for
// a limit that they share, the followers go on testing by turns.
type linkTest struct {
	term    uint64
	began   time.Duration
	toBeat  int64 // in bytes a second
	sent    int   // paddings
	padding *wire.Padding
}

func (r *Replica) stepLinkTest() {
	t := &r.gossip.linkTest
	if toBeat := r.rateToTest(); toBeat > 0 {
		*t = linkTest{term: r.term, began: r.now, toBeat: toBeat}
		t.padding = &wire.Padding{Data: make([]byte, paddingBytes)}
		r.log.Info("testing whether this link is wider than the leader's", "leader", r.group.Name(r.leader))
	}
	if t.padding == nil {
		return
	}
	var sinks []*group.Peer
	for _, p := range r.group.Peers() {
		if p.ID != r.leader && p.Present(r.now) && r.routes.Via(p.ID) == 0 {
			sinks = append(sinks, p)
		}
	}
	full := r.gossip.capacity.Link.Full
	if t.term != r.term || len(sinks) == 0 || r.now >= t.began+linkTestLasts || full > 0 && full < t.toBeat {
		t.padding = nil
		return
	}
	owed := int(linkTestMargin * float64(t.toBeat) * (r.now - t.began).Seconds() / paddingBytes)
	for last := min(owed, t.sent+maxPaddings); t.sent < last; t.sent++ {
		r.send(sinks[t.sent%len(sinks)], wire.Bulk, &wire.Message{Padding: t.padding})
	}
	r.due(r.now + assessEvery)
}

// rateToTest returns the rate that this follower's link must beat, if the leader's place depends on whether it can.
// One follower tests at a time, so that a quorum's links stay free.
func (r *Replica) rateToTest() int64 {
	if r.leader == raft.None || r.role != raft.StateFollower || !r.health.Accused(r.leader) {
		return 0
	}
	last := &r.gossip.linkTest
	first := last.term != r.term && r.replacement.FirstUntried()
	// A slow link takes so long to read as full that repeated padding would crowd out its clients.
	again := r.health.Rate(r.leader) >= uplink.SlowRate && r.now >= last.began+replacement.LinkTestTurn && r.replacement.TurnToTestLink()
	switch {
	case again && r.replacement.ExcusedByOverload():
		return r.health.RoughRateToBeat(r.leader)
	case (first || again) && r.health.AtSharedLimit(r.leader):
		return r.health.RateToBeat(r.leader)
	case first && r.longWriteMayExplain() && r.health.MayAllBeNarrow(r.leader) && !r.health.AllNarrow(r.leader):
		return r.health.RoughRateToBeat(r.leader)
	}
	return 0
}
