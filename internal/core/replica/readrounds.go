package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

// maxReadRounds bounds the rounds that await a quorum. Further requests share the next.
const maxReadRounds = 16

// readRounds holds the frontends' requests for a read index, until a quorum has confirmed their leader. It lasts for one term.
//
//   - A request never joins a round that has started.
//   - A round's index is no lower than any that followers could have found committed when it started.
//   - It is given out only once it is committed, since the next leader's log might otherwise be long in reaching it.
type readRounds struct {
	waiting  []readRequest // at most one for each replica
	started  []startedRound
	number   uint64
	released uint64
}

type readRequest struct{ from, boot, number uint64 }

type startedRound struct {
	number, index uint64
	confirmed     bool
	requests      []readRequest
}

func (q *readRounds) request(request readRequest) {
	switch i := slices.IndexFunc(q.waiting, func(w readRequest) bool { return w.from == request.from }); {
	case i < 0:
		q.waiting = append(q.waiting, request)
	case q.waiting[i].boot != request.boot || q.waiting[i].number < request.number:
		q.waiting[i] = request
	}
}

// release is told that followers may commit up to an index before the leader does.
func (q *readRounds) release(index uint64) { q.released = max(q.released, index) }

func (q *readRounds) canStart() bool { return len(q.waiting) > 0 && len(q.started) < maxReadRounds }

func (q *readRounds) inProgress() int { return len(q.started) }

// start begins a round for the requests that wait, and returns its context for raft.
func (q *readRounds) start() []byte {
	q.number++
	q.started = append(q.started, startedRound{number: q.number, index: q.released, requests: q.waiting})
	q.waiting = nil
	return binary.BigEndian.AppendUint64(nil, q.number)
}

// hasStarted reports whether a heartbeat's context, which is raft's own count of this term's rounds, names one of them.
func (q *readRounds) hasStarted(context []byte) bool {
	return len(context) == 8 && binary.LittleEndian.Uint64(context) <= q.number
}

// confirm is told that a quorum has followed this leader since a round started, and so since the earlier ones did.
func (q *readRounds) confirm(s raft.ReadState) {
	number := binary.BigEndian.Uint64(s.RequestCtx)
	for i := range q.started {
		if round := &q.started[i]; round.number <= number && !round.confirmed {
			round.confirmed = true
			round.index = max(round.index, s.Index)
		}
	}
}

// finish answers the requests of the confirmed rounds whose indexes are committed.
func (q *readRounds) finish(commit uint64, answer func(to readRequest, index uint64)) {
	for len(q.started) > 0 && q.started[0].confirmed && q.started[0].index <= commit {
		round := q.started[0]
		q.started = slices.Delete(q.started, 0, 1)
		for _, request := range round.requests {
			answer(request, round.index)
		}
	}
}

// abandon drops the rounds that have started. Their frontends ask again.
func (q *readRounds) abandon() { q.started = nil }
