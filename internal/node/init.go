package node

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
)

// A sole member's first start, and its start after the loss of its disk, have the same flags and the same empty
// folder. Only the first may found a cluster. So one that advertises an address for other machines founds only on a
// folder that Init has marked, and the mark is lost with the disk. Several founders need no mark: each waits for all the others.
// A lone container advertises none, but listens beyond loopback. It founds by itself unless it is called first. Since a cut can
// keep that call away, it also takes no member from another machine, and does not serve beside one.

// DefaultName is that of a replica which was given none.
const DefaultName = "default"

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
	needsInit := alone && s.cfg.advertisesRealAddress(s.flags)
	return !s.cfg.Existing && (owner.Founder || !needsInit)
}

// advertisesRealAddress reports whether a sole member's flags may be those of a member of a cluster on several machines.
func (c *Config) advertisesRealAddress(flags *cluster) bool {
	// A member may drop its initial-* flags. Only its name, or its address for clients, then shows that it is no lone container.
	unstated := c.InitialCluster == "" && len(c.InitialAdvertisePeerURLs) == 0
	oneOfSeveral := c.Name != DefaultName && !c.StateGiven || slices.ContainsFunc(c.AdvertiseClientURLs, isRealAddress)
	return slices.ContainsFunc(flags.member().PeerUrls, isRealAddress) || unstated && c.peersCanReach(flags) && oneOfSeveral
}

// isLoneContainer reports whether other machines can reach the replica, although it would found a cluster if it were emptied.
func (c *Config) isLoneContainer(flags *cluster) bool {
	return !c.Existing && len(flags.roster.Members) == 1 && c.peersCanReach(flags) && !c.advertisesRealAddress(flags)
}

const wouldFoundAgain = "this replica advertises no address for other machines, so if it lost its disk it would found a second cluster: " +
	"restart it with --initial-cluster-state existing"

// refuseGrowth returns an error for a command that would give a lone container a member on another machine.
func (n *node) refuseGrowth(c *api.Command) error {
	var peerURLs []string
	switch c.Op {
	case api.Op_OP_MEMBER_ADD, api.Op_OP_STANDBY_ADD:
		if add := new(pb.MemberAddRequest); proto.Unmarshal(c.Body, add) == nil {
			peerURLs = add.PeerURLs
		}
	case api.Op_OP_MEMBER_UPDATE:
		if move := new(pb.MemberUpdateRequest); proto.Unmarshal(c.Body, move) == nil && move.ID != n.cluster.self {
			peerURLs = move.PeerURLs
		}
	default:
	}
	if slices.ContainsFunc(peerURLs, isRealAddress) && n.cfg.isLoneContainer(n.flags) {
		return status.Error(codes.FailedPrecondition, "steadyhand: "+wouldFoundAgain+" before it takes a member on another machine")
	}
	return nil
}

// checkSecondFounding returns an error for a lone container's flags on a member that already has others elsewhere.
// The operator must learn of that while the disk still shows it.
func (n *node) checkSecondFounding(members []service.Member) error {
	elsewhere := func(m service.Member) bool {
		return m.ID != n.cluster.self && slices.ContainsFunc(m.PeerURLs, isRealAddress)
	}
	if slices.ContainsFunc(members, elsewhere) && n.cfg.isLoneContainer(n.flags) {
		return errors.New(wouldFoundAgain)
	}
	return nil
}

// isRealAddress reports whether another machine could call a URL. To call 0.0.0.0 is to call oneself.
func isRealAddress(rawURL string) bool {
	u, err := url.Parse(rawURL)
	return err != nil || beyondLoopback(rawURL) && !net.ParseIP(u.Hostname()).IsUnspecified()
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
