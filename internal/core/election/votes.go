package election

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/recovery/rejoin"
)

// A vote request passes IsEligible, MayVote and Voting in turn, and then goes to Raft. Raft's answer passes VoteLeaving.
// At the candidate, CountVote decides when Raft sees that answer.

// AsksUnanimously reports whether a message asks this very process for its vote in a unanimous election.
func AsksUnanimously(v group.View, request *wire.Message) bool {
	m := request.Raft
	return m.Unanimous && request.ToBoot == v.Incarnation() && raftpb.MessageType(m.Type) == raftpb.MsgVote
}

// IsEligible reports whether this process's standing lets it answer a request for a vote or a pre-vote.
func (d *Driver) IsEligible(v group.View, request *wire.Message) bool {
	return d.cfg.Process.Confirmed() || AsksUnanimously(v, request)
}

// MayVote reports whether the request may go on to Raft. The view must include all that Raft has been told.
func (d *Driver) MayVote(v group.View, candidate *group.Peer, m *wire.Raft) bool {
	// For a new epoch this replica must see for itself that the election is needed and allowed,
	// since the request may have been held up while the cluster mended.
	if v.InLaterEpoch(m.Term) {
		if voters, obstacle := d.unanimousVoters(v); voters == nil || obstacle != "" {
			return false
		}
	}
	if evidence := rejoin.EvidenceOfPromotions(v, m.NewVoters, &wire.Mark{Term: m.LogTerm, Index: m.Index}); evidence != "" {
		d.cfg.Log.Warn("withholding a vote", "candidate", candidate.Name, "reason", evidence)
		return false
	}
	if m.Unanimous && d.cfg.Process.EvidenceOfLaterCluster(v) != "" && d.riskDeadline(v) == 0 {
		return false // The candidate has yet to hear of the evidence, or cannot read it.
	}
	// Raft would repeat such a vote, which another process of the candidate's may have won by.
	repeats := m.Unanimous && m.Term == v.Term && d.cfg.WAL.State().Vote == candidate.ID
	return !repeats
}

// Voting is told of a request just before it goes to Raft.
func (d *Driver) Voting(v group.View, candidate *group.Peer, request *wire.Message) {
	m := request.Raft
	if m.Unanimous { // A confirmed voter's grant counts even if the request was meant for an earlier process.
		d.askedUnanimouslyIn = max(d.askedUnanimouslyIn, m.Term)
		d.unanimousRequests++
	}
	if m.Unanimous && m.Term >= v.Term {
		d.peers.Of(candidate).newcomers = m.Newcomers
	}
}

// A Ballot is what goes with Raft's answer to a vote request.
type Ballot struct {
	// Void says that the answer must be dropped. It is a grant from before this process was superseded.
	Void bool
	// Unanimous says that it is a grant in a unanimous election. Newcomers must then go to rejoin.Process.LearnMarks first.
	Unanimous bool
	Newcomers *wire.RejoinMarks
}

// VoteLeaving is asked about each answer to a request for a vote or a pre-vote, as it is about to be sent.
func (d *Driver) VoteLeaving(candidate *group.Peer, m *raftpb.Message) Ballot {
	switch {
	case m.GetType() != raftpb.MsgVoteResp || m.GetReject():
	case m.GetTerm() <= d.cfg.Process.SupersededIn():
		return Ballot{Void: true}
	case d.unanimousRequests > 0 && m.GetTerm() <= d.askedUnanimouslyIn:
		return Ballot{Unanimous: true, Newcomers: d.peers.Of(candidate).newcomers}
	}
	return Ballot{}
}

// IsUnanimous reports whether this replica's campaign in a term is unanimous. Its requests must then say so, and carry Newcomers and NewVoters.
func (d *Driver) IsUnanimous(term uint64) bool { return term == d.unanimous.term }

// A warning is a voter's notice that it may have helped to elect a leader unanimously. That leader counts
// acknowledgements from lost disks at once, which is safe only if no campaign can still use their forgotten
// votes. The members that were asked have no such campaign, but a learner whose promotion they had not heard of
// may. So a candidate counts this voter only in a campaign that began after the warning. By then the processes
// that cast any forgotten vote had ended.
type warning struct {
	number  uint64
	heardIn uint64 // the candidate's term when it first heard that number
}

func (w *warning) note(number, term uint64) {
	if number != 0 && number != w.number {
		w.number, w.heardIn = number, term
	}
}

// Warning returns the number of this voter's warning, which goes with each of its answers, or 0. Once the log has an
// entry of the unanimous election's term, Raft itself refuses a campaign from before it.
func (d *Driver) Warning(v group.View) uint64 {
	if d.askedUnanimouslyIn > v.Log.Last().Term {
		return v.Incarnation() + d.unanimousRequests
	}
	return 0
}

// CountVote is given an answer to this replica's request, both as it came and in Raft's form, m.
// It returns the answers that Raft may now see.
func (d *Driver) CountVote(v group.View, voter *group.Peer, answer *wire.Message, m *raftpb.Message) []*raftpb.Message {
	confirmed, u := d.cfg.Process.Confirmed(), &d.unanimous
	switch {
	case answer.ToBoot != v.Incarnation():
		return nil // it was earned by an earlier process's log
	case v.Term == d.cfg.Process.SupersededIn() && !confirmed:
		return nil
	case v.InLaterEpoch(m.GetTerm()):
		return nil // this replica has abandoned that epoch
	case m.GetType() == raftpb.MsgVoteResp && d.roster != v.Roster().Version:
		return nil // a quorum of the new voters need not meet one that has elected another in this term
	}
	if m.GetType() != raftpb.MsgVoteResp || m.GetTerm() != u.term || m.GetReject() {
		w := &d.peers.Of(voter).warning
		w.note(answer.Raft.Warning, v.Term)
		if m.GetReject() || m.GetTerm() > w.heardIn && confirmed { // Raft counts this process's own vote too.
			return []*raftpb.Message{m}
		}
		return nil
	}
	repeated := slices.ContainsFunc(u.grants, func(grant *raftpb.Message) bool { return grant.GetFrom() == voter.ID })
	if repeated || len(u.grants) == u.needed || u.riskIsOver(v) {
		return nil
	}
	u.grants, u.electors = append(u.grants, m), append(u.electors, answer.Boot)
	if len(u.grants) < u.needed {
		return nil
	}
	return u.grants
}
