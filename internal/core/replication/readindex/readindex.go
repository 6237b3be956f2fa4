// Package readindex holds the frontends' requests for a read index, until a quorum has confirmed their leader.
//
//   - A request never joins a round that has started.
//   - A round's index is no lower than any that followers could have found committed when it started.
//   - It is given out only once it is committed, since the next leader's log might otherwise be long in reaching it.
//
// Where two voters are a quorum, a follower's request needs no round. A round only shows that, at some moments after
// a read began, each of a quorum had not left the leader's term, so that no later leader had been elected when it began.
// The follower shows that of itself by asking, and the leader by taking the request.
// It speaks for no other replica's reads, which may have begun after it was sent.
package readindex

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
)

// MaxRounds bounds the rounds that await a quorum. Further requests share the next.
const MaxRounds = 16

// Rounds lasts for one term. The zero value is ready for use.
type Rounds struct {
	waiting  []Request // at most one for each replica
	started  []startedRound
	number   uint64
	released uint64
}

// A Request is for one of a frontend's rounds. Incarnation names that frontend's run.
type Request struct {
	From, Incarnation, Number uint64
	At                        time.Duration // when it came, or the one that it replaces did
	IsQuorum                  bool          // see Leader.RequestIsQuorum
}

type startedRound struct {
	number, index uint64
	confirmed     bool
	requests      []Request
}

// Ask queues a request, in place of an earlier one from the same replica.
func (q *Rounds) Ask(request Request) {
	switch i := slices.IndexFunc(q.waiting, func(w Request) bool { return w.From == request.From }); {
	case i < 0:
		q.waiting = append(q.waiting, request)
	case q.waiting[i].Incarnation != request.Incarnation || q.waiting[i].Number < request.Number:
		request.At = q.waiting[i].At
		q.waiting[i] = request
	}
}

// A Leader is what a replica knows of itself as a request comes.
type Leader struct {
	ID, Term uint64
	Voters   []uint64
	// Settled says that it leads, has committed an entry in its term, and has no change of roster pending.
	Settled bool
}

// RequestIsQuorum reports whether a peer's request, which names a term, has a quorum already.
func (l Leader) RequestIsQuorum(from, term uint64) bool {
	twoAreQuorum := len(l.Voters) <= 3
	return l.Settled && term == l.Term && twoAreQuorum && slices.Contains(l.Voters, l.ID) && slices.Contains(l.Voters, from)
}

// AnswerWithoutRound answers the requests that need no round. While followers may know of a later commit, it leaves them for one.
func (q *Rounds) AnswerWithoutRound(commit uint64, answer func(to Request, index uint64)) {
	if q.released > commit {
		return
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(request Request) bool {
		if request.IsQuorum {
			answer(request, commit)
		}
		return request.IsQuorum
	})
}

// Release is told that followers may commit up to an index before the leader does.
func (q *Rounds) Release(index uint64) { q.released = max(q.released, index) }

// CanStart reports whether requests wait, and there is room for their round.
func (q *Rounds) CanStart() bool { return len(q.waiting) > 0 && len(q.started) < MaxRounds }

// InProgress counts the rounds that have started and not finished.
func (q *Rounds) InProgress() int { return len(q.started) }

// Oldest numbers the first of those rounds, and is zero if there is none.
func (q *Rounds) Oldest() uint64 {
	if len(q.started) == 0 {
		return 0
	}
	return q.started[0].number
}

// Start begins a round for the requests that wait, and returns its context for raft.
func (q *Rounds) Start() []byte {
	q.number++
	q.started = append(q.started, startedRound{number: q.number, index: q.released, requests: q.waiting})
	q.waiting = nil
	return binary.BigEndian.AppendUint64(nil, q.number)
}

// HasStarted reports whether a heartbeat's context, which is raft's own count of this term's rounds, names one of them.
func (q *Rounds) HasStarted(context []byte) bool {
	return len(context) == 8 && binary.LittleEndian.Uint64(context) <= q.number
}

// Confirm is told that a quorum has followed this leader since a round started, and so since the earlier ones did.
func (q *Rounds) Confirm(s raft.ReadState) {
	number := binary.BigEndian.Uint64(s.RequestCtx)
	for i := range q.started {
		if round := &q.started[i]; round.number <= number && !round.confirmed {
			round.confirmed = true
			round.index = max(round.index, s.Index)
		}
	}
}

// Finish answers the requests of the confirmed rounds whose indexes are committed.
func (q *Rounds) Finish(commit uint64, answer func(to Request, index uint64)) {
	for len(q.started) > 0 && q.started[0].confirmed && q.started[0].index <= commit {
		round := q.started[0]
		q.started = slices.Delete(q.started, 0, 1)
		for _, request := range round.requests {
			answer(request, round.index)
		}
	}
}

// Abandon drops the rounds that have started. Their frontends ask again.
func (q *Rounds) Abandon() { q.started = nil }
