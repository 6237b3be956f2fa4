package node

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/quarrystone/steadyhand/internal/node/runrecord"
)

const noRecord = "--runtime-dir cannot hold this replica's record, so a restart will count as a reboot: " +
	"it will vote only once a majority without it, or every member, is up"

// A recordKeeper stores the replica's record for as long as it can. Only the loop uses it.
type recordKeeper struct {
	log  *slog.Logger
	file *runrecord.File // nil if none is kept
}

// openRecord returns the keeper for this run, and what the last run on this machine left.
func (n *node) openRecord() (*recordKeeper, []byte) {
	k := &recordKeeper{log: n.log}
	if n.cfg.RuntimeDir == "" {
		return k, nil
	}
	owner := runrecord.Owner{ClusterID: n.cluster.id, MemberID: n.cluster.self, DataDir: n.cfg.DataDir}
	file, found, err := runrecord.Open(n.cfg.RuntimeDir, owner)
	if err != nil {
		n.log.Warn(noRecord, "error", err)
	}
	k.file = file
	return k, found
}

func (k *recordKeeper) keep(record []byte) {
	if k.file == nil {
		return
	}
	if err := k.file.Keep(record); err != nil {
		k.log.Warn(noRecord, "error", err)
		k.discard()
	}
}

// afterLoop passes on why the loop ended. The run after a stranded one is trusted even if it cannot
// open the record, which would then fall behind, so none is left for it.
func (k *recordKeeper) afterLoop(err error) error {
	if errors.Is(err, strandedError{confirmed: true}) {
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
