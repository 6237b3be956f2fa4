//go:build packaging

package packaging

import (
	"bufio"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestTheBootDoesNotWaitForAReplicaAndTheShutdownDoes(t *testing.T) {
	units := t.TempDir()
	wants := filepath.Join(units, "multi-user.target.wants")
	unit, err := os.ReadFile("../../packaging/steadyhand.service")
	must(t, errors.Join(err, os.WriteFile(filepath.Join(units, "steadyhand.service"), unit, 0o600), os.Mkdir(wants, 0o700),
		os.Symlink("../steadyhand.service", filepath.Join(wants, "steadyhand.service"))))
	analyze := exec.Command("systemd-analyze", "verify", "--man=no", "multi-user.target", "steadyhand.service")
	analyze.Env = append(os.Environ(), "SYSTEMD_UNIT_PATH="+units+":", "SYSTEMD_LOG_LEVEL=debug")
	dump, _ := analyze.Output() // It also complains that the program is not installed.
	_, own, _ := strings.Cut(string(dump), "-> Unit steadyhand.service:")
	for line, want := range map[string]bool{
		"WantedBy: multi-user.target": true, "Before: multi-user.target": false,
		"After: sysinit.target": true, "Conflicts: shutdown.target": true, "Before: shutdown.target": true,
	} {
		if strings.Contains(own, line) != want {
			t.Errorf("systemd's view of the unit has %q: %t", line, !want)
		}
	}
}

// settingsIn returns the assignments of a unit or an environment file.
func settingsIn(t *testing.T, file string) map[string]string {
	settings := map[string]string{}
	for line := range strings.Lines(string(read(t, file))) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), "=")
		settings[name] = value
	}
	return settings
}

// systemd checks the unit. The test then does what the unit asks of systemd, but for the sandbox.
func TestTheSidecarsUnitOpensASocketForItsGroupAlone(t *testing.T) {
	const file, program, user, group = "../../packaging/steadyhand-sidecar.service", "/usr/local/bin/steadyhand", 1001, 1002
	img := unpack(t, runtime.GOARCH)
	must(t, syscall.Mount("tmpfs", filepath.Dir(program), "tmpfs", 0, ""))
	defer func() { must(t, syscall.Unmount(filepath.Dir(program), syscall.MNT_DETACH)) }()
	run(t, "install", filepath.Join(img.rootfs, img.Process.Args[0]), program)
	if out, err := exec.Command("systemd-analyze", "verify", "--man=no", file).CombinedOutput(); err != nil || len(out) > 0 {
		t.Errorf("systemd says %v: %s", err, out)
	}

	as := func(uid, gid uint32, command string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", command)
		cmd.Dir, cmd.SysProcAttr = "/", &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: gid}}
		return cmd
	}
	unit := settingsIn(t, file)
	folder := "/run/" + unit["RuntimeDirectory"]
	run(t, "install", "-d", "-m", unit["RuntimeDirectoryMode"], "-o", strconv.Itoa(user), "-g", strconv.Itoa(group), folder)
	systemd, err := net.ListenPacket("unixgram", "@systemd")
	must(t, err)
	defer systemd.Close()
	run(t, "ip", "link", "set", "lo", "up")
	sidecar := as(user, group, "umask "+unit["UMask"]+"; exec "+unit["ExecStart"])
	sidecar.Env = []string{"NOTIFY_SOCKET=@systemd", "ENDPOINTS=http://127.0.0.1:2379"}
	must(t, sidecar.Start())
	t.Cleanup(func() { _ = sidecar.Wait() })
	must(t, systemd.SetDeadline(time.Now().Add(time.Minute)))
	message := make([]byte, 64)
	if n, _, err := systemd.ReadFrom(message); err != nil || string(message[:n]) != "READY=1" {
		t.Fatalf("systemd was told %q: %v", message[:n], err)
	}

	for gid, want := range map[uint32]string{group: "this relay reaches no replica", group + 1: "permission denied"} {
		worker := as(user+1, gid, "exec "+program+" wait --endpoints unix://"+folder+"/socket")
		reasons, err := worker.StderrPipe()
		must(t, errors.Join(err, worker.Start()))
		t.Cleanup(func() { _ = worker.Wait() })
		if got, _ := bufio.NewReader(reasons).ReadString('\n'); !strings.Contains(got, want) {
			t.Errorf("a worker in the group %d got %q, want %q", gid, got, want)
		}
	}
}
