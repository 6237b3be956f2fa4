package node

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/idle"
	"github.com/quarrystone/steadyhand/internal/base/secure"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/node/budget"
	"github.com/quarrystone/steadyhand/internal/node/logqueue"
	"github.com/quarrystone/steadyhand/internal/observe/audit"
	"github.com/quarrystone/steadyhand/internal/server/etcdapi/gateway"
	"github.com/quarrystone/steadyhand/internal/server/login"
	"github.com/quarrystone/steadyhand/internal/server/ports"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// DefaultToken is the --initial-cluster-token of a replica that is given none.
const DefaultToken = "etcd-cluster"

// Config is what `steadyhand serve` is told. The names are those of etcd's flags.
type Config struct {
	Name, Zone, DataDir                      string
	ListenClientURLs, AdvertiseClientURLs    []string
	ListenPeerURLs, InitialAdvertisePeerURLs []string
	InitialCluster, InitialClusterToken      string
	// Existing says that the cluster has been founded, so that the members, or the data folder,
	// say who this replica is.
	Existing bool
	// RuntimeDir is a folder in memory, for the record by which a restart is told from an old disk. Empty means none.
	RuntimeDir string

	Budget budget.Plan
	// Idle, unless it is nil, is told when the process has no work, and then lets periodic jobs sleep.
	Idle *idle.Gate
	// StoreBytes, unless it is nil, is kept at what the store has resident outside the Go heap.
	StoreBytes         *atomic.Int64
	WatchProgressEvery time.Duration
	// ScrubEvery, if not zero, is the longest time between two checks of the data folder.
	ScrubEvery       time.Duration
	TrustDisk        bool
	KeepStockClients bool // do not send etcd's own clients away while this replica is slow
	Backups          BackupSchedule
	EnablePprof      bool
	ConsoleShowsKeys bool
	Explaining       Explaining
	Audit            audit.Config
	Gateway          gateway.Config
	Login            login.Config
	Security         Security
	ClientLimits     ClientLimits
	// RelayNetworks are those from which only relays connect. Their clients count one by one.
	RelayNetworks []net.IPNet

	ListenMetricsURLs []string // for the console and Prometheus; may be empty

	Log       *slog.Logger
	LogOutput *logqueue.Writer // if Log writes to one, so that it can be measured
	// Restart, if not nil, replaces the process when its memory proves damaged. If it is nil or returns, the process panics.
	// Damage is what the last process gave it.
	Restart func(MemoryDamage)
	Damage  MemoryDamage
	// WrapFolder, if not nil, stands between the replica and its data folder. No flag sets it.
	WrapFolder func(vfs.FS) vfs.FS
	// Listen, if not nil, opens the client and peer ports in place of the kernel. No flag sets it. For dialling, see dial.WithFunc.
	Listen ports.ListenFunc
	// BeforeCommand, if not nil, is called as each command of the log is about to run. No flag sets it.
	BeforeCommand func(*api.Command)
}

func (c *Config) openFolder() (vfs.FS, error) {
	folder, err := vfs.OS(c.DataDir)
	if err == nil && c.WrapFolder != nil {
		folder = c.WrapFolder(folder)
	}
	return folder, err
}

func (c *Config) listenForClients(keys *secure.Keys) ([]net.Listener, error) {
	if c.Listen != nil {
		return ports.ListenWith("--listen-client-urls", c.ListenClientURLs, keys, c.Listen)
	}
	return ports.ListenForClients(c.ListenClientURLs, keys)
}

func (c *Config) listenForPeers(keys *secure.Keys) ([]net.Listener, error) {
	const flag = "--listen-peer-urls"
	if c.Listen != nil {
		return ports.ListenWith(flag, c.ListenPeerURLs, keys, c.Listen)
	}
	return ports.Listen(flag, c.ListenPeerURLs, keys)
}

// A cluster is who this replica is, and what it knows of the members before it has read its state.
type cluster struct {
	id, self uint64
	roster   *wire.Roster // nil if nothing

	initialCluster, token string // that the roster was parsed from, if it was
}

func (c *cluster) member() *wire.Member { return members.Find(c.roster, c.self) }

func (c *cluster) identity(name string) datadir.Identity {
	return datadir.Identity{ClusterID: c.id, MemberID: c.self, Name: name, InitialCluster: c.initialCluster, Token: c.token}
}

// clusterOf returns what a data folder says of its replica.
func clusterOf(owner datadir.Identity) (*cluster, error) {
	if owner.InitialCluster == "" {
		return &cluster{id: owner.ClusterID, self: owner.MemberID}, nil
	}
	return (&Config{Name: owner.Name, InitialCluster: owner.InitialCluster, InitialClusterToken: owner.Token}).parseCluster()
}

// ownPeerURLs returns those that the replica advertises or listens on.
func (c *Config) ownPeerURLs(flags *cluster) []string {
	return slices.Concat(flags.member().PeerUrls, c.ListenPeerURLs)
}

// parseCluster derives the IDs from the names, the peer URLs and the token, so that two
// clusters never take each other's members or data folders for their own.
func (c *Config) parseCluster() (*cluster, error) {
	urls := map[string][]string{}
	owners := map[string]string{}
	initialCluster := cmp.Or(c.InitialCluster, c.aloneCluster())
	for item := range strings.SplitSeq(initialCluster, ",") {
		if strings.TrimSpace(item) == "" {
			continue
		}
		name, peerURL, ok := strings.Cut(strings.TrimSpace(item), "=")
		if ok && name == "" && c.Existing {
			continue // `etcdctl member add` prints that for a member that has not started yet.
		}
		if !ok || name == "" {
			return nil, fmt.Errorf("--initial-cluster: %q is not name=URL", item)
		}
		address, err := ports.HostPort(peerURL)
		if err != nil {
			return nil, fmt.Errorf("--initial-cluster: %w", err)
		}
		if other, taken := owners[address]; taken {
			return nil, fmt.Errorf("--initial-cluster: %s and %s both have the address %s", other, name, address)
		}
		urls[name], owners[address] = append(urls[name], peerURL), name
	}
	if urls[c.Name] == nil {
		return nil, fmt.Errorf("--name %q is not in --initial-cluster", c.Name)
	}
	if n := len(urls); !c.Existing && n > 7 {
		return nil, fmt.Errorf("--initial-cluster has %d members; it may have at most 7", n)
	}
	for _, advertised := range c.InitialAdvertisePeerURLs {
		if !slices.Contains(urls[c.Name], advertised) {
			return nil, fmt.Errorf("--initial-advertise-peer-urls has %s, but --initial-cluster gives %s the URLs %v", advertised, c.Name, urls[c.Name])
		}
	}

	parsed := &cluster{roster: &wire.Roster{Version: members.Founders, Token: hashID([]string{c.InitialClusterToken})}}
	parsed.initialCluster, parsed.token = initialCluster, c.InitialClusterToken
	var everything []string
	for name, peerURLs := range urls {
		id := hashID(append([]string{c.InitialClusterToken, name}, slices.Sorted(slices.Values(peerURLs))...))
		parsed.roster.Members = append(parsed.roster.Members, &wire.Member{Id: id, Name: name, PeerUrls: peerURLs})
		if everything = append(everything, strconv.FormatUint(id, 16)); name == c.Name {
			parsed.self = id
		}
	}
	slices.SortFunc(parsed.roster.Members, func(a, b *wire.Member) int { return cmp.Compare(a.Name, b.Name) })
	slices.Sort(everything)
	parsed.id = hashID(everything)
	for _, m := range parsed.roster.Members {
		m.Flags = parsed.id
	}
	return parsed, nil
}

func (c *Config) aloneCluster() string {
	urls := c.InitialAdvertisePeerURLs
	if len(urls) == 0 {
		urls = c.ListenPeerURLs
	}
	return c.Name + "=" + strings.Join(urls, ","+c.Name+"=")
}

// outOfReach returns a peer URL that is meant for other machines, if only this one can reach the
// listeners. That is no error, since a proxy may lie between, but it is usually a forgotten flag.
func outOfReach(peerURLs []string, listeners []net.Listener) string {
	if slices.ContainsFunc(listeners, func(l net.Listener) bool { return !ports.IsLoopback(l) }) {
		return ""
	}
	for _, u := range peerURLs {
		if beyondLoopback(u) {
			return u
		}
	}
	return ""
}

// hashID returns an ID that is not zero, nor among the highest, which raft reserves.
func hashID(parts []string) uint64 {
	sum := sha256.Sum256([]byte(strings.Join(parts, "\x00")))
	return binary.BigEndian.Uint64(sum[:])>>1 | 1
}
