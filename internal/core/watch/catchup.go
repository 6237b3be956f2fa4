package watch

import (
	"cmp"

	"github.com/quarrystone/steadyhand/internal/core/store"
)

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
	first   bool // the watcher has never been up to date, as when it follows a list

	// held is where it reads on, while the store is asked to keep the changes from there, or else 0.
	// It is for a watcher that the hub has made to wait, which should not find itself compacted.
	held     uint64
	encoding *encoding // of the revision at held
	resumeAt uint64    // the position of the next fragment, or 0
}

// promote makes a watcher up to date.
func (l *lane) promote(w *watcher) {
	l.current.add(w)
	if !w.stream.revoked {
		w.place.Follow(&l.delivered)
	}
}

// demote makes an up-to-date watcher lag, needing the changes that its lane has yet to deliver.
func (l *lane) demote(w *watcher) {
	w.place.Stop()
	l.current.remove(w)
	w.next = max(w.next, l.revision+1)
	l.startLag(w)
}

func (l *lane) startLag(w *watcher) {
	w.lag = new(lag)
	w.stream.lagging.Set(w.id, w)
	l.enlist(w.stream)
}

func (l *lane) endLag(w *watcher) {
	st := w.stream
	l.dropEncoding(w)
	l.hub.moveHold(w, 0)
	if st.fragmenting == w {
		st.fragmenting = nil
	}
	st.lagging.Delete(w.id)
	w.lag = nil
	st.reviewProgress()
}

// moveHold changes the position from which the store keeps changes for a watcher. Zero is none.
func (h *Hub) moveHold(w *watcher, position uint64) {
	if old := w.lag.held; old != 0 {
		count, _ := h.holds.Delete(old)
		if count > 1 {
			h.holds.Set(old, count-1)
		}
	}
	w.lag.held = position
	if position != 0 {
		count, _ := h.holds.Get(position)
		h.holds.Set(position, count+1)
	}
}

// enlist gives a stream turns, if it has lagging watchers and can be sent their events.
func (l *lane) enlist(st *Stream) {
	if st.inLagging == nil && st.lagging.Len() > 0 && !st.full {
		l.starved.remove(st)
		st.inLagging = l.lagging.PushBack(st)
	}
}

// takeTurn works for one of a stream's lagging watchers, and returns the cost. They go in rotation,
// except that one which has begun a large revision goes on until it has been sent.
func (l *lane) takeTurn(st *Stream, budget int) (cost int) {
	if st.full || st.lagging.Len() == 0 {
		unlist(&l.lagging, &st.inLagging)
		if st.encoding != nil {
			l.dropEncoding(st.encoding)
		}
		return 1
	}
	w := cmp.Or(st.fragmenting, st.encoding)
	if w == nil {
		_, w, _ = st.lagging.Min()
		st.lagging.Ascend(st.nextTurn, func(_ int64, next *watcher) bool {
			w = next
			return false
		})
		st.nextTurn = w.id + 1
	}
	return l.catchUp(w, budget)
}

// catchUp gives a lagging watcher one turn, and returns its cost.
//
// There are two ways to learn what it missed. Reading the history costs as much as everyone
// wrote. A survey costs as much as the range has keys, and is the only way that works from
// before the compacted revision. The survey goes first, and is given up once it has cost a
// good part of what reading would.
func (l *lane) catchUp(w *watcher, budget int) (cost int) {
	s := l.hub.store
	_, matched := l.matched()
	if w.lag.first && w.next > s.Compacted() {
		s.NoteReader(max(w.next-1, 1))
	}
	switch {
	case w.lag.encoding != nil || w.lag.resumeAt != 0:
		cost = l.sendLarge(w, budget)
	case w.next > matched:
	case l.hub.awaitsChanges(w):
		s.WriteChanges(budget)
		cost = budget
	case w.lag.held >= s.Tidied():
		cost = l.readHeld(w, budget)
	case w.next < s.Compacted():
		l.hub.moveHold(w, 0)
		cost = l.survey(w, budget)
	default:
		l.hub.moveHold(w, 0)
		from := s.PositionOf(w.next)
		distance := int(s.Head() - from)
		w.lag.busy = w.lag.busy || w.lag.visited > distance/4
		if w.lag.busy || distance <= shortHistory {
			cost = l.readHistory(w, from, budget)
		} else {
			cost = l.survey(w, min(budget, distance/4))
		}
	}
	if w.lag != nil && w.next > matched && w.lag.encoding == nil && w.lag.resumeAt == 0 {
		l.endLag(w)
		l.promote(w)
	}
	return turnCost + cost
}

// readHeld is for a watcher whose changes the store is keeping. One with few keys takes a short survey, or else
// each of a fleet's watchers would read through the whole of a deletion of all their keys.
func (l *lane) readHeld(w *watcher, budget int) (cost int) {
	h := l.hub
	w.lag.survey = nil
	if near := h.store.Head()-w.lag.held <= shortHistory; near || w.lag.busy {
		return l.readHistory(w, w.lag.held, budget)
	}
	survey := h.store.Survey([]byte(w.key), []byte(w.end), w.next)
	survey.Resumed = true // what is held outlasts a client's compaction
	cost, done := survey.Step(shortHistory)
	w.lag.busy = true
	if !done {
		return cost
	}
	changes, through, ok := survey.Result(h.changes[:0])
	count, _ := measureBatch(changes, w.view, 0, w.stream.stepLimit())
	if fitsOneResponse := ok && count == len(changes); fitsOneResponse {
		cost += l.replay(w, changes, through) // which ends its lag, and so its hold
	}
	return cost
}

// readHistory sends whole revisions from a position, which is the first of one.
func (l *lane) readHistory(w *watcher, from uint64, budget int) (cost int) {
	h := l.hub
	w.lag.survey = nil
	changes, through, end := h.changes[:0], h.store.Revision(), h.store.Head()
	var revision int64 // being read, which began at start, after so many changes
	start, before := from, 0
	for c := range h.store.Changes(from) {
		if c.Revision() != revision {
			if cost >= budget {
				through, end = revision, c.Position()
				break
			}
			revision, start, before = c.Revision(), c.Position(), len(changes)
		}
		if c.Position()-start == stepChanges {
			if start == from {
				l.beginLarge(w, c.Revision(), from)
				return cost
			}
			changes, through, end = changes[:before], revision-1, start
			break
		}
		cost++
		if c.Revision() >= w.next && w.contains(c.Key()) {
			changes = append(changes, c)
		}
	}
	cost += l.replay(w, changes, through)
	if w.lag != nil && w.lag.held != 0 && w.lag.encoding == nil {
		if w.next <= through {
			end = h.store.PositionOf(w.next)
		}
		h.moveHold(w, end)
	}
	return cost
}

func (l *lane) survey(w *watcher, budget int) (cost int) {
	h, lag := l.hub, w.lag
	if lag.survey == nil {
		lag.survey, lag.visited = h.store.Survey([]byte(w.key), []byte(w.end), w.next), 0
		lag.survey.Resumed = w.resumed
	}
	cost, done := lag.survey.Step(budget)
	lag.visited += cost
	if !done {
		return cost
	}
	changes, through, ok := lag.survey.Result(h.changes[:0])
	lag.survey, lag.visited = nil, 0
	tooMany := through < w.next
	if !ok || tooMany && w.next < h.store.Compacted() {
		l.endAsCompacted(w)
		return cost
	}
	lag.busy = tooMany || len(changes) >= turnRecords
	return cost + len(changes) + l.replay(w, changes, through)
}

// endAsCompacted cancels a lagging watcher. As in etcd, the ID stays taken until the client cancels it.
func (l *lane) endAsCompacted(w *watcher) {
	l.cancelLagging(w, head{id: w.id, canceled: true, compacted: l.hub.store.Compacted()})
}

func (l *lane) cancelLagging(w *watcher, notice head) {
	l.endLag(w)
	w.stream.proceed()
	w.stream.reply(notice)
}

// replay sends a lagging watcher one response from its changes, which are all that it lacks up to a
// revision, and returns the cost.
func (l *lane) replay(w *watcher, changes []store.Change, through int64) (cost int) {
	h := l.hub
	h.changes = changes
	if len(changes) == 0 {
		w.next = max(w.next, through+1)
		return 0
	}
	bare := h.bareThrough(w, changes)
	if bare > max(h.store.CompactedByClient(), 0) {
		l.endWithoutPrevious(w, bare)
		return 0
	}
	count, size := measureBatch(changes, w.view, bare, w.stream.stepLimit())
	if count == 0 {
		w.next = changes[0].Revision()
		if w.lag.held == 0 && w.next < h.store.Compacted() {
			return l.replayCompacted(w, changes, bare)
		}
		l.beginLarge(w, w.next, h.store.PositionOf(w.next))
		return 0
	}
	b := l.encodeBatch(changes[:count], w.view, bare, size)
	if count == len(changes) {
		b.through = through
	}
	w.send(b, false)
	w.next = b.through + 1
	return size / bytesPerRecord
}

// replayCompacted is for a large revision that a survey has found before the compacted one, where it
// cannot be read in slices. It is sent if it is no larger than one request can make it, and there is
// memory. Otherwise the watcher is told, truly, that its revision has been compacted.
func (l *lane) replayCompacted(w *watcher, changes []store.Change, bare int64) (cost int) {
	count, size := measureBatch(changes, w.view, bare, fragmentBytes-maxHeadBytes)
	if count == 0 || !l.hasRoom(size) {
		l.endAsCompacted(w)
		return 0
	}
	b := l.encodeBatch(changes[:count], w.view, bare, size)
	w.send(b, false)
	w.next = b.through + 1
	return size / bytesPerRecord
}
