package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A Founding makes the data folder of one member of a new cluster, which starts with some state.
type Founding struct {
	cfg     Config
	cluster *cluster
	folder  vfs.FS
}

// NewFounding checks the names, URLs and folder in cfg, and holds the folder until Close.
// From now on a replica refuses the folder, until Write has succeeded or Withdraw is called.
func NewFounding(cfg Config) (*Founding, error) {
	cluster, err := cfg.parseCluster()
	if err != nil {
		return nil, err
	}
	folder, err := vfs.OS(cfg.DataDir)
	if err != nil {
		return nil, err
	}
	if err := datadir.Reserve(folder); err != nil {
		return nil, errors.Join(fmt.Errorf("data folder %s: %w", cfg.DataDir, err), folder.Close())
	}
	return &Founding{cfg, cluster, folder}, nil
}

// ClusterID identifies the new cluster.
func (f *Founding) ClusterID() uint64 { return f.cluster.id }

// Write fills the folder from st, which it alters. Progress gets a copy of all that is written.
func (f *Founding) Write(ctx context.Context, st *store.Store, progress io.Writer) error {
	index, term := st.Refound()
	identity := f.cluster.identity(f.cfg.Name)
	err := datadir.Found(f.folder, identity, func(add func([]byte) error) (checkpoint.Meta, error) {
		end, err := snapshot.Export(ctx, st, func(chunk []byte) error {
			_, _ = progress.Write(chunk)
			return add(chunk)
		})
		return checkpoint.Meta{Index: index, Term: term, Cursor: end}, err
	})
	if err != nil {
		return fmt.Errorf("data folder %s: %w", f.cfg.DataDir, err)
	}
	return nil
}

// Withdraw leaves the folder empty again. It is instead of Write.
func (f *Founding) Withdraw() error { return datadir.Unreserve(f.folder) }

// Close lets go of the folder.
func (f *Founding) Close() error { return f.folder.Close() }

// NewOfflineStore returns a store for a command to fill at full speed, with other cores taking its page faults.
func NewOfflineStore() (st *store.Store, closeStore func()) {
	st = store.New()
	var loading atomic.Bool
	loading.Store(true)
	stop := populateAhead(st, &loading)
	return st, func() {
		stop()
		st.Close()
	}
}
