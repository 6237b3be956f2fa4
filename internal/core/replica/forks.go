package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// This file deals with members that go on by themselves, from disks that are empty or older than the cluster's growth.
//
//   - A leader that may be such a member marks its first entry, so it commits nothing before the mark.
//   - Each change of the voters is marked too, so the two sides' lineages conflict whichever log is longer.
//   - The side that has been outgrown stops as soon as it sees the other's roster, and logs nothing more.

// fewVoters are a minority of five.
const fewVoters = 2

// markElection is given the entries that raft has just logged, before they are stored or sent. It marks the empty one with
// which this replica begins to lead, if the election was unanimous. Among few voters it always does, even if they trust their disks.
func (r *Replica) markElection(entries []*raftpb.Entry) {
	if r.electors() == nil && len(r.voters) > fewVoters {
		return
	}
	if i := slices.IndexFunc(entries, func(e *raftpb.Entry) bool { return e.GetTerm() == r.term }); i >= 0 {
		entries[i].Data, _ = (&wire.Entry{Mark: r.markAt(entries[i].GetIndex()), Floors: r.nameElectors()}).MarshalVT() // it cannot fail
	}
}

// markAt names an entry. This run's name is random, and the index tells its marks apart.
func (r *Replica) markAt(index uint64) uint64 { return r.incarnation + 2*index }

// changeEntry returns the entry for a change, which must be proposed next. It gives the new roster
// the lineage that will hold once that is committed, since nobody sees the roster before then.
func (r *Replica) changeEntry(c *wire.Change) *wire.Entry {
	e := &wire.Entry{Change: c}
	if c.Roster == nil {
		return e
	}
	r.drainRaft()
	index, voters := r.memLog.last().Index+1, members.Voters(c.Roster)
	if !slices.Equal(voters, r.voters) {
		e.Mark = r.markAt(index)
	}
	if c.Roster.ClusterVersion >= version.Third {
		c.Roster.Floors = r.record.rejoinMarks.known
	}
	c.Roster.Lineage = r.lineage().Commit(index, r.term, e.Mark).WithVoters(voters).Encode()
	return e
}

// dropUntracedEntries keeps a peer from replaying entries whose marks are forgotten here. It copies the state instead.
func (r *Replica) dropUntracedEntries() { r.memLog.trim(r.summary.Lineage.Horizon(), 0) }

// partedUncommitted reports whether this replica or a peer was elected by former voters, and ended before it committed
// anything. No mark shows that. But its log would win an election, though it is too short to hold what is committed.
func (r *Replica) partedUncommitted(theirs lineage.Lineage, report *wire.Report) bool {
	mine, last := r.lineage(), r.memLog.last()
	unsettled := !mine.Named() || !theirs.Named() || report.Importing || r.fetcher.importing()
	if unsettled || lineage.SameVoters(mine, theirs) || lineage.Era(last.Term) != lineage.Era(report.LastTerm) {
		return false
	}
	return report.LastTerm > last.Term && report.LastIndex <= mine.Committed() ||
		last.Term > report.LastTerm && last.Index <= theirs.Committed()
}

// noteElder looks at a roster from anyone, peer or not, and stops this replica if that has outgrown its own.
// That holds for the rest of the run, since the elder cluster's silence would not make this one's answers right.
func (r *Replica) noteElder(theirs *wire.Roster) {
	if r.outgrown() || !members.WellFormed(theirs) || !r.isElder(theirs) {
		return
	}
	r.histories.elder, r.statusChanged, r.gossip.urgent = theirs, true, true
	r.log.Error(r.describeConflict())
	if r.role != raft.StateFollower {
		r.adoptTerm(r.term + 1)
	}
	if !r.refounded() { // Its next run must not go on by itself either.
		r.recovery = recovery{}
		r.markOld()
	}
	r.updateServing()
}

func (r *Replica) outgrown() bool { return r.histories.elder != nil }

// refounded reports whether an outgrown replica began from an empty disk, and not from an old one.
func (r *Replica) refounded() bool {
	return r.lineage().Refounds(lineage.Decode(r.histories.elder.Lineage))
}

func (r *Replica) isElder(theirs *wire.Roster) bool {
	mine, other := r.lineage(), lineage.Decode(theirs.Lineage)
	if mine.Refounds(other) {
		return members.GrewFrom(theirs, r.roster)
	}
	return lineage.Compare(mine, other).FromOldDisks() && members.WentOnWithout(theirs, r.roster, r.cfg.ID)
}

// doubtElection is given a newer roster from a peer. It ends the trust in this run, if that rests on an election which
// has left no mark yet, and whose voters the cluster may have outgrown. The log holds nothing of a client's, and can catch up.
func (r *Replica) doubtElection(next *wire.Roster) {
	unmarked := r.recovery.level == wire.Standing_STANDING_ADMITTED
	term, err := r.memLog.Term(next.Lineage.GetCommittedIndex())
	logged := err == nil && term == next.Lineage.GetCommittedTerm()
	if unmarked && !logged && !slices.Equal(members.Voters(next), r.voters) {
		r.recovery, r.gossip.urgent = recovery{}, true
		r.updateServing()
	}
}

// allPredateRoster reports whether no log among this replica's and the voters' reaches the entry that made the roster.
// Their disks have then all gone back, and the roster that they were told of need not be the latest.
func (r *Replica) allPredateRoster(voters []*peer) bool {
	if r.lineage().JustRestored() {
		return false // the roster is from an earlier restore of the same file, which the census deals with
	}
	made := r.roster.Lineage.GetCommittedIndex()
	return r.memLog.last().Index < made && !slices.ContainsFunc(voters, func(p *peer) bool { return p.report.LastIndex >= made })
}
