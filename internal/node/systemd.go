package node

import (
	"context"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
)

// notifySystemd tells a unit of Type=notify when the replica first serves. Until then it keeps
// asking for more time: a replica killed for waiting on the others would keep them waiting too.
func (n *node) notifySystemd(ctx context.Context) {
	for {
		status, changed := n.Status()
		message := "EXTEND_TIMEOUT_USEC=30000000\nSTATUS=" + status.Waiting
		if status.Serving {
			message = "READY=1\nSTATUS="
		}
		if sent, _ := daemon.SdNotify(false, message); !sent || status.Serving {
			return
		}
		select {
		case <-changed:
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
	}
}

// logReadiness logs when the replica first serves. The words are etcd's, since scripts wait for them.
func (n *node) logReadiness(ctx context.Context) {
	for {
		status, changed := n.Status()
		if status.Serving {
			n.log.Info("ready to serve client requests")
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
