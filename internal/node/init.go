package node

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// A founder's first start, and its start after the loss of its disk, have the same flags and the same empty folder. Only the first
// may found a cluster. So one or two founders that other machines can reach found only on folders that Init has marked, and the mark
// is lost with the disk. Three or more need no mark: each waits for all the others, and they stay a majority until their flags
// have been changed. Package members has that rule.

// DefaultName is that of a replica which was given none.
const DefaultName = "default"

const uninitialized = "the data folder is empty, and one or two members that other machines can reach do not found a cluster by themselves. " +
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
	needsInit := len(s.flags.roster.Members) <= members.FewVoters && s.cfg.peersCanReach(s.flags)
	return !s.cfg.Existing && (owner.Founder || !needsInit)
}

// growthFlags describes the flags of a replica that runs as c, for the rules on growth.
func (s *setup) growthFlags(c *cluster) members.Flags {
	founders := c.roster
	if c.id == s.flags.id { // It may have lost its disk, and been called.
		founders = s.flags.roster
	}
	return members.Flags{
		Reachable: s.cfg.peersCanReach(s.flags), Existing: s.saysExisting,
		FoundedAlone: founders.GetVersion() == members.Founders && len(founders.Members) == 1,
	}
}

// checkOutgrownFlags returns an error for a former sole voter that has been given its first flags back, although the cluster has grown.
// The operator must learn of that while the disk still shows it. Before cluster version 5, it is the finalizing that is refused.
func (n *node) checkOutgrownFlags(status *service.Status) error {
	voters := 0
	for _, m := range status.Members {
		if !m.Learner {
			voters++
		}
	}
	unsafe := n.growth.Reachable && !n.growth.Existing && n.growth.WasAlone(n.cluster.roster, n.cluster.self)
	if unsafe && voters > members.FewVoters && status.ClusterVersion >= version.Fifth {
		return errors.New("this replica was once its cluster's only voter, and with these flags an old copy of its disk would go on as a second cluster: " +
			"start it with --initial-cluster-state existing")
	}
	return nil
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
