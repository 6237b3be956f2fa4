package rejoin

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// This file lets a restarted process vote where too few are confirmed to admit it by an entry. Its record shows that
// the disk holds all that the member promised on this machine. That leaves processes on other machines. So it resumes
// only as one of a quorum in which each is confirmed, or has a recorded position that the rejoin marks of all allow. Were any of
// their records out of date, the quorum that admitted the first of the later processes would include another of them,
// whose record was then current, and has that mark.

// recordedPosition returns how far an unconfirmed process's record goes, or nil if it has none that may be current.
func (p *Process) recordedPosition(v group.View) *wire.Mark {
	if p.Admitted() || !p.marks.allow(v.ID(), p.record.reached) {
		return nil
	}
	return p.record.reached
}

// KnowsAllMarks reports whether this process can be one of a quorum that resumes: it has forgotten no mark that it should know.
// The marks of earlier voters come with the roster, so a cluster whose roster predates that rule waits for every member.
func (p *Process) KnowsAllMarks(v group.View) bool {
	remembers := p.Confirmed() || p.recordedPosition(v) != nil && !p.named(v).Outnumbered()
	return remembers && !p.cfg.Forks.WasAbandoned(v) && !members.IsBehind(v.Roster()) && v.RosterIsRecent()
}

// Attestation returns the marks by which a peer may judge its recorded position, or nil if it has none, or these may be incomplete.
func (p *Process) Attestation(v group.View, peer *group.Peer) *wire.RejoinMarks {
	maybeSuspended := peer.Report.LastTerm < v.Epoch() || v.Epoch() > 0 && !peer.Admitted()
	if peer.Report.RecordedPosition == nil && !maybeSuspended || !p.KnowsAllMarks(v) {
		return nil
	}
	return p.marks.known
}

// mayResume reports whether a quorum agrees that this process's record is current.
func (p *Process) mayResume(v group.View) bool {
	if p.recordedPosition(v) == nil || !v.Votes() || v.Quorum() == 1 || p.named(v).Outnumbered() {
		return false
	}
	witnesses := 1 + v.CountVoters(func(peer *group.Peer) bool {
		attests := peer.Report.Attestation != nil && peer.Report.RosterVersion == v.Roster().Version
		remembers := peer.Confirmed() || p.marks.allow(peer.ID, peer.Report.RecordedPosition)
		return attests && remembers && !p.MissedAdmission(v, peer.ID, peer.Incarnation, peer.Progress)
	})
	return witnesses >= v.Quorum() && v.RosterIsRecent()
}

// voteIsNeeded reports whether the others cannot commit an entry that names this process. While they
// can it waits for that entry, and so catches up without burdening the leader.
func (p *Process) voteIsNeeded(v group.View, tickAt time.Duration) bool {
	present := 1 + v.CountVoters(func(*group.Peer) bool { return true })
	current := v.CountVoters(func(peer *group.Peer) bool { return peer.Confirmed() && !peer.Report.Resumed })
	allHaveSpoken := present >= len(v.Voters()) || v.Now-p.startedAt > listenFor
	logStandsStill := v.Now-tickAt > stillAfter && !v.Copying
	return allHaveSpoken && current < v.Quorum() || logStandsStill
}
