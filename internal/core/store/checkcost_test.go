package store

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

// withRoles returns a user whose first role allows the keys that begin with k, and whose others allow nothing.
func withRoles(n int) *auth.State {
	user := &authpb.User{Name: []byte("user")}
	var roles []*authpb.Role
	for i := range n {
		user.Roles = append(user.Roles, fmt.Sprintf("%05d", i))
		roles = append(roles, &authpb.Role{Name: []byte(user.Roles[i])})
	}
	roles[0].KeyPermission = []*authpb.Permission{{PermType: authpb.Permission_WRITE, Key: []byte("k"), RangeEnd: []byte("l")}}
	return auth.Import(true, 1, []*authpb.User{user}, roles)
}

// Each of these is charged the same with 200 roles as with 20,000, so it must not take a hundred times as long.
func TestACheckOfPermissionsDoesNoWorkThatItIsNotChargedFor(t *testing.T) {
	s, longKey := newStore(t), bytes.Repeat([]byte{'k'}, 300)
	for id := int64(1); id <= 2; id++ {
		apply(s, entryOf(command(&pb.LeaseGrantRequest{ID: id, TTL: 60})))
		for i := range fewLeaseKeys - 1 + id {
			apply(s, entryOf(command(&pb.PutRequest{Key: fmt.Appendf(nil, "%s%d-%d", longKey, id, i), Lease: id})))
		}
	}
	renewals := func(id int64) *wire.Batch {
		return &wire.Batch{Renewals: []*wire.Renewals{{Credential: api.Vouch("user"), Leases: []int64{id, id}}}}
	}
	puts := func(key []byte) *wire.Batch {
		c := command(&pb.PutRequest{Key: key})
		c.Credential = api.Vouch("user")
		return &wire.Batch{Commands: slices.Repeat([]*api.Command{c}, 2)}
	}
	few, many := withRoles(200), withRoles(20_000)
	for name, b := range map[string]*wire.Batch{
		"a small lease": renewals(1), "a large lease": renewals(2), "a long key": puts(longKey), "a forbidden key": puts([]byte("x")),
	} {
		quickest := func(users *auth.State) time.Duration {
			s.SetAuth(users)
			least := time.Duration(math.MaxInt64)
			for range 20 {
				began := time.Now()
				apply(s, &wire.Entry{MaxCost: DefaultMaxCost, Batches: []*wire.Batch{b}})
				least = min(least, time.Since(began))
			}
			return least
		}
		if withFew, withMany := quickest(few), quickest(many); withMany > 10*withFew {
			t.Errorf("%s takes %v with few roles, and %v with many", name, withFew, withMany)
		}
	}
}
