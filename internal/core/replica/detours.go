package replica

import (
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/health"
)

// This file connects package detour, which chooses the routes, to the sending and receiving of messages.

// send stamps a message, and sends it to p directly or by way of another peer.
func (r *Replica) send(p *peer, lane wire.Lane, m *wire.Message) {
	m.Boot, m.Lineage = r.boot, r.lineage().Encode()
	if m.ToBoot == 0 {
		m.ToBoot = p.boot
	}
	via := r.routes.Via(p.ID)
	if via == 0 {
		r.cfg.Effects.Send(p.ID, lane, m)
		return
	}
	wrapped := &wire.Detour{From: r.cfg.ID, To: p.ID, Lane: uint32(lane), Message: m}
	r.cfg.Effects.Send(via, lane, &wire.Message{Boot: r.boot, Detour: wrapped})
}

// probeDirectLink sends an empty message over a link that is being bypassed, so that its repair is noticed.
func (r *Replica) probeDirectLink(p *peer) {
	if r.routes.Via(p.ID) != 0 {
		r.cfg.Effects.Send(p.ID, wire.Log, &wire.Message{Boot: r.boot})
	}
}

// receiveDetour takes a wrapped message that is for this replica, or passes it on. It goes on
// only over the direct link, so it cannot circulate.
func (r *Replica) receiveDetour(d *wire.Detour) {
	switch {
	case d.Lane >= uint32(wire.Lanes) || d.Message == nil:
	case d.To == r.cfg.ID:
		r.receive(d.From, d.Message)
	case r.peer(d.To) != nil:
		r.cfg.Effects.Send(d.To, wire.Lane(d.Lane), &wire.Message{Boot: r.boot, Detour: d})
	}
}

// stepRoutes keeps detours off the leader, which is the busiest, and off any replica that is slow.
func (r *Replica) stepRoutes() {
	avoid := func(id uint64) bool { return id == r.leader || r.health.Slow(id) }
	changed := r.routes.Update(r.now, avoid, r.slowOnMostLinks)
	for _, id := range changed {
		r.gossip.urgent = true
		if via := r.routes.Via(id); via != 0 {
			r.log.Warn("a link is down, and messages take a detour", "peer", r.name(id), "via", r.name(via))
		} else {
			r.log.Info("messages go directly again", "peer", r.name(id))
		}
	}
}

// slowOnMostLinks reports whether a quorum finds a replica slow to reach. A verdict would not do: one
// broken link also leaves a replica behind, and among three that is enough for one.
func (r *Replica) slowOnMostLinks(id uint64) bool {
	links := 0
	if r.slowToReach(id) {
		links++
	}
	for _, p := range r.peers {
		if !p.present(r.now) {
			continue // its last words would stand for ever
		}
		for _, a := range p.report.Accusations {
			resource := health.Resource(a.Resource)
			if a.Member == id && resource != health.Disk && resource != health.Behind {
				links++
			}
		}
	}
	return links >= r.quorum
}
