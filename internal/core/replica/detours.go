package replica

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/slowness/detour"
)

// This file connects package detour, which chooses the routes, to the sending and receiving of messages.

// send stamps a message, and sends it to p directly or by way of another peer.
func (r *Replica) send(p *group.Peer, lane wire.Lane, m *wire.Message) {
	m.Boot, m.Lineage, m.Footing = r.incarnation, r.forks.Lineage(r.view()).Encode(), r.rejoin.Progress()
	r.timing.Sending(m)
	if m.ToBoot == 0 {
		m.ToBoot = p.Incarnation
	}
	if lane == wire.Bulk && !r.routes.Down(p.ID) {
		r.sendVia(0, p, lane, m) // A catch-up fills whatever link it is given, and can choose another donor.
		return
	}
	if via, ok := r.routes.Trial(p.ID); ok {
		encoded, _ := m.MarshalVT()
		r.sendVia(via, p, wire.Log, &wire.Message{Boot: r.incarnation, Padding: &wire.Padding{Data: encoded}})
	}
	r.sendVia(r.routes.Via(p.ID), p, lane, m)
}

// sendVia sends a message by way of another peer, or directly if via is 0.
func (r *Replica) sendVia(via uint64, p *group.Peer, lane wire.Lane, m *wire.Message) {
	if via == 0 {
		r.cfg.Effects.Send(p.ID, lane, m)
		return
	}
	wrapped := &wire.Detour{From: r.cfg.ID, To: p.ID, Lane: uint32(lane), Message: m}
	r.cfg.Effects.Send(via, lane, &wire.Message{Boot: r.incarnation, Detour: wrapped})
}

// probeDirectLink goes with each report that is a probe. A link that is being bypassed gets one of its own, so that its repair is noticed.
func (r *Replica) probeDirectLink(p *group.Peer) {
	sentAt := r.gossip.reportedAt
	r.routes.Probed(p.ID, sentAt)
	if r.routes.Via(p.ID) != 0 {
		r.cfg.Effects.Send(p.ID, wire.Log, &wire.Message{Boot: r.incarnation, LinkProbe: &wire.Echo{SentAt: int64(sentAt)}})
	}
}

// noteDirectLink learns from a message about the link by which it came.
func (r *Replica) noteDirectLink(from uint64, m *wire.Message) {
	r.routes.Heard(from, r.now)
	probe, echo := m.LinkProbe, m.LinkEcho
	switch bypassed := r.routes.Via(from) != 0; {
	case bypassed && m.Report.GetProbe(): // Its ordinary answer takes the detour.
		probe = &wire.Echo{SentAt: m.Report.SentAt}
	case !bypassed && m.Echo != nil:
		echo = m.Echo
	}
	if probe != nil && r.group.Peer(from) != nil {
		r.cfg.Effects.Send(from, wire.Log, &wire.Message{Boot: r.incarnation, ToBoot: m.Boot, LinkEcho: probe})
	}
	if echo != nil && m.ToBoot == r.incarnation {
		r.routes.Echoed(from, time.Duration(echo.SentAt), r.now)
	}
}

// describeLinks adds what this replica knows of its direct links to a report.
func (r *Replica) describeLinks(report *wire.Report) {
	timings := r.routes.Timings()
	report.Unheard, report.SlowLinks, report.RoundTrips = r.routes.Unheard(r.now), timings.Slow, timings.RoundTrips
	report.NarrowPeers = r.routes.Narrow(r.now)
}

// noteLinks takes the same from p's latest report.
func (r *Replica) noteLinks(p *group.Peer) {
	timings := detour.Timings{Slow: p.Report.SlowLinks}
	if p.Report.RosterVersion == r.group.Roster().Version {
		timings.RoundTrips = p.Report.RoundTrips
	}
	r.routes.Reported(p.ID, p.Report.Unheard, r.now)
	r.routes.Timed(p.ID, timings)
}

// receiveDetour takes a wrapped message that is for this replica, or passes it on. It goes on
// only over the direct link, so it cannot circulate.
func (r *Replica) receiveDetour(d *wire.Detour) {
	switch {
	case d.Lane >= uint32(wire.Lanes) || d.Message == nil:
	case d.To == r.cfg.ID:
		r.receive(d.From, d.Message)
	case r.group.Peer(d.To) != nil:
		r.cfg.Effects.Send(d.To, wire.Lane(d.Lane), &wire.Message{Boot: r.incarnation, Detour: d})
	}
}

// stepRoutes keeps detours off the leader, which is the busiest, and off any replica that is slow.
func (r *Replica) stepRoutes() {
	avoid := func(id uint64) bool { return id == r.leader || r.health.Slow(id) }
	for _, p := range r.group.Peers() {
		r.routes.Losing(p.ID, r.health.Loss(p.ID, r.now))
	}
	changed := r.routes.Update(r.now, avoid, r.view().SlowOnMostLinks)
	for _, id := range changed {
		r.gossip.urgent = true
		switch via := r.routes.Via(id); {
		case r.routes.Down(id):
			r.log.Warn("a link is down, and messages take a detour", "peer", r.group.Name(id), "via", r.group.Name(via))
		case via != 0:
			r.log.Warn("a link is slow, and messages take a detour", "peer", r.group.Name(id), "via", r.group.Name(via))
		default:
			r.log.Info("messages go directly again", "peer", r.group.Name(id))
		}
	}
}
