package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/health"
)

const (
	// The log's growth is measured over fanOutWindow. Spreading goes on for spreadLingers after
	// the last window that called for it.
	fanOutWindow  = 50 * time.Millisecond
	spreadLingers = 5 * time.Second
	// copiesKept is the least time that a copy is kept, if there is room. The leader
	// names a batch for at most half as long.
	copiesKept = time.Second
	// A follower that has applied all but the last copiesLag is sent copies. One that is further
	// behind would have dropped them by the time that it needs them.
	copiesLag = 500 * time.Millisecond
)

// A fanout takes the fan-out off a leader whose link is too narrow for it. Each door sends a copy
// of its batch to the other followers, and the leader's appends leave those bytes out (gaps.go).
// It only saves traffic: the followers put them back (held.go), so raft sees the same messages.
//
// The leader asks for it in its reports, and a follower's reports say whether it takes part.
type fanout struct {
	windowEnd time.Duration
	logged    int // bytes applied in this window
	until     time.Duration

	keeping bool // this replica follows a leader that has asked
	copies  recent[[]byte]
}

type batchID struct{ boot, number uint64 }

// recent remembers something of each batch until it is old or crowded out. It forgets a
// generation at a time, which needs no order and no search.
type recent[V any] struct {
	young, old map[batchID]V
	bytes      int // put into young
	since      time.Duration
}

func (c *recent[V]) get(id batchID) (v V, ok bool) {
	if v, ok = c.young[id]; !ok {
		v, ok = c.old[id]
	}
	return v, ok
}

func (c *recent[V]) put(id batchID, v V, bytes int) {
	if c.young == nil {
		c.young = map[batchID]V{}
	}
	c.young[id], c.bytes = v, c.bytes+bytes+entryOverhead
}

// age begins a generation if the present one has lasted that long, or taken in that much.
func (c *recent[V]) age(length time.Duration, bytes int, now time.Duration) {
	if now-c.since >= length || c.bytes >= bytes {
		*c = recent[V]{old: c.young, since: now}
	}
}

// noteFanOut is told of each entry that is applied. Every replica measures, so that a new leader
// spreads from its first entry.
func (r *Replica) noteFanOut(bytes int) {
	s := &r.fanout
	if r.limits.LinkBytesASecond == 0 {
		return
	}
	if r.now >= s.windowEnd {
		s.windowEnd, s.logged = r.now+fanOutWindow, 0
	}
	// Half of the link is left for clients, backlogs and catching up.
	if s.logged += bytes; int64(s.logged*len(r.peers)) > r.limits.LinkBytesASecond/2/int64(time.Second/fanOutWindow) {
		s.until = r.now + spreadLingers
	}
}

// spreading is what this replica's reports say: as the leader, that doors should send copies,
// and as a follower, that it wants them.
func (r *Replica) spreading() bool {
	if r.role == raft.StateLeader {
		return r.now < r.fanout.until
	}
	return r.fanout.keeping && r.recovery.admitted() && !r.fetcher.importing() && r.hasRoom()
}

func (r *Replica) stepSpread() {
	s := &r.fanout
	if leader := r.peer(r.leader); leader == nil {
		s.keeping = s.keeping && r.leader == raft.None
	} else if leader.report.Leading { // or else its first report is still to come
		s.keeping = leader.report.Spreading
	}
	r.ageCopies()
	r.leaderState.holders.age(copiesKept/4, r.limits.WindowBytes/2, r.now)
	r.askForGaps()
}

// spreadBatch sends copies of a batch that is about to go to the leader. It returns who has one.
func (r *Replica) spreadBatch(b *wire.Batch) (holders []uint64) {
	if !r.fanout.keeping || b.Calls() == 0 {
		return nil
	}
	data, err := b.MarshalVT()
	if err != nil {
		panic(err)
	}
	c := &wire.Copy{Boot: b.Boot, Number: b.Number, Data: data}
	r.keepCopy(c)
	holders = append(make([]uint64, 0, len(r.peers)), r.cfg.ID)
	for _, p := range r.peers {
		if p.ID != r.leader && p.report.Spreading && p.present(r.now) && r.lagOf(p.report.Applied) < copiesLag && !r.slowToReach(p.ID) {
			r.send(p, wire.Log, &wire.Message{Copy: c})
			holders = append(holders, p.ID)
		}
	}
	return holders
}

// slowToReach reports whether this replica accuses id of anything that would delay a copy.
func (r *Replica) slowToReach(id uint64) bool {
	return slices.ContainsFunc(r.health.Accusations(), func(a health.Accusation) bool {
		return a.Member == id && a.Resource != health.Disk && a.Resource != health.Behind
	})
}

func (r *Replica) ageCopies() { r.fanout.copies.age(copiesKept, r.limits.WindowBytes/2, r.now) }

func (r *Replica) keepCopy(c *wire.Copy) {
	r.ageCopies()
	r.fanout.copies.put(batchID{c.Boot, c.Number}, c.Data, len(c.Data))
}

func (r *Replica) receiveCopy(c *wire.Copy) {
	r.keepCopy(c)
	r.releaseAppends()
}
