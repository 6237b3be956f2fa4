// Package shell runs the system tools (ip, tc, nft, mount) that the lab is built on.
package shell

import (
	"bytes"
	"fmt"
	"os/exec"
	"strings"
)

// Run runs one command, with input on its standard input. Its error includes what it printed.
func Run(input string, argv ...string) error {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(argv, " "), err, bytes.TrimSpace(out))
	}
	return nil
}

// Lines runs each line of the formatted text as a command, split at spaces, until one fails.
func Lines(format string, args ...any) error {
	for line := range strings.Lines(fmt.Sprintf(format, args...)) {
		if argv := strings.Fields(line); len(argv) > 0 {
			if err := Run("", argv...); err != nil {
				return err
			}
		}
	}
	return nil
}
