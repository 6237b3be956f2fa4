package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store/lessor"
)

func TestTheLastExpiriesAreRememberedButNoRevocation(t *testing.T) {
	const renewed, revoked, leases = 1, 2, 2 * lessor.MaxExpiries
	s := newStore(t)
	moveTo(s, version.LeaseHolders)
	for lease := range int64(leases) {
		grantHeld(s, lease+1)
	}
	must[*pb.PutResponse](t, s, &pb.PutRequest{Key: []byte(strings.Repeat("k", 1000)), Lease: renewed})
	must[*pb.LeaseRevokeResponse](t, s, &pb.LeaseRevokeRequest{ID: revoked})
	elapse(s, 4000)
	must[*pb.LeaseKeepAliveResponse](t, s, &pb.LeaseKeepAliveRequest{ID: renewed})
	elapse(s, 20_000)

	expired := s.LeaseView().Expired()
	if len(expired) != lessor.MaxExpiries || s.LeaseView().ExpiredInAll() != leases-1 {
		t.Fatalf("%d of %d are remembered", len(expired), s.LeaseView().ExpiredInAll())
	}
	if l := expired[0]; l.Id != renewed || string(l.Client) != addressOf(renewed).String() || len(l.Key) != service.ShownKeyBytes || !l.KeyCut ||
		time.Duration(l.RenewedAgo) != 20*time.Second || time.Duration(l.ExpiredAgo) != 14*time.Second {
		t.Errorf("the last is %v", l)
	}
}

func TestLocksAreFoundInSlices(t *testing.T) {
	s := newStore(t)
	for lease := int64(-99); lease < 100; lease += 2 {
		grantHeld(s, lease)
		for _, key := range []string{fmt.Sprintf("lock/%x", lease), fmt.Sprintf("other/%x", lease+1), fmt.Sprintf("too long/%x", lease)} {
			must[*pb.PutResponse](t, s, &pb.PutRequest{Key: []byte(key), Lease: lease})
		}
	}
	var all []string
	slices := 0
	for from := 0; from != 0 || slices == 0; slices++ {
		var names []string
		names, from = s.LeaseView().FindLocks(from, 40, 5)
		all = append(all, names...)
	}
	if strings.Join(all, "") != strings.Repeat("lock", 100) || slices != 10 {
		t.Errorf("%d slices found %q", slices, all)
	}
}
