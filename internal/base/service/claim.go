package service

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A Claim is what a JWT says, once a replica has checked its signature. It takes the JWT's place as a command's
// credential, so the log replays without any key. Caller.Credential never lets a client present one.
type Claim struct {
	Name     []byte
	Revision uint64 // of the users and roles
	Expires  int64
	// Sealed is the ordinary token inside a JWT that a replica issued, and is empty in any other.
	Sealed []byte
}

const (
	// claimed starts an encoded Claim. No token or vouched name can start with it.
	claimed        = 1
	claimHeadBytes = 1 + 8 + 8
)

// Encode returns the claim as a credential.
func (c Claim) Encode() []byte {
	b := binary.BigEndian.AppendUint64([]byte{claimed}, c.Revision)
	b = binary.BigEndian.AppendUint64(b, uint64(c.Expires))
	b = protowire.AppendBytes(b, c.Sealed)
	return slices.Clip(append(b, c.Name...))
}

// ParseClaim undoes Encode. The result shares the credential's memory.
func ParseClaim(credential []byte) (c Claim, ok bool) {
	if len(credential) < claimHeadBytes || credential[0] != claimed {
		return Claim{}, false
	}
	sealed, n := protowire.ConsumeBytes(credential[claimHeadBytes:])
	if n < 0 {
		return Claim{}, false
	}
	return Claim{
		Name:     credential[claimHeadBytes+n:],
		Revision: binary.BigEndian.Uint64(credential[1:]),
		Expires:  int64(binary.BigEndian.Uint64(credential[9:])),
		Sealed:   sealed,
	}, true
}
