package disklimit

import (
	"math"
	"slices"
	"time"
)

const (
	// roomLasts is how long the room that is left would last at the rate that it allows. That rate falls with the room.
	roomLasts = 30 * time.Minute
	// A burst may take so much of a ration at once.
	burstLasts = 2 * time.Minute
)

// LogRoom returns what the logs of a quorum can take while puts are refused. If a quorum has room for
// a base, one of those disks is hung, so it is the most that any other has.
func (v View) LogRoom() int64 {
	rooms := make([]int64, 0, 8)
	for _, voter := range v.Voters {
		if voter.Present && voter.NoRoomForBase {
			rooms = append(rooms, voter.LogRoom)
		}
	}
	if len(rooms) == 0 {
		return math.MaxInt64
	}
	slices.Sort(rooms)
	needed := min(max(v.Quorum-v.survey(false).withRoom, 1), len(rooms))
	return rooms[len(rooms)-needed]
}

// A Ration keeps one kind of command at one frontend from using up the log's room. The zero value is full.
type Ration struct {
	taken   float64 // bytes, less those that time has made up for
	takenAt time.Duration
}

// Take reports whether a command may be logged, given the frontend's share of the room. A flood
// of large commands never keeps out a smaller one for long.
func (r *Ration) Take(bytes int, room int64, now time.Duration) bool {
	rate := float64(room) / roomLasts.Seconds()
	burst := rate * burstLasts.Seconds()
	r.taken = max(min(r.taken, burst)-rate*(now-r.takenAt).Seconds(), 0)
	r.takenAt = now
	if r.taken+float64(bytes) > burst {
		return false
	}
	r.taken += float64(bytes)
	return true
}
