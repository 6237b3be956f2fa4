package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

const (
	// A voter sends a notice every second, so a link that has been quiet for this long is dead.
	silentAfter = 2500 * time.Millisecond
	redialDelay = 250 * time.Millisecond
)

var (
	errSilent       = errors.New("nothing came from the replica")
	errOtherCluster = errors.New("the address now leads to another cluster")
	errNotReading   = errors.New("the replica has stopped reading")
)

// A grade is how good a link looks. Lower is better.
type grade uint8

const (
	fit      grade = iota
	cutOff         // it knows of no leader, which is the better place to wait for an election
	slow           // by the cluster's verdict
	unusable       // not connected, or not serving
)

// routes is the part of a relay that decides where things go.
type routes struct {
	voters    []*voter // those configured, and then those found
	directory api.Directory
	history   api.History // zero until a voter has been heard serving
	ledAt     time.Time   // when a voter of that history last knew a leader
	best      grade       // of any link
	moved     bool        // some link's grade has changed since calls and watches were last moved
	chosen    *link       // for the calls of this pass of the loop, which then share a packet
	turn      int
}

// tendLinks dials the voters that have no link, and gives up on silent ones.
func (r *Relay) tendLinks(ctx context.Context) {
	for _, v := range r.voters {
		if v.link == nil && !r.now.Before(v.redialAt) {
			v.link = r.connect(ctx, v)
		} else if v.link != nil && v.link.silent(r.now) {
			r.fail(v.link, errSilent)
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
	if !l.closed {
		r.drop(l.voter, err)
		r.reroute()
	}
}

// drop closes v's link. The next reroute moves what was using it.
func (r *Relay) drop(v *voter, why error) {
	if l := v.link; l != nil {
		if l.cancel(); l.side != nil {
			l.side.closed = true
		}
		l.closed, l.grade, l.out, v.link, v.redialAt = true, unusable, nil, nil, r.now.Add(redialDelay)
		r.moved = true
	}
	if why != nil && !v.failing {
		v.failing = true
		r.cfg.Log.Warn("no connection to a replica", "endpoint", v.url, "error", why)
	}
}

func (r *Relay) noticed(l *link, n *api.Notice) error {
	// A command sent again in another history would be applied in both.
	switch theirs := n.History(); {
	case r.history.Differs(theirs) && n.Serving && n.Leader != 0:
		return r.meetStranger(l.voter, theirs)
	case r.history.Differs(theirs):
		return fmt.Errorf("it is in %v, and this relay serves %v", theirs, r.history)
	case n.Serving:
		r.history, l.voter.history = r.history.Or(theirs), theirs
	}
	if n.Leader != 0 {
		r.ledAt = r.now
	}
	if l.notice == nil {
		r.cfg.Log.Info("connected to a replica", "endpoint", l.voter.url)
	}
	if len(n.Members) == 0 {
		n.Members = l.notice.GetMembers()
	}
	l.notice, l.applied, l.voter.failing = n, n.Applied, false
	if r.directory.Hear(r.cfg.Endpoints, n) {
		r.followDirectory()
	}
	r.reroute()
	return nil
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
	for _, each := range r.voters {
		r.drop(each, nil)
	}
	r.voters, r.directory = r.voters[:len(r.cfg.Endpoints)], api.Directory{}
	r.history, r.ledAt = history, r.now
	r.reroute()
	return nil
}

// mayKnowLeader is asked of every voter, since one that is cut off has a better grade than a slow one.
func mayKnowLeader(v *voter) bool {
	return v.link != nil && (v.link.grade == fit || v.link.grade == slow)
}

func (r *Relay) followDirectory() {
	r.voters = slices.DeleteFunc(r.voters, func(v *voter) bool {
		gone := !slices.Contains(r.cfg.Endpoints, v.url) && !slices.Contains(r.directory.Found, v.url)
		if gone {
			r.drop(v, nil)
		}
		return gone
	})
	for _, url := range r.directory.Found {
		if v, err := newVoter(url, r.cfg.TLS); err == nil && !slices.ContainsFunc(r.voters, func(v *voter) bool { return v.url == url }) {
			r.voters = append(r.voters, v)
		}
	}
}

// reroute grades the links afresh, and moves calls and watches off all but the best.
func (r *Relay) reroute() {
	r.best, r.chosen = unusable, nil
	for _, v := range r.voters {
		if l := v.link; l != nil {
			grade := r.gradeLink(l)
			r.moved = r.moved || grade != l.grade
			l.grade, r.best = grade, min(r.best, grade)
		}
	}
	if r.moved {
		r.moved = false
		r.moveCalls()
		r.moveFeeds()
	}
	r.publish()
}

// gradeLink believes a verdict that two voters report, or one if it has no more. A slow voter's
// own news is old, and this way it cannot turn the relay from a healthy one.
func (r *Relay) gradeLink(l *link) grade {
	if !l.notice.GetServing() {
		return unusable
	}
	witnesses, accusers := 0, 0
	for _, v := range r.voters {
		if v.link != nil && v.link.notice != nil {
			if witnesses++; slices.Contains(v.link.notice.Slow, l.notice.MemberId) {
				accusers++
			}
		}
	}
	switch {
	case accusers >= min(2, witnesses):
		return slow
	case l.notice.Leader == 0:
		return cutOff
	}
	return fit
}

// worthLeaving reports whether what is on l should move.
func (r *Relay) worthLeaving(l *link) bool { return l.grade == unusable || l.grade > r.best }

// pick returns the least loaded of the best links, or nil if none is usable.
func (r *Relay) pick(load func(*link) int) (best *link) {
	r.turn++
	for i := range r.voters {
		l := r.voters[(r.turn+i)%len(r.voters)].link
		if l != nil && !r.worthLeaving(l) && (best == nil || load(l) < load(best)) {
			best = l
		}
	}
	return best
}

func (r *Relay) bestInformed() (best *link) {
	for _, v := range r.voters {
		if l := v.link; l != nil && !r.worthLeaving(l) && (best == nil || l.applied > best.applied) {
			best = l
		}
	}
	return best
}
