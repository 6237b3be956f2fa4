package health

import "time"

const (
	// floorProbes is how many replies in a row must all be late before the floor has risen.
	floorProbes = 50
	// riseMargin is the least rise that counts. A write crosses a slow replica's link up to four
	// times, so this much can double the p99 of a cluster with fast disks.
	riseMargin = 500 * time.Microsecond
	// baseCreep lets a lasting change become the link's normal state, at about a millisecond in five minutes of load.
	baseCreep = time.Microsecond
)

// A floor watches the quickest of one replica's recent replies. A busy machine still answers
// some probes at once, so the floor shows a far smaller delay than dragRule dares to call slow.
// It is compared with the link's own past, since a replica in another zone is not a sick one.
type floor struct {
	base   time.Duration // the least ever, more or less; zero until the first run ends
	level  time.Duration // the least of the last whole run of floorProbes, and since
	least  time.Duration // in the present run
	probes int
}

func (f *floor) observe(roundTrip time.Duration) {
	if f.probes == floorProbes {
		f.probes, f.level = 0, f.least
		if f.base += baseCreep; f.base == baseCreep || f.level < f.base {
			f.base = f.level
		}
	}
	if f.probes++; f.probes == 1 || roundTrip < f.least {
		f.least = roundTrip
	}
	f.level = min(f.level, roundTrip)
}

// rise is proven, and suspectedRise may be the start of one. The second is the yardstick for the
// first, so that when all links slow down together none is found out before the others.
func (f *floor) rise() time.Duration { return f.level - f.base }

func (f *floor) suspectedRise() time.Duration { return max(0, f.least-f.base) }

// slack is the tail to allow for. A link that is slow to begin with also slows more under a
// leader's own traffic, so it must more than double.
func (f *floor) slack() time.Duration { return f.base * 5 / 8 }
