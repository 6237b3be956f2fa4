package election

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
)

// With accept-risk an operator lets a quorum hold a unanimous election without the other voters, or in spite of evidence of a later cluster.
// The acceptance is given to one replica, spreads in its reports, and lapses after riskLasts.
//
// An election does not spend it, since the winner may fall before a quorum is confirmed: a voter may be silent, or the first commit may
// promote a standby that was no elector. But the holder could miss the moment at which the cluster works. So after the first election the
// acceptance holds only while just the same processes are present, and no other is told of it. Their disks cannot have gone back,
// and they are in every quorum since.

const riskAdvice = "; `steadyhand accept-risk` goes on with those present, and may lose writes"

// AcceptRisk lets the members now present elect a leader, if that is what they wait for, and the
// credential is root's by the newest users that any of them has. The peers should then have a report at once.
// An exact bump, unless zero, takes the place of the revision's jump to the clock.
func (d *Driver) AcceptRisk(v group.View, credential []byte, exactBump int64) error {
	switch obstacle := d.Obstacle(v); {
	case obstacle == "" || v.Leads():
		return errors.New(cmp.Or(d.StuckVoter(v), "the cluster is not waiting for an operator"))
	case !strings.HasSuffix(obstacle, riskAdvice):
		return errors.New(obstacle)
	}
	if err := d.cfg.Judge.RefuseRisk(v, credential); err != nil {
		return err
	}
	d.riskUntil, d.riskBump, d.riskWith = v.Now+riskLasts, exactBump, nil
	d.cfg.Log.Warn("an operator accepted the risk of losing writes")
	return nil
}

// StuckVoter says what to do if a restarted voter can be confirmed only with the help of a voter that cannot write, or returns "".
// The latter is running, and may have the only copy of a write, so no risk is accepted until it has been stopped.
func (d *Driver) StuckVoter(v group.View) string {
	var stuck []string
	working, unconfirmed := 0, 0
	count := func(name string, admitted bool, diskDelay time.Duration) {
		switch {
		case diskDelay >= group.StalledAfter:
			stuck = append(stuck, name)
		case !admitted:
			unconfirmed++
		default:
			working++
		}
	}
	if v.Votes() {
		count(v.Name(v.ID()), d.cfg.Process.Admitted(), d.cfg.WAL.Delay(v.Now))
	}
	for _, p := range v.Peers() {
		if p.PresentVoter(v.Now) {
			count(p.Name, p.Admitted(), time.Duration(p.Report.DiskDelay))
		}
	}
	if len(stuck) == 0 || working >= v.Quorum() || working+unconfirmed < v.Quorum() {
		return ""
	}
	return fmt.Sprintf("waiting for the disk of %s, which is full or hung, since too few others are confirmed: mend it, "+
		"or else stop that replica and run `steadyhand accept-risk`, which may lose writes", strings.Join(stuck, ", "))
}

// RiskLeft is how much longer an operator's acceptance at this replica holds.
func (d *Driver) RiskLeft(v group.View) time.Duration {
	if v.Now >= d.riskUntil || d.cfg.Judge.BetterJudge(v) != nil {
		return 0
	}
	if d.riskWith != nil {
		stayed := v.CountVoters(func(p *group.Peer) bool { return d.riskWith[p.Incarnation] })
		if stayed < d.riskVoters || stayed < v.CountVoters(func(*group.Peer) bool { return true }) {
			return 0
		}
	}
	return d.riskUntil - v.Now
}

// RiskLeftFor is what a report to p says of RiskLeft. A newcomer could use it before this replica has seen who has come and gone.
func (d *Driver) RiskLeftFor(v group.View, p *group.Peer) time.Duration {
	if d.riskWith != nil && !d.riskWith[p.Incarnation] {
		return 0
	}
	return d.RiskLeft(v)
}

// bindRisk is told that there is a leader. From then on, an acceptance at this replica holds only among the processes now present.
func (d *Driver) bindRisk(v group.View) {
	if v.Now >= d.riskUntil || d.riskWith != nil {
		return
	}
	d.riskWith, d.riskVoters = map[uint64]bool{}, v.CountVoters(func(*group.Peer) bool { return true })
	for _, p := range v.Peers() {
		if p.Present(v.Now) {
			d.riskWith[p.Incarnation] = true
		}
	}
}

// SpendRisk ends an acceptance at this replica once a quorum of the present voters has caught up under one leader.
func (d *Driver) SpendRisk(v group.View) {
	if v.Now >= d.riskUntil || v.Leader == raft.None || !v.CommittedInTerm() || v.HasUnappliedChange(v.Roster().Version) {
		return
	}
	confirmed := v.CountVoters(func(p *group.Peer) bool { return p.Confirmed() && p.Report.Term == v.Term })
	if d.cfg.Process.Confirmed() {
		confirmed += v.OwnVote()
	}
	if confirmed >= v.Quorum() {
		d.riskUntil = 0
	}
}

// riskDeadline is when the latest acceptance at any member present lapses, or 0 if all have. A learner's
// counts, since it may be the only member that knows the users. That of a member with older users does not.
func (d *Driver) riskDeadline(v group.View) time.Duration {
	until := v.Now + d.RiskLeft(v)
	for _, p := range v.Peers() {
		if p.Report.RiskUntil == 0 || !p.Present(v.Now) || d.cfg.Judge.HasOlderUsers(v, p) {
			continue
		}
		until = max(until, time.Duration(p.Report.RiskUntil))
	}
	if until == v.Now {
		return 0
	}
	return until
}

// RiskBump is the exact bump of the acceptance at this replica, or 0.
func (d *Driver) RiskBump() int64 { return d.riskBump }

// agreedBump returns the largest exact bump among the acceptances that hold, or 0 if any asks for the clock.
func (d *Driver) agreedBump(v group.View) int64 {
	var asked []int64
	if d.RiskLeft(v) > 0 {
		asked = append(asked, d.riskBump)
	}
	for _, p := range v.Peers() {
		if time.Duration(p.Report.RiskUntil) > v.Now && p.Present(v.Now) && !d.cfg.Judge.HasOlderUsers(v, p) {
			asked = append(asked, p.Report.RiskBump)
		}
	}
	if len(asked) == 0 || slices.Min(asked) <= 0 {
		return 0
	}
	return slices.Max(asked)
}

// ExactBump is what this replica logs for the jump of the view's epoch. It is 0 unless that epoch began with its own campaign.
// So if it stops before the jump commits, the next leader jumps to the clock, which is always safe.
func (d *Driver) ExactBump(v group.View) int64 {
	if v.Epoch() != lineage.Epoch(d.unanimous.term) {
		return 0
	}
	return d.unanimous.exactBump
}

// riskIsOver reports whether the campaign rests on an acceptance that has lapsed, or was begun
// without a voter that has since returned.
func (u *unanimousVote) riskIsOver(v group.View) bool {
	returned := func(p *group.Peer) bool { return !slices.Contains(u.present, p) }
	return u.riskUntil != 0 && (v.Now >= u.riskUntil || v.CountVoters(returned) > 0)
}

// marksOutlastRisk reports whether the voters in an election at risk know of every rejoin mark that a missing member has.
// It took a quorum of the others to set one. A process stops attesting when it votes, but forgets nothing, so it counts for a retry too.
func (d *Driver) marksOutlastRisk(v group.View, voters []*group.Peer) bool {
	remembering := 0
	count := func(incarnation uint64, knowsAllMarks bool) {
		if knowsAllMarks && !slices.Contains(d.attested, incarnation) {
			d.attested = append(d.attested, incarnation)
		}
		if slices.Contains(d.attested, incarnation) {
			remembering++
		}
	}
	count(v.Incarnation(), d.cfg.Process.KnowsAllMarks(v))
	for _, p := range voters {
		count(p.Incarnation, p.Report.KnowsAllMarks)
	}
	return remembering >= len(v.Voters())-v.Quorum() && len(voters)+1 < len(v.Voters())
}
