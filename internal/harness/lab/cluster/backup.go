//go:build linux

package cluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"
)

// A Backup is a file that `steadyhand snapshot save` has made.
type Backup struct {
	Bytes int64
	Took  time.Duration
	path  string
}

func (c *Cluster) backUp(ctx context.Context, from *replica) (*Backup, error) {
	began := time.Now()
	path := filepath.Join(c.Data, fmt.Sprintf("%s-%d.snapshot", from.name, began.UnixNano()))
	if err := c.snapshot(ctx, append([]string{"save", path, "--endpoints", from.clientURL}, c.keys.operatorFlags()...)...); err != nil {
		return nil, err
	}
	file, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	return &Backup{Bytes: file.Size(), Took: time.Since(began), path: path}, nil
}

// Restore makes a new cluster's data folder from a backup, which checks the state against its hash, and returns how
// long that took. It is for after Stop, and removes the replicas' data to make room.
func (c *Cluster) Restore(ctx context.Context, b *Backup) (time.Duration, error) {
	return c.restore(ctx, b.path, b.path)
}

// restore makes the folder beside a path, from what the arguments name.
func (c *Cluster) restore(ctx context.Context, path string, args ...string) (time.Duration, error) {
	for _, r := range c.replicas {
		if err := os.RemoveAll(r.volume.Data); err != nil {
			return 0, err
		}
	}
	began, folder := time.Now(), path+".restored"
	if err := c.snapshot(ctx, append([]string{"restore", "--data-dir", folder}, args...)...); err != nil {
		return 0, err
	}
	took := time.Since(began)
	return took, os.RemoveAll(folder)
}

func (c *Cluster) snapshot(ctx context.Context, args ...string) error {
	out, err := exec.CommandContext(ctx, c.Helper[0], slices.Concat([]string{"snapshot"}, args)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("snapshot %s: %w: %s", args[0], err, out)
	}
	return nil
}
