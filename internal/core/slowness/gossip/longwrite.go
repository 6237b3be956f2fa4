package gossip

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/group"
)

// A LongWrite is a leader's notice that it is sending an entry so long that it delays everything behind it. The followers
// must hear of that before they judge the delay, or they would replace each leader in turn. The zero value gives no notice.
type LongWrite struct {
	// These are a leader's, in its present term.
	index uint64 // of the latest such entry
	until time.Duration

	heardUntil time.Duration // some leader has lately given notice
}

// NewTerm is called whenever the term, the leader or this replica's role has changed. A new leader
// gives notice if the last had, since it may have to send on the same entry.
func (w *LongWrite) NewTerm(v group.View) {
	w.index, w.until = 0, 0
	if v.Leads() && v.Now < w.heardUntil {
		w.Begin(v.Log.Last().Index, v.Now)
	}
}

// Begin is given the index of such an entry, before it is proposed. It reports whether that is news, which must leave ahead of the entry.
func (w *LongWrite) Begin(index uint64, now time.Duration) (news bool) {
	news = !w.Sending(now)
	w.index, w.until = index, now+longWriteLingers
	return news
}

// Reached is told how far the commit index has got, or a follower that is still receiving. The notice lasts while either is short of the entry.
func (w *LongWrite) Reached(index uint64, now time.Duration) {
	if index < w.index {
		w.until = now + longWriteLingers
	}
}

// Sending reports whether this leader's reports give notice.
func (w *LongWrite) Sending(now time.Duration) bool { return now < w.until }

// Heard is told that a peer's report gives notice.
func (w *LongWrite) Heard(now time.Duration) { w.heardUntil = now + longWriteLingers }

// LeaderSendsLongWrite reports whether this replica follows a leader that gives notice.
func LeaderSendsLongWrite(v group.View) bool {
	leader := v.Peer(v.Leader)
	return leader != nil && leader.Report.LongWrite
}

// LongWriteMayExplain reports whether the verdict on the leader may be for that alone.
func LongWriteMayExplain(v group.View) bool {
	return LeaderSendsLongWrite(v) && v.Health.MayBeAnyLink(v.Leader)
}
