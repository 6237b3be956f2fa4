package sim

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
)

// An ownedLink does for a machine on Hardware what package egress, the flushers and the peers' senders do for a server.
type ownedLink struct {
	c       *Cluster
	owner   *linkowner.Owner
	written int64 // bytes, since the last look
	left    int64 // the card's count at that look

	// There is one line for each class of clients' traffic, and one for each peer's bulk lane.
	renewals, answers line
	bulk              map[*linkowner.Connection]*line
}

// A line is work that waits for the link, oldest first.
type line struct{ jobs []job }

type job struct {
	class linkowner.Class
	since time.Duration
	// send writes one piece, and reports whether that was the last.
	send func() (done bool)
}

func (l *ownedLink) join(to *line, class linkowner.Class, send func() (done bool)) {
	to.jobs = append(to.jobs, job{class, l.c.now, send})
	if len(to.jobs) == 1 {
		l.serve(to)
	}
}

func (l *ownedLink) serve(from *line) {
	for len(from.jobs) > 0 {
		j := from.jobs[0]
		if at := l.owner.Ask(j.class, j.since, l.c.now); at > l.c.now {
			l.c.agenda.add(at, func() { l.serve(from) })
			return
		}
		if j.send() {
			from.jobs = from.jobs[1:]
		}
	}
}

// toClient calls write in its turn. As with a flusher, all that a connection has waiting goes together, except for renewals.
func (l *ownedLink) toClient(conn *Connection, class linkowner.Class, write func()) {
	if class == linkowner.Renewals {
		l.join(&l.renewals, class, func() bool { write(); return true })
		return
	}
	conn.held = append(conn.held, write)
	if len(conn.held) > 1 {
		return
	}
	l.join(&l.answers, class, func() bool {
		for _, write := range conn.held {
			write()
		}
		conn.held = conn.held[:0]
		return true
	})
}

// wrote records bytes that have gone to the kernel, with their headers.
func (l *ownedLink) wrote(class linkowner.Class, bytes int) {
	l.written += int64(bytes)
	l.owner.Spend(class, bytes, l.c.now)
}

// toPeer sends a message, which costs its reader so much work before it is read.
func (l *ownedLink) toPeer(way peerLane, lane wire.Lane, class linkowner.Class, bytes int, work time.Duration, read func()) {
	send := func() (done bool) {
		piece := bytes
		if lane == wire.Bulk {
			piece = min(piece, l.owner.Piece())
		}
		l.wrote(class, linkowner.OnWire(piece))
		if bytes -= piece; bytes > 0 {
			way.conn.Send(piece, func() { way.reader.Do(0, func() { way.conn.Read(piece) }) })
			return false
		}
		way.conn.Send(piece, func() { way.reader.Do(work, func() { way.conn.Read(piece); read() }) })
		return true
	}
	if lane != wire.Bulk {
		send()
		return
	}
	if l.bulk[way.watched] == nil {
		l.bulk[way.watched] = new(line)
	}
	l.join(l.bulk[way.watched], class, send)
}

// look gives the owner what the kernel would say of m's connections to its peers.
func (l *ownedLink) look(m *Machine) linkowner.Load {
	var connections []*linkowner.Connection
	for peer, lanes := range m.threads.peers {
		if peer == m.index {
			continue
		}
		lane := lanes[wire.Log]
		lane.watched.Progress.Sent, lane.watched.Progress.InDevice = lane.conn.Progress()
		connections = append(connections, lane.watched)
	}
	left := int64(m.Card.Left(l.c.now))
	load := l.owner.Look(linkowner.Traffic{Written: l.written, Left: left - l.left}, connections, l.c.now)
	l.written, l.left = 0, left
	// The replica weighs these against its own commands, each of which stands for many.
	load.Rate, load.Spare = load.Rate/int64(l.c.rack.Scale), load.Spare/int64(l.c.rack.Scale)
	return load
}
