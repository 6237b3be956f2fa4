// Package auth is the replicated users, roles and permissions, with etcd's rules for them.
//
// A State never changes: a command yields a new one, which shares most of its memory. So the
// store's goroutine can hand it to those that check passwords, and notice a change by comparing
// pointers. Like the store it is deterministic, and reads no clock.
package auth

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/btree"
	"go.etcd.io/etcd/api/v3/authpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/internal/base/intact"
)

const (
	// Root names both the user that must exist, and the role that may do anything.
	Root = "root"
	// MaxUserID is the highest number that a user can have. A session has three bytes for it,
	// and keeps the last three values for itself.
	MaxUserID = 1<<24 - 4
	// MaxBytes bounds the encoded users and roles, which end every checkpoint.
	MaxBytes = 16 << 20
	// ShortKey is the longest key that is looked for in a role at a fixed cost. It is part of the state machine.
	ShortKey = 256
	// stampField is the one field that a user's record has beyond etcd's. It says how many changes
	// had been made when the password was last set again, and so differs each time, though the hash may not.
	stampField = 75
)

// A State is all that is known of users and roles. Nil is the state of a new cluster, in which
// authentication is off.
type State struct {
	enabled bool
	changes uint64 // etcd's auth revision, less one
	epoch   uint64 // how often authentication has been turned off, which voids all tokens
	history uint64 // seals tokens too: see InHistory. Like the lineage, it is no part of Hash
	secret  Secret // likewise
	lastID  uint64
	rules   uint32 // of the change that made it, and of no use afterwards

	users *btree.Map[string, *User]
	byID  *btree.Map[uint32, *User]
	roles *btree.Map[string, *role]
	bytes int
	sum   uint64 // of the hashes of all users and roles
}

// A User never changes either.
type User struct {
	id      uint32
	root    bool
	record  *authpb.User
	encoded []byte
	key     [sha256.Size]byte // seals its tokens, with the Secret

	sum      uint64   // see Check
	roleSums []uint64 // of the names in record.Roles
}

// ID is never given to another user, not even one of the same name. It is 0 for nil.
func (u *User) ID() uint32 {
	if u == nil {
		return 0
	}
	return u.id
}

// Name is empty for nil. It must not be modified.
func (u *User) Name() []byte {
	if u == nil {
		return nil
	}
	return u.record.Name
}

// PasswordHash is bcrypt's, or empty if the user cannot log in with a password.
func (u *User) PasswordHash() []byte {
	const shortestHash = 59 // anything less could be guessed, and so could the tokens' key
	if u == nil || len(u.record.Password) < shortestHash {
		return nil
	}
	return u.record.Password
}

type role struct {
	record      *authpb.Role
	encoded     []byte
	read, write spans
	longest     int // of the keys in its permissions
}

// Enabled reports whether credentials matter.
func (s *State) Enabled() bool { return s != nil && s.enabled }

// Bytes is what counts against MaxBytes.
func (s *State) Bytes() int {
	if s == nil {
		return 0
	}
	return s.bytes
}

// InHistory returns a state that takes no token or receipt of any other history. Zero stands for all
// histories from before tokens were sealed with one.
func (s *State) InHistory(id uint64) *State {
	if s == nil || s.history == id {
		return s
	}
	next := s.draft()
	next.history = id
	return next
}

// History is what InHistory was given. Encode leaves it out.
func (s *State) History() uint64 {
	if s == nil {
		return 0
	}
	return s.history
}

// User returns the user of that name, or nil.
func (s *State) User(name string) *User {
	if s == nil {
		return nil
	}
	u, _ := s.users.Get(name)
	return u
}

// HasID reports whether the user with an ID still exists.
func (s *State) HasID(id uint32) bool { return s.UserByID(id) != nil }

// UserByID returns that user, or nil.
func (s *State) UserByID(id uint32) *User {
	if s == nil {
		return nil
	}
	u, _ := s.byID.Get(id)
	return u
}

func (s *State) role(name string) *role {
	r, _ := s.roles.Get(name)
	return r
}

// Hash summarises the state. It is 0 for nil.
func (s *State) Hash() uint64 {
	if s == nil {
		return 0
	}
	return xxhash.Sum64(s.appendCounters(make([]byte, 0, 4*binary.MaxVarintLen64))) + s.sum
}

// draft returns a copy that may be changed until anyone else sees it.
func (s *State) draft() *State {
	if s == nil {
		return &State{users: new(btree.Map[string, *User]), byID: new(btree.Map[uint32, *User]), roles: new(btree.Map[string, *role])}
	}
	d := *s
	d.users, d.byID, d.roles = s.users.Copy(), s.byID.Copy(), s.roles.Copy()
	return &d
}

func (s *State) count(encoded []byte, sign int) {
	s.bytes += sign * len(encoded)
	s.sum += uint64(sign) * xxhash.Sum64(encoded)
}

func (s *State) putUser(id uint32, record *authpb.User) {
	s.deleteUser(s.User(string(record.Name)))
	u := &User{
		id: id, record: record, root: slices.Contains(record.Roles, Root),
		key:     sha256.Sum256(slices.Concat(record.Password, []byte(record.ProtoReflect().GetUnknown()))),
		encoded: marshal(binary.BigEndian.AppendUint32(nil, id), record),
	}
	u.sum = u.checksum()
	for _, name := range record.Roles {
		u.roleSums = append(u.roleSums, xxhash.Sum64String(name))
	}
	s.users.Set(string(record.Name), u)
	s.byID.Set(id, u)
	s.count(u.encoded, +1)
}

func (s *State) deleteUser(u *User) {
	if u != nil {
		s.users.Delete(string(u.checkedRecord().Name))
		s.byID.Delete(u.id)
		s.count(u.encoded, -1)
	}
}

func (s *State) putRole(record *authpb.Role) {
	s.deleteRole(s.role(string(record.Name)))
	r := &role{
		record: record, encoded: marshal(nil, record),
		read: newSpans(record.KeyPermission, authpb.Permission_READ), write: newSpans(record.KeyPermission, authpb.Permission_WRITE),
	}
	for _, p := range record.KeyPermission {
		r.longest = max(r.longest, len(p.Key), len(p.RangeEnd))
	}
	s.roles.Set(string(record.Name), r)
	s.count(r.encoded, +1)
}

func (s *State) deleteRole(r *role) {
	if r != nil {
		s.roles.Delete(string(r.checkedRecord().Name))
		s.count(r.encoded, -1)
	}
}

// marshal is given only messages whose strings were valid when they were decoded.
func marshal(b []byte, m proto.Message) []byte {
	b, _ = proto.MarshalOptions{Deterministic: true}.MarshalAppend(b, m)
	return b
}

func (s *State) appendCounters(b []byte) []byte {
	for _, n := range [...]uint64{protowire.EncodeBool(s.enabled), s.changes, s.epoch, s.lastID} {
		b = protowire.AppendVarint(b, n)
	}
	return b
}

// Encode returns what Decode reads: nothing for nil. It panics if a user or role has been damaged in memory.
func (s *State) Encode() []byte {
	if s == nil {
		return nil
	}
	b := s.appendCounters(make([]byte, 0, s.bytes+4*(s.users.Len()+s.roles.Len()+16)))
	b = protowire.AppendVarint(b, uint64(s.users.Len()))
	var sum uint64
	add := func(encoded []byte) bool {
		b = protowire.AppendBytes(b, encoded)
		sum += xxhash.Sum64(encoded)
		return true
	}
	s.users.Scan(func(_ string, u *User) bool { return add(u.encoded) })
	s.roles.Scan(func(_ string, r *role) bool { return add(r.encoded) })
	intact.Require(sum == s.sum, damagedUser)
	return b
}

var errCorrupt = errors.New("malformed users and roles")

// Decode undoes Encode, and keeps none of its bytes.
func Decode(data []byte) (*State, error) {
	if len(data) == 0 {
		return nil, nil
	}
	s := (*State)(nil).draft()
	var enabled, users uint64
	for _, number := range []*uint64{&enabled, &s.changes, &s.epoch, &s.lastID, &users} {
		var n int
		if *number, n = protowire.ConsumeVarint(data); n < 0 {
			return nil, errCorrupt
		}
		data = data[n:]
	}
	s.enabled = enabled != 0
	for i := uint64(0); len(data) > 0; i++ {
		item, n := protowire.ConsumeBytes(data)
		switch user, role := new(authpb.User), new(authpb.Role); {
		case n >= 0 && i < users && len(item) >= 4 && proto.Unmarshal(item[4:], user) == nil:
			s.putUser(binary.BigEndian.Uint32(item), user)
		case n >= 0 && i >= users && proto.Unmarshal(item, role) == nil:
			s.putRole(role)
		default:
			return nil, errCorrupt
		}
		data = data[n:]
	}
	return s, nil
}

// Export is the converse of Import. What it returns must not be modified.
func (s *State) Export() (users []*authpb.User, roles []*authpb.Role) {
	if s == nil {
		return nil, nil
	}
	for _, u := range s.users.Values() {
		users = append(users, u.record)
	}
	for _, r := range s.roles.Values() {
		roles = append(roles, r.record)
	}
	return users, roles
}

// Import returns a state with etcd's users and roles, which it keeps. Their passwords go on
// working. The revision is etcd's auth revision.
func Import(enabled bool, revision uint64, users []*authpb.User, roles []*authpb.Role) *State {
	s := (*State)(nil).draft()
	s.enabled, s.changes = enabled, cmp.Or(revision, 1)-1
	for _, u := range users {
		s.lastID++
		s.putUser(uint32(s.lastID), u)
	}
	for _, r := range roles {
		s.putRole(r)
	}
	return s
}
