package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/idle"
	"github.com/quarrystone/steadyhand/internal/relay"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi"
)

const (
	// A relay that is stopping sends away so many clients at each look, 2,000 a second. Each may log in and resume its watches elsewhere.
	leaversAtOnce = 40
	// It goes faster if it would otherwise take over longestDrain, for which a client with no other endpoint may wait.
	longestDrain = 5 * time.Second
)

// A relaySteward decides how a relay treats its clients, and keeps its condition up to date. One goroutine uses it.
type relaySteward struct {
	name       string
	relay      *relay.Relay
	servers    clientServers
	log        *slog.Logger
	idle       *idle.Gate
	starvation relayStarvation
	stance     etcdapi.Mode
	stopping   bool
	sidecar    bool // its clients have no other endpoint
}

// run steers until ctx ends, and then sends the clients away at a pace that the other relays can take.
func (s *relaySteward) run(ctx context.Context) {
	for ctx.Err() == nil {
		s.look(ctx)
	}
	s.stopping = true
	s.idle.Stir()
	leavers := slices.Concat(s.servers.native.Dismissals(), s.servers.etcd.Dismissals())
	s.log.Info("stopping, and sending the clients away", "clients", len(leavers))
	atOnce := max(leaversAtOnce, len(leavers)/int(longestDrain/steerEvery)+1)
	due := time.Now()
	for group := range slices.Chunk(leavers, atOnce) {
		for _, dismiss := range group {
			dismiss()
		}
		due = due.Add(steerEvery)
		if time.Now().Before(due) {
			s.look(ctx)
		}
	}
}

// look rests, and then has clients go to another relay if this one is starved, or reaches no replica that has a leader.
func (s *relaySteward) look(ctx context.Context) {
	late := restFromSteering(ctx, s.idle, s.servers.etcd)
	now := time.Now()
	s.starvation.woke(late, now)
	condition := relay.Condition{
		Name: s.name, NativeClients: s.servers.native.Clients(), EtcdClients: s.servers.etcd.Clients(),
		Delay: s.starvation.longestPause(), Starved: s.starvation.starved(now),
		Shedding: s.starvation.sheds(!s.sidecar && s.relay.Figures().OthersAreWell, now), Stopping: s.stopping,
	}
	if s.relay.SetCondition(condition); s.sidecar {
		return
	}
	if condition.Starved || condition.Shedding || condition.Stopping {
		s.idle.Stir()
	}
	stance := etcdapi.Welcoming
	if status, _ := s.relay.Status(); status.CutOff {
		stance = etcdapi.CutOff
	} else if condition.Shedding {
		stance = etcdapi.Starved
	}
	if stance != s.stance && max(stance, s.stance) == etcdapi.Starved {
		s.log.Warn("changed how etcd's own clients are treated", "stance", stance, "longest_pause", condition.Delay)
	}
	s.stance = stance
	s.servers.etcd.Adopt(stance)
}
