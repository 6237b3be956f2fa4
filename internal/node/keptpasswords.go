package node

import (
	"github.com/quarrystone/steadyhand/internal/node/runrecord"
)

// A passwordKeeper keeps the digests of right passwords in --runtime-dir, which is memory that outlasts the process.
// When every replica restarts at once, their clients can then log in and renew their leases without queueing for bcrypt.
// The digests only save time, so a keeper that fails does without. One goroutine uses it.
type passwordKeeper struct {
	node   *node
	opened bool
	file   *runrecord.File // nil if none is kept
	kept   uint64          // the table's version in that
}

// keep first reads what the last process left, and from then on stores each change.
func (k *passwordKeeper) keep() {
	n, table := k.node, k.node.logins.RightPasswords()
	var err error
	if !k.opened && n.cfg.RuntimeDir != "" {
		var found []byte
		owner := runrecord.Owner{ClusterID: n.cluster.id, MemberID: n.cluster.self, DataDir: n.cfg.DataDir}
		k.opened = true
		k.file, found, err = runrecord.OpenFor("passwords", n.cfg.RuntimeDir, owner)
		table.Import(found)
	}
	if version := table.Version(); k.file != nil && version != k.kept {
		k.kept, err = version, k.file.Keep(table.Export())
	}
	if err != nil {
		n.log.Warn("--runtime-dir cannot hold the digests of passwords, so logins will be slow after every replica has restarted", "error", err)
		if k.file != nil {
			_ = k.file.Discard() // It may have taken the room that the run record needs.
		}
		k.close()
	}
}

func (k *passwordKeeper) close() {
	if k.file != nil {
		_ = k.file.Close() // Nothing waits to be written.
		k.file = nil
	}
}
