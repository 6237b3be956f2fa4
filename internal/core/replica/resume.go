package replica

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// This file lets a restarted process vote where too few are confirmed to let it in by an entry. Its record
// shows that the disk holds all that the member promised on this machine. That leaves runs on other machines.
// So it resumes only as one of a quorum in which each is confirmed, or has a claim that the floors of all allow.
// Were any of their records out of date, the quorum that let in the first of the later runs would include
// another of them, whose record was then current, and has that floor.

// keepRecord stores the record, if this run keeps one.
func (r *Replica) keepRecord() {
	if r.recovery.confirmed() {
		r.record.confirm()
	}
	if r.record.kept && r.cfg.KeepRecord != nil {
		r.cfg.KeepRecord(r.record.encode(r.histories.own, r.roster))
	}
}

func (r *Replica) raiseFloor(member uint64, to *wire.Mark) {
	if r.record.floors.raise(member, to) {
		r.keepRecord()
	}
}

func (r *Replica) learnFloors(theirs *wire.Floors) {
	if r.record.floors.merge(theirs, r.roster.Removed) {
		r.keepRecord()
	}
}

// learnLoggedFloors looks at entries before they are acknowledged.
func (r *Replica) learnLoggedFloors(entries []*raftpb.Entry) {
	for _, e := range entries {
		if !bytes.HasPrefix(e.Data, batchTag) {
			r.learnFloors(decodeEntry(e).GetFloors())
		}
	}
}

// floorsForCatchUp returns the floors that go with a piece. Entries carry their own. State does
// not, so with that they are as high as any that the entries behind it have set.
func (r *Replica) floorsForCatchUp(ofState bool) *wire.Floors {
	given := r.record.floors
	if ofState && !r.recovery.confirmed() { // it may know nothing of those that earlier runs saw
		given.raise(everyone, markOf(r.memLog.last()))
	}
	return given.known
}

// readmit names p's run in an entry that the leader is about to propose.
func (r *Replica) readmit(p *peer, e *wire.Entry) {
	e.Rejoins = append(e.Rejoins, p.boot)
	if !p.report.Resumed && !r.record.floors.allow(p.ID, p.report.Claim) {
		r.drainRaft() // brings the log up to date with earlier proposals
		r.raiseFloor(p.ID, &wire.Mark{Term: r.term, Index: r.memLog.last().Index + 1})
	}
}

// claim returns how far an unconfirmed run's record goes, or nil if it has none that may be current.
func (r *Replica) claim() *wire.Mark {
	if r.recovery.admitted() || !r.record.floors.allow(r.cfg.ID, r.record.reached) {
		return nil
	}
	return r.record.reached
}

// testimony returns the floors by which p may judge its claim, or nil if it has none, or these may be incomplete.
func (r *Replica) testimony(p *peer) *wire.Floors {
	remembers := r.recovery.confirmed() || r.claim() != nil
	if p.report.Claim == nil || !remembers || !r.sawVotersChosen() || !r.rosterIsRecent() {
		return nil
	}
	return r.record.floors.known
}

// sawVotersChosen reports whether this replica has applied the log as far as the present voters. The quorums
// of earlier ones need not meet theirs, so it must have learnt the floors of that time itself.
func (r *Replica) sawVotersChosen() bool {
	applied := r.summary.Roster
	if applied.GetVersion() == 0 && r.cfg.Roster.GetVersion() == members.Founders {
		applied = r.cfg.Roster
	}
	if applied.GetVersion() == 0 {
		return false
	}
	noneCameAndWent := slices.Equal(applied.Removed, r.roster.Removed) || applied.Version+1 == r.roster.Version
	return noneCameAndWent && slices.Equal(members.Voters(applied), r.voters)
}

// mayResume reports whether a quorum agrees that this run's record is current.
func (r *Replica) mayResume() bool {
	if r.claim() == nil || !r.votes() || r.quorum == 1 || r.strangers() != nil {
		return false
	}
	witnesses := 1
	for _, p := range r.peers {
		testifies := p.attends(r.now) && p.report.Testimony != nil && p.report.RosterVersion == r.roster.Version
		remembers := p.report.Standing == wire.Standing_STANDING_CONFIRMED || r.record.floors.allow(p.ID, p.report.Claim)
		if testifies && remembers {
			witnesses++
		}
	}
	return witnesses >= r.quorum && r.rosterIsRecent()
}

// voteIsNeeded reports whether the others cannot commit an entry that names this run. While they
// can it waits for that, and so catches up without burdening the leader.
func (r *Replica) voteIsNeeded() bool {
	present, current := 1, 0
	for _, p := range r.peers {
		if !p.attends(r.now) {
			continue
		}
		present++
		if p.report.Standing == wire.Standing_STANDING_CONFIRMED && !p.report.Resumed {
			current++
		}
	}
	allHaveSpoken := present >= len(r.voters) || r.now-r.startedAt > 4*heartbeatEvery
	logStandsStill := r.now-r.applier.tickAt > 2*leaderTimeout && !r.fetcher.importing()
	return allHaveSpoken && current < r.quorum || logStandsStill
}
