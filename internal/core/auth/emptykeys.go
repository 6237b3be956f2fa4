package auth

import (
	"slices"

	"go.etcd.io/etcd/api/v3/authpb"
)

// WithoutEmptyKeys returns the state without the permissions whose key is empty. etcd 3.4 stored such ranges.
// They grant nothing there, where the empty key sorts last, but here it sorts first.
func (s *State) WithoutEmptyKeys() *State {
	if s == nil {
		return nil
	}
	empty := func(p *authpb.Permission) bool { return len(p.Key) == 0 }
	next := s
	for _, r := range s.roles.Values() {
		if permissions := r.record.KeyPermission; slices.ContainsFunc(permissions, empty) {
			next = next.draft()
			next.putRole(&authpb.Role{Name: r.record.Name, KeyPermission: slices.DeleteFunc(slices.Clone(permissions), empty)})
		}
	}
	return next
}
