package etcdapi

import (
	"context"
	"net"
	"time"

	"github.com/quarrystone/steadyhand/internal/etcdapi/transport"
)

// A Stance is how a server treats its clients, given its replica's health. Bringing thousands of
// connections back is dear, so the first stances keep them and only pass calls on: see usher.
type Stance int32

const (
	// Welcoming serves every call.
	Welcoming Stance = iota
	// Deflecting bounces a call, unless its client turns out to have nowhere else to take it.
	Deflecting
	// CutOff bounces every call that needs a quorum, and keeps ending watches and keep-alives.
	// The connections stay, because the others may have no quorum either.
	CutOff

	// Easing sends the clients away a few at a time, and serves them meanwhile.
	Easing
	// Shedding sends them all away. Writes already submitted get a grace period in which to finish;
	// all other calls and streams end at once, with an error on which clients retry.
	Shedding
	// Starved is like Shedding, but reads nothing more from them.
	Starved
)

func (s Stance) String() string {
	return [...]string{"welcoming", "deflecting", "cut off", "easing", "shedding", "starved"}[s]
}

// sheds reports whether new connections are kept out.
func (s Stance) sheds() bool { return s >= Easing }

const (
	// shedGrace is how long writes in flight may take to finish once their clients have been
	// sent away. Cutting one off leaves its caller with an unknown outcome, so the grace is
	// generous; nothing else waits for it.
	shedGrace = 5 * time.Second
	// closeGrace is the same when the replica is stopping.
	closeGrace = time.Second

	// Clients are eased out, and let back in, movesAtOnce at every moveEvery.
	movesAtOnce = 10
	moveEvery   = 10 * time.Millisecond
)

// Adopt changes the stance. It does not block. Call it many times a second, since each call also
// lets in some of the clients that have been waiting.
func (s *Server) Adopt(stance Stance) {
	s.mu.Lock()
	previous := s.usher.adopt(stance)
	if g := s.current; g != nil && stance == CutOff && previous != CutOff {
		s.running.Go(func() { g.transport.Recall(errTryElsewhere) })
	}
	var admitted []transport.Socket
	if stance.sheds() {
		s.retireCurrent(stance)
	} else {
		admitted = s.lobby.admit()
	}
	if stance != Starved {
		s.lobby.dismiss(lobbyPatience)
	}
	s.mu.Unlock()
	for _, socket := range admitted {
		s.serve(socket)
	}
}

// Goodbyes returns nil unless a Starved server has yet to tell its clients to go. Otherwise it
// returns a channel that is closed once it has, which waits for no client.
func (s *Server) Goodbyes() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if g := s.leaving; g != nil && isClosed(g.starved) && g.seenOff.Err() == nil {
		return g.seenOff.Done()
	}
	return nil
}

// Preoccupied reports whether the server is Starved and still owes goodbyes, or answers to writes,
// which cannot be repeated. The little CPU there is should then go to those, and not to the clients
// that were sent away and are dialling again.
func (s *Server) Preoccupied() bool {
	return s.usher.stance() == Starved && (s.usher.writes.Load() > 0 || s.Goodbyes() != nil)
}

// A generation is the connections taken between two sheddings, and their calls.
type generation struct {
	*Server
	transport *transport.Server
	methods   map[string]method           // by full name, for local callers
	remote    map[string]transport.Method // likewise, for the transport

	retired chan struct{}   // closed once its clients have been told to go
	starved chan struct{}   // closed, under Server.mu, if the stance then becomes Starved
	seenOff context.Context // ends when that has been acted on, or there is nobody left
	seeOff  context.CancelFunc
}

func (s *Server) newGeneration() *generation {
	g := &generation{
		Server: s, methods: map[string]method{}, remote: map[string]transport.Method{},
		retired: make(chan struct{}), starved: make(chan struct{}),
	}
	g.seenOff, g.seeOff = context.WithCancel(context.Background())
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

// retireCurrent sends the clients away, or hurries those that are leaving. It requires s.mu.
func (s *Server) retireCurrent(stance Stance) {
	if s.current != nil {
		s.leaving, s.current = s.current, nil
		defer s.running.Go(s.leaving.sendAway)
	}
	if g := s.leaving; g != nil && stance == Starved && !isClosed(g.starved) {
		close(g.starved)
	}
}

// sendAway runs until the generation's clients have gone.
func (g *generation) sendAway() {
	g.log.Debug("sending etcd clients away")
	defer g.seeOff()
	defer g.transport.Close()
	if !isClosed(g.starved) {
		g.sayGoodbye()
	}
	deadline, starved, stopping := time.After(shedGrace), g.starved, g.ctx.Done()
	for {
		if isClosed(starved) {
			starved = nil
			g.transport.Abandon(g.expectBack)
			g.seeOff()
		}
		if !g.isRetired() {
			// Only now, so that a client whose stream ends has been told to open the next elsewhere.
			close(g.retired)
			g.transport.Recall(errTryElsewhere)
		}
		select {
		case <-starved:
		case <-stopping:
			deadline, stopping = time.After(closeGrace), nil
		case <-g.transport.Drained():
			return
		case <-deadline:
			g.log.Debug("closing the connections of etcd clients that have not left")
			return
		}
	}
}

func (g *generation) sayGoodbye() {
	told := 0
	g.transport.GoAway(func(remote net.Addr, etcdClient bool) {
		g.expectBack(remote, etcdClient)
		// Once the replica is well again the rest must go too, and are as little in a hurry.
		if told++; told%movesAtOnce == 0 && g.usher.stance() <= Easing {
			time.Sleep(moveEvery)
		}
	})
}

// expectBack is shown each client that is sent away.
func (s *Server) expectBack(remote net.Addr, etcdClient bool) {
	if etcdClient {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.lobby.expect(remote)
	}
}
