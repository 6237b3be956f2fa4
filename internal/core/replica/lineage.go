package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// This file keeps replicas with different histories apart. Every message carries its sender's lineage,
// and one that conflicts is dropped before it has any effect. Such a peer is then absent for every
// purpose: it is no voter, leader or donor, and its terms and rosters are not taken. Nothing is
// overwritten on either side, since each may hold the only copy of acknowledged writes.

// histories is what a replica remembers of its own lineage while its store is being replaced.
type histories struct {
	own   lineage.Lineage // as last worked out
	elder *wire.Roster    // of the cluster that this one was founded in place of or has parted from, once that has been heard of
}

// A peerHistory is what a peer's messages have said of its lineage.
type peerHistory struct {
	lineage     lineage.Lineage
	conflict    lineage.Conflict // with this replica's; it stands until a report shows otherwise
	provenUntil time.Duration    // the conflict is known to be current until then
	wentOnAt    uint64           // if an operator has abandoned this replica's history for that one: the first index logged after that word
}

// batchTag begins every entry that holds a batch.
var batchTag = func() []byte {
	empty, _ := (&wire.Entry{Batches: []*wire.Batch{{}}}).MarshalVT()
	return empty[:len(empty)-1]
}()

// lineage identifies this replica's state and log. Entries that are not applied count too, because
// they may have been acknowledged all the same. Those at the end that no client asked for do not.
func (r *Replica) lineage() lineage.Lineage {
	if r.fetcher.importing() {
		return r.histories.own
	}
	l := r.summary.Lineage
	applied, term := r.summary.Index, r.summary.Term
	last := r.memLog.last()
	for i := applied + 1; i <= last.Index && lineage.Era(term) != lineage.Era(last.Term); i++ {
		term = r.memLog.at(i).GetTerm()
		l, applied = l.Extend(i, term), i
	}
	for i := last.Index; i > applied; i-- {
		e := r.memLog.at(i)
		// The first entry always counts, so that only an empty log passes for one.
		if i == 1 || bytes.HasPrefix(e.Data, batchTag) || bytes.HasPrefix(e.Data, changeTag) {
			l = l.Extend(i, e.GetTerm())
			break
		}
	}
	if self := members.Find(r.summary.Roster, r.cfg.ID); self == nil || self.Learner {
		l = l.Voteless()
	}
	r.histories.own = l
	return l
}

// screen reports whether a message may be used. The sender is nil if it is not in the roster.
func (r *Replica) screen(p *peer, m *wire.Message) bool {
	if r.outgrown() {
		return false
	}
	theirs := lineage.Decode(m.Lineage)
	if m.Lineage == nil { // it is from a greeting, which has only a roster
		theirs = lineage.Decode(m.Roster.GetLineage())
	}
	conflict := lineage.Compare(r.lineage(), theirs)
	if p == nil {
		return conflict == lineage.None
	}
	switch {
	case conflict != lineage.None:
	case m.Report == nil && p.history.conflict == lineage.Parted, m.Report != nil && r.partedUncommitted(theirs, m.Report):
		conflict = lineage.Parted
	}
	if conflict != lineage.None || m.Report != nil {
		alone := len(m.Roster.GetMembers()) == 1 && len(m.Roster.Removed) == 0 // so no other member has left a folder behind
		if conflict == lineage.Forks && theirs.WentOnFrom(r.lineage()) && !alone {
			p.history.wentOnAt = r.memLog.last().Index + 1
		}
		r.noteConflict(p, conflict)
	}
	if conflict != lineage.None {
		r.proveConflict(p, m)
		r.noteLaterHistory(conflict, m)
	}
	if conflict != lineage.None || r.opposesLeader(p, theirs, m.Report) {
		p.knowsMe = false
		return false
	}
	if m.Report != nil || m.Piece != nil {
		p.history.lineage = theirs
	}
	return true
}

// noteLaterHistory ends the trust in this run's record, if an operator has let a peer go on without what it holds. Floors cannot
// show that: the only member that two quorums share may have gone on with another folder. The trust in the run itself
// ends only on a quorum's word, or one forgotten member could stop a working cluster.
func (r *Replica) noteLaterHistory(conflict lineage.Conflict, m *wire.Message) {
	if conflict == lineage.Forks && (!r.recovery.admitted() || r.conflictingVoters() >= r.quorum) {
		r.noteTerm(electedTerm(m))
	}
}

// wasAbandoned reports whether a peer has said that an operator has given this history up, and it has committed nothing newer.
// A run that stays confirmed beside that helps nobody to resume, and leaves its next run no claim.
func (r *Replica) wasAbandoned() bool {
	return slices.ContainsFunc(r.peers, func(p *peer) bool { return r.commit < p.history.wentOnAt })
}

// opposesLeader reports whether a peer's history conflicts with the leader's. A replica that is empty, or
// far behind, conflicts with neither, and must not catch up from the wrong one.
func (r *Replica) opposesLeader(p *peer, theirs lineage.Lineage, report *wire.Report) bool {
	leader := r.reportedLeader()
	if leader == nil || leader == p || report.GetLeading() && report.Term > leader.report.Term {
		return false
	}
	return lineage.Compare(leader.history.lineage, theirs) != lineage.None
}

func (r *Replica) noteConflict(p *peer, conflict lineage.Conflict) {
	h := &p.history
	if h.conflict == conflict {
		return
	}
	h.conflict, r.statusChanged = conflict, true
	if conflict == lineage.None {
		r.log.Info("a peer's history no longer conflicts with this replica's", "peer", p.Name)
		return
	}
	r.log.Error(r.describeConflict(), "peer", p.Name)
	r.updateServing()
}

// proveConflict keeps up the probes between replicas with different histories. Only an answer to a recent
// probe shows that a peer still has the other history. Any other message may be from a run that ended long
// ago, and the peer may since have joined this history, and hold writes that nobody else does.
func (r *Replica) proveConflict(p *peer, m *wire.Message) {
	switch {
	case m.Report.GetProbe():
		r.send(p, wire.Log, &wire.Message{ToBoot: m.Boot, Echo: &wire.Echo{SentAt: m.Report.SentAt}})
	case m.Echo != nil && m.ToBoot == r.incarnation:
		p.history.provenUntil = time.Duration(m.Echo.SentAt) + health.Freshness
	}
}

// conflictsNow reports whether p is running, with another history.
func (p *peer) conflictsNow(now time.Duration) bool {
	return p.history.conflict != lineage.None && now < p.history.provenUntil
}

// conflictingVoters counts the voters that were last heard with another history.
func (r *Replica) conflictingVoters() (n int) {
	for _, p := range r.peers {
		if p.history.conflict != lineage.None && !p.Learner {
			n++
		}
	}
	return n
}

// mayBeAbandoned reports whether this replica knows of another history, and of no majority for its own.
// It then answers nothing, not even from its own state.
func (r *Replica) mayBeAbandoned() bool {
	return r.histories.elder != nil || r.conflictingVoters() > 0 && !r.hearsQuorum()
}

// describeConflict says who has another history and what to do, or returns "" if nobody has.
func (r *Replica) describeConflict() string {
	var names []string
	if elder := r.histories.elder; elder != nil {
		for _, m := range elder.Members {
			names = append(names, cmp.Or(m.Name, strings.Join(m.PeerUrls, ",")))
		}
		deed, resume := "has gone on from an old disk as a second cluster", ", restart this replica and run `steadyhand accept-risk`"
		if r.refounded() {
			deed, resume = "has founded a second cluster", " and restart this replica"
		}
		return fmt.Sprintf("this replica %s, while the first goes on with the members %s: stop it, move "+
			"its data folder aside, and start it on an empty one with --initial-cluster-state existing. If the first "+
			"is the one that is not wanted, stop its members%s", deed, strings.Join(names, ", "), resume)
	}
	var cause lineage.Conflict
	for _, p := range r.peers {
		if p.history.conflict != lineage.None {
			names, cause = append(names, p.Name), p.history.conflict
		}
	}
	switch {
	case len(names) == 0:
		return ""
	case r.conflictingVoters() >= r.quorum:
		return fmt.Sprintf("this replica's history differs from the majority's (%v): stop it, move its data folder "+
			"aside, since that may hold writes that the others lack, and start it on an empty one", cause)
	}
	return fmt.Sprintf("this replica's history differs from that of %s (%v): stop the members whose history is "+
		"not wanted, move their data folders aside, and start them on empty ones", strings.Join(names, ", "), cause)
}

// isForeign reports whether a roster was made in a history that conflicts with this replica's.
func (r *Replica) isForeign(roster *wire.Roster) bool {
	return lineage.Compare(r.lineage(), lineage.Decode(roster.GetLineage())) != lineage.None
}

func (r *Replica) outdated(l lineage.Lineage) bool {
	leader := r.reportedLeader()
	return leader != nil && !l.Empty() && !lineage.SameEra(l, leader.history.lineage)
}

// keepsRestoredState reports whether this replica has just been restored, and must take nothing from a leader yet.
// Unless a quorum is behind it, that may be a forgotten member of an earlier restore of the same file. Its entries,
// or just its term, would hide the restore from the next election's census.
func (r *Replica) keepsRestoredState() bool {
	if r.recovery.admitted() || !r.lineage().JustRestored() {
		return false
	}
	admitted := 0
	for _, p := range r.peers {
		if p.attends(r.now) && p.report.Standing != wire.Standing_STANDING_UNCONFIRMED {
			admitted++
		}
	}
	return admitted < r.quorum
}

// A restoreCensus is what those present at a unanimous election hold, as far as restores are concerned.
type restoreCensus struct {
	restored []string // hold a restored state, and nothing more
	started  []string // have been part of a working cluster
	logged   bool     // some log has an entry
}

func (r *Replica) takeRestoreCensus() (c restoreCensus) {
	each := func(count func(name string, l lineage.Lineage, term uint64, last wal.Position)) {
		count(r.name(r.cfg.ID), r.lineage(), r.term, r.memLog.last())
		for _, p := range r.peers {
			if p.attends(r.now) {
				count(p.Name, p.history.lineage, p.report.Term, wal.Position{Index: p.report.LastIndex, Term: p.report.LastTerm})
			}
		}
	}
	var loggedIn []uint64
	each(func(name string, l lineage.Lineage, _ uint64, last wal.Position) {
		switch {
		case l.JustRestored():
		case l.Named():
			c.started, c.logged, loggedIn = append(c.started, name), true, append(loggedIn, last.Term)
		case last.Index > 0:
			c.logged = true
		}
	})
	each(func(name string, l lineage.Lineage, term uint64, _ wal.Position) {
		// One that has voted in the same founding as those who have started merely lags.
		if l.JustRestored() && !slices.ContainsFunc(loggedIn, func(theirs uint64) bool { return lineage.SameFounding(term, theirs) }) {
			c.restored = append(c.restored, name)
		}
	})
	return c
}

// founding reports whether the election would be a restored cluster's first. A member with another
// history then holds nothing of this one, and need no more be waited for than if it had been emptied.
func (c restoreCensus) founding() bool { return len(c.restored) > 0 && !c.logged }
