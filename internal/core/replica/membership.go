package replica

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

const (
	// leavingLasts is how long a replica keeps clients away after the leader last said that it
	// is about to be removed. The removal may never come.
	leavingLasts = 500 * time.Millisecond

	removedAdvice = "this replica has been removed from the cluster: stop it. To use the machine again, " +
		"add it as a new member, and start it on an empty data folder with --initial-cluster-state existing"
)

// membership is the newest committed roster that this run knows of, from its own store or
// from any peer, and what follows from it. It may be ahead of this replica's log. That is
// safe for a campaign that begins afterwards: a quorum of its voters holds the entry that made it, and
// elects nobody who lacks that. Votes and acknowledgements from before must not be counted under it.
type membership struct {
	roster  *wire.Roster
	self    *wire.Member // nil before this replica is added, and after it is removed
	removed bool
	peers   []*peer // learners too; none unless this replica is a member
	voters  []uint64
	quorum  int

	introduction *wire.Member // what the roster should say of this replica, if it does not
	leavingUntil time.Duration
}

func (r *Replica) startMembership() {
	r.membership = membership{roster: new(wire.Roster), quorum: 1, leavingUntil: longAgo}
	first, unstored := r.firstRoster()
	if r.adoptRoster(first); unstored {
		r.keepRoster(nil)
	}
}

// votes reports whether this replica is a voter.
func (r *Replica) votes() bool { return r.self != nil && !r.self.Learner }

// RemovedAndEmpty reports whether this replica has been removed, and has neither state nor log.
func (r *Replica) RemovedAndEmpty() bool {
	return r.removed && r.applied() == 0 && r.memLog.last().Index == 0
}

// rank is a member's place in the roster, and 0 for anyone else.
func (r *Replica) rank(id uint64) int {
	return max(slices.IndexFunc(r.roster.Members, func(m *wire.Member) bool { return m.Id == id }), 0)
}

func (r *Replica) name(id uint64) string {
	return cmp.Or(members.Find(r.roster, id).GetName(), strconv.FormatUint(id, 16))
}

// noteChangeApplied syncs the commit index at once. Were the change forgotten in a power cut,
// the next election would wait for a member that may be gone for good.
func (r *Replica) noteChangeApplied() {
	voters := r.voters
	if r.adoptRoster(r.summary.Roster); !slices.Equal(voters, r.voters) {
		r.queueRecord(wal.Record{}, r.walQueue.State())
	}
}

// receiveRoster takes a committed roster from a peer. A leader never adopts one that way, since Raft
// would count the acknowledgements that it already has under the new voters, and could commit entries
// that a later leader has replaced. If its own log has a change to come, it waits to apply that.
// Otherwise it lacks a committed entry, so it has been deposed, and steps down first.
func (r *Replica) receiveRoster(next *wire.Roster) {
	r.drainRaft()
	if r.role == raft.StateLeader && next.Version > r.roster.Version && members.WellFormed(next) {
		if r.hasUnappliedChange(r.roster.Version) {
			return
		}
		r.adoptTerm(r.term + 1)
	}
	if next.Version > r.roster.Version && members.WellFormed(next) {
		r.noteTerm(next.Lineage.GetCommittedTerm())
		r.doubtElection(next)
		r.noteMissedChange()
	}
	before := r.roster
	r.adoptRoster(next)
	r.keepRoster(before)
}

// adoptRoster moves to a committed roster, if it is newer. The version of one from another history, which
// an empty replica can have been shown, counts for nothing.
func (r *Replica) adoptRoster(next *wire.Roster) {
	if next.GetVersion() <= r.roster.Version && !r.isForeign(r.roster) || !members.WellFormed(next) {
		return
	}
	if !r.meetVersion(next.ClusterVersion) {
		return
	}
	r.drainRaft() // those who are leaving should still hear of the commit
	before, voters := r.roster, r.voters
	r.roster, r.self, r.voters = next, members.Find(next, r.cfg.ID), members.Voters(next)
	r.removed, r.quorum = slices.Contains(next.Removed, r.cfg.ID), len(r.voters)/2+1
	r.statusChanged, r.gossip.urgent = true, true
	r.introduction = &wire.Member{Name: r.cfg.Name, ClientUrls: r.cfg.ClientURLs, Flags: r.cfg.Flags}
	if r.self == nil || introduced(r.self, r.introduction) {
		r.introduction = nil
	}
	r.learnRosterFloors()
	r.meetPeers()
	r.cfg.Effects.SetRoster(next)
	r.health.SetMembers(r.voters, members.Learners(next), r.now)
	if !slices.Equal(voters, r.voters) {
		r.leaderState.readRounds.Abandon() // they may await answers that no longer come
	}
	r.configureRaft(before)
	if r.leader != raft.None && (r.self == nil || !slices.Contains(r.voters, r.leader)) {
		r.forgetLeader()
	}
	switch {
	case r.removed:
		r.log.Warn(removedAdvice)
	case before.Version != 0 && (!slices.Equal(voters, r.voters) || len(before.Members) != len(next.Members)):
		r.log.Info("the members have changed", "voters", len(r.voters), "learners", len(next.Members)-len(r.voters))
	}
	r.again()
}

// introduced reports whether a roster's entry has what the member says of itself.
func introduced(m, said *wire.Member) bool {
	return said.Name == m.Name && slices.Equal(said.ClientUrls, m.ClientUrls) && said.Flags == m.Flags
}

// meetPeers makes the peers those of the roster, and keeps what is known of those who stay.
func (r *Replica) meetPeers() {
	var peers []*peer
	var ids []uint64
	for _, m := range r.roster.Members {
		if r.self == nil || m == r.self {
			continue
		}
		p := cmp.Or(r.peer(m.Id), &peer{ID: m.Id, report: new(wire.Report), heardAt: longAgo})
		p.Name, p.Learner = r.name(m.Id), m.Learner
		if len(m.PeerUrls) > 0 && m.PeerUrls[0] != p.address {
			if p.address != "" {
				p.movedAt = r.memLog.last().Index + 1
			}
			p.address = m.PeerUrls[0]
		}
		peers = append(peers, p)
		ids = append(ids, p.ID)
	}
	for _, p := range r.peers {
		if !slices.Contains(peers, p) {
			p.knowsMe = false // whoever still holds it finds it absent
			p.catchUp.Present = false
		}
	}
	r.peers = peers
	r.routes.SetPeers(ids, r.now)
}

// configureRaft takes raft from one roster to the present one. They may be many changes apart,
// so it passes through their joint configuration, which is stricter than either.
func (r *Replica) configureRaft(before *wire.Roster) {
	var changes []*raftpb.ConfChangeSingle
	change := func(kind raftpb.ConfChangeType, id uint64) {
		changes = append(changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: &id})
	}
	if before.Version == 0 { // a joint configuration needs a voter on each side
		change(raftpb.ConfChangeAddNode, r.voters[0])
		r.raft.ApplyConfChange(&raftpb.ConfChangeV2{Changes: changes})
	}
	for _, m := range r.roster.Members {
		switch was := members.Find(before, m.Id); {
		case was != nil && was.Learner == m.Learner:
		case m.Learner:
			change(raftpb.ConfChangeAddLearnerNode, m.Id)
		default:
			change(raftpb.ConfChangeAddNode, m.Id)
		}
	}
	for _, m := range before.Members {
		if members.Find(r.roster, m.Id) == nil {
			change(raftpb.ConfChangeRemoveNode, m.Id)
		}
	}
	if len(changes) > 0 {
		r.raft.ApplyConfChange(&raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: changes})
		r.memLog.voters = r.raft.ApplyConfChange(&raftpb.ConfChangeV2{})
		r.drainRaft()
	}
}

// changeTag begins every entry that holds a change, and no other.
var changeTag = func() []byte {
	empty, _ := (&wire.Entry{Change: &wire.Change{}}).MarshalVT()
	return empty[:len(empty)-1]
}()

// rosterIsRecent reports whether the log is at most one change ahead of the roster. Otherwise
// a quorum of this roster need not meet one that has committed something, and must not elect.
func (r *Replica) rosterIsRecent() bool { return !r.hasUnappliedChange(r.roster.Version + 1) }

// hasUnappliedChange reports whether the log holds an unapplied change to the roster of that version, or a later one.
func (r *Replica) hasUnappliedChange(version uint64) bool {
	return r.anyUnappliedChange(func(c *wire.Change) bool { return c.GetFrom() >= version })
}

func (r *Replica) anyUnappliedChange(matches func(*wire.Change) bool) bool {
	for i := max(r.applied(), r.memLog.base.Index) + 1; i <= r.memLog.last().Index; i++ {
		e := r.memLog.at(i)
		if bytes.HasPrefix(e.Data, changeTag) && matches(decodeEntry(e).GetChange()) {
			return true
		}
	}
	return false
}

// leave makes the replica hand over and send its clients elsewhere, for a while.
func (r *Replica) leave() {
	r.gossip.urgent = r.gossip.urgent || !r.leaving()
	r.leavingUntil = r.now + leavingLasts
}

func (r *Replica) leaving() bool { return r.now < r.leavingUntil }

// drained reports whether a replica that is leaving owes no answer, but to the very request.
func (r *Replica) drained() bool {
	return r.leaving() && !r.serving && r.frontend.OwesOnlyChanges()
}
