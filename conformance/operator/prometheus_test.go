package operator

import (
	"encoding/json"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

const monitoring = "../../monitoring"

func TestAlertRules(t *testing.T) {
	if out, err := exec.Command(need(t, "promtool"), "test", "rules", monitoring+"/alerts_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, out)
	}
}

// startPrometheus returns a function that fails unless a query has a result.
func startPrometheus(t *testing.T, program string, targets []string) func(query string) error {
	dir := t.TempDir()
	rules, err := filepath.Abs(monitoring + "/alerts.yml")
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "prometheus.yml"), fmt.Appendf(nil, `
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{job_name: steadyhand, static_configs: [{targets: ["%s"]}]}]
`, rules, strings.Join(targets, `","`)), 0o600))
	free, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	free.Close()
	cmd := exec.Command(program, "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=error", "--web.listen-address", free.Addr().String())
	cmd.Dir, cmd.Stderr = dir, os.Stderr
	background(t, cmd)
	return func(query string) error {
		var answer struct{ Data struct{ Result []any } }
		text, err := fetch("GET", "http://"+free.Addr().String()+"/api/v1/query?query="+url.QueryEscape(query))
		if err == nil && (json.Unmarshal([]byte(text), &answer) != nil || len(answer.Data.Result) == 0) {
			err = fmt.Errorf("nothing matches %s", query)
		}
		return err
	}
}

func startRelay(t *testing.T, d *demo) (address string) {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	free.Close()
	address = free.Addr().String()
	background(t, exec.Command(localtest.Binary(t), "relay", "--endpoints", strings.Join(d.endpoints, ","), "--listen-client-urls", "http://"+address))
	return address
}

func TestPrometheusSeesASlowDisk(t *testing.T) {
	program := need(t, "prometheus")
	d := startDemo(t)
	has := startPrometheus(t, program, append([]string{startRelay(t, d)}, d.metrics...))
	d.press(t, "r3", "disk")
	for _, query := range []string{
		`sum(up) == 6`,
		`sum(etcd_server_is_leader) == 1`,
		`sum(steadyhand_clients{protocol="native"}) >= 20`,
		`sum(rate(steadyhand_request_duration_seconds_bucket{le="0.025"}[10s])) > 0`,
		`count(count by (queue) (steadyhand_queue_limit > 0)) >= 25`,
		`histogram_quantile(0.5, rate(etcd_disk_wal_fsync_duration_seconds_bucket{instance="` + d.metrics[2] + `"}[10s])) > 0.25`,
		`ALERTS{alertname="SteadyhandSlowSyncs", instance="` + d.metrics[2] + `"}`,
		`ALERTS{alertname="SteadyhandReplicaSlow", alertstate="firing", member="r3", resource="disk"}`,
	} {
		eventually(t, func() error { return has(query) })
	}

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile(monitoring + "/dashboard.json")
	must(t, err)
	must(t, json.Unmarshal(text, &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			must(t, has(strings.NewReplacer("$job", "steadyhand", "$__rate_interval", "10s").Replace(target.Expr)))
		}
	}
	for _, file := range []string{monitoring + "/alerts.yml", "../../docs/monitoring.md"} {
		text, err := os.ReadFile(file)
		must(t, err)
		for _, name := range regexp.MustCompile(`\b(steadyhand|etcd|grpc_server)_\w+`).FindAllString(string(text), -1) {
			if strings.HasSuffix(name, "_") { // a prefix with no meaning here
				must(t, has(`absent({__name__=~"`+name+`.+"})`))
			} else {
				must(t, has(`{__name__=~"`+name+`(_count)?"}`))
			}
		}
	}

	d.press(t, "r3", "heal")
	eventually(t, func() error { return has(`absent(ALERTS{alertname="SteadyhandReplicaSlow", member="r3"})`) })
}
