package direct

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// Config is what an Agent needs. Neither function may block or call back.
type Config struct {
	// From is the round trip to the leader from which a follower bypasses it.
	From time.Duration
	// Send sends a message to a peer.
	Send func(*group.Peer, wire.Lane, *wire.Message)
	// Release is told of an index that this leader releases, before any peer is. Its own reads must wait for that entry.
	Release func(index uint64)
}

// Self is what an Agent must know of its own replica at the time of a call.
type Self struct {
	// Counts says that this process's acknowledgements count, and that its store is not being replaced.
	Counts bool
	// Synced is the last entry on its disk.
	Synced wal.Position
	// MayRelease says that it leads, with no change of roster pending.
	MayRelease bool
}

// An Agent is one replica's part: as a voter it tells far followers what its disk holds, and as a far follower it counts what they say.
type Agent struct {
	cfg   Config
	tally tally
}

// New returns an Agent that has counted nothing.
func New(cfg Config) *Agent { return &Agent{cfg: cfg} }

// Far reports whether this replica follows a leader that is worth bypassing. Its reports then ask for the voters' notices.
func (a *Agent) Far(v group.View, self Self) bool {
	leader := v.Peer(v.Leader)
	return leader != nil && leader.Path.Distance() >= a.cfg.From && self.Counts
}

// notice says what this replica's disk holds, as the answer to a poll unless round is zero.
func (a *Agent) notice(v group.View, self Self, round uint64) *wire.Durable {
	d := &wire.Durable{Term: v.Term, RosterVersion: v.Roster().Version, Round: round}
	if self.Synced.Term == v.Term {
		d.Index = self.Synced.Index
	}
	if self.MayRelease {
		d.Committable = d.Index
		a.cfg.Release(d.Index)
	}
	return d
}

// Synced tells the peers that have asked that this replica's disk has synced.
func (a *Agent) Synced(v group.View, self Self) {
	if !self.Counts || !v.Votes() {
		return
	}
	for _, p := range v.Peers() {
		if p.Report.WantsDurable && p.Present(v.Now) && !v.SlowToReach(p.ID) {
			a.cfg.Send(p, wire.Log, &wire.Message{Durable: a.notice(v, self, 0)})
		}
	}
	if a.Far(v, self) {
		a.Count(v, v.ID(), a.notice(v, self, 0))
	}
}

// Count takes a member's notice.
func (a *Agent) Count(v group.View, from uint64, d *wire.Durable) {
	a.tally.Enter(v.Term, v.Roster().Version, v.Voters())
	a.tally.Count(from, d)
}

// Poll asks the voters how far their disks have got, and reports whether that should serve a round of reads.
func (a *Agent) Poll(v group.View, self Self, round uint64) bool {
	if !a.Far(v, self) || !v.CommittedInTerm() || !v.RosterIsRecent() {
		return false
	}
	a.tally.Enter(v.Term, v.Roster().Version, v.Voters())
	if !a.tally.Open(round, pollTimeout*v.Peer(v.Leader).Path.Distance(), v.Now) {
		return false
	}
	a.tally.Count(v.ID(), a.notice(v, self, round))
	for _, p := range v.Peers() {
		if p.PresentVoter(v.Now) && !v.SlowToReach(p.ID) {
			a.cfg.Send(p, wire.Log, &wire.Message{Poll: &wire.ReadRound{Number: round}})
		}
	}
	return true
}

// AnswerPoll answers a peer's poll, if this replica may.
func (a *Agent) AnswerPoll(v group.View, self Self, p *group.Peer, m *wire.Message) {
	if self.Counts && v.RosterIsRecent() {
		a.cfg.Send(p, wire.Log, &wire.Message{ToBoot: m.Boot, Durable: a.notice(v, self, m.Poll.Number)})
	}
}

// Committed returns the commit index that the voters' notices show, which is never below Raft's. It reports false
// if this replica is in no position to use them. Otherwise the caller moves Raft's up to it, and then calls Confirm.
func (a *Agent) Committed(v group.View, self Self) (index uint64, usable bool) {
	if v.Role != raft.StateFollower || v.Leader == raft.None || !self.Counts {
		return 0, false
	}
	a.tally.Enter(v.Term, v.Roster().Version, v.Voters())
	if last := v.Log.Last(); last.Term == v.Term { // A log that ends in this term is the leader's.
		index = min(a.tally.Committed(), last.Index)
	}
	return max(index, v.Commit), true
}

// Confirm returns the latest round of reads that may run at the given commit index, or zero.
func (a *Agent) Confirm(commit uint64) (round uint64) { return a.tally.Confirm(commit) }

// Close gives up the polls as far as a round, since the leader has answered that one.
func (a *Agent) Close(round uint64) { a.tally.Close(round) }

// Forget drops all that has been counted, since some of it may be from a process that has been superseded.
func (a *Agent) Forget() { a.tally = tally{} }
