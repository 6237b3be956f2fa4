package gossip

import (
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/slowness/detour"
	"github.com/quarrystone/steadyhand/internal/core/slowness/replacement"
	"github.com/quarrystone/steadyhand/internal/core/slowness/uplink"
)

// A LinkTest tells two narrow links from links that are all narrow, without another change of leader.
//
// When a leader is kept because its link is as full as a former leader's was, one follower sends the others
// padding at a higher rate. Its meter and its reports do the rest: if the link carries that, the limit
// is no longer a shared one, and the leader is replaced. A long write has links tested in the same way,
// until one proves wider or a quorum's are known to be narrow. Links may mend, so while a leader is kept for
// a limit that they share, the followers go on testing by turns.
type LinkTest struct {
	replacer *replacement.Replacer
	routes   *detour.Table
	log      *slog.Logger

	term    uint64
	began   time.Duration
	toBeat  int64         // in bytes a second
	sent    int           // paddings
	padding *wire.Padding // nil between tests
}

// NewLinkTest returns a LinkTest that only reads the given parts.
func NewLinkTest(replacer *replacement.Replacer, routes *detour.Table, log *slog.Logger) *LinkTest {
	return &LinkTest{replacer: replacer, routes: routes, log: log}
}

// Step returns the padding to send now on the bulk lane, once for each time that a peer is listed.
func (t *LinkTest) Step(v group.View, link uplink.Figures) (padding *wire.Padding, to []*group.Peer) {
	if toBeat := t.rateToBeat(v, link); toBeat > 0 {
		t.term, t.began, t.toBeat, t.sent = v.Term, v.Now, toBeat, 0
		t.padding = &wire.Padding{Data: make([]byte, paddingBytes)}
		t.log.Info("testing whether this link is wider than the leader's", "leader", v.Name(v.Leader))
	}
	if t.padding == nil {
		return nil, nil
	}
	var sinks []*group.Peer
	for _, p := range v.Peers() {
		fetchesFromHere := p.Report.Donor == v.ID() // Its pieces would wait behind the padding, and it would take this donor for silent.
		if p.ID != v.Leader && p.Present(v.Now) && t.routes.Via(p.ID) == 0 && !fetchesFromHere {
			sinks = append(sinks, p)
		}
	}
	if t.term != v.Term || len(sinks) == 0 || v.Now >= t.began+linkTestLasts || link.Full > 0 && link.Full < t.toBeat || isFull(link) || link.Queues && !v.Health.Accused(v.Leader) {
		t.padding = nil
		return nil, nil
	}
	owed := int(linkTestMargin * float64(t.toBeat) * (v.Now - t.began).Seconds() / paddingBytes)
	for last := min(owed, t.sent+maxPaddings); t.sent < last; t.sent++ {
		to = append(to, sinks[t.sent%len(sinks)])
	}
	v.Due(v.Now + assessEvery)
	return t.padding, to
}

// rateToBeat returns the rate that this follower's link must beat, if the leader's place depends on whether it can.
// One follower tests at a time, so that a quorum's links stay free.
func (t *LinkTest) rateToBeat(v group.View, link uplink.Figures) int64 {
	h, leader := v.Health, v.Leader
	if leader == raft.None || v.Role != raft.StateFollower || isFull(link) {
		return 0
	}
	if !h.Accused(leader) && !h.Tight(leader) {
		return 0
	}
	first := t.term != v.Term && t.replacer.FirstUntried()
	// A slow link takes so long to read as full that repeated padding would crowd out its clients.
	again := h.Rate(leader) >= uplink.SlowRate && v.Now >= t.began+replacement.LinkTestTurn && t.replacer.TurnToTestLink()
	switch {
	case !h.Accused(leader):
		if (first || again) && !link.Queues && !h.Slow(v.ID()) && v.Peer(leader).Report.LinkQueues {
			return h.WiderThan(leader)
		}
	case again && t.replacer.ExcusedByOverload():
		return h.RoughRateToBeat(leader)
	case (first || again) && h.AtSharedLimit(leader):
		return h.RateToBeat(leader)
	case first && LongWriteMayExplain(v) && h.MayAllBeNarrow(leader) && !h.AllNarrow(leader):
		return h.RoughRateToBeat(leader)
	}
	return 0
}

// isFull reports whether a link has been measured, and has had a queue in the last second, so that a test would show nothing new.
func isFull(link uplink.Figures) bool { return link.Capacity > 0 && link.Queues }
