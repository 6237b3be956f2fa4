package watch

import (
	"fmt"
	"unsafe"
)

const reasonTooLarge = "steadyhand: the events of revision %d exceed what --memory-budget allows for one response; " +
	"watch with fragments or without previous values, or read the range again"

// An encodingKey says what an encoding is of. Watchers with the same one share the work and the memory.
type encodingKey struct {
	span
	view     view
	fragment bool
	from     uint64 // position
}

// An encoding makes one response from a revision that is too large for a step: all of its events, or
// the next fragment. It measures them, waits until its lane has the memory, and then encodes them.
type encoding struct {
	encodingKey
	batch   // which has no payload until it has memory
	users   int
	owner   *connection // whose stream got its memory
	starved []*Stream   // those that have waited for its memory

	stage    stage
	end      uint64 // the position after the last change that has been measured
	measured selector
	more     bool // a further fragment follows

	lacksPrevious bool // some change that has been measured has lost its previous value
}

type stage uint8

const (
	measuring stage = iota
	waiting
	filling
	finished
)

// beginLarge sets a lagging watcher to work on a revision, which starts at a position.
func (l *lane) beginLarge(w *watcher, revision int64, start uint64) {
	l.hub.moveHold(w, start)
	l.joinEncoding(w, revision, start)
}

func (l *lane) joinEncoding(w *watcher, revision int64, from uint64) {
	key := encodingKey{span: w.span, view: w.view, fragment: w.fragment, from: from}
	if w.lag.held < l.hub.store.Tidied() && revision <= l.hub.store.CompactedByClient() {
		key.view &^= prevKV
	}
	if revision < w.next {
		key.view = noPut | noDelete // it only has to find the end
	}
	e := l.encodings[key]
	if e == nil {
		e = &encoding{encodingKey: key, batch: batch{through: revision, last: revision}, end: from}
		e.measured.view = key.view
		l.encodings[key] = e
	}
	e.users++
	w.lag.encoding, w.stream.encoding = e, w
}

func (l *lane) dropEncoding(w *watcher) {
	e := w.lag.encoding
	if e == nil {
		return
	}
	w.lag.encoding, w.stream.encoding = nil, nil
	e.users--
	if e.users > 0 {
		return
	}
	delete(l.encodings, e.encodingKey)
	if e.stage >= filling {
		l.release(e.payload)
		l.starved.hold(e.owner, -1)
	}
}

// sendLarge advances a watcher's encoding, sends it if it is finished, and returns the cost.
func (l *lane) sendLarge(w *watcher, budget int) (cost int) {
	h, st := l.hub, w.stream
	if w.lag.encoding == nil {
		l.joinEncoding(w, w.next, w.lag.resumeAt)
	}
	e := w.lag.encoding
	if w.lag.held < h.store.Tidied() && e.through < h.store.Compacted() {
		l.endAsCompacted(w)
		return 0
	}
	if e.view&prevKV != 0 && (w.lag.held < h.store.Tidied() || e.lacksPrevious && e.through > h.store.CompactedByClient()) {
		l.endWithoutPrevious(w, e.through)
		return 0
	}
	switch e.stage {
	case measuring:
		cost = l.measure(e, budget)
	case waiting:
		if e.measured.size > max(h.limits.laneBytes(), h.lender.largestBytes) {
			// Without a compacted revision, etcd's client would close its channel and give no error.
			reason := fmt.Sprintf(reasonTooLarge, e.through)
			l.cancelLagging(w, head{id: w.id, canceled: true, compacted: e.through + 1, reason: reason})
		} else if e.measured.size > h.limits.laneBytes() {
			l.borrow(e, st)
		} else if e.measured.size <= smallBytes || l.starved.streams == 0 && st.hasRoom(l.bytesNeeded(e)) {
			l.allocate(e, st)
		} else {
			unlist(&l.lagging, &st.inLagging)
			l.starved.add(st)
			e.starved = append(e.starved, st)
		}
	case filling:
		cost = l.fill(e, budget)
	case finished:
		l.sendEncoding(w, e)
	}
	return cost
}

func (l *lane) measure(e *encoding, budget int) (cost int) {
	for c := range l.hub.store.Changes(e.end) {
		if c.Revision() != e.through {
			break
		}
		if cost >= budget {
			return cost
		}
		cost++
		if e.view.admits(c) && e.contains(c.Key()) {
			size := c.EventSize(e.view&prevKV != 0)
			e.more = e.fragment && e.measured.size > 0 && maxHeadBytes+e.measured.size+size >= fragmentBytes
			if e.more {
				break
			}
			e.measured.add(c, size)
			e.lacksPrevious = e.lacksPrevious || e.view&prevKV != 0 && c.LacksPrevious()
		}
		e.end = c.Position() + 1
	}
	e.stage = waiting
	return cost
}

// bytesNeeded is how much further memory a measured encoding would take.
func (l *lane) bytesNeeded(e *encoding) int {
	if l.payloads[e.measured.selection] != nil {
		return 0
	}
	return e.measured.size
}

func (l *lane) allocate(e *encoding, owner *Stream) {
	e.payload = l.payloads[e.measured.selection]
	if e.payload == nil {
		e.payload = &payload{selection: e.measured.selection, resumeAt: max(e.from, e.measured.first)}
		e.out.Grow(e.measured.size)
	}
	if e.measured.size > l.hub.limits.laneBytes() {
		l.hub.lender.loan = e.payload
	}
	l.charge(e.payload, e.measured.size)
	e.owner = owner.connection
	l.starved.hold(e.owner, 1)
	e.stage = filling
	if len(e.events) > 0 {
		e.stage = finished
	}
	// They must not wait behind a stream that needs this memory back.
	for _, st := range e.starved {
		l.wake(st)
	}
	e.starved = nil
}

func (l *lane) fill(e *encoding, budget int) (cost int) {
	h := l.hub
	for c := range h.store.Changes(e.resumeAt) {
		if e.out.Len() == e.measured.size {
			break
		}
		if cost >= budget {
			return cost
		}
		cost++
		if e.view.admits(c) && e.contains(c.Key()) {
			h.scratch = c.AppendEvent(h.scratch[:0], e.view&prevKV != 0)
			e.out.Write(h.scratch)
			cost += len(h.scratch) / bytesPerRecord
		}
		e.resumeAt = c.Position() + 1
	}
	// The slice has only bytes that were written, and sinks do not modify it.
	e.events = unsafe.Slice(unsafe.StringData(e.out.String()), e.out.Len())
	e.stage = finished
	return cost
}

func (l *lane) sendEncoding(w *watcher, e *encoding) {
	st := w.stream
	w.send(&e.batch, e.more)
	l.dropEncoding(w)
	if e.more {
		w.next, w.lag.resumeAt, st.fragmenting = e.through, e.end, w
		return
	}
	w.next, w.lag.resumeAt, st.fragmenting = max(w.next, e.through+1), 0, nil
	l.hub.moveHold(w, e.end)
	st.proceed()
}

// canFeed reports whether the stream that is first in line for memory can go on.
func (l *lane) canFeed() bool {
	st := l.starved.first()
	if st == nil {
		return false
	}
	w := st.encoding
	return w == nil || w.lag.encoding.stage != waiting || st.hasRoom(l.bytesNeeded(w.lag.encoding))
}

func (l *lane) feed() {
	st := l.starved.first()
	l.wake(st)
	if w := st.encoding; w != nil && w.lag.encoding.stage == waiting {
		l.allocate(w.lag.encoding, st)
	}
}

func (l *lane) wake(st *Stream) {
	if st.inStarved != nil {
		l.starved.remove(st)
		st.inLagging = l.lagging.PushBack(st)
	}
}
