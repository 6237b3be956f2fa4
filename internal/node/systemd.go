package node

import (
	"context"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
)

// bootTimeout is how long a replica holds up its machine's boot while it hears of no leader.
const bootTimeout = 5 * time.Second

// notifySystemd keeps a unit of Type=notify up to date. The start ends when the replica is ready, or when it
// can only wait for absent peers. While it loads its folder or catches up, it keeps asking for more time.
func (n *node) notifySystemd(ctx context.Context) {
	reached, started, busyAt := n.readiness.reached, false, time.Now()
	for {
		status, changed := n.Status()
		if n.loading.Load() || status.Leader != 0 {
			busyAt = time.Now()
		}
		message := "EXTEND_TIMEOUT_USEC=30000000"
		if started = started || time.Since(busyAt) >= bootTimeout; started {
			message = daemon.SdNotifyReady
		}
		if sent, _ := daemon.SdNotify(false, message+"\nSTATUS="+status.Waiting); !sent || reached == nil {
			return
		}
		select {
		case <-reached:
			reached, started = nil, true
		case <-changed:
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
	}
}
