package store

import (
	"testing"

	"go.etcd.io/etcd/api/v3/authpb"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/auth"
)

func TestTheThirdVersionDropsThePermissionsThatAnImportWidened(t *testing.T) {
	s := newStore(t)
	s.SetAuth(auth.Import(true, 5, []*authpb.User{{Name: []byte("worker"), Roles: []string{"old"}}}, []*authpb.Role{{
		Name:          []byte("old"),
		KeyPermission: []*authpb.Permission{{RangeEnd: []byte("m")}, {Key: []byte("own")}},
	}}))
	mayRead := func(key string) bool { return s.Auth().MayRead(s.Auth().User("worker"), []byte(key), nil) }
	if moveTo(s, version.LeaseHolders); !mayRead("a") {
		t.Fatal("an older log does not replay as it ran")
	}
	if moveTo(s, version.Third); mayRead("a") || !mayRead("own") {
		t.Errorf("may read another's key: %t; its own: %t", mayRead("a"), mayRead("own"))
	}
}

func TestAnExportMaySpanTheRiseToTheThirdVersion(t *testing.T) {
	for riseAfter, spanned := 0, true; spanned; riseAfter++ {
		spanned = exportAcrossRise(t, riseAfter, version.LeaseHolders, version.Third)
	}
}
