package node

import (
	"context"
	"log/slog"
	"time"

	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A rosterKeeper stores the latest roster that the replica has only heard of, away from the loop.
type rosterKeeper struct {
	log    *slog.Logger
	folder vfs.FS
	owner  datadir.Identity
	latest chan []byte
}

// openHeardRoster returns the keeper for this run, and what an earlier run left.
func (n *node) openHeardRoster(folder vfs.FS) (k *rosterKeeper, found []byte) {
	k = &rosterKeeper{log: n.log, folder: folder, owner: n.cluster.identity(n.cfg.Name), latest: make(chan []byte, 1)}
	return k, datadir.HeardRoster(folder, k.owner)
}

// keep replaces any roster that is still waiting. Only the loop calls it.
func (k *rosterKeeper) keep(roster []byte) {
	select {
	case <-k.latest:
	default:
	}
	k.latest <- roster
}

// run works until ctx ends. It keeps trying a write that fails.
func (k *rosterKeeper) run(ctx context.Context) {
	var roster []byte
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case roster = <-k.latest:
		case <-retry:
		}
		err := datadir.KeepRoster(k.folder, k.owner, roster)
		if err != nil && retry == nil {
			k.log.Warn("a newer list of members cannot be stored yet, so a restart would forget it", "error", err)
		}
		if retry = nil; err != nil {
			retry = time.After(reopenEvery)
		}
	}
}
