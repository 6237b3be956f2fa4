package login

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

// issue returns a token of the configured kind, for a user whose password has been checked.
func (d *Authenticator) issue(state *auth.State, name string) (string, error) {
	if d.jwts != nil {
		return d.jwts.issue(state, name)
	}
	// Rounding up gives the clients of one user the same token, so a relay can share their watches.
	grain := max(d.tokenLife/4, time.Second)
	expiry := time.Now().Add(d.tokenLife + grain).Truncate(grain)
	return state.Token(state.User(name), expiry.Unix()).String(), nil
}

// Resolve turns a credential from service.Caller into one that auth.State can judge. A token that is not of the configured
// kind, or whose signature is wrong, becomes a bad one. So does one that cannot be checked now, which the error says. It does not block.
func (d *Authenticator) Resolve(credential []byte) ([]byte, error) {
	token, isToken := api.ParseToken(credential)
	switch {
	case service.IsDoubtedToken(credential):
		return service.BadToken(), api.ErrDoubtedToken
	case !isToken, d.jwts == nil && !token.IsJWT():
		return credential, nil
	case d.jwts != nil && token.IsJWT():
		return d.jwts.resolve(credential, token, d.replica.RecentAuth())
	}
	return service.BadToken(), nil
}
