// Package direct lets a follower that is far from its leader learn from the other voters what is committed.
// That saves a write one hop, and a read two.
//
// A voter sends a notice, a wire.Durable, of how much of its term's log is on its disk. It does so after each sync, and
// in answer to a poll. It must be one whose acknowledgements count, so it has forgotten none of that term's.
//
//   - Notices count together only if they are of one term and one roster.
//   - An entry of that term is committed if a quorum has it and the leader has called it committable. It does so for
//     nothing while a change of roster is pending, so a follower counts just as the leader would have.
//   - A follower may thus know of a commit first. So the leader's own reads wait for all that it has called committable.
//   - Whatever was committed before a poll began is on the disk of one of any quorum that answers. So reads may run
//     once a quorum has answered, each with nothing beyond this replica's commit index, if that is in this term.
//   - A voter with two changes of roster still to come answers no poll, since quorums so far apart need not meet.
//
// For example, the leader and two voters report entry 9 of term 3, and the leader has called it committable. A far follower
// that holds entry 9 commits it at once, without waiting for the leader to count the acknowledgements and tell it.
//
// It only saves time: the leader still announces each commit, and serves the reads that a poll does not.
// The package does no I/O and reads no clock. model/direct.pml and model/rejoin.pml check the rules.
package direct

import (
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A tally counts the voters' notices. The zero value has no voters, and counts nothing.
type tally struct {
	term, roster uint64
	voters       []voter
	committable  uint64
	polls        []poll // open, the oldest first
	sorted       []uint64
}

type voter struct {
	id      uint64
	durable uint64
	answers []answer // that name entries not yet committed here, in order
	settled uint64   // the latest round whose answer names none
}

type poll struct {
	round uint64
	at    time.Duration
}

type answer struct{ round, index uint64 }

// Enter forgets all that was said, unless the term and the roster's version are as before.
func (t *tally) Enter(term, roster uint64, voters []uint64) {
	if term == t.term && roster == t.roster {
		return
	}
	*t = tally{term: term, roster: roster}
	for _, id := range voters {
		t.voters = append(t.voters, voter{id: id})
	}
}

// Count takes a member's notice.
func (t *tally) Count(from uint64, d *wire.Durable) {
	i := slices.IndexFunc(t.voters, func(v voter) bool { return v.id == from })
	if i < 0 || d.Term != t.term || d.RosterVersion != t.roster {
		return
	}
	v := &t.voters[i]
	v.durable = max(v.durable, d.Index)
	t.committable = max(t.committable, d.Committable)
	if len(t.polls) > 0 && d.Round > v.lastAnswered() && d.Round <= t.polls[len(t.polls)-1].round {
		v.answers = append(v.answers, answer{d.Round, d.Index})
	}
}

func (v *voter) lastAnswered() uint64 {
	if n := len(v.answers); n > 0 {
		return v.answers[n-1].round
	}
	return v.settled
}

// Committed returns an index up to which the leader's log is committed, or zero.
func (t *tally) Committed() uint64 {
	if t.committable == 0 {
		return 0
	}
	return min(t.committable, t.ofQuorum(func(v *voter) uint64 { return v.durable }))
}

// ofQuorum returns the greatest value that a quorum has reached.
func (t *tally) ofQuorum(value func(*voter) uint64) uint64 {
	t.sorted = t.sorted[:0]
	for i := range t.voters {
		t.sorted = append(t.sorted, value(&t.voters[i]))
	}
	slices.Sort(t.sorted)
	return t.sorted[(len(t.sorted)-1)/2]
}

// Open begins a poll, and reports whether it did. It does not while an earlier one has been open for longer than timeout.
// Rounds must rise.
func (t *tally) Open(round uint64, timeout, now time.Duration) bool {
	overdue := len(t.polls) > 0 && now-t.polls[0].at > timeout
	if overdue || len(t.polls) == maxPolls {
		return false
	}
	t.polls = append(t.polls, poll{round, now})
	return true
}

// Confirm closes the polls whose reads may run at commit, which must be of this term. It returns the latest one's round, or zero.
func (t *tally) Confirm(commit uint64) (round uint64) {
	if len(t.polls) == 0 {
		return 0
	}
	for i := range t.voters {
		v := &t.voters[i]
		for len(v.answers) > 0 && v.answers[0].index <= commit {
			v.settled = v.answers[0].round
			v.answers = v.answers[1:]
		}
	}
	round = t.ofQuorum(func(v *voter) uint64 { return v.settled })
	if round < t.polls[0].round {
		return 0
	}
	t.Close(round)
	return round
}

// Close ends the polls up to a round, whose reads have an index.
func (t *tally) Close(round uint64) {
	t.polls = slices.DeleteFunc(t.polls, func(p poll) bool { return p.round <= round })
	for i := range t.voters {
		v := &t.voters[i]
		v.answers = slices.DeleteFunc(v.answers, func(a answer) bool { return a.round <= round })
	}
}
