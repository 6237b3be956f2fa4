package etcdapi

import (
	"net/netip"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/server/h2"
)

// A client whose connection a slow server has parked may have nowhere else after all: it has lost its other endpoints, or has taken the place of
// another on its host. But to let guests in and try them again would bring the slowness back to them all. So each in turn has
// a connection for a moment: see h2.Server.OpenBriefly. One with nowhere else has calls waiting, and those are served. Any other
// seldom has a call due, and dials again.
//
// Invariants:
//   - Openings take about one part in openingShare of a guest's time. If they end late they come less often, down to one in maxParkTime.
//   - A guest that gets none within maxParkTime is only told to dial again, so that it never backs off.
//   - A call in an opening has its client let in, until such a call has proved misleading at that host.

const (
	// openingLasts is several times what gRPC needs to send the calls that were waiting.
	openingLasts = 2 * time.Millisecond
	openingShare = 500
)

// openings paces them, and remembers what they have shown since the server became slow.
type openings struct {
	underWay bool
	nextAt   time.Time
	hosts    map[netip.Addr]credit
}

// signs are kinds of call in an opening. A busy client often makes a unary one by chance, and seldom opens a stream.
type signs uint8

const (
	unarySign signs = 1 << iota
	streamSign
)

// A credit has the signs on which a host's clients have been let in, and those after which one was sent away.
type credit struct{ believed, misleading signs }

// sentAway is shown the host of each client that is.
func (g *openings) sentAway(host netip.Addr) {
	if c, found := g.hosts[host]; found {
		g.hosts[host] = credit{believed: c.believed, misleading: c.believed}
	}
}

func (g *openings) believes(host netip.Addr, sign signs) bool {
	if g.hosts == nil {
		g.hosts = map[netip.Addr]credit{}
	}
	c := g.hosts[host]
	c.believed |= sign
	g.hosts[host] = c
	return c.misleading&sign == 0
}

// mustRedial returns how many of the oldest guests must dial again now, for all to do so in time at an even pace.
// A crowd that came together would otherwise take all of a starved server's processor for seconds.
func (l *parkedConns) mustRedial(now time.Time) (count int) {
	elapsed := min(now.Sub(l.pacedAt), time.Second)
	l.pacedAt = now
	var ahead time.Duration
	for _, g := range l.waiting {
		if !g.since.IsZero() {
			ahead++
			count = max(count, int(ahead*elapsed/max(maxParkTime-now.Sub(g.since), elapsed, 1)))
		}
	}
	return count
}

// takeDue removes the guests that must dial again now, and up to so many whose turn it is for an opening. It keeps their places.
func (l *parkedConns) takeDue(most int) (overdue, due []h2.Socket) {
	now := time.Now()
	redials := l.mustRedial(now)
	l.waiting = slices.DeleteFunc(l.waiting, func(g parkedConn) bool {
		waited, doubted := now.Sub(g.since), g.since.IsZero()
		switch {
		case len(due) < most && (doubted || waited >= openingShare*openingLasts):
			due = append(due, g.Socket)
		case len(overdue)+len(due) < redials && !doubted:
			overdue = append(overdue, g.Socket)
		default:
			return false
		}
		return true
	})
	for _, socket := range slices.Concat(overdue, due) {
		l.expect(hostOf(socket.RemoteAddr()))
	}
	return overdue, due
}

// giveOpenings does not block. It needs g.mu.
func (g *generation) giveOpenings() {
	guests, most := len(g.parkedConns.waiting), 0
	if !g.openings.underWay && !time.Now().Before(g.openings.nextAt) {
		const batchesARound = 50
		most = min(1+guests/batchesARound, movesAtOnce)
	}
	overdue, due := g.parkedConns.takeDue(most)
	if len(overdue) > 0 {
		g.running.Go(func() { g.transport.OpenBriefly(overdue, 0) })
	}
	if len(due) == 0 {
		return
	}
	g.openings.underWay = true
	g.running.Go(func() {
		round := min(openingShare*g.transport.OpenBriefly(due, openingLasts), maxParkTime)
		g.mu.Lock()
		defer g.mu.Unlock()
		g.openings.underWay = false
		g.openings.nextAt = time.Now().Add(round * time.Duration(len(due)) / time.Duration(guests))
	})
}

// heedOpenings has a method let in the client of a call that comes in an opening.
func (g *generation) heedOpenings(m h2.Method) h2.Method {
	start, sign := m.Start, unarySign
	if m.Streaming {
		sign = streamSign
	}
	m.Start = func(s *h2.Stream) {
		if s.InBriefOpening() {
			g.invite(visitOf(s), sign)
		}
		start(s)
	}
	return m
}

// invite lets in the connection that a client has dialled since its opening, or is about to. It does not block.
func (s *Server) invite(v *connState, sign signs) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v.invited || !s.openings.believes(v.host, sign) {
		return
	}
	v.invited = true
	if _, found := s.parkedConns.takePlace(v.host); found {
		return
	}
	for _, g := range s.parkedConns.takeLatest(v.host, 1) {
		s.running.Go(func() { s.serve(g.Socket, false) })
	}
}
