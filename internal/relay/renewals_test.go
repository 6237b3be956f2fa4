package relay

import (
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/share"
	"github.com/quarrystone/steadyhand/internal/core/lease"
)

func TestTheRenewalsOfAFleetTakeOneRoundTrip(t *testing.T) { synctest.Test(t, renewAFleet) }

func renewAFleet(t *testing.T) {
	const workers, lone = 10_000, 77
	r, l := linked(t)
	answered := 0
	for id := int64(1); id <= workers; id++ {
		r.Submit(&service.Call{Command: service.RenewalOf(id), Tenant: share.Tenant(10 + id), Done: func(a service.Answer) {
			var got pb.LeaseKeepAliveResponse
			want := &pb.LeaseKeepAliveResponse{Header: &pb.ResponseHeader{Revision: 9}, ID: id, TTL: id}
			if answered++; proto.Unmarshal(a.Body, &got) != nil || !proto.Equal(&got, want) {
				t.Fatalf("lease %d got %v, %v", id, &got, a.Err)
			}
		}})
	}
	roundTrip := func() {
		first := r.lastID + 1
		time.Sleep(5 * time.Millisecond)
		r.handle(nil)
		r.dispatch()
		for id := first; id <= r.lastID; id++ {
			leases := service.AppendRenewed(nil, r.calls[id].Command.Body)
			ttls := slices.Clone(leases)
			if i := slices.Index(leases, lone); i > 0 {
				ttls[i] = api.RenewAlone
			}
			r.answered(l, &api.Answer{Id: id, Body: service.RenewalResponse(9, leases[0], ttls)})
		}
	}
	if roundTrip(); answered != workers-1 {
		t.Fatalf("%d of %d were answered after one round trip", answered, workers)
	}
	if roundTrip(); answered != workers || r.renewalRoom.Total() > 0 {
		t.Errorf("%d were answered after the one that had to go alone, and %d bytes are held", answered, r.renewalRoom.Total())
	}
}

func TestASetSaysHowLongItsOldestRenewalHasWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := linked(t)
		for id := range int64(2) {
			r.Submit(&service.Call{Command: service.RenewalOf(id + 1), Done: func(service.Answer) {}})
			r.handle(nil)
			time.Sleep(700 * time.Millisecond)
		}
		r.handle(nil)
		if r.dispatch(); r.lastID != 1 || r.request.RelayWaitMs != 1400 {
			t.Errorf("%d calls were sent, and the last had waited %d ms", r.lastID, r.request.RelayWaitMs)
		}
	})
}

func TestARenewalThatCameDuringTheLoopsPassHasNotWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, _ := linked(t)
		r.handle(nil)
		passBegan := r.now
		time.Sleep(5 * time.Millisecond)
		r.Submit(&service.Call{Command: service.RenewalOf(1), Done: func(service.Answer) {}})
		r.handle(nil)
		r.now = passBegan // as if the loop had been held up just after it read the clock
		if r.dispatch(); r.lastID != 1 || r.request.RelayWaitMs != 0 {
			t.Errorf("%d calls were sent, and the last had waited %d ms", r.lastID, r.request.RelayWaitMs)
		}
	})
}

func TestWorkersWithACredentialEachAreRenewedInOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workers = 2000
		r, _ := linked(t)
		for id := range int64(workers) {
			renewal := service.RenewalOf(id + 1)
			renewal.Credential = api.Vouch(strconv.FormatInt(id, 10))
			r.Submit(&service.Call{Command: renewal, Tenant: share.Tenant(10 + id), Done: func(service.Answer) {}})
		}
		time.Sleep(5 * time.Millisecond)
		r.handle(nil)
		if r.dispatch(); len(r.calls) != workers {
			t.Errorf("%d of %d renewals were sent", len(r.calls), workers)
		}
	})
}

func TestALeaseThatIsRenewedAloneStillCountsAsTheRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, l := linked(t)
		sessions, last := map[uint64]bool{}, lease.NewStamp(r.renewer, 0, 0)
		answer := func(ttls ...int64) {
			time.Sleep(5 * time.Millisecond)
			r.handle(nil)
			r.dispatch()
			sent := r.calls[r.lastID].Command
			stamp := lease.NewStamp(sent.Session, sent.Sequence, 0)
			if !stamp.Covers(last) || last.Covers(stamp) {
				t.Errorf("the stamp %v does not follow %v", stamp, last)
			}
			sessions[sent.Session], last = true, stamp
			r.answered(l, &api.Answer{Id: r.lastID, Body: service.RenewalResponse(9, 0, ttls)})
		}
		for _, user := range []string{"a", "b", "a"} {
			c := service.RenewalOf(1)
			c.Credential = api.Vouch(user)
			r.Submit(&service.Call{Command: c, Done: func(service.Answer) {}})
			answer(0, api.RenewAlone)
			answer(5)
		}
		if len(sessions) != 3 {
			t.Errorf("the sets and two users have %d sessions", len(sessions))
		}
	})
}
