package client

import (
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
)

// bornLifetime is how long a log index serves as a new write's birth. An older one could be from
// before the cluster last forgot a session, and the write would be refused for no reason.
const bornLifetime = 5 * time.Second

// A route is the routing package's view of an endpoint.
type route = routing.Endpoint[*endpoint]

// An endpoint is what the client remembers of one configured address.
type endpoint struct {
	name     string
	address  address
	history  api.History // that it was last heard serving
	stranger bool        // that history is of an unrelated cluster, and had a leader
	refusals refusals
	route    *route
	link     *link

	// See tokenInUse.
	reopenedAt     time.Time
	reopenedLogins int
}

// A pool holds a client's connections, and what their notices have told of the cluster. Package routing decides which
// to hold, so an event need only be reported there, and followed by the router's reroute.
//
// Invariants:
//   - An endpoint has at most one link, and the policy knows of exactly the links that are listed.
//   - Every ready link is in one history; see checkHistory.
//   - born is never later than what a serving replica of that history has applied.
type pool struct {
	cli    *clientv3.Client
	config *clientv3.Config
	policy *routing.Router[*endpoint]
	clock  clock
	owner  poolOwner

	names       []string // as configured
	directory   api.Directory
	endpoints   []*endpoint
	links       []*link
	latestToken []byte // of any call or watch, for tunnels

	poll        api.Poll
	pollWaiters chan struct{} // if not nil, it is closed once that is no longer pending
	history     api.History   // zero until that has chosen one
	ancestry    api.Ancestry  // of that
	born        uint64        // the newest log index that the links have lately told of
	bornAt      time.Time     // by the wall clock, which goes on while the machine sleeps

	ledAt      time.Time // when a connected replica last knew a leader
	leaderLost time.Time // since when no connected replica has known a leader
	noLeader   bool      // and that is api.LeaderlessGrace ago
	streamsEnd bool      // or even api.StreamGrace

	changed bool // calls and watches should look again
}

// A poolOwner is what a pool needs of its router.
type poolOwner struct {
	dial           func(*endpoint) *link
	bornRefreshed  func() // writes may be waiting for that
	historyChanged func()
}

// A clock converts times to the policy's, and back.
type clock struct{ epoch time.Time }

func (k clock) read(t time.Time) time.Duration { return t.Sub(k.epoch) }

// timeOf returns zero for never.
func (k clock) timeOf(t time.Duration) time.Time {
	if t == routing.Never {
		return time.Time{}
	}
	return k.epoch.Add(t)
}

// trackLeader decides whether, as far as the client can see, the cluster has no leader. It returns when to look again, or zero.
func (p *pool) trackLeader(now time.Time) (next time.Time) {
	led := slices.ContainsFunc(p.links, (*link).knowsLeader)
	if led {
		p.ledAt = now
	}
	if best := p.policy.Best(); led || best == routing.Absent || best == routing.Silent {
		p.leaderLost, p.noLeader, p.streamsEnd = time.Time{}, false, false
		return time.Time{}
	}
	if p.leaderLost.IsZero() {
		p.leaderLost = now
	}
	setAfter := func(grace time.Duration, over *bool) {
		if due := p.leaderLost.Add(grace); now.Before(due) {
			next = earlier(next, due)
		} else if !*over {
			*over, p.changed = true, true
		}
	}
	setAfter(api.LeaderlessGrace, &p.noLeader)
	setAfter(api.StreamGrace, &p.streamsEnd)
	return next
}

func (p *pool) reportHeard() {
	for _, l := range p.links {
		p.policy.Heard(l.endpoint.route, time.Duration(l.heard.Load()))
	}
}

// primary returns the link for a new watch, or nil if none can take one.
func (p *pool) primary() *link {
	if e := p.policy.Primary(); e != nil {
		return e.Value.link
	}
	return nil
}

// adoptEndpoints follows SetEndpoints and Sync, for which clientv3 has no hook.
func (p *pool) adoptEndpoints(names []string) {
	if slices.Equal(names, p.names) {
		return
	}
	if !slices.ContainsFunc(p.endpoints, func(e *endpoint) bool { return slices.Contains(names, e.name) }) {
		p.ancestry = nil // the application may mean another cluster
	}
	p.names, p.directory = names, api.Directory{}
	p.useEndpoints(names)
}

// useEndpoints keeps what is known of the endpoints that stay.
func (p *pool) useEndpoints(names []string) {
	p.endpoints = slices.DeleteFunc(p.endpoints, func(e *endpoint) bool {
		if slices.Contains(names, e.name) {
			return false
		}
		if e.link != nil {
			p.drop(e.link)
		}
		p.policy.Remove(e.route)
		return true
	})
	for _, name := range names {
		known := 0
		for _, e := range p.endpoints {
			if e.name == name {
				known++
			}
		}
		for ; known <= routing.Aliases(len(names)); known++ {
			e := &endpoint{name: name, address: addressOf(name, p.config)}
			if known == 0 {
				e.route = p.policy.Add(e)
			} else {
				e.route = p.policy.AddAlias(e)
			}
			p.endpoints = append(p.endpoints, e)
		}
	}
}

// distinct returns one endpoint for each name, leaving out the aliases.
func (p *pool) distinct() []*endpoint {
	return slices.DeleteFunc(slices.Clone(p.endpoints), func(e *endpoint) bool { return e.route.IsAlias() })
}

// drop closes a link that the policy knows to be gone. The next reroute tells the calls and watches that were using it.
func (p *pool) drop(l *link) {
	l.cancel()
	p.unlist(l)
}

// unlist is drop, but leaves the connection to be read.
func (p *pool) unlist(l *link) {
	l.closed, l.endpoint.link = true, nil
	p.links = slices.DeleteFunc(p.links, func(other *link) bool { return other == l })
	if !slices.ContainsFunc(p.links, (*link).ready) {
		// The cluster that answers next may have been restored to an earlier state.
		p.born, p.bornAt = 0, time.Time{}
	}
}

// reset drops a link through no fault of its replica's.
func (p *pool) reset(l *link) {
	p.policy.Reset(l.endpoint.route)
	p.drop(l)
}

// fail drops a link, and puts off the next attempt on its endpoint.
func (p *pool) fail(l *link, now time.Time, err error) {
	p.policy.Lost(l.endpoint.route, p.clock.read(now))
	p.drop(l)
	p.logFailure(l.endpoint, err)
}

func (p *pool) logFailure(e *endpoint, err error) {
	e.refusals.note(err, time.Now())
	p.poll.Hear(e.name, nil, time.Time{})
	p.changed = p.changed || p.onlyHTTP()
	if e.route.Failures() == 1 {
		p.cli.GetLogger().Warn("connection failed", zap.String("endpoint", e.name), zap.Error(err))
	}
}

// hearNoticedIndex lets a notice replace what its link has told before, even by less: a relay's connections outlast
// a cluster that is put back to copies of its folders. Too early a born is safe, and no write that has one is changed.
func (p *pool) hearNoticedIndex(l *link, now time.Time) {
	if l.applied = 0; !l.notice.Serving || l.notice.Leader == 0 {
		return
	}
	p.born = 0
	for _, other := range p.links {
		if other.knowsLeader() {
			p.born = max(p.born, other.applied)
		}
	}
	p.hearIndex(l, l.notice.Applied, now)
}

// identify works out which member each endpoint leads to, so that a slow one is not even dialled.
func (p *pool) identify(members []*api.Member) {
	for _, m := range members {
		for _, url := range m.ClientUrls {
			target := parseAddress(url, nil).target
			for _, e := range p.endpoints {
				if e.address.target == target {
					p.policy.Identify(e.route, m.Id)
					p.policy.Locate(e.route, m.Zone)
				}
			}
		}
	}
}

// hearIndex takes a replica's applied index. One that is catching up or cut off has an old one.
func (p *pool) hearIndex(l *link, index uint64, now time.Time) {
	if !l.notice.GetServing() || l.notice.GetLeader() == 0 {
		return
	}
	if !p.bornIsFresh(now) {
		p.owner.bornRefreshed()
	}
	l.applied = max(l.applied, index)
	p.born, p.bornAt = max(p.born, index), now.Round(0)
}

func (p *pool) bornIsFresh(now time.Time) bool {
	return !p.bornAt.IsZero() && now.Sub(p.bornAt).Abs() < bornLifetime
}

// connect starts dialling e.
func (p *pool) connect(e *endpoint) {
	e.link = p.owner.dial(e)
	p.links = append(p.links, e.link)
}

// takeChanged reports whether calls and watches should look again, once for each such change.
func (p *pool) takeChanged() bool {
	changed := p.changed
	p.changed = false
	return changed
}

func (p *pool) resetAll() {
	for len(p.links) > 0 {
		p.reset(p.links[0])
	}
}

// noticed takes a notice, which may close its link.
func (p *pool) noticed(l *link, n *api.Notice, now time.Time) {
	if p.holdForPoll(l, n, now) {
		return
	}
	if err := p.checkHistory(l, n, now); err != nil {
		p.fail(l, now, err)
	}
	if l.closed {
		return
	}
	if p.directory.Foreign(n) && !slices.Contains(p.names, l.endpoint.name) {
		p.fail(l, now, fmt.Errorf("it is now in another cluster, %x", n.ClusterId))
		return
	}
	p.identify(n.Members)
	if len(n.Members) == 0 {
		n.Members = l.notice.GetMembers() // They may have come while the replica was not to be believed.
	}
	if p.directory.Hear(p.names, p.config.TLS != nil, n) {
		if p.useEndpoints(slices.Concat(p.names, p.directory.Found)); l.closed {
			return
		}
		p.identify(n.Members)
	}
	l.notice, l.endpoint.refusals.hasWorked = n, true
	p.policy.Noticed(l.endpoint.route, routing.Notice{
		Member: n.MemberId, Term: n.Term, Applied: n.Applied, Serving: n.Serving, HasLeader: n.Leader != 0, Slow: n.Slow, Zone: n.Zone,
	}, p.clock.read(now))
	p.hearNoticedIndex(l, now)
}
