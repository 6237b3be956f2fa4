package salvage

import (
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// The write takes the omitted command's revision, so the leader's revisions do not give it away.
func TestAWriteThatOnlyTheOmittedCommandMadeFailIsListed(t *testing.T) {
	large := func(key string) *pb.PutRequest { return &pb.PutRequest{Key: []byte(key), Value: make([]byte, 6000)} }
	readsThePast := command(api.Op_OP_TXN, &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("old"), Revision: 2}}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("refused")}}},
	}})
	for name, c := range map[string]struct {
		quotaBytes, historyBytes int64
		write                    *api.Command
	}{
		"it filled the quota":    {quotaBytes: 10_000, write: command(api.Op_OP_PUT, large("refused"))},
		"it trimmed the history": {historyBytes: 2000, write: readsThePast},
	} {
		first, st := newFirstRun(), store.New()
		first.quotaBytes, first.historyBytes = c.quotaBytes, c.historyBytes
		first.log(0, put("old", 0), put("old", 0), put("old", 0))
		first.log(0, command(api.Op_OP_PUT, large("bad")))
		first.log(1, c.write)
		first.log(2)
		first.log(0)
		report := first.salvage(t, st, first.places[3])
		if get(t, first.Store, "refused") != nil || get(t, st, "refused") == nil {
			t.Errorf("%s: the write should fail at first, and run in the salvage", name)
		}
		if len(report.mayDiffer) != 1 {
			t.Errorf("%s: the salvage lists %v", name, report.mayDiffer)
		}
		first.Close()
		st.Close()
	}
}

// B2317
func TestAWriteThatAPrefixsQuotaRefusedIsListed(t *testing.T) {
	first, st := newFirstRun(), store.New()
	defer first.Close()
	defer st.Close()
	first.logEntry(0, &wire.Entry{Change: &wire.Change{Roster: &wire.Roster{Version: 1, Members: []*wire.Member{{Id: 1}}, ClusterVersion: version.Fourth}}})
	first.log(0, command(api.Op_OP_QUOTA_SET, &api.Quota{Prefix: []byte("team/"), Keys: 1}))
	first.log(0)
	first.log(0, put("team/winner", 0))
	first.log(1, put("team/refused", 0))
	first.log(2)
	first.log(0)
	report := first.salvage(t, st, first.places[1])
	if get(t, first.Store, "team/refused") != nil || get(t, st, "team/refused") == nil {
		t.Error("the write should fail at first, and run in the salvage")
	}
	if len(report.mayDiffer) != 1 || !strings.Contains(report.mayDiffer[0].Note, "refused before") {
		t.Errorf("the salvage lists %v", report.mayDiffer)
	}
}
