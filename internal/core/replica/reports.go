package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/rejoin"
	"github.com/quarrystone/steadyhand/internal/core/replication/raftnode"
	"github.com/quarrystone/steadyhand/internal/core/slowness/gossip"
)

// This file gathers each part's share of a report, and hands each its share of a peer's. Package gossip says when reports go.

// report describes this replica, leaving out what depends on the recipient.
func (r *Replica) report() *wire.Report {
	v, last := r.view(), r.memLog.Last()
	users := r.judge.Users(v)
	report := &wire.Report{
		Term: r.raft.Term(), Leading: v.Leads(), Electors: r.election.Electors(v), Existing: r.cfg.Existing, CannotLead: r.cannotLead(),
		FirstIndex: r.memLog.Base().Index + 1, LastIndex: last.Index, LastTerm: last.Term, Applied: v.Applied,
		Importing: v.Copying, Donor: r.fetcher.Donor(), KeepAfter: r.fetcher.KeepAfter(&r.summary, r.raft.Commit()),

		RosterVersion: v.Roster().Version, Introduction: r.reconfig.Introduction(v), NewestVersion: r.newestVersion,
		MostVoters: r.reconfig.MostVoters(v), NamesUpTo: r.reconfig.NamesUpTo(v),
		Drained: r.handover.Leaving(r.now) && !r.gate.Serving() && r.frontend.OwesOnlyChanges(),

		AuthEnabled: users.Enabled(), AuthHash: users.Hash(),
		MemoryHolds: r.limits.StateBytes, OldestRead: r.readers.oldest(v),
		HistoryBytes: r.summary.HistoryBytes, LacksHistory: r.summary.LacksHistory,
		RenewalWait: int64(r.frontend.RenewalWait()), UnreadWait: int64(r.cfg.Unread()),
		SyncLatency: int64(r.syncLatency()),

		WantsCopies:  r.rejoin.Admitted() && !v.Copying && r.windowHasSpace() && r.restorer.WantsCopies(r.now),
		WantsDurable: r.direct.Far(v, r.directSelf()) && !v.Fed(),
		LongWrite:    r.longWrite.Sending(r.now), Overloaded: r.overloaded(),
	}
	if leader := v.Peer(r.raft.Leader()); leader != nil && r.now < leader.ArrivingUntil {
		report.AwaitsRest = r.raft.Term()
	}
	r.rejoin.Describe(v, report, r.walQueue.State().NoKnownLoss)
	r.monitor.Describe(report, r.delays(), r.now)
	r.clock.Describe(v, report)
	r.disks.Describe(v, report)
	r.router.Describe(report, r.now)
	r.replacement.Describe(report, r.now)
	r.hashes.Describe(report)
	return report
}

// overloaded reports whether the frontend has more calls than it can serve, where that could hold back a swap, or the return of the lead to its zone.
func (r *Replica) overloaded() bool {
	hasStandbys := slices.ContainsFunc(r.group.Roster().Members, (*wire.Member).GetStandby)
	return (hasStandbys || members.LeaderZone(r.group.Roster()) != "") && r.frontend.HasTooMuch(r.now)
}

// delays calls the disk backlogged at three quarters of the leader's window. The rest of
// the window is the time that clients have to leave, before this replica gets its entries late.
func (r *Replica) delays() gossip.Delays {
	delay := r.walQueue.Delay(r.now)
	load := min(r.disk.Explains(r.walQueue.DelayedBytes(r.now), r.now), delay)
	return gossip.Delays{
		Disk: delay, DiskLoad: load, State: r.stateLoopQueue.delay(r.now),
		DiskBacklogged: r.walQueue.BacklogBytes() > r.limits.WindowBytes/4*3 || r.walQueue.BacklogRecords() > raftnode.WindowAppends/4*3,
	}
}

func (r *Replica) stepReports() {
	if r.reports.TakeNews() {
		r.broadcast(wire.Control)
	}
	if r.reports.ProbeIsDue(r.view()) {
		r.broadcast(wire.Log)
	}
}

// broadcast sends the peers a report. On the log's lane it is a probe.
func (r *Replica) broadcast(lane wire.Lane) {
	v, sentAt := r.view(), r.reports.BeginRound(r.now)
	var behind []uint64
	if v.Leads() {
		r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if p := v.Peer(id); progress.Next <= r.memLog.Base().Index || p != nil && r.links.Of(p).catchingUp {
				behind = append(behind, id)
			}
		})
	}
	for _, p := range v.Peers() {
		interval, due := r.reports.Pace(v, p, lane)
		if !due {
			continue
		}
		report := r.report()
		report.SentAt, report.Interval, report.Probe = int64(sentAt), int64(interval), lane == wire.Log
		report.YouAreBehind, report.YouAreLeaving = slices.Contains(behind, p.ID), r.reconfig.AsksToLeave(p.ID, r.now)
		report.Attestation = r.rejoin.Attestation(v, p)
		if left := r.election.RiskLeftFor(v, p); left > 0 {
			report.RiskBump = r.election.RiskBump()
			report.RiskUntil = p.Report.SentAt + int64(left) // its clock has passed that of its latest report
		}
		r.monitor.Sending(p, report, r.cfg.Effects.Packets(p.ID), r.now)
		if report.Probe {
			r.router.Probing(p.ID, sentAt)
		}
		m := &wire.Message{Report: report}
		if report.Attestation == nil { // That has all the rejoin marks, and the recipient reads only one of the two.
			m.RejoinMarks = r.rejoin.AdmissionsAheadOf(p)
		}
		if p.Report.RosterVersion < v.Roster().Version || !p.Present(r.now) { // a peer that knows no roster is silent
			m.Roster = v.Roster()
		}
		if r.forks.Outgrown() { // The original cluster calls only those of the founders that it still has.
			m.Roster = r.forks.Original()
		}
		r.send(p, lane, m)
	}
}

func (r *Replica) answerProbe(p *group.Peer, m *wire.Message) {
	if m.Report.GetProbe() {
		r.send(p, wire.Log, &wire.Message{ToBoot: m.Boot, Echo: &wire.Echo{SentAt: m.Report.SentAt}})
	}
}

func (r *Replica) receiveReport(p *group.Peer, m *wire.Message) {
	report, earlier := m.Report, p.Report
	r.answerProbe(p, m)
	restarted := m.Boot != p.Incarnation
	if restarted && p.HeardFormer(m.Boot, r.now) || !restarted && report.SentAt <= earlier.SentAt {
		return
	}
	if restarted {
		p.Restarted(m.Boot, r.now)
		r.monitor.Restarted(p, report, r.now)
		r.hashes.Restarted(p)
		r.reports.Announce()
	}
	if restarted || report.Importing && !earlier.Importing {
		r.readers.adopt(p, r.now)
	}
	if !restarted {
		r.throttle.NoteSilence(p.HeardAt, r.now)
	}
	p.TakeReport(m, r.incarnation, r.now)
	r.monitor.Received(p, earlier, r.now)
	r.router.NoteReport(p, r.now)
	if r.rejoin.MayRenewRecord(p) {
		r.adoptTerm(report.LastTerm)
		r.applyRejoinDecision(r.rejoin.LearnMarks(r.view(), report.Attestation))
		r.applyRejoinDecision(r.rejoin.RenewRecord(r.view()))
	}
	r.clock.NoteReport(report, r.now)
	r.monitor.Heard(r.view(), p)
	r.applyRejoinDecision(r.rejoin.NoteLeader(r.view(), m))
	if report.YouAreBehind {
		r.correctLeader(p)
	}
	if report.YouAreLeaving && report.Term >= r.raft.Term() {
		r.reports.AnnounceIf(r.handover.Leave(r.now))
	}
	if report.LongWrite {
		r.longWrite.Heard(r.now)
	}
	if report.AwaitsRest == r.raft.Term() { // A long append is still crossing to p.
		r.raft.CountActive(p.ID)
		r.links.Of(p).entriesAt = r.now // Heartbeats pass it, and Raft may answer each of their answers by repeating it.
		r.longWrite.Reached(report.LastIndex, r.now)
	}
	if v := r.view(); v.Leads() && (!v.InLaterEpoch(report.Term) || v.InLaterEpoch(rejoin.ElectedTerm(m))) {
		r.adoptTerm(report.Term) // an unconfirmed replica in a later term has no other way to say so
	}
	if r.hashes.Compare(r.group, p) {
		r.diverge()
	}
}

// noteArriving is told that more of a long message has come from a process of p's, which may be nil.
//
// Heartbeats, reports and their answers share a connection with entries, and one entry can take seconds on a modest
// link. They pass it unless the link was once wide (package peer). Either way its bytes count as signs of life.
func (r *Replica) noteArriving(p *group.Peer, incarnation uint64) {
	if p == nil || !p.Arriving(incarnation, r.now) {
		return
	}
	r.health.Arriving(p.ID, r.now)
	if p.ID == r.raft.Leader() {
		r.election.HeardLeader(r.now)
	} else if p.Report.Term == r.raft.Term() {
		r.raft.CountActive(p.ID)
	}
}

// stepSlowness brings the verdicts up to date, and acts on them: by detours, by replacing the leader, and by testing links.
func (r *Replica) stepSlowness() {
	if r.monitor.AssessIsDue(r.now) {
		announce, changed := r.monitor.Assess(r.view(), r.delays())
		r.reports.AnnounceIf(announce)
		r.statusChanged = r.statusChanged || changed
		r.clock.NoteUnread(r.view(), r.cfg.Unread())
		r.reconfig.Observe(r.view(), r.overloaded())
		r.background.SetDistanceAllowance(r.health.DistanceAllowance())
	}
	r.reports.AnnounceIf(r.router.Step(r.view()))
	r.stepReplacement()
	padding, sinks := r.linkTest.Step(r.view(), r.monitor.Link())
	for _, p := range sinks {
		r.send(p, wire.Bulk, &wire.Message{Padding: padding})
	}
}
