package lab

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const examples = "../../../examples/"

// withWorkers returns the path of a light scenario, given its workers' fields and its other fields.
func withWorkers(t *testing.T, workers, rest string) string {
	path := filepath.Join(t.TempDir(), "workers.json")
	text := fmt.Sprintf(`{"clients": 5, "rate": 100, "keys": 200, "workers": {"copies": 1, "jobs_per_s": 10, %s}, %s}`, workers, rest)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func requireClients(t *testing.T) {
	for _, probe := range [][]string{{"/usr/bin/python3", "-c", "import etcd3"}, {"node", "-e", "require('" + examples + "node_modules/etcd3')"}} {
		if err := exec.Command(probe[0], probe[1:]...).Run(); err != nil && os.Getenv("CI") == "true" {
			t.Fatalf("%q: %v", probe, err)
		} else if err != nil {
			t.Skipf("%q: %v", probe, err)
		}
	}
}

// Each fault outlasts the workers' leases. The run itself fails if a lock or a job is lost. Nothing is asserted about speed.
func TestTheExampleWorkersOutlastSilentReplicasAndRelays(t *testing.T) {
	requireClients(t)
	const commands = `"commands": [["/usr/bin/python3", "` + examples + `worker.py"], ["node", "` + examples + `worker.js"]]`
	const frozen = `"seconds": 16, "faults": [{"at_s": 2, "for_s": 13, "kind": "pause", "target": "leader", "count": 2}]`
	for name, path := range map[string]string{
		"direct":  withWorkers(t, commands+`, "direct": true`, frozen),
		"cut off": withWorkers(t, commands+`, "direct": true`, strings.Replace(frozen, "pause", "partition", 1)),
		"tier":    withWorkers(t, commands+`, "tier": 2, "freezes": [{"at_s": 2, "for_s": 13}]`, frozen+`, "must_not_fail": true`),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, out := runLab(t, path)
			if why := r.Faults[0].Skipped; why != "" {
				t.Skip(why)
			}
			if r.Workers.Jobs < 200 || r.LeaderChanges == 0 {
				t.Errorf("the run proves too little\n%s", out)
			}
		})
	}
}

func TestAWorkerThatOnlyClaimsToDoItsJobsFailsTheRun(t *testing.T) {
	requireClients(t)
	script, err := os.ReadFile(examples + "worker.py")
	idle := filepath.Join(t.TempDir(), "idle.py")
	if err == nil {
		err = os.WriteFile(idle, bytes.Replace(script, []byte("success=[txn.delete(job.key)]"), []byte("success=[]"), 1), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	path := withWorkers(t, fmt.Sprintf(`"commands": [["/usr/bin/python3", %q]]`, idle), `"seconds": 1, "replicas": 3`)
	out, err := labCommand(t, path, "--logs", t.TempDir()).CombinedOutput()
	if err == nil || !bytes.Contains(out, []byte("FAILED: of the workers'")) {
		t.Errorf("want a failure for the jobs that are left, but got %v\n%s", err, out)
	}
}
