package rejoin

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
)

// A machine that is restored with its memory, as from a snapshot of a running virtual machine, takes its process and its
// record back with its disk. Nothing on it shows that, but its peers may have heard its later life.
//
// So each replica remembers the furthest progress mark that each peer has reported. If that peer then shows less, the
// remembered position becomes its member's rejoin mark, and superseded.go does the rest. A process that has not gone back
// is past that mark already, so a mistake costs only the messages that it sent earlier. model/twins.pml checks both cases.
//
// The positions go into the record too, if a little late, so that a restart does not forget them.
//
// A peer that was not heard between the snapshot and the restore looks like one that was paused, and no rule can tell.

// furthest is the furthest progress mark that a peer has reported while confirmed.
type furthest struct {
	mark        *wire.Mark
	incarnation uint64
	heardAt     time.Duration
}

// recordProgress gives the record the furthest progress of each peer, if it was last given that long enough ago.
func (p *Process) recordProgress(v group.View) {
	if v.Now-p.progressRecordedAt < saveRecordEvery {
		return
	}
	heard := new(wire.RejoinMarks)
	for _, peer := range v.Peers() {
		if known := p.furthest.Of(peer); known.mark != nil {
			at := &wire.Mark{Term: known.mark.Term, Index: known.mark.Index, Incarnation: known.incarnation}
			heard.List = append(heard.List, &wire.RejoinMark{Member: peer.ID, At: at})
		}
	}
	p.record.heard, p.progressRecordedAt = heard, v.Now
}

// recallProgress takes up what the last process on this machine had heard.
func (p *Process) recallProgress(v group.View) {
	for _, heard := range p.record.heard.GetList() {
		if peer, at := v.Peer(heard.Member), heard.At; peer != nil && at != nil {
			*p.furthest.Of(peer) = furthest{&wire.Mark{Term: at.Term, Index: at.Index}, at.Incarnation, v.Now}
			p.heard.Of(peer).note(at.Incarnation, at.Index)
		}
	}
}

// CheckProgress is shown each message from a peer, before IsSuperseded judges it.
func (p *Process) CheckProgress(v group.View, peer *group.Peer, m *wire.Message) {
	p.heard.Of(peer).note(m.Boot, m.Progress.GetIndex())
	if m.Report == nil && m.Echo == nil && !isElectionMessage(m.Raft) {
		return
	}
	known := p.furthest.Of(peer)
	// A stray that is superseded already must not keep the mark at the heels of the true process, whose late messages would be dropped.
	shown := known.evidence(v, m)
	if shown != nil && precedes(shown, known.mark) && !p.MissedAdmission(v, peer.ID, m.Boot, shown) {
		p.raiseMark(v, peer.ID, &wire.Mark{Term: known.mark.Term, Index: known.mark.Index, Incarnation: unknownIncarnation})
	}
	// An unconfirmed replica may be hearing another history, and a mark must not be ahead of the term.
	counts := p.Admitted() && m.Report.GetStanding() == wire.Standing_STANDING_CONFIRMED && m.Progress.GetTerm() <= v.Term
	if counts && m.Progress.GetIndex() > electorsIndex && precedes(known.mark, m.Progress) {
		*known = furthest{m.Progress, m.Boot, v.Now}
	}
}

// evidence returns the position that a message gives for its sender, or nil if the message may simply have been overtaken,
// as many are on a slow link. Votes are few, and must not count meanwhile, so they are always evidence.
func (f *furthest) evidence(v group.View, m *wire.Message) *wire.Mark {
	switch {
	case m.Report != nil && m.Boot != f.incarnation:
		return m.Report.RecordedPosition
	case m.Echo != nil && m.ToBoot == v.Incarnation() && time.Duration(m.Echo.SentAt) > f.heardAt, isElectionMessage(m.Raft):
		return m.Progress
	}
	return nil
}

func isElectionMessage(m *wire.Raft) bool {
	switch raftpb.MessageType(m.GetType()) {
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return true
	}
	return false
}
