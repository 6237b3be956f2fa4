package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/quarrystone/steadyhand/internal/core/group"
)

// Raft would send a follower that has fallen behind all that it lacks, at once, over the one link
// that every quorum waits for. So the leader sends such a follower no entries, which to raft is only
// message loss. It tells it to fetch them, and another follower sends them at the pace of background work.
//
// Only committed entries count as lacking. So if a quorum comes to need that follower, the commit
// index stands still, the follower reaches it, and the leader's appends resume.
//
// A standby always counts as catching up. So its promotion is the end of a catch-up, and a voter's demotion the start of one.

const (
	// A follower is catching up once it lacks entries as old as catchUpAfter, and until they are under catchUpUntil.
	catchUpAfter = 100 * time.Millisecond
	catchUpUntil = 25 * time.Millisecond
	// It must also lack catchUpBatches, and until it lacks only one. Each change sends some entries twice, which
	// on a narrow link would otherwise bring on the next change.
	catchUpBatches = 4
)

// noteCatchingUp decides which followers are to fetch their entries.
func (r *Replica) noteCatchingUp() {
	for _, p := range r.group.Peers() {
		r.links.Of(p).enter(r.raft.Term())
		limit, much := catchUpAfter, min(catchUpBatches*r.limits.BatchBytes, r.limits.RetainedLogBytes/2)
		if r.links.Of(p).catchingUp {
			limit, much = catchUpUntil, min(r.limits.BatchBytes, much)
		}
		limit += 2 * p.Path.Distance() // its reports are late by its distance
		has := p.Report.LastIndex
		// The next entry does not count. It may be crossing, and would then cross twice only because it is long.
		lacksMuch := r.memLog.Total(r.raft.Commit())-r.memLog.Total(has+1) > much
		was := r.links.Of(p).catchingUp
		// One that cannot lead may be unable to fetch.
		r.links.Of(p).catchingUp = r.view().LagOf(has) > limit && !p.Report.CannotLead && (lacksMuch || r.appendsAwaitDisk(p))
		if p.Fed || r.burdensLink(p, was) {
			r.links.Of(p).catchingUp = true
		}
		if was && !r.links.Of(p).catchingUp && !p.Report.CannotLead {
			r.resumeAppends(p)
		}
	}
}

// burdensLink reports whether p should fetch its entries however few it lacks. Frontends send no copies to a follower that is
// slow to reach, so the leader would send it every write, over a link that the quorum needs. That link looks
// well as soon as it is spared, so it goes on catching up for as long as it is slow and outside the quorum.
func (r *Replica) burdensLink(p *group.Peer, isCatchingUp bool) bool {
	link := r.monitor.Link()
	crowded := link.NearlyFull() || isCatchingUp && link.Capacity > 0
	return crowded && p.Report.LastIndex < r.raft.Commit() && !p.Report.CannotLead && r.health.Slow(p.ID) && r.view().SlowToReach(p.ID)
}

// appendsAwaitDisk reports whether raft keeps committed entries from p until p's disk has synced, as it does once
// p's window is full. However few they are, p can then get them only by fetching.
func (r *Replica) appendsAwaitDisk(p *group.Peer) (waiting bool) {
	if time.Duration(p.Report.DiskDelay) <= catchUpAfter {
		return false
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		waiting = waiting || id == p.ID && progress.Next <= r.raft.Commit()
	})
	return waiting
}

// resumeAppends sends p the last of the entries that raft takes to be on their way. Raft would find out
// that they are not, but would then send no more until p had synced, by when it might be catching up again.
func (r *Replica) resumeAppends(p *group.Peer) {
	var next uint64
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == p.ID && progress.State == tracker.StateReplicate {
			next = progress.Next
		}
	})
	for after := p.Report.LastIndex; after+1 < next; {
		entries, err := r.memLog.Entries(after+1, next, uint64(r.limits.BatchBytes))
		if err != nil {
			return
		}
		afterTerm, _ := r.memLog.Term(after)
		r.sendRaft(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), To: &p.ID, Term: new(r.raft.Term()),
			Index: &after, LogTerm: &afterTerm, Entries: entries, Commit: new(r.raft.Commit()),
		}, 0)
		after += uint64(len(entries))
	}
}

// skipKnownEntries makes an append begin where it would have ended, if p says that it has those entries.
// Raft starts again from p's last acknowledgement, which waits for p's disk, and so may be long ago.
func (r *Replica) skipKnownEntries(p *group.Peer, m *raftpb.Message) *raftpb.Message {
	if len(m.Entries) == 0 {
		return m
	}
	last := m.Entries[len(m.Entries)-1]
	if last.GetIndex() > p.Report.LastIndex {
		return m
	}
	if term, err := r.memLog.Term(p.Report.LastIndex); err != nil || term != p.Report.LastTerm {
		return m
	}
	return &raftpb.Message{Type: m.Type, To: m.To, Term: m.Term, Index: last.Index, LogTerm: last.Term, Commit: m.Commit}
}

// sparedHeartbeatInterval is the least time between the heartbeats of a follower that is spared them.
const sparedHeartbeatInterval = group.HeartbeatInterval / 5

// sparesHeartbeat reports whether to drop a heartbeat for a standby, or a slow follower that a quorum has left behind. Every round of reads is
// one, and to answer them all would take most of a starved follower's time.
func (r *Replica) sparesHeartbeat(p *group.Peer) bool {
	isSoon := r.now-r.links.Of(p).heartbeatAt < sparedHeartbeatInterval
	if isSoon && (p.Fed || r.view().LagOf(p.Report.LastIndex) > catchUpAfter+2*p.Path.Distance() && r.view().SlowToReach(p.ID)) {
		return true
	}
	r.links.Of(p).heartbeatAt = r.now
	return false
}
