package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/replication/fanout"
)

// This file joins package fanout to the rest of the replica.

// gapTimeout is how long an append is held for a batch that neither its frontend nor the leader
// delivers. It is then lost like any message, and raft sends the entries again, whole.
const gapTimeout = 250 * time.Millisecond

// narrowLasts is how long a link is spared its copies. It looks well as soon as they stop.
const narrowLasts = 30 * time.Second

// spreadBatch sends copies of a batch that is about to go to the leader. It returns who has one.
func (r *Replica) spreadBatch(c *wire.Copy) (holders []uint64) {
	r.filler.Keep(c)
	holders = append(make([]uint64, 0, len(r.group.Peers())), r.cfg.ID)
	for _, p := range r.group.Peers() {
		if r.wouldUseCopy(p) {
			r.send(p, wire.Log, &wire.Message{Copy: c})
			holders = append(holders, p.ID)
		}
	}
	return holders
}

// worthCopying reports whether a batch would burden the leader's link, and its copies would be in time.
func (r *Replica) worthCopying(bytes int) bool {
	carried := max(r.gossip.capacity.Link.Best, r.group.Peer(r.leader).Report.LinkBest)
	least := fanout.LeastBytes(r.limits.LinkBytesASecond, r.limits.BatchSpacing, len(r.group.Peers()))
	return bytes >= least && bytes <= fanout.MostBytes(carried, len(r.group.Peers())) && r.linkCanSpareCopies()
}

// linkCanSpareCopies reports whether this follower's link should take the burden off the leader's. Copies multiply
// what it sends, so one that has lately been full and judged slow takes it only while the leader's has a queue too.
// Being full is not enough: a burst fills sound links too, and the leader's would then carry everything.
func (r *Replica) linkCanSpareCopies() bool {
	if r.gossip.capacity.Link.Full > 0 && r.health.Slow(r.cfg.ID) {
		r.gossip.narrowUntil = r.now + narrowLasts
	}
	return r.now >= r.gossip.narrowUntil || !r.health.Slow(r.cfg.ID) && r.group.Peer(r.leader).Report.LinkQueues
}

// wouldUseCopy reports whether p takes the leader's appends, and would have a copy before the one that needs it.
func (r *Replica) wouldUseCopy(p *group.Peer) bool {
	follows := p.ID != r.leader && p.Report.WantsCopies && p.Present(r.now)
	return follows && r.view().LagOf(p.Report.LastIndex) < laggardAfter+2*p.Path.Distance() && !r.view().SlowToReach(p.ID)
}

func (r *Replica) wantsCopies() bool {
	return r.rejoin.Admitted() && !r.fetcher.importing() && r.hasRoom()
}

// entriesFor returns an append's entries for the wire, without the batches that p has copies of.
func (r *Replica) entriesFor(p *group.Peer, m *raftpb.Message) []*wire.LogEntry {
	entries := entriesToWire(m.Entries)
	for _, e := range entries {
		r.leaderState.elider.Elide(e, p.ID, r.now)
	}
	return entries
}

// receiveWant sends a follower the batches that it lacks.
func (r *Replica) receiveWant(p *group.Peer, w *wire.Want) {
	if r.role != raft.StateLeader || w.Index <= r.memLog.Base().Index || w.Index > r.memLog.Last().Index {
		return
	}
	for _, c := range r.leaderState.elider.Supply(r.memLog.At(w.Index).Data, w.Gaps, p.ID, r.now) {
		r.send(p, wire.Log, &wire.Message{Copy: c})
	}
}

// receiveInOrder passes a message on to raft, by way of the filler if it is an append.
func (r *Replica) receiveInOrder(p *group.Peer, m *wire.Message) {
	r.filler.DropBefore(m.Raft.Term)
	_, waiting := r.filler.WaitingSince()
	mayWait := waiting || slices.ContainsFunc(m.Raft.Entries, fanout.HasGaps)
	switch {
	case raftpb.MessageType(m.Raft.Type) != raftpb.MsgApp || !mayWait:
		r.receiveRaft(p, m)
	case m.Raft.Term >= r.term:
		r.filler.Hold(fanout.Append{From: p.ID, Message: m}, r.now)
		r.releaseAppends()
	}
}

func (r *Replica) receiveCopy(c *wire.Copy) {
	r.filler.Keep(c)
	r.releaseAppends()
}

func (r *Replica) releaseAppends() {
	for r.filler.Ready() {
		whole, err := r.filler.Pop()
		if err != nil {
			r.log.Warn(err.Error())
		} else if p := r.group.Peer(whole.From); p != nil {
			r.receiveRaft(p, whole.Message)
		}
	}
}

// stepFiller runs after all the messages that came together, among which the missing copies often are.
func (r *Replica) stepFiller() {
	since, waiting := r.filler.WaitingSince()
	if !waiting {
		return
	}
	giveUpAt := since + gapTimeout
	if leader := r.group.Peer(r.leader); leader != nil {
		giveUpAt = max(giveUpAt, leader.ArrivingUntil) // that may be the batch
	}
	if r.due(giveUpAt) {
		r.log.Info("a batch that the leader left out never came; it will send the entry whole")
		r.filler.DropAll()
	}
	r.filler.AskForMissing(func(leader uint64, w *wire.Want) {
		if p := r.group.Peer(leader); p != nil {
			r.send(p, wire.Log, &wire.Message{Want: w})
		}
	})
}
