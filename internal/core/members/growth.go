package members

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// Members that were once all the voters can come back together with empty or old disks, cut off from the rest. They then see what
// they saw at the founding, or after a power cut of that smaller cluster. Only their flags can differ, since those are not on the disks.
//
// So a cluster does not outgrow such a set until the set could no longer go on by its own flags:
//
//   - One or two founders need `steadyhand init`, whose mark is lost with the disk.
//   - A sole voter takes a second only with --initial-cluster-state existing. With that flag it does not go on after a reboot.
//   - Two voters never go on after both have rebooted.
//   - Three or four are a minority of seven or nine. By then the oldest members' flags must name two more than that.
//     With standbys that comes sooner, since some of the set may have lost their votes. Swaps alone can do it too: see held.go.
//   - A member that has missed the growth is as good as an old disk. So every voter must know the present voters,
//     before the cluster grows to tolerate one more fault.
//
// For example, a, b and c found a cluster, and add d, e and f. Each founder now reports that its flags allow six voters, so g is
// refused. The operator restarts them with flags that name all six. An old or empty disk of theirs now waits to be called.
//
// Package rejoin holds the disks against the flags, and journal/outgrowing.md has the options that lost.

// Flags is what a member's flags would let it do with an old or empty disk. The zero value is that of a
// cluster on one machine, which the rules for growth leave alone.
type Flags struct {
	// Reachable says that the member listens for peers, or is called, at an address beyond loopback.
	Reachable bool
	// Existing says that the operator gave --initial-cluster-state existing.
	Existing bool
	// FoundedAlone says that the member is known to have been its cluster's sole founder. The rosters of release 0.6.0 do not say.
	FoundedAlone bool
}

// WasAlone reports whether the member self is known to have been the only voter at some time.
func (f Flags) WasAlone(r *wire.Roster, self uint64) bool {
	return f.FoundedAlone || Find(r, self).GetWasAlone()
}

// MostVoters returns how many voters the flags of the member self let the cluster have, or zero for any number.
// named is the other members that they name.
func (f Flags) MostVoters(r *wire.Roster, self uint64, named []*wire.Member) uint32 {
	seniority := slices.IndexFunc(r.Members, func(m *wire.Member) bool { return m.Id == self })
	switch {
	case !f.Reachable || seniority < 0:
		return 0
	case !f.Existing && (f.WasAlone(r, self) || slices.Equal(Voters(r), []uint64{self})):
		return 1
	case seniority > FewVoters: // Every former set of more than two has one of the first three members, unless it has a removed one.
		return 0
	}
	known := 0
	for _, m := range r.Members {
		if m.Id == self || slices.ContainsFunc(named, func(n *wire.Member) bool { return isNamedBy(m, n) }) {
			known++
		} else if r.Removed != nil && !m.Learner {
			break
		}
	}
	if r.Removed != nil && !f.Existing { // With this or a voter left out, the names could pass for removed members': see SortNamed.
		known = 0
	}
	stopped := known - TelltaleGrowth // No former set of up to this size goes on.
	if own := r.Members[seniority]; own.FewestVoters != 0 && len(named) > 0 && named[0].Flags == own.Flags {
		stopped = min(stopped, int(own.FewestVoters)-1) // Flags are no evidence against a disk that has run with them: see SortNamed.
	}
	return uint32(2 * (max(stopped, FewVoters) + 1))
}

// NoteVoters records in next, which is from Next of before, how small the cluster has been.
func NoteVoters(before, next *wire.Roster) {
	voters, standbys := uint32(len(Voters(next))), uint32(len(Standbys(next)))
	for _, m := range next.Members {
		if m.Flags != Find(before, m.Id).GetFlags() {
			m.FewestVoters, m.SmallestPool = 0, 0
		}
		m.FewestVoters = min(cmp.Or(m.FewestVoters, voters), voters)
		m.SmallestPool = min(cmp.Or(m.SmallestPool, voters+standbys), voters+standbys)
		m.WasAlone = m.WasAlone || voters == 1 && !m.Learner
	}
	// A roster of release 0.6.0 has no such record, but had its voters before it had their standbys.
	if goOnAlone := 2*standbys < voters || next.FewestAlone == 0; goOnAlone && voters > FewVoters && UnderWay(next) == nil {
		next.FewestAlone = min(cmp.Or(next.FewestAlone, voters), voters)
	}
}

// toAllow returns how many voters the flags must allow, for r to have so many. That is more if it has had fewer, and has standbys.
// A swap can take some of those out of the voters, and their disks then no longer count against the minority. A former set whose
// standbys were half as many as its voters waits for those anyway.
func toAllow(r *wire.Roster, voters int) int {
	faults, standbys := (voters-1)/2, len(Standbys(r))
	for former := voters - TelltaleGrowth; r.FewestAlone != 0 && former >= int(r.FewestAlone); former-- {
		if former-min(standbys, (former-1)/2) <= faults {
			return max(voters, 2*former+1)
		}
	}
	return voters
}

// checkGrowth says why the learner newcomer of r may not have a vote, or returns nil. Those that are ahead of it count too, if any are.
func checkGrowth(r *wire.Roster, newcomer *wire.Member, ahead int, view View) error {
	if view.MostVoters == nil {
		return nil
	}
	present := slices.DeleteFunc(Voters(r), func(id uint64) bool { return id == newcomer.Id || id == UnderWay(r).GetTo() })
	voters := len(present) + ahead + 1
	if steps := flagsToChange(r, toAllow(r, voters), voters%2 == 1, view); steps != "" {
		if ahead > 0 { // The flags must name those too.
			steps = "start the members that have been added, wait until they vote"
		}
		return status.Errorf(codes.FailedPrecondition, "steadyhand: the cluster cannot grow to %d voters yet, since its first members "+
			"would go on as a second cluster if they came back with old or empty disks: %s, and then try again", voters, steps)
	}
	var uninformed []string
	for _, id := range present {
		if len(present)%2 == 0 && !view.Informed(id) {
			uninformed = append(uninformed, Name(r, id))
		}
	}
	if uninformed != nil {
		return &uninformedError{len(present) + 1, uninformed}
	}
	return nil
}

// checkPastGrowth is for a cluster that has grown under a program without these rules.
func checkPastGrowth(r *wire.Roster, view View) error {
	voters := len(Voters(r))
	if view.MostVoters == nil || voters <= FewVoters {
		return nil
	}
	if steps := flagsToChange(r, voters, true, view); steps != "" {
		return status.Errorf(codes.FailedPrecondition, "steadyhand: the cluster has grown, and its first members would go on as a "+
			"second cluster if they came back with old or empty disks: %s, and then finalize again", steps)
	}
	return nil
}

// flagsToChange tells an operator which members to restart with which flags, before r may have so many voters. It returns "" if none.
// A sole founder always counts, and the others only if all is set.
func flagsToChange(r *wire.Roster, voters int, all bool, view View) string {
	var names []string
	flags, hint := "--initial-cluster-state existing", ""
	for _, m := range r.Members {
		most := int(view.MostVoters(m.Id))
		if most == 0 || most >= voters || most > 1 && !all {
			continue
		}
		if names = append(names, Name(r, m.Id)); most > 1 {
			flags = flagsNaming(r)
			hint = " (where a member has just that --initial-cluster already, leave the last name out)"
		}
	}
	if names == nil {
		return ""
	}
	return fmt.Sprintf("restart %s with %s, keep that for every later start%s", strings.Join(names, ", then "), flags, hint)
}

// flagsNaming returns flags that say existing, and name every member of r that has started.
func flagsNaming(r *wire.Roster) string {
	var initial []string
	for _, m := range r.Members {
		for _, url := range m.PeerUrls {
			if m.Name != "" {
				initial = append(initial, m.Name+"="+url)
			}
		}
	}
	return "--initial-cluster-state existing --initial-cluster " + strings.Join(initial, ",")
}

// An uninformedError names the voters that may not know who the voters are.
type uninformedError struct {
	voters int
	names  []string
}

func (e *uninformedError) Error() string {
	return fmt.Sprintf("steadyhand: the cluster can grow to %d voters only while every voter is running and caught up: start or remove %s",
		e.voters, strings.Join(e.names, ", "))
}

func (e *uninformedError) GRPCStatus() *status.Status {
	return status.New(codes.FailedPrecondition, e.Error())
}
