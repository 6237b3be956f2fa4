package election

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/forks"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/recovery/rejoin"
)

// A unanimousVote is this replica's campaign in a unanimous election. Any voter may have forgotten something, but not
// all who held any one thing. So if every voter finds the candidate's log at least as good as its own, it lacks nothing.
type unanimousVote struct {
	term     uint64
	needed   int
	electors []uint64          // the incarnations that have granted, this process's first
	grants   []*raftpb.Message // of the others, kept from Raft until all have come

	newcomers *wire.RejoinMarks // see rejoin.Process.Newcomers
	newVoters []uint64          // see rejoin.NewVoters

	// If it rests on an operator's acceptance of risk: when that lapses, and who was present.
	riskUntil time.Duration
	exactBump int64
	present   []*group.Peer
}

// Obstacle says, for an operator, what keeps a cluster without a leader from the unanimous election that it needs.
// It returns "" if nothing does, or if an ordinary election will do.
func (d *Driver) Obstacle(v group.View) string {
	_, obstacle := d.unanimousVoters(v)
	return obstacle
}

// unanimousVoters returns the other voters that are present, if only a unanimous election can give the
// cluster a leader, and what stands in the way of one. Otherwise it returns nil.
func (d *Driver) unanimousVoters(v group.View) (voters []*group.Peer, obstacle string) {
	if v.ReportedLeader() != nil || v.Self() == nil {
		return nil, ""
	}
	voters = []*group.Peer{}
	var missing, emptied, existing []string
	confirmed, attesting, founding := 0, 0, v.Roster().Version == members.Founders
	count := func(id uint64, report *wire.Report) {
		name := v.Name(id)
		if report.Standing == wire.Standing_STANDING_CONFIRMED {
			confirmed++
		}
		if report.KnowsAllMarks {
			attesting++
		}
		if !report.NoKnownLoss && !isBeingDemoted(v, id) {
			emptied = append(emptied, name)
		}
		if report.Existing {
			existing = append(existing, name)
		}
		founding = founding && report.LastIndex == 0 && (report.NoKnownLoss || report.Term == 0)
	}
	process := d.cfg.Process
	if v.Votes() {
		own := &wire.Report{Term: v.Term, LastIndex: v.Log.Last().Index, Existing: d.cfg.Existing}
		process.Describe(v, own, d.cfg.WAL.State().NoKnownLoss)
		count(v.ID(), own)
	}
	census := d.cfg.Forks.TakeCensus(v)
	for _, p := range v.Peers() {
		if p.PresentVoter(v.Now) {
			voters = append(voters, p)
			count(p.ID, p.Report)
		} else if !p.Learner && d.cfg.Forks.ConflictsNow(p, v.Now) && census.Founding() {
			emptied = append(emptied, p.Name)
		} else if !p.Learner {
			missing = append(missing, p.Name)
		}
	}
	minority := len(v.Voters()) - v.Quorum()
	needless := confirmed >= v.Quorum() || attesting >= v.Quorum() && v.Quorum() > 1 // The latter are about to resume.
	switch {
	case needless && !d.cfg.Disks.CopyBlocksQuorum(v, process.Admitted()):
		return nil, ""
	case founding && len(existing) > 0:
		obstacle = fmt.Sprintf("waiting to be called by a member that has the data: with --initial-cluster-state existing, %s cannot found a cluster",
			strings.Join(existing, ", "))
	case !v.HearsQuorum():
		obstacle = fmt.Sprintf("waiting for a majority: %s cannot be reached", strings.Join(missing, ", "))
	case d.riskDeadline(v) != 0:
	case len(missing) > 0 && founding:
		obstacle = fmt.Sprintf("waiting for %s: founding a cluster takes every member%s", strings.Join(missing, ", "), riskAdvice)
	case len(missing) > 0:
		obstacle = fmt.Sprintf("waiting for %s: only %d of %d replicas are confirmed, and a restarted one cannot tell whether its disk is old%s%s",
			strings.Join(missing, ", "), confirmed, len(v.Voters()),
			cmp.Or(process.KnownLoss(v, voters), standInAdvice(v, minority-len(missing)-len(emptied))), riskAdvice)
	case process.FirstEvidence(v, voters) != "":
		obstacle = "waiting for an operator, or to be called by a member that has the data: " + process.FirstEvidence(v, voters) + riskAdvice
	case !founding && len(emptied) > minority:
		obstacle = fmt.Sprintf("waiting for an operator: the disks of %s are empty or damaged or were found to be old, which is more than a minority%s", strings.Join(emptied, ", "), riskAdvice)
	case d.cfg.Forks.AllPredateRoster(v, voters):
		obstacle = "waiting to be called by a member that has the data: the voters' disks are older than the membership that they have heard of" + riskAdvice
	case len(census.Started) > 0 && len(emptied)+len(census.Restored) > minority:
		obstacle = fmt.Sprintf("waiting for an operator: %s have just been restored, but the longer history "+
			"of %s would replace theirs; to prevent that, move the latter's data folders aside%s",
			strings.Join(census.Restored, ", "), strings.Join(census.Started, ", "), riskAdvice)
	}
	return voters, obstacle
}

// isBeingDemoted reports whether the log holds the end of a swap that takes a voter's vote, and leaves the quorum smaller.
// That may have been committed, so the voter's disk may be lost beside a minority of the others. Together they are less than a quorum
// of this roster, and a minority of the next. From version.Fifth on, a leader logs it only once the roster before can commit nothing more.
func isBeingDemoted(v group.View, id uint64) bool {
	if members.UnderWay(v.Roster()) == nil || len(v.Voters())%2 != 0 || v.ClusterVersion() < version.Fifth {
		return false
	}
	return v.Log.HasChange(v.Applied, func(c *wire.Change) bool {
		return c.GetFrom() == v.Roster().Version && c.Roster != nil && members.Find(c.Roster, id).GetStandby()
	})
}

// standInAdvice is a clause that offers empty replicas in the place of the missing voters, or "" where that would not end the wait.
// Each counts as a lost disk, and spare is how many more may be lost beside them. model/swaps.pml has the bound.
func standInAdvice(v group.View, spare int) string {
	if spare < 0 || forks.ConflictingVoters(v) > 0 {
		return ""
	}
	unless := "a disk that is present is old"
	if spare > 0 {
		unless = fmt.Sprintf("%d of the disks present are old", spare+1)
	}
	return "; for a machine that is gone for good, start an empty replica with its name, its peer URL and --initial-cluster-state existing, " +
		"which loses nothing unless " + unless
}

// A Plan is a unanimous campaign that is about to begin.
type Plan struct {
	// Term is no earlier than any voter's. The replica moves to it as a follower, and then calls BeginUnanimous.
	// The campaign's own term must be new to every voter, or this replica might have led it before its disk went back.
	Term uint64

	voters        []*group.Peer
	riskUntil     time.Duration
	exactBump     int64
	sparesMissing bool
}

// PlanUnanimous is given the voters that Choose returned. It reports false if one of them should stand instead.
func (d *Driver) PlanUnanimous(v group.View, voters []*group.Peer) (Plan, bool) {
	plan := Plan{Term: v.Term, voters: voters, riskUntil: d.riskDeadline(v)}
	for _, p := range voters {
		// With a later roster these are no longer the voters, and that peer is about to say who are.
		if p.Report.RosterVersion > v.Roster().Version || isBetterCandidate(v, p) {
			return Plan{}, false
		}
		plan.Term = max(plan.Term, p.Report.Term)
	}
	if plan.riskUntil != 0 {
		plan.Term = lineage.NextEpoch(plan.Term, d.cfg.Rand) // the missing members may have used the next few terms
		plan.sparesMissing, plan.exactBump = d.marksOutlastRisk(v, voters), d.agreedBump(v)
	} else if d.cfg.Forks.Lineage(v).JustRestored() {
		plan.Term = lineage.FoundingTerm(plan.Term, d.cfg.Rand)
	}
	d.failures++
	return plan, true
}

// BeginUnanimous is called just before Raft is made to campaign, without a pre-vote, for the term after the view's.
func (d *Driver) BeginUnanimous(v group.View, plan Plan) {
	campaign := rejoin.Campaign{Term: v.Term + 1, Voters: plan.voters, AtRisk: plan.riskUntil != 0, SparesMissing: plan.sparesMissing}
	d.unanimous = unanimousVote{
		term: campaign.Term, needed: len(plan.voters), electors: []uint64{v.Incarnation()},
		newcomers: d.cfg.Process.Newcomers(v, campaign), riskUntil: plan.riskUntil, exactBump: plan.exactBump, present: plan.voters,
	}
	if !campaign.AtRisk {
		d.unanimous.newVoters = rejoin.NewVoters(v)
	}
}

// Electors returns the incarnations that elected this replica, if it leads by a unanimous election. Otherwise it returns nil.
func (d *Driver) Electors(v group.View) []uint64 {
	if v.Leads() && v.Term == d.unanimous.term {
		return d.unanimous.electors
	}
	return nil
}

// ElectorID returns the member whose process is the i'th of Electors.
func (d *Driver) ElectorID(v group.View, i int) uint64 {
	if i == 0 {
		return v.ID()
	}
	return d.unanimous.grants[i-1].GetFrom()
}

// Newcomers returns the rejoin marks that a vote in this replica's latest unanimous campaign sets.
func (d *Driver) Newcomers() *wire.RejoinMarks { return d.unanimous.newcomers }

// NewVoters returns the learners that a voter must have heard, to grant a vote in this replica's latest unanimous campaign.
func (d *Driver) NewVoters() []uint64 { return d.unanimous.newVoters }
