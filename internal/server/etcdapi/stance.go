package etcdapi

import (
	"net"
	"time"

	"github.com/quarrystone/steadyhand/internal/server/h2"
	"github.com/quarrystone/steadyhand/internal/server/netio/poll"
)

// A Stance is how a server treats its clients, given its replica's health. Bringing thousands of
// connections back is dear, so the first stances keep them and only pass calls on: see usher.
type Mode int32

const (
	// Welcoming serves every call.
	Welcoming Mode = iota
	// Deflecting bounces a call, unless its client turns out to have nowhere else to take it.
	Deflecting
	// CutOff bounces every call that needs a quorum, and keeps ending watches and keep-alives.
	// The connections stay, because the others may have no quorum either. But see stepsAside.
	CutOff

	// Slow is Deflecting, but also sends away each client that turns out to have somewhere else.
	Slow
	// Distant is Slow, but every event is late though none piles up here. So any event moves a stream: see pileUp.
	Distant
	// Starved is Slow, but reads nothing more from those that it sends away.
	Starved
	// Shedding is for a replica that can answer nothing, and sends them all away. Writes already submitted get
	// a grace period in which to finish; all other calls and streams end, with an error on which clients retry.
	Shedding
)

func (s Mode) String() string {
	return [...]string{"welcoming", "deflecting", "cut off", "slow", "distant", "starved", "shedding"}[s]
}

func (s Mode) deflects() bool  { return s == Deflecting || s.dismisses() }
func (s Mode) dismisses() bool { return s == Slow || s == Distant || s == Starved }

const (
	// shedGrace is how long writes in flight may take to finish once their clients have been
	// sent away. Cutting one off leaves its caller with an unknown outcome, so the grace is
	// generous; nothing else waits for it.
	shedGrace = 5 * time.Second
	// A server that is stopping gives streams closeGrace to end, and writes in flight answerGrace more.
	closeGrace  = time.Second
	answerGrace = 10 * time.Second

	// With so many connections, a server tries its clients while it is well. Each then logs one warning.
	crowd = 200
	// GoodbyeTime is the longest that other work makes way for a Starved server's goodbyes.
	GoodbyeTime = 5 * time.Second
	// preoccupiedFor is the longest that new connections wait for its writes, which make no progress until the goodbyes are over.
	preoccupiedFor = 2 * time.Second

	// Clients are let back in movesAtOnce at every moveEvery.
	movesAtOnce = 10
	moveEvery   = 10 * time.Millisecond
)

// Adopt changes the stance. It does not block. Call it many times a second, since each call also
// lets in some of the clients that have been waiting.
func (s *Server) Adopt(stance Mode) {
	cannotServe := stance == CutOff || stance != Shedding && s.usersMayBeOld()
	s.mu.Lock()
	couldNotServe := s.cannotServe.Swap(cannotServe)
	previous := s.callGate.adopt(stance)
	if stance.failsHealthCheck() != previous.failsHealthCheck() {
		signal(s.healthWatches.stanceChanged)
	}
	g := s.current
	if g != nil && stance == CutOff && previous != CutOff {
		s.running.Go(func() {
			g.transport.Recall(errTryElsewhere, false)
			g.transport.WakeAll()
		})
	}
	if g != nil && stance.dismisses() && !previous.dismisses() {
		s.running.Go(s.backlogs.wakeAll)
	}
	if g != nil && !s.callGate.crowded.Load() && g.transport.Conns() >= s.crowd {
		s.callGate.crowded.Store(true)
	}
	if g != nil && previous != stance && (!previous.deflects() || !stance.deflects()) {
		g.transport.VoidTrials()
	}
	var admitted []h2.Socket
	switch {
	case stance == Shedding:
		s.retireCurrent()
		s.parkedConns.dismiss(longestDial)
	case stance.dismisses() && previous.dismisses():
		s.parkedConns.forgetAbsent()
		if g != nil {
			g.giveOpenings()
		}
	case cannotServe && couldNotServe:
		admitted = s.parkedConns.admitOverdue(asideFor)
	default:
		admitted = s.parkedConns.admit()
		s.openings.hosts = nil
	}
	if g != nil && stance == Starved && previous != Starved {
		goodbyes := make(chan struct{})
		s.goodbyes, s.starvedAt = goodbyes, time.Now()
		s.running.Go(func() {
			defer close(goodbyes)
			g.transport.AbandonMobile(s.expectBack, errTryElsewhere)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.toldAt = time.Now()
		})
	}
	hurried := !isClosed(s.goodbyes)
	s.mu.Unlock()
	for _, socket := range admitted {
		s.serve(socket, false)
	}
	if g != nil && stance.dismisses() && !hurried {
		g.transport.DismissMobile(s.expectBack, errTryElsewhere)
	}
}

// KeepClients says that no stance will be adopted, so that nothing need be learnt of clients.
func (s *Server) KeepClients() { s.keepsClients.Store(true) }

// Settled reports whether the server is Welcoming and keeps nobody waiting, so that Adopt has nothing to do until the stance changes.
func (s *Server) Settled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.callGate.stance() == Welcoming && len(s.parkedConns.waiting) == 0
}

// Goodbyes is closed unless a Starved server has yet to tell its clients to go, which waits for none of them.
func (s *Server) Goodbyes() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.goodbyes
}

// PutsOffAccepting reports whether new connections should be left in the listener's queue for now. Their places among the parked are then kept.
func (s *Server) PutsOffAccepting() bool {
	if !poll.Closing() && !s.Preoccupied() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.parkedConns.noteQueue()
	return true
}

// Preoccupied reports whether the server has just become Starved, and still owes goodbyes, or answers to writes,
// which cannot be repeated. The little CPU there is should then go to those, and not to the clients
// that were sent away and are dialling again.
func (s *Server) Preoccupied() bool {
	if s.callGate.stance() != Starved {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	owes := !isClosed(s.goodbyes) || time.Since(s.toldAt) < preoccupiedFor && s.callGate.writes.Load() > 0
	return owes && s.parkedConns.places != nil && time.Since(s.starvedAt) < GoodbyeTime
}

// A generation is the connections taken between two sheddings, and their calls.
type generation struct {
	*Server
	transport *h2.Server
	methods   map[string]method    // by full name, for local callers
	remote    map[string]h2.Method // likewise, for the transport

	retired chan struct{} // closed once its clients have been told to go
}

func (s *Server) newGeneration() *generation {
	g := &generation{Server: s, methods: map[string]method{}, remote: map[string]h2.Method{}, retired: make(chan struct{})}
	g.register()
	return g
}

func (g *generation) isRetired() bool { return isClosed(g.retired) }

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// retireCurrent sends the clients away. It requires s.mu.
func (s *Server) retireCurrent() {
	if s.current != nil {
		s.running.Go(s.current.sendAway)
		s.current = nil
	}
}

// sendAway runs until the generation's clients have gone.
func (g *generation) sendAway() {
	g.log.Debug("sending etcd clients away")
	defer g.transports.Delete(g.transport)
	defer g.transport.Close()
	g.transport.GoAway(g.expectBack)
	// Only now, so that a client whose stream ends has been told to open the next elsewhere.
	close(g.retired)
	g.transport.Recall(errTryElsewhere, true)
	g.transport.WakeAll()
	select {
	case <-g.transport.Drained():
	case <-time.After(shedGrace):
		g.transport.Conclude(errTryElsewhere, 0)
	case <-g.ctx.Done():
		g.seeOff()
	}
}

// seeOff is the end of sendAway for a server that is stopping. It waits for no client that is merely slow to hang up.
func (g *generation) seeOff() {
	g.transport.WakeAll()
	select {
	case <-g.transport.Drained():
	case <-time.After(closeGrace):
		g.transport.Conclude(errTryElsewhere, answerGrace)
	}
}

// expectBack is shown each client that is sent away.
func (s *Server) expectBack(remote net.Addr, etcdClient bool) {
	if etcdClient {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.parkedConns.expect(hostOf(remote))
		s.openings.sentAway(hostOf(remote))
	}
}

// ReadLessWhenSlow keeps a renewal from waiting behind other connections' backlogs. It is for when clients have
// no better replica to go to.
func (s *Server) ReadLessWhenSlow(on bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current != nil {
		s.current.transport.ReadLessWhenSlow(on)
	}
}
