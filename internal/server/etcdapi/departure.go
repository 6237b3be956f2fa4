package etcdapi

import "time"

// noticeWait is how long a server that sheds waits to tell a stream how far it has got.
const noticeWait = closeGrace / 2

// A departure moves a watch stream of etcd's Go client to another replica. That client resumes each watch after the last revision
// that it has heard of, which for a quiet one may have been compacted long ago. So the stream ends only behind a progress notice.
// There is none while the stream has no watch, or one that lags, so it is asked for again for as long as there is a reason.
type departure struct {
	readmitted bool          // no other server would have it, so it stays at one that is cut off
	asked      bool          // for a notice
	retiring   bool          // it will not ask again
	waitEnds   time.Duration // for that notice, or else the stream's first moments
}

// reasons are why a stream might leave.
type reasons struct{ retired, dismissed, cutOff, pilesUp bool }

// A departurePlan is what the stream is to do.
type departurePlan struct {
	ask      bool          // for a notice
	leaving  bool          // end behind the next notice
	overdue  bool          // end now
	reviewIn time.Duration // 0 unless a review is needed even if nothing changes
}

func newDeparture(now time.Duration, readmitted bool) departure {
	return departure{readmitted: readmitted, waitEnds: now + shortestStream}
}

func (d *departure) review(now time.Duration, why reasons) departurePlan {
	left := d.waitEnds - now
	betterElsewhere := (why.cutOff || why.pilesUp) && !d.readmitted
	switch {
	case why.retired && !d.retiring:
		d.retiring = true
		return d.ask(now, noticeWait)
	case d.asked && left > 0:
		return departurePlan{leaving: true, reviewIn: left}
	case d.retiring:
		return departurePlan{overdue: true}
	case why.dismissed || (betterElsewhere && left <= 0):
		return d.ask(now, shortestStream)
	case betterElsewhere:
		return departurePlan{reviewIn: left}
	}
	return departurePlan{}
}

func (d *departure) ask(now, wait time.Duration) departurePlan {
	d.asked = true
	d.waitEnds = now + wait
	return departurePlan{ask: true, leaving: true, reviewIn: wait}
}
