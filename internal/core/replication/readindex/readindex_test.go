package readindex

import (
	"maps"
	"testing"

	"go.etcd.io/raft/v3"
)

type answers map[uint64]uint64 // indexes, by who asked

func (a answers) take(to Request, index uint64) { a[to.From] = index }

func TestARequestIsSecondedOnlyByAVoterOfTheTermAmongThreeAtMost(t *testing.T) {
	for name, c := range map[string]struct {
		voters           []uint64
		term             uint64
		settled, seconds bool
	}{
		"two voters":          {[]uint64{1, 2}, 5, true, true},
		"three":               {[]uint64{1, 2, 3}, 5, true, true},
		"four":                {[]uint64{1, 2, 3, 4}, 5, true, false},
		"a learner":           {[]uint64{1, 3, 4}, 5, true, false},
		"a removed leader":    {[]uint64{2, 3, 4}, 5, true, false},
		"a later term":        {[]uint64{1, 2, 3}, 6, true, false},
		"no term":             {[]uint64{1, 2, 3}, 0, true, false},
		"an unsettled leader": {[]uint64{1, 2, 3}, 5, false, false},
	} {
		if got := (Leader{ID: 1, Term: 5, Voters: c.voters, Settled: c.settled}).RequestIsQuorum(2, c.term); got != c.seconds {
			t.Errorf("%s: seconded is %v", name, got)
		}
	}
}

func TestOnlySecondedRequestsNeedNoRound(t *testing.T) {
	var q Rounds
	q.Ask(Request{From: 1, Number: 1})
	q.Ask(Request{From: 2, Number: 1, IsQuorum: true})
	q.Ask(Request{From: 3, Number: 1, IsQuorum: true})
	q.Ask(Request{From: 3, Number: 2}) // Its reads began after the seconded request was sent.
	got := answers{}
	if q.AnswerWithoutRound(7, got.take); !maps.Equal(got, answers{2: 7}) || !q.CanStart() {
		t.Fatalf("answered %v, and others wait: %v", got, q.CanStart())
	}
}

func TestASecondedRequestWaitsForWhatFollowersMayHaveCommitted(t *testing.T) {
	var q Rounds
	q.Release(8)
	q.Ask(Request{From: 2, Number: 1, IsQuorum: true})
	got := answers{}
	if q.AnswerWithoutRound(7, got.take); len(got) > 0 {
		t.Fatalf("answered %v before the released entry was committed", got)
	}
	q.Confirm(raft.ReadState{Index: 7, RequestCtx: q.Start()})
	if q.Finish(8, got.take); !maps.Equal(got, answers{2: 8}) {
		t.Fatalf("answered %v, want the released entry", got)
	}
}
