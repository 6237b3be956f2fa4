package health

import "time"

const (
	// surgeAllowance passes for a quorum's worst delay during a surge. A processor under a quota
	// stops for up to 100 ms, and the busiest replica, which is the leader, stops first.
	surgeAllowance = 150 * ms
	// Less load than this, in bytes a second, explains no delay.
	leastSurge = 4 << 20

	surgeSlot   = 50 * ms
	surgeSlots  = int(time.Second / surgeSlot)
	recentSlots = 3
	// A surge outlasts its load by up to surgeLingers, while queues drain.
	surgeLingers = time.Second
	// A load that nobody has had to refuse for this long is the usual one, even if replies are
	// late under it. It becomes so sooner if none is later than promptReply.
	surgeSettles = 3 * time.Second
	promptReply  = 15 * ms
)

// A surge tells slowness that load has caused from a fault. Replacing an overloaded leader only
// overloads the next, and moving clients adds to the load. A fault does not make clients want
// more, so the evidence is the demand itself, well above what it was a moment ago.
type surge struct {
	slots   [surgeSlots]int // bytes offered in the last second
	slot    int
	slotEnd time.Duration
	usual   int // bytes a second

	since, until         time.Duration
	lateAt, overloadedAt time.Duration
}

// Offered records new calls at the door of id, and whether that door is refusing some. A slow
// replica's do not count: they are as likely a backlog as a demand.
func (d *Detector) Offered(id uint64, bytes int, overloaded bool, now time.Duration) {
	if s := &d.surge; !d.Slow(id) {
		s.advance(now)
		if s.slots[s.slot] += bytes; overloaded {
			s.overloadedAt = now
		}
	}
}

// Surging reports whether delays are being put down to load.
func (d *Detector) Surging(now time.Duration) bool { return now < d.surge.until }

// allowance returns the delay that load explains at present, given the worst that there is.
func (s *surge) allowance(worstReply, now time.Duration) time.Duration {
	if s.advance(now); worstReply > promptReply {
		s.lateAt = now
	}
	// The whole second must be above the usual too, which a backlog after a pause is not.
	if recent := s.sum(recentSlots) * surgeSlots / recentSlots; recent >= max(s.usual+s.usual/2, leastSurge) &&
		s.sum(surgeSlots) >= s.usual+s.usual/10 {
		if now >= s.until {
			s.since = now
		}
		s.until = now + min(2*(surgeSlot+now-s.since), surgeLingers)
	}
	if now < s.until {
		return surgeAllowance
	}
	return 0
}

func (s *surge) sum(slots int) (bytes int) {
	for i := range slots {
		bytes += s.slots[(s.slot-i+surgeSlots)%surgeSlots]
	}
	return bytes
}

func (s *surge) advance(now time.Duration) {
	for s.slotEnd = max(s.slotEnd, now-time.Second); s.slotEnd <= now; s.slotEnd += surgeSlot {
		if s.slot == surgeSlots-1 {
			s.endSecond(now)
		}
		s.slot = (s.slot + 1) % surgeSlots
		s.slots[s.slot] = 0
	}
}

func (s *surge) endSecond(now time.Duration) {
	unrefusedFrom := max(s.since, s.overloadedAt)
	if now >= s.until || now-unrefusedFrom >= surgeSettles || now-max(unrefusedFrom, s.lateAt) >= time.Second {
		s.usual, s.until = max(s.sum(surgeSlots), s.usual-s.usual/4), 0
	}
}
