package feeds

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/queue"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// This file takes a feed past its replica's responses, and passes them on.

// backlogBytes limits what is held, over all feeds, for clients that are not reading. Beyond
// its share such a feed leaves its replica, and reads the history when its client is ready.
const backlogBytes = 128 << 20

func (f *feed) receive(encoded encodedResponse) {
	switch {
	case !f.full():
		f.take(encoded)
	case f.set.heldRoom.Take(f.holder, heldBytes(encoded)):
		f.held = append(f.held, encoded)
	default:
		f.part()
	}
}

func heldBytes(encoded encodedResponse) int64 { return int64(encoded.size() + queue.ItemOverhead) }

func (f *feed) takeHeld() encodedResponse {
	encoded := queue.TakeFirst(&f.held)
	f.set.heldRoom.Release(f.holder, heldBytes(encoded))
	return encoded
}

func (f *feed) resume() {
	for len(f.held) > 0 && !f.full() {
		f.take(f.takeHeld())
	}
	f.proceed()
}

func (f *feed) take(encoded encodedResponse) {
	var r response
	if err := r.parseBoth(encoded); err != nil {
		f.link.Fail(err)
		return
	}
	if due := f.credit.Consume(encoded.size()); due > 0 {
		f.link.Control(&api.WatchControl{Stream: f.id, Credit: due})
	}
	f.header.update(r.header)
	switch t := f.topics[r.id]; {
	case r.Created && len(f.creating) > 0:
		f.takeCreation(queue.TakeFirst(&f.creating), &r)
	case r.id == api.WholeStream:
		f.takeProgress(&r)
	case t != nil:
		f.takeForTopic(t, &r)
	default: // Its clients have gone.
		f.cancelUnused()
	}
	f.proceed()
}

func (f *feed) takeForTopic(t *topic, r *response) {
	unread, now := &f.set.unread, f.set.host.Now()
	if f.pool != nil {
		t.eachWatch(func(w *watch) {
			if w.stream.full || !unread.admits(w.stream, len(r.events), now) {
				w.stream.split()
			}
		})
	} else if !unread.admits(f.streams[0], len(r.events), now) {
		f.awaitedBytes = len(r.events)
		f.part()
		return
	}
	step := f.cursorOf(t).Take(r.Response)
	if step == watching.Stale || !f.has(t) {
		return
	}
	for _, w := range t.watches {
		w.stream.deliver(r.headFor(w.id), r.events)
		if step == watching.Events {
			w.known = t.cursor.Next
		}
	}
	unread.delivered(t, len(r.events), now)
	switch step {
	case watching.Ended:
		t.ended = true
		t.eachWatch(func(w *watch) {
			f.unsubscribe(w)
			w.stream.finish()
		})
	case watching.Fragment:
		f.fragmenting = t
	case watching.Events:
		f.fragmenting = nil
		f.countTraffic(t, len(r.events))
	}
}

// takeCreation takes the answer to a request for a topic or a guard.
func (f *feed) takeCreation(c creation, r *response) {
	switch t := c.topic; {
	case t == nil:
		if r.Canceled && c.guarded.guard == c.guard {
			c.guarded.stream.split()
		}
	case !t.cursor.Created:
		f.takeFirstCreation(t.watches[0], r)
	case !f.has(t):
	case !r.Canceled:
		f.confirm(t)
	case f.pool != nil: // Each stream finds out for itself whether the refusal concerns it.
		t.eachWatch(func(w *watch) { w.stream.split() })
	default:
		// Unless the replica is short of room or behind, the credential has been revoked. The client can then do better itself.
		err := status.Error(codes.Unavailable, "steadyhand: the watch could not be moved: "+r.reason)
		f.turnedAway(err, r.reason != api.ReasonOverShare)
	}
}

// confirm notes that f's replica has created t.
func (f *feed) confirm(t *topic) {
	t.answers = min(t.answers, f.answers)
	t.createdOn = f.id
	f.created++
}

// takeFirstCreation takes the answer that w's client is waiting for.
func (f *feed) takeFirstCreation(w *watch, r *response) {
	s, t := w.stream, w.topic
	early := t.cursor.BelowFloor(r.Response)
	if t.cursor.Take(r.Response) == watching.Refused {
		s.release(t.spec.bytes(), 0)
		s.deliver(r.head, nil)
		return
	}
	if f.holder.Tenant == share.Unauthenticated && len(f.held) == 0 {
		s.recognize()
	}
	if old := s.watches[w.id]; old != nil { // It ended at another replica.
		s.forget(old)
	}
	if w.numbered {
		s.nextID = w.id + 1
	}
	s.watches[w.id] = w
	s.forRange(w, s.set.host.Retain)
	s.live++
	f.addTopic(t)
	f.confirm(t)
	if early {
		s.deliver(r.header.creation(w.id, t.cursor.Floor), nil)
	} else {
		s.deliver(r.headFor(w.id), nil)
	}
}

// takeProgress passes on the answer to a probe.
func (f *feed) takeProgress(r *response) {
	f.through = r.Revision
	f.freshAt = f.set.host.Now()
	f.answers++
	answering := f.answering
	f.probing, f.answering = false, nil
	for _, s := range answering {
		if s.feed == f && s.full {
			s.split() // It asks again when it has room.
		}
	}
	for _, s := range answering {
		if s.feed != f || s.owed == 0 {
			continue
		}
		s.owed--
		if s.leavesWithoutNotice() {
			s.leave(api.ErrNotServing)
		} else if !s.full { // A stream that one copy has filled needs no other.
			s.deliver(r.head, nil)
		}
	}
	if !f.gone() {
		f.mergeTopics()
		f.set.pools.consider(f)
	}
}
