package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/replication/fanout"
)

// This file joins package fanout to the rest of the replica.

// gapTimeout is how long an append is held for a batch that neither its frontend nor the leader
// delivers. It is then lost like any message, and raft sends the entries again, whole.
const gapTimeout = 250 * time.Millisecond

// spread sends a copy of this frontend's batch to the peers that would use it, and returns all who hold one.
func (r *Replica) spread(c *wire.Copy) (holders []uint64) {
	v := r.view()
	holders = append(make([]uint64, 0, len(v.Peers())), r.cfg.ID)
	for _, p := range v.Peers() {
		if r.spreader.WouldUseCopy(v, p) {
			holders = append(holders, p.ID)
			if p.Fed {
				c.Standbys = append(c.Standbys, p.ID)
			}
		}
	}
	if v.Fed() {
		c.Standbys = append(c.Standbys, r.cfg.ID)
	}
	r.keepCopy(c)
	for _, id := range holders[1:] {
		r.send(v.Peer(id), wire.Log, &wire.Message{Copy: c})
	}
	return holders
}

// keepCopy holds a batch until its entry comes, and notes which standbys need not be fed it.
func (r *Replica) keepCopy(c *wire.Copy) {
	r.restorer.Keep(c)
	if len(c.Standbys) > 0 && !r.group.Fed() {
		r.feedStripper.Note(wire.BatchID{Incarnation: c.Incarnation, Number: c.Number}, len(c.Data), nil, slices.Clone(c.Standbys))
	}
}

// receiveWant sends a follower the batches that it lacks.
func (r *Replica) receiveWant(p *group.Peer, w *wire.Want) {
	if !r.raft.Leads() || w.Index <= r.memLog.Base().Index || w.Index > r.memLog.Last().Index {
		return
	}
	for _, c := range r.leaderState.stripper.Supply(r.memLog.At(w.Index).Data, w.Gaps, p.ID, r.now) {
		r.send(p, wire.Log, &wire.Message{Copy: c})
	}
}

// receiveInOrder passes a message on to raft, by way of the restorer if it is an append.
func (r *Replica) receiveInOrder(p *group.Peer, m *wire.Message) {
	r.restorer.DropBefore(m.Raft.Term)
	_, waiting := r.restorer.WaitingSince()
	mayWait := waiting || slices.ContainsFunc(m.Raft.Entries, fanout.HasGaps)
	switch {
	case raftpb.MessageType(m.Raft.Type) != raftpb.MsgApp || !mayWait:
		r.receiveRaft(p, m)
	case m.Raft.Term >= r.raft.Term():
		r.feedStripper.Amend(m.Raft.Entries)
		r.restorer.Hold(fanout.Append{From: p.ID, Message: m}, r.now)
		r.releaseAppends()
	}
}

func (r *Replica) releaseAppends() {
	for r.restorer.Ready() {
		whole, err := r.restorer.Pop()
		if err != nil {
			r.log.Warn(err.Error())
		} else if p := r.group.Peer(whole.From); p != nil {
			r.receiveRaft(p, whole.Message)
		}
	}
}

// stepRestorer runs after all the messages that came together, among which the missing copies often are.
func (r *Replica) stepRestorer() {
	since, waiting := r.restorer.WaitingSince()
	if !waiting {
		return
	}
	giveUpAt := since + gapTimeout
	if leader := r.group.Peer(r.raft.Leader()); leader != nil {
		giveUpAt = max(giveUpAt, leader.ArrivingUntil) // that may be the batch
	}
	if r.due(giveUpAt) {
		r.log.Info("a batch that the leader left out never came; it will send the entry whole")
		r.restorer.DropAll()
	}
	r.restorer.AskForMissing(func(leader uint64, w *wire.Want) {
		if p := r.group.Peer(leader); p != nil {
			r.send(p, wire.Log, &wire.Message{Want: w})
		}
	})
}
