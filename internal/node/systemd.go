package node

import (
	"context"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
)

// notifySystemd tells a unit of Type=notify when the replica is first ready. Until then it keeps
// asking for more time: a replica killed for waiting on the others would keep them waiting too.
func (n *node) notifySystemd(ctx context.Context) {
	for {
		status, changed := n.Status()
		message := "EXTEND_TIMEOUT_USEC=30000000\nSTATUS=" + status.Waiting
		sent, _ := daemon.SdNotify(false, message)
		if !sent {
			return
		}
		select {
		case <-n.readiness.reached:
			_, _ = daemon.SdNotify(false, "READY=1\nSTATUS=") // Nobody else could be told of a failure.
			return
		case <-changed:
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
	}
}
