package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/core/group"
)

// repeatAfter is how long an identical append or acknowledgement is not sent again.
// Raft repeats them for each heartbeat, and every round of reads is one.
const repeatAfter = 80 * time.Millisecond

// A link remembers what was last sent to one peer in one term, so that repeats can be dropped.
type link struct {
	term                 uint64
	first, end, commit   uint64 // of the appends
	entriesAt, appendsAt time.Duration
	catchingUp           bool // it is to fetch its entries, and is sent none
	acked                uint64
	ackedAt              time.Duration
	heartbeatAt          time.Duration
	named, namedAt       uint64 // the incarnation in its latest rejoin entry, and that entry's least index
}

func (l *link) enter(term uint64) {
	if l.term != term {
		*l = link{term: term, entriesAt: group.LongAgo, appendsAt: group.LongAgo, ackedAt: group.LongAgo}
	}
}

func (l *link) repeatsAppend(m *raftpb.Message, now time.Duration) bool {
	l.enter(m.GetTerm())
	if len(m.Entries) > 0 {
		if m.GetIndex() == l.first && now-l.entriesAt < repeatAfter {
			return true
		}
		l.first, l.entriesAt = m.GetIndex(), now
	} else if m.GetIndex() == l.end && m.GetCommit() <= l.commit && now-l.appendsAt < repeatAfter {
		return true
	}
	l.end, l.commit, l.appendsAt = m.GetIndex()+uint64(len(m.Entries)), m.GetCommit(), now
	return false
}

// repeatsAck counts every acknowledgement as the same if it is a standby's, since no commit waits for that.
func (l *link) repeatsAck(m *raftpb.Message, standby bool, now time.Duration) bool {
	l.enter(m.GetTerm())
	if m.GetReject() {
		l.ackedAt = group.LongAgo // the leader will probe, and must hear the answer
		return false
	}
	if (standby || m.GetIndex() == l.acked) && now-l.ackedAt < repeatAfter {
		return true
	}
	l.acked, l.ackedAt = m.GetIndex(), now
	return false
}
