package relay

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/routing"
)

const (
	// A dial takes an exchange each for TCP, for TLS and for the first notice.
	dialExchanges = 3
	// sideRest is how long a link does without a side link, after one has led to a member in trouble.
	sideRest = 2 * time.Second
)

var (
	errSilent       = errors.New("nothing came from the replica")
	errOtherCluster = errors.New("the address now leads to another cluster")
	errNotReading   = errors.New("the replica has stopped reading")
)

// A route is the routing package's view of a voter.
type route = routing.Endpoint[*voter]

// routes is the part of a relay that holds the links. Package routing decides what goes where.
type routes struct {
	voters    []*voter // those configured, their aliases, and then those found
	directory api.Directory
	poll      api.Poll
	history   api.History  // zero until that has chosen one
	ancestry  api.Ancestry // of that history
	ledAt     time.Time    // when a voter of that history last knew a leader
	policy    *routing.Router[*voter]
	epoch     time.Time // of the policy's clock

	unanswered bool // see checkUpstream
}

// clock returns the time of this pass of the loop, on the policy's clock.
func (r *Relay) clock() time.Duration { return r.now.Sub(r.epoch) }

// addVoter takes the policy's Add or AddAlias.
func (r *Relay) addVoter(url string, add func(*voter) *route) error {
	v, err := newVoter(url, r.cfg)
	if err != nil {
		return err
	}
	v.route = add(v)
	r.voters = append(r.voters, v)
	return nil
}

func (r *Relay) removeVoter(v *voter) {
	r.policy.Remove(v.route)
	r.drop(v, nil)
}

// tendSideLinks gives up on the side links that are silent.
func (r *Relay) tendSideLinks() {
	for _, v := range r.voters {
		l := v.link
		if l == nil || l.side == nil {
			continue
		}
		timeout := routing.SilentAfter // A side link that has been quiet for so long is dead.
		if isAwaited := l.side.notice == nil && l.sideAt == 0; isAwaited {
			timeout = min(timeout, dialExchanges*l.meter.timeout())
		}
		if !l.side.unread.Load() && r.clock()-l.side.lastHeard() > timeout {
			r.fail(l.side, errSilent)
		}
	}
}

// flush hands what this pass of the loop has queued to the writers.
func (r *Relay) flush() {
	for i := 0; i < len(r.voters); i++ {
		if l := r.voters[i].link; l != nil && !l.flush() {
			r.fail(l, errNotReading)
			i = -1 // its calls have moved to the others
		}
	}
}

func (r *Relay) fail(l *link, err error) {
	switch {
	case l.closed:
	case l.mayHaveStrayed() && !errors.Is(err, errOtherCluster):
		r.leaveSide(l.main)
	default:
		r.policy.Lost(l.voter.route, r.clock())
		r.drop(l.voter, err)
		r.reroute()
	}
}

// drop closes v's link, which the policy knows to be gone. The next reroute moves what was using it.
func (r *Relay) drop(v *voter, why error) {
	if l := v.link; l != nil {
		if l.cancel(); l.side != nil {
			l.side.closed = true
		}
		l.closed, l.out, v.link = true, nil, nil
		r.watches.Lost(watchLink{r, l})
	}
	if why != nil && !v.failing {
		r.poll.Hear(v.url, nil, r.now)
		v.failing = true
		r.cfg.Log.Warn("no connection to a replica", "endpoint", v.url, "error", why)
	}
}

// decidePoll chooses the first cluster if it can, and then takes the notices that have waited for that.
func (r *Relay) decidePoll() {
	enough := min(len(r.cfg.Endpoints), r.connections(true))
	if r.cfg.Greet != nil {
		enough = 1 // A stranger refuses the greeting.
	}
	agreed := r.poll.Conflict() == nil
	chosen, again := r.poll.Decide(r.cfg.Endpoints, enough, r.now) // It is asked again at each tick.
	if err := r.poll.Conflict(); agreed && err != nil {
		r.cfg.Log.Warn("no cluster can be chosen", "error", err)
		r.dropServing()
	}
	for _, v := range r.voters {
		r.policy.Seek(v.route, r.poll.Awaits(v.url))
	}
	if chosen == nil {
		if !again.IsZero() { // The first to serve has not settled it.
			r.policy.SetConnections(r.connections(true))
		}
		return
	}
	r.policy.SetConnections(r.connections(false))
	if r.history, r.ancestry = chosen.History(), chosen.Ancestry; chosen.Leader != 0 {
		r.ledAt = r.now
	}
	for _, v := range slices.Clone(r.voters) {
		if l := v.link; l != nil && l.polled != nil {
			if err := r.noticed(l, l.polled); err != nil {
				r.fail(l, err)
			}
		}
	}
}

// dropServing closes the links that are in use, once the poll has withdrawn its choice. Their successors wait for the poll.
func (r *Relay) dropServing() {
	for _, v := range r.voters {
		if v.link != nil && v.link.notice.GetServing() {
			r.policy.Reset(v.route)
			r.drop(v, nil)
		}
	}
}

func (r *Relay) noticed(l *link, n *api.Notice) error {
	r.poll.Hear(l.voter.url, n, r.now)
	if l.polled = nil; r.poll.Open() && n.Serving {
		l.polled = n
		r.reroute()
		return nil
	}
	// A command sent again in another history would be applied in both.
	switch theirs := n.History(); {
	case r.history.Differs(theirs) && n.Serving && !api.Ancestry(n.Ancestry).MaySucceed(r.ancestry):
		if l.voter.history != theirs {
			l.voter.history, l.voter.failing = theirs, false // so that this reason is logged too
		}
		return api.ErrUnrelated
	case r.history.Differs(theirs) && n.Serving && n.Leader != 0:
		err := r.meetStranger(l.voter, theirs)
		if err == nil {
			r.ancestry = n.Ancestry
		}
		return err
	case r.history.Differs(theirs):
		return fmt.Errorf("it is in %v, and this relay serves %v", theirs, r.history)
	case n.Serving:
		r.history, r.ancestry, l.voter.history = r.history.Or(theirs), n.Ancestry, theirs
	}
	if n.Leader != 0 {
		r.ledAt = r.now
	}
	if l.notice == nil {
		r.cfg.Log.Info("connected to a replica", "endpoint", l.voter.url)
	}
	if len(n.Members) == 0 {
		n.Members = l.notice.GetMembers()
	} else {
		r.heardMembers.Store(new(n.Members))
	}
	l.notice, l.applied, l.voter.failing = n, n.Applied, false
	r.reportNotice(l)
	if r.cfg.Greet == nil && r.directory.Hear(r.cfg.Endpoints, r.cfg.TLS != nil, n) {
		r.followDirectory()
	}
	r.reroute()
	return nil
}

func (r *Relay) reportNotice(l *link) {
	n := l.notice
	r.watches.Connected(watchLink{r, l})
	r.policy.Noticed(l.voter.route, routing.Notice{
		Member: n.MemberId, Term: n.Term, Applied: n.Applied, Serving: n.Serving, HasLeader: n.Leader != 0, Slow: n.Slow, Zone: n.Zone,
	}, r.clock())
}

// meetStranger returns the reason to leave a voter of another history, which has a leader. If that has
// replaced the relay's own, the relay begins afresh instead, as if restarted: no call or watch is
// carried over, and its clients are told of the change.
func (r *Relay) meetStranger(v *voter, history api.History) error {
	if v.history != history {
		v.history, v.failing = history, false // so that this reason is logged too
	}
	rival := api.Rival{History: history, Configured: len(r.cfg.Endpoints), Leaderless: r.now.Sub(r.ledAt)}
	for _, configured := range r.voters[:len(r.cfg.Endpoints)] {
		if configured.history == history {
			rival.Serving++
		}
	}
	led := slices.ContainsFunc(r.voters, func(other *voter) bool { return other != v && mayKnowLeader(other) })
	if led || !rival.Replaces(r.history) {
		return fmt.Errorf("it is in %v, and this relay serves %v", history, r.history)
	}
	r.cfg.Log.Warn("the endpoints now have another history; serving that",
		"was", r.history.String(), "now", history.String())
	r.watches.EndAll()
	r.closeBypass()
	r.directory.MoveTo(history)
	r.followDirectory()
	for _, kept := range r.voters {
		r.policy.Reset(kept.route)
		r.drop(kept, nil)
	}
	r.history, r.ledAt = history, r.now
	r.reroute()
	for _, c := range r.calls {
		c.Lasting = false // No voter can tell its outcome now.
		r.forward(c)
	}
	return nil
}

func mayKnowLeader(v *voter) bool {
	return v.route.State() < routing.Silent && v.link.notice.Leader != 0
}

// SetEndpoints replaces those of a relay that has a Config.Greet. It does not block.
func (r *Relay) SetEndpoints(endpoints []string) {
	r.inbox.Force(event{do: func() {
		if !slices.Equal(endpoints, r.cfg.Endpoints) {
			r.cfg.Endpoints = endpoints
			r.followDirectory()
			r.reroute()
		}
	}})
}

func (r *Relay) followDirectory() {
	r.voters = slices.DeleteFunc(r.voters, func(v *voter) bool {
		gone := !slices.Contains(r.cfg.Endpoints, v.url) && !slices.Contains(r.directory.Found, v.url)
		if gone {
			r.removeVoter(v)
		}
		return gone
	})
	for _, url := range slices.Concat(r.cfg.Endpoints, r.directory.Found) {
		if !slices.ContainsFunc(r.voters, func(v *voter) bool { return v.url == url }) {
			_ = r.addVoter(url, r.policy.Add) // A member with a malformed URL cannot be used.
		}
	}
}

// reroute carries out the policy's plan, and moves the calls that it affects.
func (r *Relay) reroute() {
	r.decidePoll()
	r.reportHeard()
	r.keepLinks()
	plan := r.policy.Plan(r.clock())
	for _, e := range plan.Expired {
		r.drop(e.Value, errSilent)
	}
	for _, e := range plan.Close {
		r.drop(e.Value, nil)
	}
	for _, e := range plan.Dial {
		e.Value.link = r.connect(r.ctx, e.Value, e.Value.address)
	}
	for _, e := range plan.Ping {
		e.Value.link.enqueue(api.Kind_KIND_PING, &api.Request{})
	}
	for _, e := range plan.Probe {
		e.Value.link.enqueue(api.Kind_KIND_PING, &api.Request{Id: routing.ProbeID})
	}
	if plan.RouteCalls {
		r.routeCalls(routing.Never)
	}
	r.publish()
}

// checkUpstream has the relay call itself slow while no endpoint responds. It still answers its own clients' pings, so they would
// otherwise stay until its links had been silent for seconds. A sidecar's clients have nowhere else to go.
func (r *Relay) checkUpstream() {
	r.reportHeard()
	if unanswered := !r.cfg.Sidecar && r.policy.NoneResponds(r.clock()); unanswered != r.unanswered {
		r.unanswered = unanswered
		r.publish()
	}
}

func (r *Relay) reportHeard() {
	for _, v := range r.voters {
		if v.link != nil {
			r.policy.Heard(v.route, v.link.lastHeard())
		}
	}
}

// suitable reports whether l is open, and among the best links.
func (r *Relay) suitable(l *link) bool {
	return l != nil && !l.closed && r.policy.Suitable(l.voter.route)
}

// bestInformed returns a suitable link that knows a leader if any does, and has applied the most, or nil.
func (r *Relay) bestInformed() (best *link) {
	for _, v := range r.voters {
		l := v.link
		if !r.suitable(l) {
			continue
		}
		if best == nil || l.betterInformed(best) {
			best = l
		}
	}
	return best
}

func (l *link) betterInformed(other *link) bool {
	if led := l.notice.Leader != 0; led != (other.notice.Leader != 0) {
		return led
	}
	return l.applied > other.applied
}
