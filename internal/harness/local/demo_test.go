package local_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// A demo is a running `steadyhand demo`, as its output describes it.
type demo struct {
	cmd       *exec.Cmd
	tmp       string
	endpoints []string
	pids      []int
}

var replicaLine = regexp.MustCompile(`(127\.0\.0\.1:\d+)  pid (\d+)`)

func startDemo(t *testing.T, standbys int) *demo {
	d := &demo{cmd: exec.CommandContext(t.Context(), localtest.Binary(t), "demo", "--standbys", strconv.Itoa(standbys)), tmp: t.TempDir()}
	d.cmd.Env = append(os.Environ(), "TMPDIR="+d.tmp)
	d.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // as a shell would
	d.cmd.Stderr = os.Stderr
	out, err := d.cmd.StdoutPipe()
	must(t, err)
	must(t, d.cmd.Start())
	for lines := bufio.NewScanner(out); lines.Scan() && !strings.Contains(lines.Text(), "Ctrl-C"); {
		if m := replicaLine.FindStringSubmatch(lines.Text()); m != nil {
			pid, _ := strconv.Atoi(m[2])
			d.endpoints, d.pids = append(d.endpoints, m[1]), append(d.pids, pid)
		}
	}
	if len(d.pids) != 5+standbys {
		t.Fatalf("the demo listed %d replicas", len(d.pids))
	}
	return d
}

func TestDemoServesAndCtrlCLeavesNothing(t *testing.T) {
	// The demo must step around a port that is taken, whether by this test or by anything else.
	if l, err := net.Listen("tcp", "127.0.0.1:2379"); err == nil {
		defer l.Close()
	}
	d := startDemo(t, 0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := connect(t, d.endpoints...).Put(ctx, "greeting", "hello")
	must(t, err)
	if resp, err := connect(t, d.endpoints...).Get(ctx, "greeting"); err != nil || resp.Count != 1 {
		t.Errorf("Get = %v, %v", resp, err)
	}

	// Visitors may freeze a replica, and may forget it.
	must(t, syscall.Kill(d.pids[0], syscall.SIGSTOP))
	must(t, syscall.Kill(-d.cmd.Process.Pid, syscall.SIGINT))
	must(t, d.cmd.Wait())
	for _, pid := range d.pids {
		if syscall.Kill(pid, 0) == nil {
			t.Errorf("process %d is still there", pid)
		}
	}
	if left, _ := os.ReadDir(d.tmp); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}

func TestTheDemoShowsASwap(t *testing.T) {
	d := startDemo(t, 2)
	must(t, syscall.Kill(d.pids[0], syscall.SIGSTOP))
	swapped := regexp.MustCompile(`r\d took the vote of r1, because r1 was slow`)
	for giveUp := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		said, _ := exec.Command(localtest.Binary(t), "status", "--endpoints", d.endpoints[6]).CombinedOutput()
		if swapped.Match(said) {
			break
		} else if time.Now().After(giveUp) {
			t.Fatalf("the status is:\n%s", said)
		}
	}
	must(t, syscall.Kill(-d.cmd.Process.Pid, syscall.SIGINT))
	must(t, d.cmd.Wait())
}

func TestReplicasDieWithTheirParent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can arrange that")
	}
	d := startDemo(t, 0)
	must(t, d.cmd.Process.Kill())
	d.cmd.Wait()
	giveUp := time.Now().Add(time.Minute)
	for _, pid := range d.pids {
		for {
			stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
			if err != nil || strings.Contains(string(stat), ") Z ") {
				break
			}
			if time.Now().After(giveUp) {
				t.Fatalf("process %d is still running", pid)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}
