// Package forks keeps replicas with different histories apart.
//
// Histories fork when an operator restores a backup or accepts the risk of losing writes, and when members go on by
// themselves from disks that are empty or old. Every message carries its sender's lineage (package lineage), and the
// replica passes each through Guard.Screen before it has any other effect.
//
// Invariants: a peer whose lineage conflicts is absent for every purpose, so it is no voter, leader or donor, and
// its terms and rosters are not taken. Nothing is overwritten on either side, since each may hold the only copy of
// acknowledged writes.
//
// For example, a member that was down while the others were restored from a backup comes back. Each side drops the
// other's messages. The member hears no quorum, so it stops serving, and Guard.Describe tells the operator to move
// its data folder aside.
package forks

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
)

// A Guard knows this replica's lineage, and which peers have another. It sets group.Peer's Lineage and Conflict.
type Guard struct {
	log *slog.Logger

	own      lineage.Lineage // as last worked out
	original *wire.Roster    // see Original
	peers    group.PerPeer[evidence]
}

// evidence is what a peer with another history has shown.
type evidence struct {
	provenUntil time.Duration // the conflict is known to be current until then
	// If an operator has abandoned this replica's history for the peer's: the first index logged here after the peer said so.
	abandonedAt uint64
}

// New returns a Guard that knows of no other history.
func New(log *slog.Logger) *Guard { return &Guard{log: log} }

// Lineage identifies this replica's state and log. Entries that are not applied count too, because they may have been
// acknowledged all the same. Entries at the end that no client asked for do not. While the store is being replaced,
// the lineage from before that stands.
func (g *Guard) Lineage(v group.View) lineage.Lineage {
	if v.Copying {
		return g.own
	}
	l := v.Store.Lineage
	applied, term := v.Store.Index, v.Store.Term
	last := v.Log.Last()
	for i := applied + 1; i <= last.Index && lineage.Epoch(term) != lineage.Epoch(last.Term); i++ {
		term = v.Log.At(i).GetTerm()
		l, applied = l.Extend(i, term), i
	}
	for i := last.Index; i > applied; i-- {
		// The first entry always counts, so that only an empty log passes for one.
		if e := v.Log.At(i); i == 1 || memlog.HoldsBatch(e) || memlog.HoldsChange(e) {
			l = l.Extend(i, e.GetTerm())
			break
		}
	}
	if self := members.Find(v.Store.Roster, v.ID()); self == nil || self.Learner {
		l = l.Voteless()
	}
	g.own = l
	return l
}

// LastLineage is what Lineage last returned.
func (g *Guard) LastLineage() lineage.Lineage { return g.own }

// A Verdict is what Screen made of a message.
type Verdict struct {
	// Accept says that the message may be used. If not, the caller marks its sender absent, once it has acted on the rest.
	Accept bool
	// Conflict is between a peer's history and this replica's. The caller answers such a peer's probes all the same.
	Conflict lineage.Conflict
	// Changed says that the peer's Conflict was another before.
	Changed bool
}

// Screen judges a message by its lineage. The sender, p, is nil if it is not in the roster.
func (g *Guard) Screen(v group.View, p *group.Peer, m *wire.Message) Verdict {
	theirs := lineage.Decode(m.Lineage)
	if m.Lineage == nil { // it is from a greeting, which has only a roster
		theirs = lineage.Decode(m.Roster.GetLineage())
	}
	mine, newest := g.Lineage(v), v.Roster()
	if m.Roster.GetVersion() > newest.Version {
		newest = m.Roster
	}
	conflict := lineage.CompareThrough(mine, theirs, newest.Lineage)
	if p == nil {
		return Verdict{Accept: conflict == lineage.None}
	}
	if conflict == lineage.Untraced && m.Boot == p.Incarnation && theirs.Committed() < p.Report.GetApplied() {
		return Verdict{} // A later report of the same process has overtaken it, and showed no conflict.
	}
	if conflict == lineage.Untraced && p.Conflict == lineage.None && m.Roster == nil && mine.KeepsElections() && mine.Committed() < theirs.Committed() {
		return Verdict{} // Only the peer's roster can tell, and that comes once the peer has heard how far behind this replica is.
	}
	switch {
	case conflict != lineage.None:
	case m.Report == nil && p.Conflict == lineage.Parted, m.Report != nil && g.partedUncommitted(v, theirs, m.Report):
		conflict = lineage.Parted
	}
	verdict := Verdict{Conflict: conflict}
	if conflict != lineage.None || m.Report != nil {
		alone := len(m.Roster.GetMembers()) == 1 && len(m.Roster.Removed) == 0 // so no other member has left a folder behind
		if conflict == lineage.Forks && theirs.WentOnFrom(g.Lineage(v)) && !alone {
			g.peers.Of(p).abandonedAt = v.Log.Last().Index + 1
		}
		verdict.Changed = g.setConflict(v, p, conflict)
	}
	// Only an answer to a recent probe shows that a peer still has the other history. Any other message may be from a
	// process that ended long ago, and the peer may since have joined this history, and hold writes that nobody else does.
	if conflict != lineage.None && m.Echo != nil && m.ToBoot == v.Incarnation() && !m.Report.GetProbe() {
		g.peers.Of(p).provenUntil = time.Duration(m.Echo.SentAt) + health.Freshness
	}
	verdict.Accept = conflict == lineage.None && !opposesLeader(v, p, theirs, m.Report)
	if verdict.Accept && (m.Report != nil || m.Piece != nil) {
		p.Lineage = theirs
	}
	return verdict
}

// opposesLeader reports whether a peer's history conflicts with the leader's. A replica that is empty, or
// far behind, conflicts with neither, and must not catch up from the wrong one.
func opposesLeader(v group.View, p *group.Peer, theirs lineage.Lineage, report *wire.Report) bool {
	leader := v.ReportedLeader()
	if leader == nil || leader == p || report.GetLeading() && report.Term > leader.Report.Term {
		return false
	}
	return lineage.CompareThrough(leader.Lineage, theirs, v.Roster().Lineage) != lineage.None
}

func (g *Guard) setConflict(v group.View, p *group.Peer, conflict lineage.Conflict) (changed bool) {
	if p.Conflict == conflict {
		return false
	}
	p.Conflict = conflict
	if conflict == lineage.None {
		g.log.Info("a peer's history no longer conflicts with this replica's", "peer", p.Name)
	} else {
		g.log.Error(g.Describe(v), "peer", p.Name)
	}
	return true
}

// ConflictsNow reports whether p is running, with another history.
func (g *Guard) ConflictsNow(p *group.Peer, now time.Duration) bool {
	return p.Conflict != lineage.None && now < g.peers.Of(p).provenUntil
}

// ConflictingVoters counts the voters that were last heard with another history.
func ConflictingVoters(v group.View) (n int) {
	for _, p := range v.Peers() {
		if p.Conflict != lineage.None && !p.Learner {
			n++
		}
	}
	return n
}

// WasAbandoned reports whether a peer has said that an operator has given this history up, and nothing newer has
// been committed in it. A process that stays confirmed then helps nobody to resume, and leaves its successor no claim.
func (g *Guard) WasAbandoned(v group.View) bool {
	return slices.ContainsFunc(v.Peers(), func(p *group.Peer) bool { return v.Commit < g.peers.Of(p).abandonedAt })
}

// MayBeAbandoned reports whether this replica knows of another history, and of no majority for its own.
// It then answers nothing, not even from its own state.
func (g *Guard) MayBeAbandoned(v group.View) bool {
	return g.Outgrown() || ConflictingVoters(v) > 0 && !v.HearsQuorum()
}

// Describe says who has another history and what to do, or returns "" if nobody has.
func (g *Guard) Describe(v group.View) string {
	var names []string
	if g.Outgrown() {
		for _, m := range g.original.Members {
			names = append(names, cmp.Or(m.Name, strings.Join(m.PeerUrls, ",")))
		}
		deed, resume := "has gone on from an old disk as a second cluster", ", restart this replica and run `steadyhand accept-risk`"
		if g.Refounded(v) {
			deed, resume = "has founded a second cluster", " and restart this replica"
		} else if conflict := lineage.Compare(g.Lineage(v), lineage.Decode(g.original.Lineage)); conflict == lineage.Untraced {
			deed = fmt.Sprintf("has an old disk, which may be of a second cluster (%v)", conflict)
		}
		return fmt.Sprintf("this replica %s, while the first goes on with the members %s: stop it, move "+
			"its data folder aside, and start it on an empty one with --initial-cluster-state existing. If the first "+
			"is the one that is not wanted, stop its members%s", deed, strings.Join(names, ", "), resume)
	}
	var cause lineage.Conflict
	for _, p := range v.Peers() {
		if p.Conflict != lineage.None {
			names, cause = append(names, p.Name), p.Conflict
		}
	}
	switch {
	case len(names) == 0:
		return ""
	case ConflictingVoters(v) >= v.Quorum():
		return fmt.Sprintf("this replica's history differs from the majority's (%v): stop it, move its data folder "+
			"aside, since that may hold writes that the others lack, and start it on an empty one", cause)
	}
	return fmt.Sprintf("this replica's history differs from that of %s (%v): stop the members whose history is "+
		"not wanted, move their data folders aside, and start them on empty ones", strings.Join(names, ", "), cause)
}

// IsForeign reports whether a roster was made in a history that conflicts with this replica's.
func (g *Guard) IsForeign(v group.View, roster *wire.Roster) bool {
	return lineage.Compare(g.Lineage(v), lineage.Decode(roster.GetLineage())) != lineage.None
}

// Outdated reports whether a lineage is not of the epoch that the leader's is.
func Outdated(v group.View, l lineage.Lineage) bool {
	leader := v.ReportedLeader()
	return leader != nil && !l.Empty() && !lineage.SameEpoch(l, leader.Lineage)
}
