package store

import (
	"github.com/tidwall/btree"

	"github.com/quarrystone/steadyhand/api"
)

// These limits are part of the state machine: replicas that disagree on them diverge.
const (
	sessionIdleMillis = 5 * 60 * 1000
	maxSessions       = 100_000
	maxIdlePerTick    = 1000

	// Past maxKeptBytes the oldest results become stubs, which say only that the command ran.
	maxKeptBytes   = 64 << 20
	maxResultBytes = 2 << 20
	resultOverhead = 128
	// Past these, a session's lowest unanswered number is raised for it, so copies of the
	// commands concerned get api.ErrForgotten.
	maxStubs             = 1 << 18
	maxResultsPerSession = 1 << 18

	maxSpareResults = 4096
)

// sessions remembers results, so that each command identity runs at most once.
// The protocol is described in api/command.proto.
type sessions struct {
	byID      map[uint64]*node[session]
	byUse     queue[session] // least recently used first
	kept      queue[outcome] // oldest first
	keptBytes int
	stubs     queue[outcome] // oldest first
	spare     queue[outcome]
	minBorn   uint64 // exceeds the born of every command of a forgotten session
	hash      uint64
}

type session struct {
	id       uint64
	lowest   uint64 // sequence numbers below this are refused
	minBorn  uint64 // sessions.minBorn when this one opened
	maxBorn  uint64
	lastUsed int64
	results  btree.Map[uint64, *node[outcome]]
}

func (s *session) hash() uint64 { return mix(s.id, s.lowest, s.minBorn, s.maxBorn, uint64(s.lastUsed)) }

type outcome struct {
	session  *session
	sequence uint64
	stub     bool
	result   Result
}

func (o *outcome) hash() uint64 {
	return mix(o.session.id, o.sequence, uint64(len(o.result.Body)<<1)|uint64(boolInt(o.stub)))
}

func (ss *sessions) reset() { *ss = sessions{byID: map[uint64]*node[session]{}} }

// admit returns the command's session if the command should run, or else its result.
func (ss *sessions) admit(c *api.Command, index uint64, clock int64) (*session, Result) {
	n := ss.byID[c.Session]
	minBorn := ss.minBorn
	if n != nil {
		minBorn = n.item.minBorn
	}
	// A born from the future would, once the session is forgotten, shut everyone else out.
	if c.Born < minBorn || c.Born > index {
		return nil, Result{Err: api.ErrForgotten}
	}
	if n == nil {
		n = ss.open(session{id: c.Session, minBorn: minBorn})
		if ss.byUse.len > maxSessions {
			ss.forget(ss.byUse.first)
		}
	}
	ss.byUse.remove(n)
	ss.byUse.push(n)
	s := &n.item
	ss.hash -= s.hash()
	s.lastUsed, s.maxBorn, s.lowest = clock, max(s.maxBorn, c.Born), max(s.lowest, c.LowestUnanswered)
	ss.hash += s.hash()

	earlier, ran := s.results.Get(c.Sequence)
	var result Result
	switch {
	case c.Sequence < s.lowest:
		result.Err = api.ErrForgotten
	case !ran:
		return s, Result{}
	case earlier.item.stub:
		result.Err = api.ErrResultDropped
	default:
		result = earlier.item.result
	}
	ss.release(s)
	return nil, result
}

// keep records the result of an admitted command. It releases acknowledged results only
// afterwards, because a tree that is emptied has to be allocated again.
func (ss *sessions) keep(s *session, sequence uint64, result Result) {
	o := outcome{session: s, sequence: sequence, result: result}
	if len(result.Body) > maxResultBytes {
		o.stub, o.result = true, Result{}
	}
	ss.add(o)
	ss.release(s)
	if s.results.Len() > maxResultsPerSession {
		_, first, _ := s.results.Min()
		ss.giveUp(first.item)
	}
	for ss.keptBytes > maxKeptBytes {
		oldest := ss.kept.first.item
		ss.remove(ss.kept.first)
		ss.add(outcome{session: oldest.session, sequence: oldest.sequence, stub: true})
	}
	for ss.stubs.len > maxStubs {
		ss.giveUp(ss.stubs.first.item)
	}
}

// giveUp acts as if the client had acknowledged everything up to an outcome.
func (ss *sessions) giveUp(o outcome) {
	s := o.session
	if o.sequence+1 == 0 { // no number is higher, so only the born can refuse it
		ss.forget(ss.byID[s.id])
		return
	}
	ss.hash -= s.hash()
	s.lowest = o.sequence + 1
	ss.hash += s.hash()
	ss.release(s)
}

func (ss *sessions) release(s *session) {
	for {
		sequence, n, ok := s.results.Min()
		if !ok || sequence >= s.lowest {
			return
		}
		s.results.PopMin()
		ss.remove(n)
	}
}

func (ss *sessions) add(o outcome) {
	n := ss.spare.last
	if n == nil {
		n = new(node[outcome])
	} else {
		ss.spare.remove(n)
	}
	n.item = o
	o.session.results.Set(o.sequence, n)
	ss.hash += o.hash()
	if o.stub {
		ss.stubs.push(n)
	} else {
		ss.kept.push(n)
		ss.keptBytes += resultOverhead + len(o.result.Body)
	}
}

// remove undoes add, except in the session's own tree.
func (ss *sessions) remove(n *node[outcome]) {
	ss.hash -= n.item.hash()
	if n.item.stub {
		ss.stubs.remove(n)
	} else {
		ss.kept.remove(n)
		ss.keptBytes -= resultOverhead + len(n.item.result.Body)
	}
	if ss.spare.len < maxSpareResults {
		n.item = outcome{}
		ss.spare.push(n)
	}
}

func (ss *sessions) open(s session) *node[session] {
	n := &node[session]{item: s}
	ss.byID[s.id] = n
	ss.byUse.push(n)
	ss.hash += s.hash()
	return n
}

func (ss *sessions) forget(n *node[session]) {
	s := &n.item
	s.results.Scan(func(_ uint64, o *node[outcome]) bool {
		ss.remove(o)
		return true
	})
	ss.minBorn = max(ss.minBorn, s.maxBorn+1)
	ss.hash -= s.hash()
	ss.byUse.remove(n)
	delete(ss.byID, s.id)
}

func (ss *sessions) expire(clock int64) {
	for range maxIdlePerTick {
		oldest := ss.byUse.first
		if oldest == nil || clock-oldest.item.lastUsed < sessionIdleMillis {
			return
		}
		ss.forget(oldest)
	}
}
