package lab

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

// labCommand builds the real program, and returns its `lab run`.
func labCommand(t *testing.T, args ...string) *exec.Cmd {
	if testing.Short() {
		t.Skip("it takes up to a minute")
	}
	program := filepath.Join(t.TempDir(), "steadyhand")
	if out, err := exec.Command("go", "build", "-o", program, "../../../cmd/steadyhand").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return exec.CommandContext(t.Context(), program, append([]string{"lab", "run"}, args...)...)
}

// runLab runs the real program's lab, which must pass.
func runLab(t *testing.T, args ...string) (r Result, out []byte) {
	cmd := labCommand(t, args...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v\n%s%s", err, out, &stderr)
	}
	lines := bytes.Split(bytes.TrimSpace(out), []byte("\n"))
	if err := json.Unmarshal(lines[len(lines)-1], &r); err != nil || r.Verdict == nil {
		t.Fatalf("no result: %v\n%s", err, out)
	}
	return r, out
}

// The scenario itself fails the run if any command fails.
func TestARollingRestartFailsNoCommand(t *testing.T) {
	r, out := runLab(t, "rolling-restart", "--duration=18s", "--rate=300", "--clients=20", "--keys=2000")
	if !r.MustNotFail || len(r.Faults[0].ServingAgain) != 5 || r.LeaderChanges == 0 {
		t.Errorf("it did not restart all five, the leader among them\n%s", out)
	}
}

func TestStandbysTakeTheVotesOfSlowReplicas(t *testing.T) {
	const frozen = `{"seconds": 16, "standbys": 2, "swap_delay_s": 4, "clients": 20, "rate": 300, "keys": 2000, "must_not_fail": true, "faults": [
		{"at_s": 3, "for_s": 13, "kind": "pause", "target": "leader", "count": 2}], "expect": {"swaps": 2, "swap_within_s": 12}}`
	path := filepath.Join(t.TempDir(), "frozen.json")
	if err := os.WriteFile(path, []byte(frozen), 0o600); err != nil {
		t.Fatal(err)
	}
	if r, out := runLab(t, path); len(r.Swaps) != 2 || r.Swaps[0].After < 4 {
		t.Errorf("it did not see two swaps, after their delay\n%s", out)
	}
}

// TestRandomFaults goes through the "ci" scenario. Without root it has fewer kinds of fault. It
// asserts nothing about speed.
func TestRandomFaults(t *testing.T) {
	r, out := runLab(t, "ci")
	injected := slices.DeleteFunc(r.Faults, func(d Disturbance) bool { return d.Skipped != "" })
	for what, n := range map[string]int{"faults": len(injected), "writes": r.Writes, "watch events": r.WatchEvents,
		"expiries": r.Expiries, "fenced writes": r.FencedWrites, "digests": r.Digests, "keys for porcupine": r.SearchedKeys} {
		if n == 0 {
			t.Errorf("the run had no %s, so it proves too little\n%s", what, out)
		}
	}
}

func TestTheAnswersOfBareClientsAreChecked(t *testing.T) {
	r, out := runLab(t, "peak-mixed", "--duration=4s", "--rate=1000", "--clients=3", "--keys=1000", "--replicas=3")
	if r.Ops < 4000 || r.FencedWrites == 0 { // Only the load's own commands are fenced.
		t.Errorf("too little was recorded\n%s", out)
	}
}

func TestTheLargeStateScenarioTimesEachStep(t *testing.T) {
	r, out := runLab(t, "large-state", "--duration=13s", "--rate=300", "--clients=20", "--keys=2000")
	if len(r.Backups) != 1 || r.Backups[0].Bytes < r.Size.StateBytes || r.Backups[0].Restore == 0 || r.Size.StoredMiB == 0 {
		t.Errorf("it did not measure the memory, and a backup of the whole state\n%s", out)
	}
	if restart, rebuild := r.Faults[1], r.Faults[2]; len(restart.ServingAgain) != 1 || len(rebuild.ServingAgain) != 1 {
		t.Errorf("it did not time a restart and a rebuild\n%s", out)
	}
}

func TestARunFailsIfOneOfItsStepsFindsNoFreeReplica(t *testing.T) {
	const crowded = `{"seconds": 5, "replicas": 3, "clients": 5, "rate": 50, "keys": 100, "mix": {"put": 1}, "faults": [
		{"at_s": 1, "for_s": 4, "kind": "kill", "target": "all"},
		{"at_s": 3, "for_s": 0.1, "kind": "wipe", "target": "follower"}]}`
	path := filepath.Join(t.TempDir(), "crowded.json")
	if err := os.WriteFile(path, []byte(crowded), 0o600); err != nil {
		t.Fatal(err)
	}
	out, err := labCommand(t, path, "--logs", t.TempDir()).CombinedOutput()
	if err == nil || !bytes.Contains(out, []byte("was skipped: too few replicas are free")) {
		t.Errorf("want a failure that names the skipped step, but got %v\n%s", err, out)
	}
}
