package replica

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/detour"
	"github.com/quarrystone/steadyhand/internal/core/health"
)

// An outbox keeps what a replica sends.
type outbox struct {
	Effects
	sent []*wire.Message
}

func (o *outbox) Send(_ uint64, _ wire.Lane, m *wire.Message) { o.sent = append(o.sent, m) }

func TestABatchThatIsLoggedWholeAndCutIsSentOnlyWhole(t *testing.T) {
	whole := &wire.Batch{Boot: 7, Number: 1, Commands: []*api.Command{{Op: api.Op_OP_PUT}, {Op: api.Op_OP_LEASE_RENEW}}}
	want, _ := whole.MarshalVT()
	for _, batches := range [][]*wire.Batch{{whole, onlyRenewals(whole)}, {onlyRenewals(whole), whole}} {
		out := new(outbox)
		r := &Replica{cfg: Config{Effects: out}, routes: detour.NewTable(1, health.Freshness)}
		data, _ := (&wire.Entry{Batches: batches}).MarshalVT()
		r.memLog.append([]*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1)), Data: data}})

		r.receiveWant(&peer{ID: 2}, &wire.Want{Index: 1, Gaps: []*wire.Gap{{Boot: 7, Number: 1}}})
		if len(out.sent) != 1 || !bytes.Equal(out.sent[0].Copy.GetData(), want) {
			t.Errorf("asked for a batch that is in %v, the leader sent %v", batches, out.sent)
		}
	}
}
