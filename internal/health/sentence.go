package health

import "time"

const (
	firstProbation = 1500 * time.Millisecond
	maxProbation   = 24 * time.Second
	// A replica convicted again within this time of its release serves twice as long.
	relapseWindow = 20 * time.Second
	// No single pause or collection keeps a replica accused for this long.
	lastingAfter = 1200 * time.Millisecond
	// Brief pauses add up to that only slowly. They are lasting too once they have kept coming,
	// less than lastingAfter apart, for this long.
	recurringAfter = 3 * time.Second
	// A verdict names another resource once the accusers have for this long.
	renameAfter = 500 * time.Millisecond
)

// A sentence is the verdict on one replica over time. It outlasts the accusations by a
// probation, since a replica relieved of its clients and leadership often looks well
// before it is.
type sentence struct {
	Accusation
	accused    bool
	since      time.Duration
	accusedAt  time.Duration
	namedAt    time.Duration // when the accusers last did not dispute Resource
	releasedAt time.Duration
	probation  time.Duration
	accusedFor time.Duration // in all, since the conviction
	streakFrom time.Duration // accusations have been less than lastingAfter apart since then
	lasting    bool
}

func (s *sentence) update(charge Accusation, upheld bool, now time.Duration) {
	if s.accused && s.Resource != None {
		s.accusedFor += min(now-s.accusedAt, Freshness)
	}
	if s.accused = charge.Resource != None; !s.accused {
		if served := now - s.accusedAt; s.Resource != None && (served >= s.probation || served >= firstProbation && !upheld) {
			s.release(now)
		}
		s.namedAt = now
		return
	}
	if s.Resource == None {
		s.since, s.accusedFor, s.streakFrom, s.lasting = now, 0, now, false
		switch free := now - s.releasedAt; {
		case s.probation == 0 || free > relapseWindow:
			s.probation = firstProbation
		case free > accusationHold: // or else it was only pardoned, to make room for another
			s.probation = min(2*s.probation, maxProbation)
		}
	}
	// A stopped processor looks like a slow network until the replica wakes and says otherwise.
	explained := s.Resource == Network && charge.Resource == CPU
	if s.Resource == None || s.Resource == charge.Resource || explained || now-s.namedAt >= renameAfter {
		s.Accusation, s.namedAt = charge, now
	}
	if now-s.accusedAt >= lastingAfter {
		s.streakFrom = now
	}
	s.accusedAt, s.lasting = now, s.lasting || s.accusedFor >= lastingAfter || now-s.streakFrom >= recurringAfter
}

func (s *sentence) release(now time.Duration) { s.Accusation, s.releasedAt = Accusation{}, now }

const (
	// A change of leader has helped if the new one goes unaccused for this long.
	honeymoon = time.Second
	// Once several have not, their pauses have raised what passes for usual. A honeymoon then
	// earns only one prompt replacement, and it takes this long to forget them.
	waryHoneymoon = 10 * time.Second
	firstHoldOff  = 500 * time.Millisecond
	maxHoldOffLog = 6 // doublings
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
}

// Exhausted reports whether the leader of term should be replaced now. Call it often.
func (p *Patience) Exhausted(term uint64, accused bool, now time.Duration) bool {
	if term != p.term {
		p.term, p.tookOver, p.wellFrom, p.struck = term, now, now, false
	}
	if !accused {
		switch well := now - p.wellFrom; {
		case well >= waryHoneymoon, well >= honeymoon && p.strikes < 2:
			p.strikes, p.struck, p.promptIn = 0, true, 0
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
