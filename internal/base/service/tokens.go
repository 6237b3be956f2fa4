package service

import (
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// A TokenJudge is a Backend at which a simple token that is in use outlasts the time sealed into it.
type TokenJudge interface {
	// UseToken is false if the token is known to have expired. It does not block.
	UseToken(api.Token) bool
}

// A TokenKeeper is a TokenJudge that records the uses itself. Its methods take simple tokens, and do not block.
// Only a token that has been believed may be held or prolonged.
type TokenKeeper interface {
	// HoldToken counts a token as in use until release is called.
	HoldToken(api.Token) (release func())
	ProlongToken(token api.Token, until time.Time)
	// MayHaveMissedUse is for a token that UseToken has refused, and reports whether it may be alive at other replicas.
	MayHaveMissedUse(api.Token) bool
}

func mayHaveMissedUse(b Backend, token api.Token) bool {
	keeper, ok := b.(TokenKeeper)
	return ok && !token.IsJWT() && keeper.MayHaveMissedUse(token)
}

// UseToken reports whether a token has yet to expire, as far as b knows.
func UseToken(b Backend, token api.Token) bool {
	if judge, ok := b.(TokenJudge); ok && !token.IsJWT() {
		return judge.UseToken(token)
	}
	return time.Now().Before(token.Expiry())
}

// HoldToken keeps the credential of a stream or a wait in use, if it is a simple token and b is a TokenKeeper.
func HoldToken(b Backend, credential []byte) (release func()) {
	token, isToken := api.ParseToken(credential)
	if keeper, ok := b.(TokenKeeper); ok && isToken && !token.IsJWT() {
		return keeper.HoldToken(token)
	}
	return func() {}
}
