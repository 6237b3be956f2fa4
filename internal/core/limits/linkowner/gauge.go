package linkowner

import "time"

// A gauge measures the link. A rate alone says only how much was asked of the link. It is the
// link's capacity if the device had a queue all the while.
type gauge struct {
	sent          float64 // all that has left the device
	waiting       float64 // what has been written since the device's queue began, less what has left
	writtenBefore float64 // at the latest look
	lookedAt      time.Duration

	capacity, carried float64 // as in Load
	lately            float64 // the latest rate of either kind
	suspect           float64 // a measure so low that it needs another to bear it out

	measuredAt time.Duration

	fullFrom    point    // where the present window of a queue began
	carriedFrom [2]point // where the last two windows of carriedWindow did
}

// A point is how many bytes the link had sent by some time. The zero value is none.
type point struct {
	bytes float64
	at    time.Duration
}

func (p point) rateSince(from point) float64 {
	return (p.bytes - from.bytes) / (p.at - from.at).Seconds()
}

// look reports whether the device has a queue, and whether that has just given a measure of the capacity.
func (g *gauge) look(t Traffic, connections []*Connection, now time.Duration) (queued, measured bool) {
	waiting := 0
	for _, c := range connections {
		if c.look() {
			waiting++
		}
	}
	queued = 2*waiting > len(connections)
	g.sent += float64(t.Left)
	g.waiting = max(g.waiting+float64(t.Written-t.Left), 0)
	if !queued { // A queue takes up to two looks to show. Anything older is in a socket, whose reader is slow.
		g.waiting = min(g.waiting, g.writtenBefore+float64(t.Written))
	}
	g.writtenBefore = float64(t.Written)
	// A gap between looks may be a pause of this machine, in which the link stood idle.
	if !queued || now-g.lookedAt > FullWindow {
		g.fullFrom, g.suspect = point{}, 0
	}
	g.lookedAt = now
	if t.Left == 0 { // Some drivers bring their count up to date only once a second, and only then is it right.
		return queued, false
	}
	sent := point{g.sent, now}
	g.noteCarried(sent)
	return queued, queued && g.noteFull(sent)
}

func (g *gauge) noteCarried(p point) {
	if p.at-g.carriedFrom[1].at < carriedWindow {
		return
	}
	if g.carriedFrom[0] != (point{}) {
		g.lately = p.rateSince(g.carriedFrom[0])
		g.carried = max(g.carried, g.lately)
		if g.lately > Wider*g.capacity {
			g.capacity = 0
		}
	}
	g.carriedFrom = [2]point{g.carriedFrom[1], p}
}

func (g *gauge) noteFull(p point) (measured bool) {
	if g.fullFrom == (point{}) {
		g.fullFrom = p
	}
	window := FullWindow
	switch {
	case g.suspect == 0:
	case g.capacity > 0 && p.at-g.measuredAt < lapseAfter:
		window = carriedWindow // The owner is pacing, so there is no hurry, and a device that stopped for a moment is the likelier cause.
	default:
		window /= 2 // It only has to bear the last one out.
	}
	if p.at-g.fullFrom.at < window || p.bytes-g.fullFrom.bytes < fullBytes {
		return false
	}
	rate := max(p.rateSince(g.fullFrom), g.suspect)
	low := Wider*rate < max(g.capacity, g.lately)
	g.fullFrom = p
	switch {
	case low && g.suspect == 0:
		g.suspect = rate // A host that stops the device for a moment spoils one window, and a narrower link every one.
		return false
	case low || g.capacity == 0 || rate > Wider*g.capacity && p.at-g.measuredAt >= lapseAfter:
		g.capacity, g.carriedFrom = rate, [2]point{1: p} // What it carried before is no guide now.
	default:
		g.capacity = (g.capacity + min(rate, Wider*g.capacity)) / 2
	}
	g.lately, g.suspect, g.measuredAt = g.capacity, 0, p.at
	return true
}

// queue is how long the device needs for what it holds, just after a measure.
func (g *gauge) queue() time.Duration {
	return time.Duration(g.waiting / g.capacity * float64(time.Second))
}
