package replica

import (
	"hash/crc32"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// gapTimeout is how long an append is held for a batch that neither its door nor the leader
// delivers. It is then lost like any message, and raft sends the entries again, whole.
const gapTimeout = 250 * time.Millisecond

// held is a follower's side of spreading: it keeps appends from raft until their gaps are filled.
type held struct {
	appends []heldAppend
	bytes   int // what has arrived of them; the leader bounds the rest
}

// A heldAppend waits for its gaps to be filled, or behind one that does.
type heldAppend struct {
	from     *peer
	envelope *wire.Message
	bytes    int
	since    time.Duration
	asked    bool
}

// receiveInOrder passes a message on to raft. Appends go whole and in the order that they came,
// since raft would answer one that overtook by asking for everything again.
func (r *Replica) receiveInOrder(p *peer, envelope *wire.Message) {
	q, m := &r.held, envelope.Raft
	if len(q.appends) > 0 && m.Term > q.appends[0].envelope.Raft.Term {
		r.dropAppends(len(q.appends))
	}
	if raftpb.MessageType(m.Type) != raftpb.MsgApp || len(q.appends) == 0 && !slices.ContainsFunc(m.Entries, hasGaps) {
		r.receiveRaft(p, envelope)
		return
	}
	if m.Term >= r.term && q.bytes < r.limits.WindowBytes {
		bytes := envelope.SizeVT() + entryOverhead
		q.appends, q.bytes = append(q.appends, heldAppend{from: p, envelope: envelope, bytes: bytes, since: r.now}), q.bytes+bytes
		r.releaseAppends()
	}
}

// releaseAppends passes on the held appends, as far as their gaps can be filled.
func (r *Replica) releaseAppends() {
	for q := &r.held; len(q.appends) > 0; {
		h := q.appends[0]
		if slices.ContainsFunc(h.envelope.Raft.Entries, func(e *wire.LogEntry) bool { return slices.ContainsFunc(e.Gaps, r.lacks) }) {
			return
		}
		r.dropAppends(1)
		if !r.fillGaps(h.envelope.Raft.Entries) {
			r.log.Warn("a copy of a batch differs from the leader's; it will send the entry whole")
		} else if r.peer(h.from.ID) == h.from {
			r.receiveRaft(h.from, h.envelope)
		}
	}
}

func (r *Replica) lacks(g *wire.Gap) bool {
	_, ok := r.fanout.copies.get(gapID(g))
	return !ok
}

// fillGaps puts copies, which must all be here, into entries. It reports whether they are the leader's.
func (r *Replica) fillGaps(entries []*wire.LogEntry) bool {
	copies := &r.fanout.copies
	for _, e := range entries {
		if !hasGaps(e) {
			continue
		}
		r.tally.filled += len(e.Gaps)
		parts, at := make([][]byte, 0, 2*len(e.Gaps)+1), uint32(0)
		for _, g := range e.Gaps {
			batch, _ := copies.get(gapID(g))
			parts, at = append(parts, e.Data[at:g.At], batch), g.At
		}
		if e.Data, e.Gaps = slices.Concat(append(parts, e.Data[at:])...), nil; crc32.Checksum(e.Data, castagnoli) != e.Checksum {
			return false
		}
	}
	return true
}

func (r *Replica) dropAppends(n int) {
	q := &r.held
	for _, h := range q.appends[:n] {
		q.bytes -= h.bytes
	}
	clear(q.appends[:n])
	q.appends = q.appends[n:]
}

// askForGaps asks the leader for what the held appends lack, so that nothing waits for a door.
// It runs after all the messages that came together, among which the copies often are.
func (r *Replica) askForGaps() {
	q := &r.held
	if len(q.appends) > 0 && r.due(q.appends[0].since+gapTimeout) {
		r.log.Info("a batch that the leader left out never came; it will send the entry whole")
		r.dropAppends(len(q.appends))
	}
	first := len(q.appends)
	for first > 0 && !q.appends[first-1].asked {
		first--
	}
	for i := first; i < len(q.appends); i++ {
		h := &q.appends[i]
		h.asked = true
		for j, e := range h.envelope.Raft.Entries {
			if lacking := slices.DeleteFunc(slices.Clone(e.Gaps), func(g *wire.Gap) bool { return !r.lacks(g) }); len(lacking) > 0 {
				r.tally.missed += len(lacking)
				r.send(h.from, wire.Log, &wire.Message{Want: &wire.Want{Index: h.envelope.Raft.Index + 1 + uint64(j), Gaps: lacking}})
			}
		}
	}
}
