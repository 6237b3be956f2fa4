package node

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

const (
	// A replica is far from its clients if nearly all their round trips are over farFactor times those at a quorum, and farMargin more.
	// The kernel's figure includes delayed acknowledgements, of up to 40 ms.
	farFactor = 1.5
	farMargin = 45 * time.Millisecond
	// Those that are parked have none, so it stays far while they are stillFarMargin more.
	stillFarMargin = 10 * time.Millisecond
	// Vitals are believed for vitalsLast.
	vitalsLast = 2 * time.Second
	// The finding changes only once the evidence has been against it for farSettles.
	farSettles = 500 * time.Millisecond
)

// A clientSide notices that the way between this replica and its clients is slow, which no peer can see. It needs
// nobody's consent, since it moves only its own clients. But it does nothing while another replica is slow or as far,
// since a client that has only those two could be sent away by both.
type clientSide struct {
	far      bool
	agreedAt time.Time // when the evidence last did
}

func (c *clientSide) isFar(s *service.Status, now time.Time) bool {
	if seems := c.seemsFar(s); seems == c.far || now.Sub(c.agreedAt) >= farSettles {
		c.far, c.agreedAt = seems, now
	}
	return c.far
}

func (c *clientSide) seemsFar(s *service.Status) bool {
	own, nearer := time.Duration(selfIn(s).Vitals.GetNearClients()), 0
	for _, m := range s.Members {
		theirs := time.Duration(m.Vitals.GetFarClients())
		limit := time.Duration(farFactor*float64(theirs)) + farMargin
		if c.far {
			limit = theirs + stillFarMargin
		}
		switch {
		case m.ID == s.MemberID || m.Vitals == nil || m.VitalsAge >= vitalsLast:
		case m.Lasting || theirs > 0 && own <= limit:
			return false
		case theirs > 0:
			nearer++
		}
	}
	return 2*nearer > len(s.Members)
}
