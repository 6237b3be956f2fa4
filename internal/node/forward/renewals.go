package forward

import "github.com/quarrystone/steadyhand/internal/base/service"

// nameRenewal gives a renewal that is about to go to the replica a stamp, which a forwarded copy then shares. Only the first
// of the two to arrive prolongs its leases. It has no Born, so a frontend replaces it if the renewal must be logged as a command.
func (c *localCall) nameRenewal(local *service.Call) {
	if !service.IsRenewal(&c.command) || c.command.Session != 0 {
		return
	}
	c.command.Session, c.command.Sequence = c.owner.renewer, c.owner.renewals.Add(1)
	local.Command.Session, local.Command.Sequence = c.command.Session, c.command.Sequence
}
