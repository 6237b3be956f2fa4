package fanout

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/slowness/uplink"
)

// A Spreader decides which of a follower's batches are copied to the other followers, and to which.
type Spreader struct {
	linkBytesASecond int64
	spacing, maxLag  time.Duration

	narrowUntil time.Duration // this replica's link has lately been too narrow for copies
}

// NewSpreader is given the arguments of LeastBytes, and the lag from which the leader sends a follower no appends.
func NewSpreader(linkBytesASecond int64, spacing, maxLag time.Duration) *Spreader {
	return &Spreader{linkBytesASecond: linkBytesASecond, spacing: spacing, maxLag: maxLag}
}

// WorthCopying reports whether a batch would burden the leader's link, and its copies would be in time over this replica's own.
func (s *Spreader) WorthCopying(v group.View, own uplink.Figures, bytes int) bool {
	leader, followers := v.Peer(v.Leader), len(v.Peers())
	if bytes < LeastBytes(s.linkBytesASecond, s.spacing, followers) || bytes > MostBytes(max(own.Best, leader.Report.LinkBest), followers) {
		return false
	}
	// Copies multiply what this replica sends. So a link that has lately been full and judged slow takes the burden only while the
	// leader's has a queue too. Being full is not enough: a burst fills sound links too, and the leader's would then carry everything.
	slow := v.Health.Slow(v.ID())
	if own.Full > 0 && slow || v.Health.Verdict(v.ID()).Resource == health.Narrowed {
		s.narrowUntil = v.Now + narrowLasts
	}
	return v.Now >= s.narrowUntil || !slow && leader.Report.LinkQueues
}

// WouldUseCopy reports whether p takes the leader's appends, and would have a copy before the append that needs it.
func (s *Spreader) WouldUseCopy(v group.View, p *group.Peer) bool {
	follows := p.ID != v.Leader && p.Report.WantsCopies && p.Present(v.Now)
	return follows && v.LagOf(p.Report.LastIndex) < s.maxLag+2*p.Path.Distance() && !v.SlowToReach(p.ID)
}
