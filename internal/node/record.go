package node

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/node/runrecord"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

const noRecord = "--runtime-dir cannot hold this replica's record, so a restart will count as a reboot: " +
	"it will vote only once a majority without it, or every member, is up"

// reopenEvery is how often a folder that has failed is tried again.
const reopenEvery = time.Second

// A recordKeeper stores the replica's record whenever it can. Only the loop uses it.
type recordKeeper struct {
	log   *slog.Logger
	dir   string // empty if no record is wanted
	owner runrecord.Owner

	file     *runrecord.File // nil while none is kept
	failedAt time.Time       // zero while one is
	existed  bool            // the folder has held one in this run
}

// openRecord returns the keeper for this run, and what the last run on this machine left.
func (n *node) openRecord() (k *recordKeeper, found []byte) {
	owner := runrecord.Owner{ClusterID: n.cluster.id, MemberID: n.cluster.self, DataDir: n.cfg.DataDir}
	if k = (&recordKeeper{log: n.log, dir: n.cfg.RuntimeDir, owner: owner}); k.dir != "" {
		found = k.open()
	}
	return k, found
}

// forgetEarlierCluster removes a record from before `init`, whose members would keep the new cluster from being founded.
// Init itself may not see that record, as when only the service's unit names the runtime folder.
func (n *node) forgetEarlierCluster(folder vfs.FS, found datadir.Recovered) {
	if found.State != (wal.State{}) || n.cfg.RuntimeDir == "" {
		return
	}
	if owner, err := datadir.Owner(folder); err == nil && owner.Founder {
		runrecord.ForgetIf(n.cfg.RuntimeDir, func(recorded runrecord.Owner, written time.Time, _ []byte) bool {
			return recorded.DataDir == n.cfg.DataDir && written.UnixNano() < owner.MadeAt
		})
	}
}

// forgetOtherFolders removes the records that this member left with other folders, once it has gone on at an operator's risk.
// With one of those, and the members that were left behind, it could resume the abandoned history.
// A record of the roster's own era stays: that era is news only to this run, as when it was started on an empty folder.
func (n *node) forgetOtherFolders(next *wire.Roster) {
	era := lineage.Epoch(next.Version)
	if n.cfg.RuntimeDir == "" || era == lineage.Epoch(n.cluster.roster.GetVersion()) {
		return
	}
	runrecord.ForgetIf(n.cfg.RuntimeDir, func(recorded runrecord.Owner, _ time.Time, encoded []byte) bool {
		if recorded.ClusterID != n.cluster.id || recorded.MemberID != n.cluster.self || recorded.DataDir == n.cfg.DataDir {
			return false
		}
		record := new(wire.RunRecord)
		return record.UnmarshalVTUnsafe(encoded) != nil || lineage.Epoch(record.RosterVersion) != era
	})
}

func (k *recordKeeper) open() (found []byte) {
	if k.existed { // systemd-logind removes a user's files and folders from /dev/shm at a logout.
		_ = os.MkdirAll(k.dir, 0o700) // Opening reports any error.
	}
	var err error
	if k.file, found, err = runrecord.Open(k.dir, k.owner); err != nil {
		k.fail(err)
	}
	k.existed = k.existed || err == nil
	return found
}

func (k *recordKeeper) fail(err error) {
	if k.failedAt.IsZero() {
		k.log.Warn(noRecord, "error", err)
	}
	k.failedAt = time.Now()
}

func (k *recordKeeper) keep(record []byte) (failed bool) {
	if k.dir == "" || k.file != nil && k.file.Keep(record) == nil {
		return false
	}
	k.discard()
	if time.Since(k.failedAt) < reopenEvery {
		return true
	}
	if k.open(); k.file == nil {
		return true
	}
	if err := k.file.Keep(record); err != nil {
		k.fail(err)
		k.discard()
		return true
	}
	k.failedAt = time.Time{}
	return false
}

// afterLoop passes on why the loop ended. The process after one that had to reload is trusted even if it cannot
// open the record, which would then fall behind, so none is left for it.
func (k *recordKeeper) afterLoop(err error) error {
	if errors.Is(err, reloadError{confirmed: true}) {
		k.discard()
	}
	return err
}

// discard panics if it fails, since the replica must promise nothing more while a record says less.
func (k *recordKeeper) discard() {
	if k.file == nil {
		return
	}
	if err := k.file.Discard(); err != nil {
		panic(fmt.Errorf("--runtime-dir: the replica's record can be neither written nor removed: %w", err))
	}
	k.close()
}

func (k *recordKeeper) close() {
	if k.file != nil {
		_ = k.file.Close()
		k.file = nil
	}
}
