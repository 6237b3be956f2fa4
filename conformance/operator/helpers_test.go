// Package operator looks at real clusters as an operator does: through `steadyhand status`, a
// real browser and a real Prometheus.
package operator

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

const patience = 2 * time.Minute

func TestMain(m *testing.M) { localtest.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

// eventually returns how long it took check to pass.
func eventually(t *testing.T, check func() error) time.Duration {
	t.Helper()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil {
			return time.Since(began).Round(10 * time.Millisecond)
		} else if time.Since(began) > patience {
			t.Fatal(err)
		}
	}
}

// need returns the path of the first of the programs that is installed.
func need(t *testing.T, programs ...string) string {
	for _, program := range programs {
		if path, err := exec.LookPath(program); err == nil {
			return path
		}
	}
	t.Skipf("%s is not installed", programs[0])
	return ""
}

// background runs cmd until the test ends.
func background(t *testing.T, cmd *exec.Cmd) {
	must(t, cmd.Start())
	t.Cleanup(func() {
		cmd.Process.Signal(os.Interrupt)
		if err := cmd.Wait(); err != nil {
			t.Errorf("%v: %v", cmd.Args, err)
		}
	})
}

func fetch(method, url string) (string, error) {
	request, err := http.NewRequest(method, url, nil)
	if err != nil {
		return "", err
	}
	response, err := (&http.Client{Timeout: patience}).Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: %s: %s", method, url, response.Status, body)
	}
	return string(body), err
}

// A demo is a running `steadyhand demo`, as its output describes it.
type demo struct {
	url                string
	endpoints, metrics []string // as host:port
	logs               []string
}

var replicaLine = regexp.MustCompile(`(\S+)  pid \d+  http://(\S+)/metrics  log (\S+)`)

func startDemo(t *testing.T, env ...string) *demo {
	cmd := exec.Command(localtest.Binary(t), "demo")
	cmd.Env, cmd.Stderr = append(append(os.Environ(), env...), "TMPDIR="+t.TempDir()), os.Stderr
	out, err := cmd.StdoutPipe()
	must(t, err)
	background(t, cmd)
	d := new(demo)
	for lines := bufio.NewScanner(out); d.url == "" && lines.Scan(); {
		if m := replicaLine.FindStringSubmatch(lines.Text()); m != nil {
			d.endpoints, d.metrics, d.logs = append(d.endpoints, m[1]), append(d.metrics, m[2]), append(d.logs, m[3])
		} else if line := strings.TrimSpace(lines.Text()); strings.HasPrefix(line, "http://") {
			d.url = line
		}
	}
	if d.url == "" || len(d.endpoints) != 5 {
		t.Fatalf("the demo printed only %+v", d)
	}
	return d
}

func (d *demo) press(t *testing.T, replica, button string) {
	t.Helper()
	_, err := fetch("POST", d.url+"demo/"+replica+"/"+button)
	must(t, err)
}
