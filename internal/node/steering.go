package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/idle"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

const (
	steerEvery = 20 * time.Millisecond
	// electionTime is how long a replica with no leader goes on keeping clients out. After that they
	// might do no better elsewhere, and should be able to ask why.
	electionTime = 2 * time.Second
	// deflectFor is how long calls are bounced after the latest accusation. The rest of a probation
	// is not worth the second attempts.
	deflectFor = 100 * time.Millisecond
)

// steerStockClients keeps etcd's own clients, which go on using any replica that accepts their
// connections, away from this one while it is slow, cut off or catching up. Having the last word
// on who is let in, it also says when the replica is ready.
func (n *node) steerStockClients(ctx context.Context, server *etcdapi.Server) {
	var ledAt time.Time
	var stance etcdapi.Mode
	var way wayMaker
	var side clientSide
	for ctx.Err() == nil {
		led := n.cfg.Idle.Idle() // An idle replica has a leader until it is stirred.
		late := restFromSteering(ctx, n.cfg.Idle, server)
		now := time.Now()
		status, _ := n.Status()
		n.movedWatches.observe(status, n.monitor.servers.Load().native.ARelayIsTroubled(), now)
		server.ReadLessWhenSlow(!status.HasLowerCapacity)
		if n.cfg.KeepStockClients {
			server.KeepClients()
			n.readiness.observe(status, etcdapi.Welcoming)
			continue
		}
		if led || status.Leader != 0 {
			ledAt = now
		}
		loopSilent, _ := n.figuresAge()
		next := stanceFor(status, n.starvation.woke(late, loopSilent, now), now.Sub(ledAt) < electionTime)
		if side.isFar(status, now) && next <= etcdapi.Deflecting && !status.CPUOverloaded {
			next = etcdapi.Distant
		}
		if server.Adopt(next); next != stance {
			level := slog.LevelDebug // Deflecting comes and goes with every pause.
			if max(next, stance) > etcdapi.Deflecting {
				level = slog.LevelInfo
			}
			n.log.Log(ctx, level, "changed how etcd's own clients are treated", "stance", next)
		}
		if way.due(next, status) {
			n.goodbyes.Store(new(server.Goodbyes()))
		}
		stance = next
		n.forwarder.DivertReads(stance == etcdapi.Starved)
		n.forwarder.DivertWrites(stance == etcdapi.Starved || (status.Lagging && !status.CPUOverloaded))
		n.readiness.observe(status, stance)
	}
}

// restFromSteering waits until the next look is due, and returns how late it woke.
func restFromSteering(ctx context.Context, gate *idle.Gate, server *etcdapi.Server) (late time.Duration) {
	if gate.Idle() && server.Settled() {
		gate.Sleep(ctx, 0)
		return 0
	}
	slept := time.Now()
	time.Sleep(steerEvery)
	return time.Since(slept) - steerEvery
}

// A wayMaker has the loop make way once each time that the replica becomes starved.
type wayMaker struct{ made bool }

// due is false for a leader until it has heard of its successor, and so has sent it the writes that it could not commit. Each
// moment by which they are logged later is log that this replica must apply before it can answer them, which takes it many times as long.
func (w *wayMaker) due(stance etcdapi.Mode, s *service.Status) bool {
	if stance != etcdapi.Starved {
		w.made = false
		return false
	}
	if w.made {
		return false
	}
	w.made = s.Leader != 0 && s.Leader != s.MemberID
	return w.made
}

// makeWay keeps the loop of a starved replica from taking the CPU that its goodbyes need. Its peers
// have a verdict against it, so nobody else is waiting for it.
func (n *node) makeWay() {
	if n.goodbyes.Load() != nil {
		select {
		case <-*n.goodbyes.Swap(nil):
		case <-time.After(etcdapi.GoodbyeTime):
		}
	}
}

func selfIn(s *service.Status) service.Member {
	for _, m := range s.Members {
		if m.ID == s.MemberID {
			return m
		}
	}
	return service.Member{}
}

// stanceFor chooses the cheapest remedy that will do. Bringing thousands of connections back is
// dear, so a hiccup is no reason to move them. Only a replica that can answer nothing turns everyone away.
func stanceFor(s *service.Status, cpuState cpuState, latelyLed bool) etcdapi.Mode {
	self := selfIn(s)
	// A slow disk delays nobody, until its backlog is full and the replica drops out. The exception
	// is a leader just replaced, which is sent no entries until it has synced its successor's first.
	harmless := self.Slow == health.Disk.String() && s.Serving && !s.CutOff
	switch {
	case latelyLed && !s.Serving && !s.Forwarding:
		return etcdapi.Shedding
	case cpuState == hung && s.Serving: // The rest of the status is old.
		return etcdapi.CutOff
	case s.CPUOverloaded && !s.CutOff: // The others are no better off, and clients that move only add to the load.
		return etcdapi.Welcoming
	case cpuState == starved:
		return etcdapi.Starved
	case latelyLed && self.Lasting:
		return etcdapi.Slow
	case s.CutOff && s.Serving:
		return etcdapi.CutOff
	case cpuState == paused || self.Slow != "" && (!harmless || self.Deposed) && self.QuietFor < deflectFor:
		return etcdapi.Deflecting
	}
	return etcdapi.Welcoming
}
