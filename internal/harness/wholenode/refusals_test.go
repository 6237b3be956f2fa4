package wholenode

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
)

// B2300. One replica has a lower limit, and the disks are slow enough for the transaction to be hedged.
// Each replica has that part in turn, since each client and relay draws its own order of them.
func TestATransactionThatIsReportedAsRefusedWasNotApplied(t *testing.T) {
	t.Parallel()
	const ops = 200
	for strict := range 3 {
		raiseLimits := func(c *cluster) { c.replicas[(strict+1)%3].txnOps, c.replicas[(strict+2)%3].txnOps = ops, ops }
		playScene(t, raiseLimits, func(s *scene) {
			for _, kind := range waysIn {
				cli, prefix := s.client(kind), kind.name+"/"
				var puts []clientv3.Op
				for i := range ops {
					puts = append(puts, clientv3.OpPut(fmt.Sprint(prefix, i), ""))
				}
				mends := []func(){s.replicas[0].disk.slow(40 * ms), s.replicas[1].disk.slow(40 * ms), s.replicas[2].disk.slow(40 * ms)}
				_, err := cli.Txn(s.within(callTimeout)).Then(puts...).Commit()
				for _, mend := range mends {
					mend()
				}
				time.Sleep(time.Second)
				found := must(cli.Get(s.within(callTimeout), prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())).Count
				refused := errors.Is(err, rpctypes.ErrTooManyOps) && !errors.As(err, new(*client.UnknownOutcomeError))
				if refused != (found == 0) || !refused && err != nil {
					s.t.Errorf("%s: the transaction ended with %v, and %d of its keys are there", kind.name, err, found)
				}
			}
		})
	}
}

// B2300. The log's own error needs no second opinion, so a replica that has been cut off with the first copy delays nothing.
func TestTheLogsErrorDoesNotWaitForASilentReplica(t *testing.T) {
	t.Parallel()
	playScene(t, func(*cluster) {}, func(s *scene) {
		var clients []*clientv3.Client
		for _, kind := range waysIn {
			clients = append(clients, s.client(kind))
		}
		for _, m := range s.replicas {
			mend := s.network.Spoil(touching(s.cluster, m, nil), cut(nil))
			for i, cli := range clients {
				_, err := cli.Put(s.within(2*time.Second), "k", "v", clientv3.WithLease(404))
				if !errors.Is(err, rpctypes.ErrLeaseNotFound) || errors.As(err, new(*client.UnknownOutcomeError)) {
					s.t.Errorf("%s: with %s cut off, the put ended with %v", waysIn[i].name, m.name, err)
				}
			}
			mend()
			time.Sleep(15 * time.Second)
		}
	})
}
