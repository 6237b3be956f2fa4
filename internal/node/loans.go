package node

import (
	"context"
	"time"

	"github.com/quarrystone/steadyhand/internal/node/heap"
)

const (
	checkHeapEvery = 20 * time.Millisecond
	// loansBarredFor keeps a loan from being made again just because taking it back has freed its room.
	loansBarredFor = time.Second
)

// recallLoans keeps the heap within the budget. What slow clients and peers make a replica hold beyond
// its shares is borrowed from other shares that are not in use. It is taken back when those are needed.
func (n *node) recallLoans(ctx context.Context) {
	var crowdedAt time.Time
	for lending := true; n.cfg.Idle.Sleep(ctx, checkHeapEvery); {
		crowded := n.heapIsCrowded()
		if servers := n.monitor.servers.Load(); crowded && servers != nil {
			servers.native.RecallLoans()
		}
		if time.Since(crowdedAt) < loansBarredFor || lending && !crowded {
			continue
		}
		if lending = !crowded; crowded {
			crowdedAt = time.Now()
		}
		n.inbox.Force(event{do: func(time.Duration) { n.replica.LendToPeers(!crowded) }})
	}
}

// heapIsCrowded has a higher mark than awaitRoomFor, so that reads are refused before anything is taken back.
func (n *node) heapIsCrowded() bool {
	return n.cfg.StoreBytes != nil && heap.LiveBytes() > n.cfg.Budget.RuntimeLimit(n.cfg.StoreBytes.Load())/16*15
}
