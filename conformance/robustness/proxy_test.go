package robustness

import (
	"context"
	"testing"
	"time"

	"go.etcd.io/etcd/pkg/v3/proxy"
	"go.etcd.io/etcd/tests/v3/framework/e2e"
	"go.etcd.io/etcd/tests/v3/robustness/failpoint"
	"go.etcd.io/etcd/tests/v3/robustness/identity"
	"go.etcd.io/etcd/tests/v3/robustness/report"
	"go.uber.org/zap"
)

// A proxiedMember is a member whose peer proxy, through which the network faults act, was started
// by withProxy and not by etcd's framework.
type proxiedMember struct {
	e2e.EtcdProcess
	proxy proxy.Server
}

func (m proxiedMember) PeerProxy() proxy.Server { return m.proxy }

// withProxy starts a member's peer proxy, and keeps reading its errors. The proxy reports every
// call that finds the member down, and stops accepting for good once 16 reports are unread. The
// framework reads none, so that a member which was down for a moment may never be reached again.
func withProxy(t *testing.T, member e2e.EtcdProcess) e2e.EtcdProcess {
	server := proxy.NewServer(*member.Config().Proxy)
	member.Config().Proxy = nil
	select {
	case <-server.Ready():
	case err := <-server.Error():
		t.Fatal("starting a proxy: ", err)
	}
	t.Cleanup(func() { server.Close() })
	go func() {
		for {
			select {
			case <-server.Error():
			case <-server.Done():
				return
			}
		}
	}()
	return proxiedMember{member, server}
}

// A longKill keeps a member down for several rounds of its peers' calls. etcd's own fault restarts it at once.
type longKill struct{ failpoint.Failpoint }

func (longKill) Inject(
	ctx context.Context, _ *testing.T, _ *zap.Logger, c *e2e.EtcdProcessCluster, _ time.Time, _ identity.Provider,
) ([]report.ClientReport, error) {
	member := c.Procs[0]
	if err := member.Kill(); err != nil {
		return nil, err
	}
	if err := member.Wait(ctx); err != nil {
		return nil, err
	}
	time.Sleep(7 * time.Second)
	return nil, member.Start(ctx)
}

func TestAMemberIsReachedAfterALongAbsence(t *testing.T) {
	s := everydayScenario(t)
	s.Failpoint = longKill{failpoint.KillFailpoint}
	check(t, run(t, s))
}
