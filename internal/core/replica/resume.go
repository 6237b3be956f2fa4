package replica

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
)

// This file lets a restarted process vote where too few are confirmed to let it in by an entry. Its record
// shows that the disk holds all that the member promised on this machine. That leaves runs on other machines.
// So it resumes only as one of a quorum in which each is confirmed, or has a claim that the floors of all allow.
// Were any of their records out of date, the quorum that let in the first of the later runs would include
// another of them, whose record was then current, and has that floor.

// keepRecordEvery is how soon a record is stored again although nothing has changed, since another program may have removed it.
const keepRecordEvery = 100 * time.Millisecond

// keepRecord stores the record, if this run keeps one.
func (r *Replica) keepRecord() {
	if r.recovery.confirmed() {
		r.record.confirm()
		// An elector's word counts before its log reaches this floor, and so does its record.
		if floor := r.admission(r.cfg.ID); namesElector(floor, r.incarnation) && precedes(r.record.reached, floor) {
			r.record.reached = &wire.Mark{Term: floor.Term, Index: floor.Index}
		}
	}
	if r.record.kept && r.cfg.KeepRecord != nil {
		record := r.record
		if r.wasAbandoned() {
			record.reached = nil
		}
		r.record.failed, r.record.keptAt = r.cfg.KeepRecord(record.encode(r.histories.own, r.roster)), r.now
	}
}

func (r *Replica) raiseFloor(member uint64, to *wire.Mark) {
	if r.record.rejoinMarks.raise(member, to) {
		r.keepRecord()
	}
}

func (r *Replica) outOfReach(floor *wire.Floor) bool { return r.inLaterEra(floor.At.GetTerm()) }

// withinReach leaves out the floors of later eras. This one may go on, and must not lose its own to them.
func (r *Replica) withinReach(all *wire.Floors) *wire.Floors {
	if !slices.ContainsFunc(all.GetList(), r.outOfReach) {
		return all
	}
	return &wire.Floors{List: slices.DeleteFunc(slices.Clone(all.List), r.outOfReach)}
}

func (r *Replica) learnFloors(theirs *wire.Floors) {
	if r.record.rejoinMarks.merge(r.withinReach(theirs), r.roster.Removed) {
		r.heedFloors()
	}
}

// learnRosterFloors takes in the floors of earlier voters, whose quorums need not meet the present ones.
// A run that keeps no record may have been shown the roster of another history.
func (r *Replica) learnRosterFloors() {
	if r.record.kept {
		r.record.rejoinMarks.merge(r.roster.Floors, r.roster.Removed)
		r.heedFloors()
	}
}

// passFloors leaves no floor ahead of a working replica's term, where it would refute every record until the next election.
// Such a floor is from a campaign whose voters have all forgotten it.
func (r *Replica) passFloors() {
	switch known := r.record.rejoinMarks.known.GetList(); {
	case r.fetcher.importing():
	case !r.recovery.current():
		if r.reportedLeader() != nil { // or else that could never let this run in
			r.adoptTerm(r.admission(r.cfg.ID).GetTerm())
		}
	case slices.ContainsFunc(known, r.outOfReach): // Those stand for none that this replica helped with beyond its own log.
		r.record.rejoinMarks = rejoinMarks{r.withinReach(r.record.rejoinMarks.known)}
		r.assumeFloors()
	default:
		for _, floor := range known {
			r.adoptTerm(floor.At.Term)
			r.nameOldFloor(floor.Member, floor.At)
		}
		if r.clusterVersion() < version.Third { // A unanimous election of the last release leaves only a floor for everyone.
			for _, voter := range r.voters {
				r.nameOldFloor(voter, r.record.rejoinMarks.own(everyone))
			}
		}
	}
}

// assumeFloors stands in for floors that are not known: none that this disk helped with is beyond it.
func (r *Replica) assumeFloors() {
	r.record.rejoinMarks.raise(everyone, markOf(r.memLog.last()))
	r.record.rejoinMarks.raise(everyone, &wire.Mark{Term: r.term})
}

// learnLoggedFloors looks at entries before they are acknowledged.
func (r *Replica) learnLoggedFloors(entries []*raftpb.Entry) {
	for _, e := range entries {
		if !bytes.HasPrefix(e.Data, batchTag) {
			r.learnFloors(decodeEntry(e).GetFloors())
		}
	}
}

// floorsForCatchUp returns the floors that go with a piece. What a piece holds was committed without the help of its receiver,
// who needs only the floors of earlier voters. Until the roster has those, a copy of state comes with floors as high as any behind it.
func (r *Replica) floorsForCatchUp(ofState bool) *wire.Floors {
	if r.clusterVersion() >= version.Third || r.awaitsEra() {
		return nil
	}
	given := r.record.rejoinMarks
	if ofState && !r.recovery.confirmed() { // it may know nothing of those that earlier runs saw
		given.raise(everyone, markOf(r.memLog.last()))
	}
	return given.known
}

// readmit names p's run in an entry that the leader is about to propose.
func (r *Replica) readmit(p *peer, e *wire.Entry) {
	floor := r.record.rejoinMarks.of(p.ID)
	// That entry may confirm the run, which a higher floor would then oust.
	pending := floor.GetRun() == p.incarnation && floor.Index > electorsIndex && floor.Term >= p.report.Term
	switch {
	case p.report.Resumed, r.record.rejoinMarks.allow(p.ID, p.report.Claim), pending && floor.Term == r.term:
	case pending, !r.othersCanCommit(): // A floor that lets nobody in would still shut out a run that can come back.
		return
	case p.report.LastTerm < r.epoch(): // its claim may yet be renewed
		return
	default:
		r.drainRaft() // brings the log up to date with earlier proposals
		r.raiseFloor(p.ID, &wire.Mark{Term: r.term, Index: r.memLog.last().Index + 1, Run: p.incarnation})
	}
	e.Rejoins = append(e.Rejoins, p.incarnation)
}

// othersCanCommit reports whether a quorum is there to acknowledge this leader's entries.
func (r *Replica) othersCanCommit() bool {
	acknowledging := 1
	for _, p := range r.peers {
		if p.attends(r.now) && r.wantsEntries(p) {
			acknowledging++
		}
	}
	return acknowledging >= r.quorum
}

// claim returns how far an unconfirmed run's record goes, or nil if it has none that may be current.
func (r *Replica) claim() *wire.Mark {
	if r.recovery.admitted() || !r.record.rejoinMarks.allow(r.cfg.ID, r.record.reached) {
		return nil
	}
	return r.record.reached
}

// vouches reports whether this run can be one of a quorum that resumes: it has forgotten no floor that it should know.
func (r *Replica) canAttest() bool {
	remembers := r.recovery.confirmed() || r.claim() != nil && !r.named().Outnumbered()
	return remembers && !r.wasAbandoned() && (r.clusterVersion() >= version.Third || r.sawVotersChosen()) && r.rosterIsRecent()
}

// testimony returns the floors by which p may judge its claim, or nil if it has none, or these may be incomplete.
func (r *Replica) attestation(p *peer) *wire.Floors {
	maybeSuspended := p.report.LastTerm < r.epoch() || r.epoch() > 0 && p.report.Standing == wire.Standing_STANDING_UNCONFIRMED
	if p.report.Claim == nil && !maybeSuspended || !r.canAttest() {
		return nil
	}
	return r.record.rejoinMarks.known
}

// sawVotersChosen reports whether this replica has applied the log as far as the present voters, and so
// has learnt the floors of earlier ones from the entries.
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
	if r.claim() == nil || !r.votes() || r.quorum == 1 || r.named().Outnumbered() {
		return false
	}
	witnesses := 1
	for _, p := range r.peers {
		testifies := p.attends(r.now) && p.report.Testimony != nil && p.report.RosterVersion == r.roster.Version
		remembers := p.report.Standing == wire.Standing_STANDING_CONFIRMED || r.record.rejoinMarks.allow(p.ID, p.report.Claim)
		if testifies && remembers && !r.missedAdmission(p.ID, p.incarnation, p.progressMark) {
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
