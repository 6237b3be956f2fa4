//go:build linux

package network

import (
	"errors"
	"fmt"

	"github.com/quarrystone/steadyhand/internal/harness/lab/shell"
)

// Unlike the rest of this package, Lose and Mend change a real device of this machine.

const (
	lossTable = "steadyhand_lab"
	sink      = "lab-sink"
)

// Lose drops a share of the TCP packets that cross a device, both ways, until Mend. Those on their
// way out are handed to a device that is down: a plain drop would be reported to the sender's TCP.
func Lose(device string, percent float64) error {
	if err := shell.Lines("ip link add %s type veth peer name %[1]s-peer", sink); err != nil {
		return err
	}
	chosen := fmt.Sprintf("meta l4proto tcp numgen random mod 10000 <= %d", max(0, int(percent*100)-1))
	return shell.Run(fmt.Sprintf(`table netdev %[1]s {
		chain in { type filter hook ingress device %[2]q priority 0; %[3]s drop; }
		chain out { type filter hook egress device %[2]q priority 0; %[3]s fwd to %[4]q; }
	}`, lossTable, device, chosen, sink), "nft", "-f", "-")
}

// Mend undoes Lose, or as much of it as was done.
func Mend() error {
	return errors.Join(shell.Lines("nft delete table netdev %s", lossTable), shell.Lines("ip link delete %s", sink))
}
