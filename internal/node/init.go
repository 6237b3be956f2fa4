package node

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// A sole member's first start, and its start after the loss of its disk, have the same flags and the same empty
// folder. Only the first may found a cluster. So one that other machines could have joined founds only on a folder
// that Init has marked, and the mark is lost with the disk. Several founders need no mark: each waits for all the others.

const uninitialized = "the data folder is empty, and a sole member that other machines can reach does not found a cluster by itself. " +
	"For a new cluster, stop this replica, run `steadyhand init` once with the same flags, and start it again. " +
	"If it has lost its data, it is waiting to be called by the other members"

// Init marks an empty data folder as that of a founder of the cluster in cfg, and returns the cluster's ID.
func Init(cfg Config) (uint64, error) {
	if cfg.Existing {
		return 0, errors.New("init founds a new cluster, but --initial-cluster-state is existing: a member that joins needs no init")
	}
	founders, err := cfg.parseCluster()
	if err != nil {
		return 0, err
	}
	folder, err := cfg.openFolder()
	if err != nil {
		return 0, err
	}
	defer folder.Close()
	owner, err := datadir.Owner(folder)
	if err != nil {
		return 0, fmt.Errorf("data folder %s: %w", cfg.DataDir, err)
	}
	if owner.MemberID != 0 {
		return 0, fmt.Errorf("data folder %s already belongs to a member of cluster %x, and was left as it is: "+
			"init is needed only before the very first start", cfg.DataDir, owner.ClusterID)
	}
	if err := datadir.ForgetRoster(folder); err != nil { // An earlier cluster may have called.
		return 0, fmt.Errorf("data folder %s: %w", cfg.DataDir, err)
	}
	empty := store.New()
	defer empty.Close()
	identity := founders.identity(cfg.Name)
	identity.Founder, identity.MadeAt = true, time.Now().UnixNano()
	files, _, err := datadir.Open(folder, identity, datadir.Options{}, replica.Machine(empty))
	if err != nil {
		return 0, fmt.Errorf("data folder %s: %w", cfg.DataDir, err)
	}
	return founders.id, files.Close()
}

// mayFound reports whether the replica may take part in founding the flags' cluster, on a folder of this owner.
func (s *setup) mayFound(owner datadir.Identity) bool {
	alone := len(s.flags.roster.Members) == 1
	needsInit := alone && s.cfg.peersCanReach(s.flags)
	return !s.cfg.Existing && (owner.Founder || !needsInit)
}

// peersCanReach reports whether other machines could have joined this replica.
func (c *Config) peersCanReach(flags *cluster) bool {
	return slices.ContainsFunc(c.ownPeerURLs(flags), beyondLoopback)
}

// beyondLoopback reports whether a URL may be one for other machines. Names are not looked up, since the answer can change.
func beyondLoopback(peerURL string) bool {
	u, err := url.Parse(peerURL)
	return err != nil || !strings.EqualFold(u.Hostname(), "localhost") && !net.ParseIP(u.Hostname()).IsLoopback()
}
