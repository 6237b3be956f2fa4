package catchup

import "time"

// A grace is the least time that a stream is given, whatever is thought of its donor. To make one large piece can
// leave any donor silent, slow or absent, and a fetcher that always left for those reasons would never get it.
//
// It has no limit, but grows only when a stream that had all of it is answered after all. So a donor that is
// dead or cut off adds nothing, and a burst of late pieces counts once.
type grace struct {
	lasts time.Duration
	// Pieces of the streams after counted, and up to wasted, show that it is too short.
	counted, wasted uint64
}

// noteWasted is told of a stream that was abandoned with nothing to show for it.
func (g *grace) noteWasted(stream uint64) { g.wasted = stream }

// notePiece is told of each piece's stream, of the latest one opened, and of the wait that the path calls for.
func (g *grace) notePiece(stream, latest uint64, patience time.Duration) {
	if stream > g.counted && stream <= g.wasted {
		g.lasts = 2 * max(g.lasts, min(patience, maxSilence/4)) // An outage that has just ended passes for a round trip.
		g.counted = latest
	}
}
