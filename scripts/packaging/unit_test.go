//go:build packaging

package packaging

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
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
