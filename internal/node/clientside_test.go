package node

import (
	"errors"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

// withClientsAt is given each replica's round trip to its clients, starting with its own.
func withClientsAt(millis []int64) *service.Status {
	status := new(service.Status)
	for id, ms := range millis {
		trip := ms * int64(time.Millisecond)
		status.Members = append(status.Members, service.Member{ID: uint64(id), Vitals: &api.Vitals{NearClients: trip, FarClients: trip}})
	}
	return status
}

func TestAReplicaIsFarFromItsClientsOnlyBesideANearerMajority(t *testing.T) {
	for name, c := range map[string]struct {
		millis []int64 // the first is its own
		want   bool
	}{
		"all are near":         {[]int64{1, 1, 1, 1, 1}, false},
		"it alone is far":      {[]int64{200, 1, 1, 1, 1}, true},
		"another is too":       {[]int64{200, 200, 1, 1, 1}, false},
		"a majority is":        {[]int64{200, 200, 150, 1, 1}, false},
		"it is a bit further":  {[]int64{9, 1, 1, 1, 1}, false},
		"the others have none": {[]int64{200, 0, 0, 1, 1}, false},
	} {
		status := withClientsAt(c.millis)
		var side clientSide
		now := time.Now()
		if side.isFar(new(service.Status), now); side.isFar(status, now.Add(farSettles/2)) {
			t.Errorf("%s: a moment was enough", name)
		}
		if got := side.isFar(status, now.Add(farSettles)); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestTwoFarReplicasOrAMildlyFarOneSendStockClientsAway(t *testing.T) {
	for bug, millis := range map[string][]int64{"B1040": {30, 1, 1, 1, 1}, "B1041": {200, 200, 1, 1, 1}} {
		var kept error
		if !new(clientSide).seemsFar(withClientsAt(millis)) {
			kept = errors.New("it keeps its clients")
		}
		knownbug.Expect(t, bug, "keeps its clients", kept)
	}
}
