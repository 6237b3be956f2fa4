package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/peer"
	"github.com/quarrystone/steadyhand/internal/server/ports"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// This file finds out who a replica is. Its data folder says so, unless the witnesses refute that. On an empty folder, a founder's
// flags do. Any other learns it from the members, who keep calling everyone in their roster. That works without a quorum.
// But addresses are used again, so a caller is not believed unless the flags agree.

const (
	// listenTime lets every member that is up call this one a few times.
	listenTime  = 200 * time.Millisecond
	remindEvery = 10 * time.Second

	uncalled = "waiting to be called by the cluster; if this lasts, check that `member list` has this replica"
)

// newSetup reads the flags. As in etcd, a mistake in the initial ones matters only until the folder has been used.
func newSetup(cfg Config) (*setup, error) {
	s := &setup{cfg: cfg, named: namedMembers(cfg), saysExisting: cfg.Existing}
	mistake := s.readFlags()
	if mistake == nil || !cfg.hasOwnedFolder() {
		return s, mistake
	}
	s.cfg.InitialCluster, s.cfg.InitialAdvertisePeerURLs, s.cfg.Existing = "", nil, true
	if err := s.readFlags(); err != nil {
		return nil, err
	}
	cfg.Log.Warn("the --initial-* settings are ignored, but would not do for an empty data folder", "error", mistake)
	return s, nil
}

func (s *setup) readFlags() (err error) {
	if s.flags, err = s.cfg.parseCluster(); err != nil {
		return err
	}
	s.keys, err = s.cfg.loadKeys(s.flags)
	return err
}

// hasOwnedFolder reports whether the data folder says whose it is. It does not create one.
func (c *Config) hasOwnedFolder() bool {
	if _, err := os.Stat(c.DataDir); err != nil {
		return false
	}
	folder, err := c.openFolder()
	if err != nil {
		return false
	}
	defer folder.Close()
	owner, err := datadir.Owner(folder)
	return err == nil && owner.MemberID != 0
}

// serve finds out who the replica is, and runs it.
func (s *setup) serve(ctx context.Context, folder vfs.FS) error {
	for {
		c, err := s.identify(ctx, folder)
		if c != nil {
			err = s.runAs(ctx, *c, folder)
		}
		var mustReload reloadError
		again := errors.As(err, &mustReload)
		if s.trusted = mustReload.confirmed; again {
			s.cfg.Log.Warn(err.Error())
			continue
		}
		if errors.Is(err, datadir.ErrOtherCluster) && len(s.flags.roster.Members) > 1 {
			s.standAside(ctx, err)
		}
		if !errors.Is(err, errMistakenIdentity) && !errors.Is(err, errFlagsCorrected) {
			return err
		}
		s.cfg.Log.Warn(err.Error())
		if err := datadir.Disown(folder); err != nil {
			return fmt.Errorf("data folder %s: %w", s.cfg.DataDir, err)
		}
	}
}

var errMistakenIdentity = errors.New("this replica took the ID of a removed member that had its address, and is joining again")

// mistookIdentity reports whether a newcomer was first called by a member with an old roster.
func (n *node) mistookIdentity() bool {
	return !n.founds && !n.foundDamage && n.replica.RemovedAndEmpty() && slices.ContainsFunc(n.cluster.roster.Members, n.isAt)
}

var errFlagsCorrected = errors.New("the data folder has no data yet, and was made with other --initial-* settings: it counts as empty")

// flagsWereCorrected reports whether a founder has other flags than at its last start, and has not even voted.
func (n *node) flagsWereCorrected(found datadir.Recovered) bool {
	blank := found.State == wal.State{} && len(found.Entries) == 0 && found.CheckpointBytes == 0
	return blank && n.cluster.initialCluster != "" && n.cluster.id != n.flags.id
}

// identify returns nil if ctx ends first.
func (s *setup) identify(ctx context.Context, folder vfs.FS) (*cluster, error) {
	owner, err := datadir.Owner(folder)
	if err != nil {
		return nil, fmt.Errorf("data folder %s: %w", s.cfg.DataDir, err)
	}
	empty := owner.MemberID == 0
	ofFounders := owner.ClusterID == s.flags.id && members.Find(s.flags.roster, owner.MemberID) != nil
	s.founds = (empty || ofFounders) && s.mayFound(owner)
	switch {
	case s.founds || ofFounders:
		return s.flags, nil // Opening the folder refuses another founder's.
	case empty:
		return s.listen(ctx)
	}
	if err := s.newWitnesses().check(ctx, owner.ClusterID); err != nil {
		return nil, err
	}
	return clusterOf(owner)
}

// listenFirst returns how long the replica waits for a call before it may go on as one of few voters, since its disk may be from
// before the cluster grew. A record would show that. Without one the machine may have been down, and the members then call it rarely.
func (n *node) listenFirst(found datadir.Recovered, record []byte) time.Duration {
	rebooted := len(record) == 0 && found.State != wal.State{}
	if rebooted && !n.cfg.TrustDisk && n.cfg.peersCanReach(n.flags) {
		return peer.CallsEvery + listenTime
	}
	return listenTime
}

// listen returns what awaitCall does.
func (s *setup) listen(ctx context.Context) (*cluster, error) {
	n, closeAll, err := s.open(cluster{})
	if err != nil {
		return nil, err
	}
	defer closeAll()
	calls := make(chan *wire.Hello)
	stop, err := n.standBy("joining: "+n.whyUncalled(), func(ctx context.Context, conn net.Conn) {
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		if hello, err := n.transport.Overhear(conn); err == nil && members.WellFormed(hello.Roster) && n.admitsInviter(conn, hello) {
			select {
			case calls <- hello:
			case <-ctx.Done():
			}
		}
	})
	if err != nil {
		return nil, err
	}
	defer stop()
	c := n.awaitCall(ctx, calls)
	if c == nil {
		return nil, nil
	}
	if err := version.CheckCluster(c.roster.ClusterVersion, version.Newest); err != nil {
		return nil, err
	}
	return c, nil
}

func (n *node) whyUncalled() string {
	if n.cfg.Existing {
		return uncalled
	}
	return uninitialized
}

// standBy answers probes and `status` for a node that has no replica, until stop is called.
func (n *node) standBy(why string, servePeer func(context.Context, net.Conn)) (stop func(), err error) {
	n.inbox.Close()
	n.clientQueue.close()
	n.publishIdle(why)
	stopConsole, err := n.serveConsole()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { n.notifySystemd(ctx) })
	serving.Go(func() { n.serveClients(ctx, n.clientListeners) })
	serving.Go(func() {
		ports.Accept(ctx, n.peerListeners, ports.PeerRoom(), func(l net.Listener, socket net.Conn) {
			if conn := ports.Handshake(ctx, l, socket); conn != nil {
				servePeer(ctx, conn)
			}
		})
	})
	return func() { cancel(); serving.Wait(); stopConsole() }, nil
}

// awaitCall returns who the callers say that this replica is, or nil if ctx ends first.
func (n *node) awaitCall(ctx context.Context, calls <-chan *wire.Hello) *cluster {
	var decide <-chan time.Time
	remind, callers, why := time.After(0), map[uint64]*cluster{}, n.whyUncalled()
	explain := func(reason string) {
		if why == n.whyUncalled() {
			remind = time.After(0)
		}
		why = reason
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-remind:
			remind = time.After(remindEvery)
			n.log.Info(why, "peer_urls", n.flags.member().PeerUrls)
			n.publishIdle("joining: " + why)
		case hello := <-calls:
			c := &cluster{id: hello.ClusterId, self: hello.To, roster: hello.Roster}
			if err := n.checkCaller(c); err != nil {
				explain(fmt.Sprintf("%s. It is ignoring a call from cluster %x: %v", n.whyUncalled(), c.id, err))
				continue
			}
			if decide == nil {
				decide = time.After(listenTime)
			}
			// The first to call may have an old roster, in which another member had this address.
			if first := callers[c.id]; first == nil || c.roster.Version > first.roster.Version {
				callers[c.id] = c
			}
		case <-decide:
			found := slices.Collect(maps.Values(callers))
			if len(found) > 1 {
				found = slices.DeleteFunc(found, func(c *cluster) bool { return !n.knowsFlags(c) })
			}
			if len(found) == 1 {
				return found[0]
			}
			explain(fmt.Sprintf("the clusters %x all call this replica, and its flags fit each: give it the "+
				"--initial-cluster-token of the right one, or remove its address from the others", slices.Sorted(maps.Keys(callers))))
			decide, callers = nil, map[uint64]*cluster{}
		}
	}
}

// knowsFlags reports whether c was founded with this replica's very flags, or has had it as a member with them.
func (n *node) knowsFlags(c *cluster) bool {
	return c.id == n.flags.id || c.member().GetFlags() == n.flags.id
}

// checkCluster returns an error unless the flags mean c. The token counts only if one is given,
// since the flags that `member add` prints have none.
func (n *node) checkCluster(c *cluster) error {
	inCommon := func(named *wire.Member) bool {
		return named.Id != n.flags.self && slices.ContainsFunc(c.roster.Members, func(m *wire.Member) bool {
			return m.Id != c.self && m.Name == named.Name && shareAddress(m.PeerUrls, named.PeerUrls)
		})
	}
	switch {
	case n.knowsFlags(c):
	case n.cfg.InitialClusterToken != DefaultToken && c.roster.Token != 0 && c.roster.Token != n.flags.roster.Token:
		return errors.New("it was founded with another --initial-cluster-token")
	case !slices.ContainsFunc(n.flags.roster.Members, inCommon):
		return errNoMemberInCommon
	}
	return nil
}

var errNoMemberInCommon = errors.New("--initial-cluster names none of its other members")

// checkCaller returns an error unless a caller's cluster, and the member that it asks for, are those of the flags.
func (n *node) checkCaller(c *cluster) error {
	m := c.member()
	switch err := n.checkCluster(c); {
	case errors.Is(err, errNoMemberInCommon) && predatesFlags(c.roster) && m.GetName() == n.cfg.Name && n.isAt(m):
		return nil
	case err != nil:
		return err
	case m == nil:
		return errors.New("it asks for no member")
	case !n.cfg.Existing && c.roster.Version == members.Founders:
		return errors.New("it has yet to be founded") // To join would leave the folder unfit for `init`.
	case c.self == n.flags.self || m.Name == n.cfg.Name && m.Flags == n.flags.id:
		return nil // wherever it has moved to
	case m.Name != "" && m.Name != n.cfg.Name || !n.isAt(m):
		return fmt.Errorf("it asks for the member %q at %s", m.Name, strings.Join(m.PeerUrls, ","))
	}
	return nil
}

// predatesFlags reports whether a roster is as an earlier version left it, and so cannot say what flags a member has run with.
func predatesFlags(roster *wire.Roster) bool {
	return roster.Token == 0 && !slices.ContainsFunc(roster.Members, func(m *wire.Member) bool { return m.Flags != 0 })
}

// flagsToRecord returns what the roster should have as this member's flags, by which an empty replica knows its cluster.
// Flags that seem to mean another cluster are not recorded, or this one would claim the replica for good.
func (n *node) flagsToRecord(stored *wire.Roster) uint64 {
	c := &cluster{id: n.cluster.id, self: n.cluster.self, roster: stored}
	namesOthers := len(n.flags.roster.Members) > 1
	if c.member() != nil && namesOthers && n.checkCluster(c) != nil {
		return c.member().Flags
	}
	return n.flags.id
}

// namedMembers returns the other members in --initial-cluster, even if the settings could not found a cluster.
func namedMembers(cfg Config) []*wire.Member {
	cfg.Existing, cfg.InitialAdvertisePeerURLs = true, nil
	c, err := cfg.parseCluster()
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(c.roster.Members), func(m *wire.Member) bool { return m.Id == c.self })
}

// isAt reports whether m has one of this replica's addresses.
func (n *node) isAt(m *wire.Member) bool {
	return shareAddress(m.PeerUrls, n.cfg.ownPeerURLs(n.flags))
}

func shareAddress(urls, others []string) bool {
	return slices.ContainsFunc(urls, func(u string) bool {
		address, err := ports.HostPort(u)
		return err == nil && slices.ContainsFunc(others, func(o string) bool { other, _ := ports.HostPort(o); return other == address })
	})
}

// SetRoster implements replica.Effects. A replica that is not a member calls nobody.
func (e effects) SetRoster(roster *wire.Roster) {
	n := e.node
	addresses := map[uint64][]string{}
	for _, m := range roster.Members {
		if m.Id == n.cluster.self || members.Find(roster, n.cluster.self) == nil {
			continue
		}
		for _, url := range m.PeerUrls {
			address, err := ports.HostPort(url)
			if addresses[m.Id] = append(addresses[m.Id], address); err != nil {
				n.log.Warn("a member cannot be called", "error", err)
			}
		}
	}
	n.forgetOtherFolders(roster)
	n.cluster.roster = roster
	n.transport.SetPeers(addresses, roster)
	n.starvation.setQuorum(len(members.Voters(roster))/2 + 1)
}
