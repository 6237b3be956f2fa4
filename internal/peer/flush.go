package peer

import (
	"bytes"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/limits/linkowner"
)

// Waking a sender costs more than a short write does. So one goroutine may gather its messages, and then write them
// itself, as far as that takes no waiting. A lane keeps its order, since whoever writes takes all of its queue.

// From shortBytes, writing is worth another core: the caller of Flush is busy by then.
const shortBytes = longBytes / 2

// Gather is like Send, but the message may wait for Flush.
func (t *Transport) Gather(to uint64, lane wire.Lane, m *wire.Message) {
	r := t.route(to)
	if r == nil || lane != wire.Log {
		t.Send(to, lane, m)
		return
	}
	r.lanes[lane].OfferLazily(m, t.weigh(m))
}

// Flush sends what has been gathered. It never blocks.
func (t *Transport) Flush() {
	for _, r := range t.peers.Load().routes {
		outbox := r.lanes[wire.Log]
		queued := outbox.Bytes()
		if queued == 0 {
			continue
		}
		s := r.senders[wire.Log].Load()
		if queued >= shortBytes || s == nil || !s.tryWrite() {
			outbox.Urge()
		}
	}
}

// tryWrite sends the outbox from another goroutine than the sender's, unless that or the connection is busy.
func (s *sender) tryWrite() bool {
	l := s.link
	if l.socket == nil || !s.working.TryLock() {
		return false
	}
	defer s.working.Unlock()
	if !l.writing.TryLock() {
		return false
	}
	s.taken = s.outbox.Take(s.taken)
	frames := s.buffer[:0]
	for _, m := range s.taken {
		frames = l.appendFrame(frames, m)
	}
	clear(s.taken)
	s.buffer = frames[:0]
	l.flow.sentWhole(len(frames))
	s.owner.Sent(linkowner.Quorum, len(frames))
	s.traffic.sentBytes.Add(uint64(len(frames)))
	if l.secure != nil {
		s.sealed = l.secure.Seal(s.sealed[:0], frames)
		frames = s.sealed
	}
	if written := l.socket.TryWrite(frames); written < len(frames) {
		go l.finishWrite(bytes.Clone(frames[written:]))
		return true
	}
	l.writing.Unlock()
	s.packets.update(time.Now())
	return true
}

// finishWrite takes over the lock on writing, and waits to send what the socket had no room for. That has been sealed.
func (l *link) finishWrite(rest []byte) {
	defer l.writing.Unlock()
	if _, err := l.socket.Write(rest); err != nil {
		_ = l.Close()
	}
}
