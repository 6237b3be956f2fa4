package detour

import "time"

// A narrow link looks well whenever it is empty. So no way round a slow link is taken, and no such link is
// returned to, until it has stayed prompt under as much padding as it would have to carry. Each move reorders
// messages, which are then sent again, and that can swamp links that are all narrow.

const (
	// A detour is tried for detourTrial, and the direct link for the last returnTrial in which it counts as slow.
	detourTrial = 300 * time.Millisecond
	returnTrial = 1500 * time.Millisecond
	// Padding may slow a detour, as long as that stays this many times as quick as the link.
	farQuicker = 16
	// An intermediary that fails is passed over for firstRest, and for twice as long each time again, up to longestRest.
	firstRest   = 2 * time.Second
	longestRest = time.Minute
)

// A trial is of one detour. The zero value is none.
type trial struct {
	via   uint64
	until time.Duration
	limit time.Duration // on its round trip
}

// A failure is an intermediary's latest, for one peer.
type failure struct {
	at, rest time.Duration
	farLeg   bool // the delay was between those two
}

func (f failure) stands(now time.Duration) bool { return now < f.at+f.rest }

// Trial reports whether a way to id should be sent padding for each message. It is the direct link if via is 0.
func (t *Table) Trial(id uint64) (via uint64, ok bool) {
	p := t.find(id)
	if p == nil || p.down {
		return 0, false
	}
	l := &p.lateness
	mended := p.via != 0 && l.slow && !l.late && l.level < returnTrial/forgiveness
	return p.trial.via, p.trial.via != 0 || mended
}

// Narrow lists the peers that have proved as slow to reach through others as directly, so that the fault is at their end.
func (t *Table) Narrow(now time.Duration) (ids []uint64) {
	for _, to := range t.peers {
		if to.via != 0 || !t.slowLink(to) {
			continue
		}
		ways := 0
		for _, f := range to.failures {
			if f.farLeg && f.stands(now) {
				ways++
			}
		}
		if 2*ways >= len(t.peers) {
			ids = append(ids, to.id)
		}
	}
	return ids
}

// routeRoundDelay returns the intermediary for a link that works, or 0.
func (t *Table) routeRoundDelay(to *peer, now time.Duration, avoid, slow func(id uint64) bool) uint64 {
	if !t.slowLink(to) {
		to.trial = trial{}
		return 0
	}
	present := t.find(to.via)
	if present != nil && t.slowLeg(present, to) {
		to.fail(present, !t.slowLink(present), now)
	}
	direct := max(to.lateness.cost, to.timer.mean)
	eligible := func(p *peer) bool {
		helps := p.costTo(to) < direct || p == present && !slow(p.id)
		// All that a quorum needs may cross it, so its pauses must cost less than the link does.
		return helps && p.timer.worst < direct && !t.slowLeg(p, to) && !to.failures[p.id].stands(now)
	}
	if best := t.find(t.intermediary(to, now, avoid, eligible)); best == nil || best == present {
		to.trial = trial{}
	} else if to.try(best, now) {
		return best.id
	}
	if present != nil && t.reachesBoth(present, to, now) && eligible(present) {
		return present.id
	}
	return 0
}

// try begins or goes on with the trial of a detour to p, and reports whether it has passed.
func (p *peer) try(via *peer, now time.Duration) bool {
	cost := via.costTo(p)
	if p.trial.via != via.id {
		p.trial = trial{via: via.id, until: now + detourTrial, limit: max(farSlowerThan(cost), p.timer.mean/farQuicker)}
	}
	if cost > p.trial.limit {
		p.fail(via, cost > 2*via.timer.mean, now)
		return false
	}
	return now >= p.trial.until
}

func (p *peer) fail(via *peer, farLeg bool, now time.Duration) {
	rest := firstRest
	if last := p.failures[via.id]; now < last.at+last.rest+longestRest {
		rest = max(rest, min(2*last.rest, longestRest))
	}
	p.failures[via.id] = failure{at: now, rest: rest, farLeg: farLeg}
}
