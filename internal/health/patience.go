package health

import "time"

const (
	// A change of leader has helped if the new one goes unaccused for this long.
	honeymoon = time.Second
	// Once several have not, their pauses have raised what passes for usual. A honeymoon then
	// earns only one prompt replacement, and it takes this long to forget them.
	waryHoneymoon = 10 * time.Second
	firstHoldOff  = 500 * time.Millisecond
	maxHoldOffLog = 6 // doublings
	// RallyTime is how soon a deposed leader must be rid of its accusations for its trouble to
	// have been the office's.
	RallyTime = 400 * time.Millisecond
	// A delay so many times longer than any predecessor's, and at least leastWorse, is a new trouble.
	worseFactor = 4
	leastWorse  = 200 * time.Millisecond
)

// Patience decides when an accused leader should go. The answer is at once, until
// replacements stop helping: then the trouble follows the office, and each new leader is
// left in it for twice as long. The zero value is ready for use.
type Patience struct {
	term     uint64
	tookOver time.Duration
	wellFrom time.Duration
	struck   bool   // this leader has been counted
	strikes  int    // leaders in a row who were accused within their honeymoon
	promptIn uint64 // the term whose leader earned that one
	rallied  bool   // this leader's predecessor was well as soon as it had gone

	earlier, present troubles // of the leaders who struck before this one, and of this one
}

// troubles sums up some accusations.
type troubles struct {
	worst      time.Duration
	disk, loss bool
}

func (t troubles) with(other troubles) troubles {
	return troubles{max(t.worst, other.worst), t.disk || other.disk, t.loss || other.loss}
}

// Rallied says that the present leader's predecessor recovered within RallyTime. A short
// honeymoon then no longer shows that the change helped.
func (p *Patience) Rallied() { p.rallied = true }

// Worse records what the present leader is accused of, and reports whether that is unlike what
// made its predecessors go. If so, their replacements say nothing of whether another would help.
func (p *Patience) Worse(a Accusation) bool {
	now, before := troubles{a.Delay, a.Resource == Disk, a.Loss > 0}, p.earlier
	p.present = p.present.with(now)
	return now.worst > max(leastWorse, worseFactor*before.worst) || now.disk && !before.disk || now.loss && !before.loss
}

// Exhausted reports whether the leader of term should be replaced now. Call it often.
func (p *Patience) Exhausted(term uint64, accused bool, now time.Duration) bool {
	if term != p.term {
		p.term, p.tookOver, p.wellFrom, p.struck, p.rallied = term, now, now, false, false
		p.earlier, p.present = p.earlier.with(p.present), troubles{}
	}
	if !accused {
		switch well := now - p.wellFrom; {
		case well >= waryHoneymoon, well >= honeymoon && p.strikes < 2 && !p.rallied:
			p.strikes, p.struck, p.promptIn = 0, true, 0
			p.earlier, p.present = troubles{}, troubles{}
		case well >= honeymoon && p.promptIn == 0:
			p.promptIn = term
		}
		return false
	}
	p.wellFrom = now
	if !p.struck {
		p.strikes, p.struck = p.strikes+1, true
	}
	// One strike is free: the first successor may simply be the second slow replica.
	return p.strikes < 2 || p.promptIn == term || now-p.tookOver >= firstHoldOff<<min(p.strikes-2, maxHoldOffLog)
}
