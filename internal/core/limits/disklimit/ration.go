package disklimit

import (
	"math"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/base/splitmix"
)

// logRoom returns what the logs of a quorum can take while puts are refused. If a quorum has room for
// a base, one of those disks is hung, so it is the most that any other has.
func (d disks) logRoom() int64 {
	rooms := make([]int64, 0, 8)
	for _, v := range d.Voters {
		if v.Present && v.LogRoom > 0 {
			rooms = append(rooms, v.LogRoom)
		}
	}
	if len(rooms) == 0 {
		return math.MaxInt64
	}
	slices.Sort(rooms)
	needed := min(max(d.Quorum-d.survey(false).withRoom, 1), len(rooms))
	return rooms[len(rooms)-needed]
}

// A write is a command that wants some of the log's room.
type write struct {
	Bytes  int
	Adds   bool // so it will be refused
	Sender share.Holder
}

// rations keep one frontend's writes from using up the log's room. The zero value is full.
//
// Nobody can tell beforehand which writes will free anything. So the last ration is for senders that
// have not just been refused, which no flood can take, whatever its commands.
type rations struct {
	adding, other, patient ration
	hastyUntil             [4096]time.Duration // by a hash of the sender
}

// take reports whether a write may be logged, given the frontend's share of the room.
func (r *rations) take(w write, room int64, now time.Duration) bool {
	if w.Adds {
		return r.adding.take(w.Bytes, room, now)
	}
	if r.other.take(w.Bytes, room, now) {
		return true
	}
	hastyUntil := &r.hastyUntil[splitmix.Hash(uint64(w.Sender.Tenant), w.Sender.Client)%uint64(len(r.hastyUntil))]
	hasWaited := now >= *hastyUntil
	*hastyUntil = now + stayAway
	return hasWaited && r.patient.take(w.Bytes, room, now)
}

type ration struct {
	taken   float64 // bytes, less those that time has made up for
	takenAt time.Duration
}

func (r *ration) take(bytes int, room int64, now time.Duration) bool {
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
