package catchup

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// This file is what a standby adds to a catch-up. The leader sends it no entries, so it fetches them for good, by a stream that
// follows the log: the donor, its feeder, sends each entry once it has applied it. No commit waits for either of them.
//
// The rules for a useless donor hold as ever. But a standby's clients feel a feeder that is merely late, which those rules would
// keep. So the standby also compares its feeder with the other followers, whose reports say what they could have given.
//
// For example, a follower reports that it has applied entry 900, and the standby has 897. If the feeder has not brought
// entry 900 some milliseconds later, that follower takes over. Next to nothing was on its way, so no race is needed.

// lateFeed is how much later than another follower's report a feeder may be, beyond its round trip. It is two of a busy
// replica's intervals between reports, and the leader's own followers are not called slow for less.
const lateFeed = 10 * time.Millisecond

// owed is an entry that another follower could have given, and that the feeder has yet to. The zero value is none.
type owed struct {
	index           uint64
	feeder, witness *Peer
	since           time.Duration
}

// level reports whether this replica has all that the leader is known to have applied.
func (v *View) level() bool { return v.Leader != nil && v.Commit >= v.Leader.Report.Applied }

// firstChoice is the place among the peers from which this replica looks for a donor. Standbys have consecutive
// ranks at first, and so take different followers.
func (v *View) firstChoice() int {
	if !v.Standby {
		return v.Rank
	}
	var followers []int
	for i, p := range v.Peers {
		if !p.Standby && !p.Report.Leading {
			followers = append(followers, i)
		}
	}
	if len(followers) == 0 {
		return 0
	}
	return followers[v.Rank%len(followers)]
}

// reviewFeed excuses a feeder that has nothing to give, and leaves one that is later than another follower.
func (f *Fetcher) reviewFeed(v *View) {
	s, o := &f.stream, &f.owed
	if !s.open || !s.request.Follow {
		*o = owed{}
		return
	}
	if v.level() {
		s.pieceAt = v.Now
		f.pass(v)
	}
	if v.Commit >= o.index || o.feeder != f.donor || !s.level || !f.suitable(v, o.witness) {
		*o = owed{}
		ahead := func(p *Peer) bool {
			return p != f.donor && !p.Report.Leading && p.Report.Applied > v.Commit && f.suitable(v, p)
		}
		witness := f.bestPeer(v, ahead)
		if witness == nil || !s.level {
			return
		}
		*o = owed{index: witness.Report.Applied, feeder: f.donor, witness: witness, since: v.Now}
	}
	if f.host.Due(o.since + lateFeed + max(f.donor.Path.Distance(), o.witness.Path.Distance())) {
		f.fail(v, f.donor, "it fed later than another follower could", 0)
		f.closeStream(v.Now)
		f.changeDonor(v, o.witness, 0)
		*o = owed{}
	}
}

// stopFeed answers a piece that was not wanted. A feeder that has been left would otherwise send a whole window more.
func (f *Fetcher) stopFeed(from *Peer, piece *wire.Piece) {
	if s := &f.stream; piece.Level && (!s.open || s.request.Number != piece.Fetch) {
		f.host.SendFetch(from.ID, &wire.Fetch{Number: piece.Fetch, More: true, Stop: true})
	}
}
