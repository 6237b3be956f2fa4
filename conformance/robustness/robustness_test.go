// Package robustness runs the traffic, faults and validators of etcd's robustness suite against
// real clusters. The suite's own driver needs gofail and reads etcd's log, so this package has
// another, which takes the committed requests from Steadyhand's log.
package robustness

import (
	"flag"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/etcd/tests/v3/framework/e2e"
	"go.etcd.io/etcd/tests/v3/robustness/failpoint"
	"go.etcd.io/etcd/tests/v3/robustness/scenarios"
	"go.uber.org/zap"
	"go.uber.org/zap/zaptest"

	"github.com/quarrystone/steadyhand/conformance/internal/target"
	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

var full = flag.Bool("full", false, "run every traffic profile, on clusters of one, three and five")

func TestMain(m *testing.M) { localtest.Main(m) }

// faults are those of etcd's that need neither gofail nor a second release, nor count its snapshots.
var faults = []failpoint.Failpoint{
	failpoint.KillFailpoint,
	failpoint.BlackholePeerNetwork,
	failpoint.DelayPeerNetwork,
	failpoint.DropPeerNetwork,
	failpoint.MemberReplace,
}

// everyday names the scenarios that run without -full. Between them they make every kind of request.
var everyday = []string{"EtcdTrafficDeleteLeases/ClusterOfSize3", "KubernetesHighTraffic/ClusterOfSize3"}

// allScenarios points etcd's framework at the server under test, and at certificates for its peers. It
// returns etcd's exploratory scenarios, which are for one and three members, and the same for five.
func allScenarios(t *testing.T) []scenarios.TestScenario {
	authority, err := pki.New(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := authority.Issue("member", "localhost", "127.0.0.1", "::1")
	if err != nil {
		t.Fatal(err)
	}
	e2e.CaPath, e2e.CertPath, e2e.PrivateKeyPath = authority.File, certificate.CertFile, certificate.KeyFile
	e2e.BinPath.Etcd = filepath.Join(target.BinDir(t), "etcd")

	all := scenarios.Exploratory(t)
	for _, s := range slices.Clone(all) {
		if s.Cluster.ClusterSize == 3 {
			s.Cluster.ClusterSize = 5
			s.Name = fmt.Sprint(filepath.Dir(s.Name), "/ClusterOfSize5")
			all = append(all, s)
		}
	}
	return all
}

// everydayScenario returns the first of the everyday scenarios, which has no fault yet.
func everydayScenario(t *testing.T) scenarios.TestScenario {
	all := allScenarios(t)
	return all[slices.IndexFunc(all, func(s scenarios.TestScenario) bool { return s.Name == everyday[0] })]
}

func TestRobustness(t *testing.T) {
	ran := 0
	for _, s := range allScenarios(t) {
		if !*full && !slices.Contains(everyday, s.Name) {
			continue
		}
		for _, fault := range faults {
			if s.Cluster.ClusterSize == 1 && fault != failpoint.KillFailpoint {
				continue
			}
			s.Failpoint = fault
			t.Run(s.Name+"/"+fault.Name(), func(t *testing.T) { check(t, run(t, s)) })
			ran++
		}
	}
	if ran < len(everyday)*len(faults) {
		t.Errorf("there were only %d runs: etcd must have renamed one of %q", ran, everyday)
	}
}

// check fails the test unless every validator had something to check, and passed it.
func check(t *testing.T, r record) {
	n := r.count()
	t.Log(n)
	if n.staleReads == 0 || n.events == 0 || n.compactions == 0 {
		t.Error("the run lacks stale reads, watch events or compactions, and so proves too little")
	}
	err := r.validate(zaptest.NewLogger(t, zaptest.Level(zap.ErrorLevel)))
	if err == nil {
		return
	}
	t.Error(err)
	dir, err := r.save()
	if err != nil {
		t.Fatal("saving the record: ", err)
	}
	t.Log("the record is in ", dir)
}
