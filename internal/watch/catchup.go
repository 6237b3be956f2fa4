package watch

import "github.com/quarrystone/steadyhand/internal/store"

const (
	// turnRecords is the most that one lagging watcher reads before the next has a turn.
	turnRecords = 1024
	// shortHistory is the number of changes that are cheaper to read than to avoid.
	shortHistory = 64
	// turnCost and bytesPerRecord express other work in records.
	turnCost       = 16
	bytesPerRecord = 1024
)

// lag is the state of a watcher that is not up to date.
type lag struct {
	survey  *store.Survey
	visited int  // by the survey
	busy    bool // the range has too many keys or changes for a survey to pay
}

// demote makes an up-to-date watcher lag, needing changes from revision next.
func (h *Hub) demote(w *watcher, next int64) {
	h.current.remove(w)
	w.next = next
	h.startLag(w)
}

func (h *Hub) startLag(w *watcher) {
	w.lag = new(lag)
	w.stream.lagging.Set(w.id, w)
	if !w.stream.full {
		w.inLagging = h.lagging.PushBack(w)
	}
}

func (h *Hub) endLag(w *watcher) {
	unlist(&h.lagging, &w.inLagging)
	w.stream.lagging.Delete(w.id)
	w.lag = nil
}

// catchUp gives a lagging watcher one turn, and returns its cost.
//
// There are two ways to learn what it missed. Reading the history costs as much as everyone
// wrote. A survey costs as much as the range has keys, and is the only way that works from
// before the compacted revision. The survey goes first, and is given up once it has cost a
// good part of what reading would.
func (h *Hub) catchUp(w *watcher, budget int) (cost int) {
	if w.stream.full {
		w.lag.survey = nil
		unlist(&h.lagging, &w.inLagging)
		return 1
	}
	if w.next <= h.revision && w.next < h.store.Compacted() {
		cost = h.survey(w, budget)
	} else if w.next <= h.revision {
		from := h.store.PositionOf(w.next)
		distance := int(h.position - from)
		w.lag.busy = w.lag.busy || w.lag.visited > distance/4
		if w.lag.busy || distance <= shortHistory {
			cost = h.readHistory(w, from, budget)
		} else {
			cost = h.survey(w, min(budget, distance/4))
		}
	}
	if w.lag != nil && w.next > h.revision {
		h.endLag(w)
		h.current.add(w)
	}
	return turnCost + cost
}

func (h *Hub) readHistory(w *watcher, from uint64, budget int) (cost int) {
	w.lag.survey = nil
	changes, through := h.changes[:0], h.revision
	var last int64
	for c := range h.store.Changes(from) {
		if cost >= budget && c.Revision() != last {
			through = last
			break
		}
		last = c.Revision()
		cost++
		if w.contains(c.Key()) {
			changes = append(changes, c)
			cost += c.EventSize(false) / bytesPerRecord
		}
	}
	h.replay(w, changes, through)
	return cost
}

func (h *Hub) survey(w *watcher, budget int) (cost int) {
	lag := w.lag
	if lag.survey == nil {
		lag.survey, lag.visited = h.store.Survey([]byte(w.key), []byte(w.end), w.next), 0
	}
	cost, done := lag.survey.Step(budget)
	if lag.visited += cost; !done {
		return cost
	}
	changes, through, ok := lag.survey.Result(h.changes[:0])
	lag.survey, lag.visited = nil, 0
	switch {
	case ok:
		lag.busy = len(changes) >= turnRecords
		cost += h.replay(w, changes, through) / bytesPerRecord
	default:
		// As in etcd, the ID stays taken until the client cancels it.
		h.endLag(w)
		w.stream.send(h.encodeHead(head{id: w.id, canceled: true, compacted: h.store.Compacted()}), nil)
	}
	return cost
}

// replay sends a lagging watcher its changes up to a revision, as far as its stream has room.
func (h *Hub) replay(w *watcher, changes []store.Change, through int64) (sentBytes int) {
	if cap(changes) <= 4*turnRecords {
		h.changes = changes
	}
	for len(changes) > 0 {
		if w.stream.full {
			w.next = changes[0].Revision()
			return sentBytes
		}
		b := encodeBatch(changes, w.view, h.store.Compacted())
		if changes = changes[b.changes:]; len(changes) == 0 {
			b.through = through
		}
		w.send(b.events, b.through)
		sentBytes += len(b.events)
	}
	w.next = through + 1
	return sentBytes
}
