package replica

import "time"

// watchUnread tells the horizon how long clients' input has waited at each voter. Every replica does so, since any may lead next.
func (r *Replica) watchUnread() {
	if r.health.MostSaturated() {
		r.horizon.Overloaded(r.now)
	}
	r.horizon.Unread(r.cfg.Unread(), r.now)
	for _, p := range r.group.Peers() {
		if p.PresentVoter(r.now) {
			r.horizon.Unread(time.Duration(p.Report.UnreadWait), r.now)
		}
	}
}
