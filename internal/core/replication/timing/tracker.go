// Package timing divides the time that a call spends in a replica into stages, and names the members that it waited for.
//
// A Tracker stamps entries and commits, and the frontend stamps a call only when it takes it and when it first sends it on.
// For a write at a follower:
//
//	taken      sent              entry is here            committed      result
//	  | frontend |     leader       |  sync, quorum, leader   |    apply    |
//
// Only the leader sees who completes a quorum. So each acknowledgement says how long its disk took, and the leader's
// appends pass on its account of the latest commit, a QuorumWait. What the follower waited beyond that was the leader's doing.
// Messages carry only durations, so no two clocks are compared.
//
// Invariants:
//   - The stages add up to the call's time exactly, and none is negative, whatever peers say.
//   - Time for which the loop was paused, or knew no leader, is taken out of the stage in which it fell.
//   - Nothing is decided on any of this.
//
// The package does no I/O and reads no clock.
package timing

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

const (
	// leastPause is twice the loop's longest slice of clients' work, so that a busy loop does not count as paused.
	leastPause = 10 * time.Millisecond
	// remembered bounds the pauses and the tenures that are kept. That many pauses take longer than an ordinary call may.
	remembered = 1024
)

// A Tracker belongs to the consensus loop. The zero value knows no members, and so names none.
type Tracker struct {
	self   uint64
	roster func() *wire.Roster

	pauses  []period // oldest first
	tenures []tenure // likewise
	term    uint64

	// Each of these has an element for a run of entries that the log holds, in order.
	unsynced, uncommitted []appended
	unapplied             []committed

	commit, commitBefore uint64
	commitAt             time.Duration
	commitWait           QuorumWait
	applying             committed // the run that has the entry whose results are in hand

	syncTook time.Duration // for the oldest entry of the latest sync
	peers    []peer        // this replica too
	told     account       // by the leader, most lately
}

type period struct{ from, to time.Duration }

// A tenure lasts until the next. During an election, leader is the one before.
type tenure struct {
	from     time.Duration
	leader   uint64
	election bool
}

type appended struct {
	last uint64
	at   time.Duration
}

type committed struct {
	appended
	committedAt time.Duration
	wait        QuorumWait
}

// New returns the tracker of the member self. The function returns the members as they now are.
func New(self uint64, roster func() *wire.Roster, now time.Duration) *Tracker {
	return &Tracker{self: self, roster: roster, tenures: []tenure{{from: now, election: true}}}
}

// Late is told that the loop runs so much later than it was due to.
func (t *Tracker) Late(by, now time.Duration) {
	if by >= leastPause {
		t.pauses = appendBounded(t.pauses, period{now - by, now})
	}
}

// Ready is told what Raft says of itself, before the messages that follow from that are sent. The leader is zero if there
// is none. The entries join the log in memory, in place of any with their indexes, and are on their way to the disk.
func (t *Tracker) Ready(leader, term, commit uint64, entries []*raftpb.Entry, now time.Duration) {
	t.noteLeader(leader, term, now)
	if n := len(entries); n > 0 {
		t.noteEntries(entries[0].GetIndex(), entries[n-1].GetIndex(), now)
	}
	if commit > t.commit {
		t.noteCommit(commit, now)
	}
}

func (t *Tracker) noteLeader(leader, term uint64, now time.Duration) {
	if term != t.term {
		t.term, t.told = term, account{}
		for i := range t.peers {
			t.peers[i].progress = [measures]progress{}
		}
	}
	next := tenure{from: now, leader: leader, election: leader == 0}
	if next.election {
		next.leader = t.tenure().leader
	}
	if last := t.tenure(); next.leader != last.leader || next.election != last.election {
		t.tenures = appendBounded(t.tenures, next)
	}
}

func (t *Tracker) tenure() tenure {
	if len(t.tenures) == 0 {
		return tenure{}
	}
	return t.tenures[len(t.tenures)-1]
}

func (t *Tracker) leads() bool { return t.tenure().leader == t.self && !t.tenure().election }

func appendBounded[T any](list []T, item T) []T {
	return append(list[max(0, len(list)+1-remembered):], item)
}

func (t *Tracker) noteEntries(first, last uint64, now time.Duration) {
	add := func(runs []appended) []appended {
		for len(runs) > 0 && runs[len(runs)-1].last >= first {
			runs = runs[:len(runs)-1]
		}
		return append(runs, appended{last, now})
	}
	t.unsynced, t.uncommitted = add(t.unsynced), add(t.uncommitted)
}

// Synced is told the last entry on the disk, before that is acknowledged.
func (t *Tracker) Synced(last uint64, now time.Duration) {
	if len(t.unsynced) > 0 && t.unsynced[0].last <= last {
		t.syncTook = t.running(t.unsynced[0].at, now)
	}
	for len(t.unsynced) > 0 && t.unsynced[0].last <= last {
		t.unsynced = t.unsynced[1:]
	}
	t.peer(t.self).acknowledged(last, t.syncTook, now)
}

func (t *Tracker) noteCommit(index uint64, now time.Duration) {
	t.commitBefore, t.commit, t.commitAt = t.commit, index, now
	t.commitWait = t.waitForCommit(index, now)
	for len(t.uncommitted) > 0 {
		run := t.uncommitted[0]
		t.unapplied = append(t.unapplied, committed{appended{min(run.last, index), run.at}, now, t.commitWait})
		if run.last <= index {
			t.uncommitted = t.uncommitted[1:]
		}
		if run.last >= index {
			break
		}
	}
}

// Applying is told of each entry whose results are back, before its calls are answered.
func (t *Tracker) Applying(index uint64) {
	for len(t.unapplied) > 0 && t.unapplied[0].last < index {
		t.unapplied = t.unapplied[1:]
	}
	t.applying = committed{}
	if len(t.unapplied) == 0 {
		return
	}
	if t.applying = t.unapplied[0]; t.applying.last == index {
		t.unapplied = t.unapplied[1:]
	}
}

// running is how much of a period the loop was not paused for.
func (t *Tracker) running(from, to time.Duration) time.Duration {
	ran := max(to-from, 0)
	for i := len(t.pauses) - 1; i >= 0 && t.pauses[i].to > from; i-- {
		ran -= max(min(t.pauses[i].to, to)-max(t.pauses[i].from, from), 0)
	}
	return max(ran, 0)
}

// eachTenure visits the tenures that overlap a period, newest first, with the time for which the loop ran in both.
func (t *Tracker) eachTenure(from, to time.Duration, visit func(tenure, time.Duration)) {
	for i := len(t.tenures) - 1; i >= 0 && to > from; i-- {
		if began := t.tenures[i].from; began < to {
			visit(t.tenures[i], t.running(max(began, from), to))
			to = began
		}
	}
}
