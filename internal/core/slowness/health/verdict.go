package health

import "time"

const (
	firstProbation = 1500 * time.Millisecond
	maxProbation   = 24 * time.Second
	// A replica that gets another verdict within this time of its release has twice as long a probation.
	relapseWindow = 20 * time.Second
	// No single pause or collection keeps a replica accused for this long.
	lastingAfter = 1200 * time.Millisecond
	// Brief pauses add up to that only slowly. They are lasting too once they have kept coming,
	// less than lastingAfter apart, for this long.
	recurringAfter = 3 * time.Second
	// A verdict names another resource once the accusers have for this long.
	renameAfter = 500 * time.Millisecond
)

// A verdictState is the verdict on one replica over time. It outlasts the accusations by a
// probation, since a replica relieved of its clients and leadership often looks well
// before it is.
type verdictState struct {
	Accusation
	accused    bool
	since      time.Duration
	accusedAt  time.Duration
	namedAt    time.Duration // when the accusers last did not dispute Resource
	releasedAt time.Duration
	probation  time.Duration
	accusedFor time.Duration // in all, since the verdict
	streakFrom time.Duration // accusations have been less than lastingAfter apart since then
	lasting    bool
	relapsed   bool // it had only just served its probation for another
}

func (s *verdictState) update(charge Accusation, upheld bool, now time.Duration) {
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
		quiet := now - s.accusedAt
		s.relapsed = s.probation > 0 && firstProbation <= quiet && quiet < recursWithin
		switch free := now - s.releasedAt; {
		case s.probation == 0 || free > relapseWindow:
			s.probation = firstProbation
		case free > accusationHold: // or else it was only pardoned, to make room for another
			s.probation = min(2*s.probation, maxProbation)
		}
	}
	// A stopped processor looks like a slow network until the replica wakes and says otherwise.
	explained := s.Resource == Network && (charge.Resource == CPU || charge.Resource == Narrowed)
	if s.Resource == None || s.Resource == charge.Resource || explained || now-s.namedAt >= renameAfter {
		s.Accusation, s.namedAt = charge, now
	}
	if now-s.accusedAt >= lastingAfter {
		s.streakFrom = now
	}
	s.accusedAt, s.lasting = now, s.lasting || s.accusedFor >= lastingAfter || now-s.streakFrom >= recurringAfter
}

func (s *verdictState) release(now time.Duration) { s.Accusation, s.releasedAt = Accusation{}, now }
