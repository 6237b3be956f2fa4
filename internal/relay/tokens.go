package relay

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// UseToken implements service.TokenJudge. Only the voters know whether a token has been in use elsewhere, and they judge every call.
func (*Relay) UseToken(api.Token) bool { return true }

// mayExpireBy reports whether a credential is a token that the voters might by then refuse as expired.
func (r *Relay) mayExpireBy(credential []byte, when time.Time) bool {
	token, isToken := api.ParseToken(credential)
	return isToken && !when.Before(token.Expiry()) && !when.Before(r.proven.goodUntil(credential))
}

// needsTokenCheck reports whether a call must wait for checkToken.
func (r *Relay) needsTokenCheck(c *call) bool {
	mayWrite := c.isWrite || c.Command.Session != 0
	if !mayWrite || !r.published.Load().AuthEnabled {
		return false
	}
	credential := c.Command.Credential
	if token, _ := api.ParseToken(credential); token.IsJWT() { // whose expiry was checked when its call began
		return false
	}
	return service.IsBadToken(credential) || c.lane != renewalLane && r.mayExpireBy(credential, time.Now())
}
