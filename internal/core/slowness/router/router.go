// Package router sends a replica's messages to its peers, directly or by way of a third replica.
//
// Package detour chooses the routes. A Router feeds it with what probes and reports show, and wraps and passes on messages.
//
// Invariants: a wrapped message is passed on only over a direct link, so it cannot circulate; and a link that is
// being bypassed is still probed, so that its repair is noticed.
//
// For example, the link between r1 and r2 fails. Both report that they do not hear each other, and r3 reports that it
// hears both. After the next Step, r1 wraps its messages for r2 and sends them to r3, whose Unwrap sends them on.
package router

import (
	"log/slog"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/slowness/detour"
)

// A Network carries a message over the direct link to a member, or drops it. It must not block or call back.
type Network interface {
	Send(to uint64, lane wire.Lane, m *wire.Message)
}

// A Router is the only writer of its detour.Table. Other parts may read that.
type Router struct {
	group   *group.Group
	routes  *detour.Table
	network Network
	log     *slog.Logger
}

// New returns a Router for the members of g.
func New(g *group.Group, routes *detour.Table, network Network, log *slog.Logger) *Router {
	return &Router{group: g, routes: routes, network: network, log: log}
}

// RosterChanged is told that the group has other peers.
func (r *Router) RosterChanged(now time.Duration) { r.routes.SetPeers(r.group.PeerIDs(), now) }

// Send sends a message to a peer by its present route.
func (r *Router) Send(to uint64, lane wire.Lane, m *wire.Message) {
	if lane == wire.Bulk && !r.routes.Down(to) {
		r.network.Send(to, lane, m) // A catch-up fills whatever link it is given, and can choose another donor.
		return
	}
	if via, ok := r.routes.Trial(to); ok { // The route on trial carries as many bytes, as padding.
		encoded, _ := m.MarshalVT()
		r.sendVia(via, to, wire.Log, &wire.Message{Boot: r.group.Incarnation(), Padding: &wire.Padding{Data: encoded}})
	}
	r.sendVia(r.routes.Via(to), to, lane, m)
}

// sendVia sends a message by way of another peer, or directly if via is 0.
func (r *Router) sendVia(via, to uint64, lane wire.Lane, m *wire.Message) {
	if via == 0 {
		r.network.Send(to, lane, m)
		return
	}
	wrapped := &wire.Detour{From: r.group.ID(), To: to, Lane: uint32(lane), Message: m}
	r.network.Send(via, lane, &wire.Message{Boot: r.group.Incarnation(), Detour: wrapped})
}

// Unwrap returns a wrapped message if it is for this replica. Otherwise it passes it on or drops it, and returns nil.
func (r *Router) Unwrap(d *wire.Detour) *wire.Message {
	switch {
	case d.Lane >= uint32(wire.Lanes) || d.Message == nil:
	case d.To == r.group.ID():
		return d.Message
	case r.group.Peer(d.To) != nil:
		r.network.Send(d.To, wire.Lane(d.Lane), &wire.Message{Boot: r.group.Incarnation(), Detour: d})
	}
	return nil
}

// Probing is told of each report that is a probe. A link that is being bypassed gets a probe of its own.
func (r *Router) Probing(to uint64, sentAt time.Duration) {
	r.routes.Probed(to, sentAt)
	if r.routes.Via(to) != 0 {
		r.network.Send(to, wire.Log, &wire.Message{Boot: r.group.Incarnation(), LinkProbe: &wire.Echo{SentAt: int64(sentAt)}})
	}
}

// Received learns from any message about the direct link by which it came, and answers a probe of that link.
func (r *Router) Received(from uint64, m *wire.Message, now time.Duration) {
	r.routes.Heard(from, now)
	probe, echo := m.LinkProbe, m.LinkEcho
	switch bypassed := r.routes.Via(from) != 0; {
	case bypassed && m.Report.GetProbe(): // Its ordinary answer takes the detour.
		probe = &wire.Echo{SentAt: m.Report.SentAt}
	case !bypassed && m.Echo != nil:
		echo = m.Echo
	}
	if probe != nil && r.group.Peer(from) != nil {
		r.network.Send(from, wire.Log, &wire.Message{Boot: r.group.Incarnation(), ToBoot: m.Boot, LinkEcho: probe})
	}
	if echo != nil && m.ToBoot == r.group.Incarnation() {
		r.routes.Echoed(from, time.Duration(echo.SentAt), now)
	}
}

// Describe adds what this replica knows of its direct links to a report.
func (r *Router) Describe(report *wire.Report, now time.Duration) {
	timings := r.routes.Timings()
	report.Unheard, report.SlowLinks, report.RoundTrips = r.routes.Unheard(now), timings.Slow, timings.RoundTrips
	report.NarrowPeers = r.routes.Narrow(now)
}

// NoteReport takes the same from p's latest report.
func (r *Router) NoteReport(p *group.Peer, now time.Duration) {
	timings := detour.Timings{Slow: p.Report.SlowLinks}
	if p.Report.RosterVersion == r.group.Roster().Version { // They are listed in the roster's order.
		timings.RoundTrips = p.Report.RoundTrips
	}
	r.routes.Reported(p.ID, p.Report.Unheard, now)
	r.routes.Timed(p.ID, timings)
}

// Step brings the routes up to date, and reports whether any has changed. It keeps
// detours off the leader, which is the busiest, and off any replica that is slow.
func (r *Router) Step(v group.View) bool {
	avoid := func(id uint64) bool { return id == v.Leader || v.Health.Slow(id) }
	for _, p := range v.Peers() {
		r.routes.Losing(p.ID, v.Health.Loss(p.ID, v.Now))
	}
	changed := r.routes.Update(v.Now, avoid, v.SlowOnMostLinks)
	for _, id := range changed {
		switch via := r.routes.Via(id); {
		case r.routes.Down(id):
			r.log.Warn("a link is down, and messages take a detour", "peer", v.Name(id), "via", v.Name(via))
		case via != 0:
			r.log.Warn("a link is slow, and messages take a detour", "peer", v.Name(id), "via", v.Name(via))
		default:
			r.log.Info("messages go directly again", "peer", v.Name(id))
		}
	}
	return len(changed) > 0
}
