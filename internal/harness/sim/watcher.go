package sim

import (
	"encoding/binary"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/watch"
	"github.com/quarrystone/steadyhand/internal/harness/checker"
	"github.com/quarrystone/steadyhand/routing/watching"
)

// A watcher follows a range of keys for the whole run, resuming on any replica. In the
// history each progress notice ends one watch and starts the next, so that it is checked too.
type watcher struct {
	cs       *clients
	from, to checker.Key
	id       uint64
	next     int64           // the first revision not yet covered, by the checks' own count
	cursor   watching.Cursor // where it resumes, as the Go client and the relay do
	sink     *sink           // nil between streams

	ranged *rangedWatch // nil unless the keys are those that are deleted in ranges
}

// A sink is one stream of a watcher.
type sink struct {
	*watcher
	p      *process
	stream *watch.Stream
	as     *credential // nil for root, or without authentication
}

func (cs *clients) startWatcher() {
	w := &watcher{cs: cs, from: watched, id: uint64(len(cs.watchers)) << 32}
	w.to = w.from + pick[checker.Key](cs.c.rand, 2, watchedKeys/4, watchedKeys)
	cs.watchers = append(cs.watchers, w)
	w.begin(1)
	w.tend()
}

func (w *watcher) record(op checker.Op) {
	if w.ranged != nil {
		return // the history has no deletions among its events
	}
	op.Watch, op.Sent, op.Done = w.id, w.cs.c.now, w.cs.c.now
	w.cs.history = append(w.cs.history, op)
}

func (w *watcher) begin(revision int64) {
	w.id, w.next = w.id+1, revision
	w.record(checker.Op{Kind: checker.WatchStart, Key: w.from, KeyEnd: w.to, Revision: revision})
}

// tend opens a stream if the watcher has none, and now and then moves it for no reason.
func (w *watcher) tend() {
	c := w.cs.c
	c.After(c.around(100*time.Millisecond), w.tend)
	w.checkRanged()
	if s := w.sink; s != nil && s.p.alive() && !c.chance(0.03) {
		return
	}
	w.leave()
	p := pick(c.rand, c.Machines...).process
	if p == nil {
		return
	}
	if !w.cursor.Created {
		w.cursor.Next = w.next
	}
	s := &sink{watcher: w, p: p}
	w.sink = s
	var presented []byte
	if us := w.cs.users; us != nil {
		s.as, presented = us.watchAs(p.Machine)
	}
	p.onStateLoop(func(loop *state.Loop) {
		if s.stream = loop.OpenWatch(s); s.stream != nil {
			c.Reached["watch resumed"]++
			s.stream.As(presented).Request(w.cursor.Request(&pb.WatchCreateRequest{
				Key: keyBytes(w.from), RangeEnd: keyBytes(w.to), ProgressNotify: true,
				PrevKv: w.ranged != nil}))
		}
	})
}

func (w *watcher) leave() {
	if s := w.sink; s != nil {
		s.onLoop((*watch.Stream).Close)
	}
	w.sink = nil
}

func (s *sink) onLoop(f func(*watch.Stream)) {
	s.p.onStateLoop(func(*state.Loop) {
		if s.stream != nil {
			f(s.stream)
		}
	})
}

// Send implements service.WatchSink.
func (s *sink) Send(head, events []byte) (room bool) {
	c := s.cs.c
	c.addToDigest(head, events)
	if s.sink != s || c.tamper != nil {
		return true
	}
	response := decode(slices.Concat(head, events), new(pb.WatchResponse))
	switch step := s.cursor.Take(watching.Summarize(response)); {
	case response.Canceled && response.CompactRevision == 0 && s.as != nil:
		c.Reached["watch refused"]++
		s.leave()
	case response.Canceled:
		if c.Reached["watch compacted"]++; response.CompactRevision < s.next {
			c.fail("watch", "a watch from revision %d was ended with %v", s.next, response)
		}
		s.record(checker.Op{Kind: checker.WatchEnd, Outcome: checker.Refused})
		if s.ranged != nil {
			s.ranged.missed = append(s.ranged.missed, [2]int64{s.next, response.CompactRevision})
		}
		s.begin(response.CompactRevision + 1)
		s.cursor = watching.Cursor{}
		s.leave()
	case step == watching.Progress && response.Header.Revision >= s.next:
		s.record(checker.Op{Kind: checker.WatchEnd, Revision: response.Header.Revision})
		s.begin(response.Header.Revision + 1)
	}
	for _, e := range response.Events {
		if s.ranged != nil {
			s.noteRanged(e)
			continue
		}
		s.record(checker.Op{Kind: checker.WatchEvent, Key: keyOf(e.Kv.Key), Revision: e.Kv.ModRevision, Value: binary.BigEndian.Uint64(e.Kv.Value)})
		if s.next = e.Kv.ModRevision + 1; s.as != nil {
			s.cs.users.shown(binary.BigEndian.Uint64(e.Kv.Value), *s.as)
		}
	}
	if c.chance(0.05) { // the client is slow to read
		c.After(c.upTo(200*time.Millisecond), func() { s.onLoop((*watch.Stream).Resume) })
		return false
	}
	return true
}

// End implements service.WatchSink.
func (s *sink) End(error) {
	if s.sink == s {
		s.sink = nil
	}
}

func (cs *clients) watchersReach(revision int64) bool {
	for _, w := range cs.watchers {
		w.checkRanged()
	}
	return !slices.ContainsFunc(cs.watchers, func(w *watcher) bool { return w.next <= revision })
}
