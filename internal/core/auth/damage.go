package auth

import (
	"bytes"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/authpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/internal/base/intact"
)

// Memory can flip a bit. So whatever grants or denies access to a key is checked as it is used, and a user or role is checked
// whole before it is shown or replaced. A failed check panics: see package intact. Each costs about as much as the use itself.

const damagedUser intact.Damage = "a user or role"

// Check panics if a user's ID has been damaged, or whether it has the root role. The user may be nil.
func (u *User) Check() { intact.Require(u == nil || u.sum == u.checksum(), damagedUser) }

func (u *User) checksum() uint64 { return uint64(u.id) | protowire.EncodeBool(u.root)<<32 }

// checkedRole returns the name of a user's i'th role.
func (u *User) checkedRole(i int) string {
	name := u.record.Roles[i]
	intact.Require(u.roleSums[i] == xxhash.Sum64String(name), damagedUser)
	return name
}

func (u *User) checkedRecord() *authpb.User {
	intact.Require(bytes.Equal(u.encoded, marshal(binary.BigEndian.AppendUint32(nil, u.id), u.record)), damagedUser)
	return u.record
}

func (r *role) checkedRecord() *authpb.Role {
	intact.Require(bytes.Equal(r.encoded, marshal(nil, r.record)), damagedUser)
	return r.record
}

// checksum covers only what a short key is compared with, or a lookup could cost far more than it is charged.
func (s *span) checksum() uint64 {
	head := func(key []byte) uint64 { return xxhash.Sum64(key[:min(len(key), ShortKey)]) }
	return head(s.from) - 2*head(s.to)
}

// checkAround is given where a search has ended. A damaged span that misled it is that one or the next.
func (s spans) checkAround(i int) {
	for i, end := max(i, 0), min(i+2, len(s)); i < end; i++ {
		intact.Require(s[i].sum == s[i].checksum(), damagedUser)
	}
}
