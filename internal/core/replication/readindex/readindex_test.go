package readindex

import (
	"maps"
	"testing"

	"go.etcd.io/raft/v3"
)

type answers map[uint64]uint64 // indexes, by who asked

func (a answers) take(to Request, index uint64) { a[to.From] = index }

func TestOnlySecondedRequestsNeedNoRound(t *testing.T) {
	var q Rounds
	q.Ask(Request{From: 1, Number: 1})
	q.Ask(Request{From: 2, Number: 1, Seconded: true})
	q.Ask(Request{From: 3, Number: 1, Seconded: true})
	q.Ask(Request{From: 3, Number: 2}) // Its reads began after the seconded request was sent.
	got := answers{}
	if q.AnswerSeconded(7, got.take); !maps.Equal(got, answers{2: 7}) || !q.CanStart() {
		t.Fatalf("answered %v, and others wait: %v", got, q.CanStart())
	}
}

func TestASecondedRequestWaitsForWhatFollowersMayHaveCommitted(t *testing.T) {
	var q Rounds
	q.Release(8)
	q.Ask(Request{From: 2, Number: 1, Seconded: true})
	got := answers{}
	if q.AnswerSeconded(7, got.take); len(got) > 0 {
		t.Fatalf("answered %v before the released entry was committed", got)
	}
	q.Confirm(raft.ReadState{Index: 7, RequestCtx: q.Start()})
	if q.Finish(8, got.take); !maps.Equal(got, answers{2: 8}) {
		t.Fatalf("answered %v, want the released entry", got)
	}
}
