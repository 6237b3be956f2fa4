package operator

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

func TestStatusAndConsoleNameEachFault(t *testing.T) {
	d := startDemo(t, "ETCD_LOG_FORMAT=json")
	watch := exec.Command(localtest.Binary(t), "status", "--watch", "--json", "--interval=100ms", "--endpoints", strings.Join(d.endpoints, ","))
	out, err := watch.StdoutPipe()
	must(t, err)
	background(t, watch)
	reports := make(chan survey.Report)
	go func() {
		defer close(reports)
		for lines := json.NewDecoder(out); ; {
			var r survey.Report
			if lines.Decode(&r) != nil {
				return
			}
			select {
			case reports <- r:
			default: // nobody is looking
			}
		}
	}()

	var latest survey.Report
	both := func(witness int, ok func(survey.Report) bool) func() error {
		return func() error {
			var console struct{ Report survey.Report }
			text, err := fetch("GET", "http://"+d.metrics[witness]+"/console.json")
			if latest = <-reports; err != nil || json.Unmarshal([]byte(text), &console) != nil || !ok(latest) || !ok(console.Report) {
				return fmt.Errorf("status says %q; the console says %q (%v)", latest.Findings, console.Report.Findings, err)
			}
			return nil
		}
	}
	healthy := func(r survey.Report) bool { return r.Healthy && r.Load.Rate > 0 }
	eventually(t, both(0, healthy))

	used := map[string]bool{} // each relapse doubles a replica's probation
	for _, fault := range []string{"disk", "cpu", "network"} {
		for _, role := range []string{"leader", "follower"} {
			i := slices.IndexFunc(latest.Members, func(m survey.Member) bool { return m.Role == role && !used[m.Name] })
			if i < 0 {
				i = slices.IndexFunc(latest.Members, func(m survey.Member) bool { return m.Role == role })
			}
			name, witness := latest.Members[i].Name, (i+1)%len(d.metrics)
			used[name] = true
			d.press(t, name, fault)
			named := eventually(t, both(witness, func(r survey.Report) bool {
				return len(r.Members) > i && r.Members[i].Slow == fault && r.Leader != "" && r.Leader != name
			}))
			said := latest.Findings
			d.press(t, name, "heal")
			t.Logf("%s of a %s: named in %v, cleared in %v: %q", fault, role, named, eventually(t, both(witness, healthy)), said)
		}
	}
	checkLog(t, d.logs[0])
}

// checkLog expects events, each a line of JSON, and nothing for each of the thousands of calls.
func checkLog(t *testing.T, path string) {
	text, err := os.ReadFile(path)
	must(t, err)
	verdicts, lines := 0, 0
	for line := range strings.Lines(string(text)) {
		var event struct{ Msg, Replica, Resource, Evidence string }
		if lines++; json.Unmarshal([]byte(line), &event) != nil {
			t.Errorf("not JSON: %s", line)
		}
		if event.Msg == "replica is slow" && event.Replica != "" && event.Resource != "" && event.Evidence != "" {
			verdicts++
		}
	}
	if verdicts == 0 || lines > 20*verdicts {
		t.Errorf("%d verdicts in %d lines:\n%s", verdicts, lines, text)
	}
}

func TestAReplicaOffersNoFaultsAndShowsNoData(t *testing.T) {
	d := startDemo(t, "ETCD_ENABLE_PPROF=true")
	for _, host := range []string{d.metrics[0], d.endpoints[0]} {
		if _, err := fetch("POST", "http://"+host+"/demo/r1/kill"); err == nil {
			t.Errorf("%s took a fault", host)
		}
		for _, path := range []string{"/metrics", "/debug/pprof/heap"} {
			_, err := fetch("GET", "http://"+host+path)
			must(t, err)
		}
	}
	for _, path := range []string{"/", "/console.js", "/console.json", "/metrics"} {
		// The load's keys and the buttons' paths both have this in them.
		if text, err := fetch("GET", "http://"+d.metrics[0]+path); err != nil || strings.Contains(text, "demo/") {
			t.Errorf("%s: error %v, or it mentions demo/", path, err)
		}
	}
	if _, err := fetch("POST", "http://"+d.metrics[0]+"/v3/kv/range"); err == nil || !strings.Contains(err.Error(), "404") {
		t.Errorf("the API on the metrics URL: %v", err)
	}
}
