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
)

func TestTheRenewalsOfAFleetTakeOneRoundTrip(t *testing.T) { synctest.Test(t, renewAFleet) }

func renewAFleet(t *testing.T) {
	const workers, lone = 10_000, 77
	r, l := linked(t)
	answered := 0
	for id := int64(1); id <= workers; id++ {
		r.Submit(&service.Call{Command: service.RenewalOf(id), Party: share.Party(10 + id), Done: func(a service.Answer) {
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
			r.Submit(&service.Call{Command: renewal, Party: share.Party(10 + id), Done: func(service.Answer) {}})
		}
		time.Sleep(5 * time.Millisecond)
		r.handle(nil)
		if r.dispatch(); len(r.calls) != workers {
			t.Errorf("%d of %d renewals were sent", len(r.calls), workers)
		}
	})
}
