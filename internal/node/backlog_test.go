package node

import (
	"slices"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/share"
)

func TestAStepTakesABoundedSliceOfClientsWorkInTurn(t *testing.T) {
	const taskTakes = clientSlice / 10
	n := &node{backlog: newBacklog(1<<20, 1<<20)}
	var now time.Duration
	var served []share.Party
	offer := func(party share.Party, client uint64) bool {
		run := func(time.Duration) {
			now += taskTakes
			served = append(served, party)
		}
		return n.backlog.offer(share.Holder{Party: party, Client: client}, task{do: run}, 0)
	}
	for client := range uint64(10_000) {
		offer(share.User(1), client)
	}
	if !offer(share.User(2), 0) {
		t.Fatal("one user has taken all the room")
	}
	more := n.runTasks(func() time.Duration { return now })
	if !more || len(served) != 10 || slices.Index(served, share.User(2)) != 1 {
		t.Errorf("one step served %v", served)
	}
}
