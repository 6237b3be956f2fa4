package members

import (
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// The cluster version is part of the roster, so it changes at one entry, never together with the members, and
// reaches a returning member in the first greeting.
//
//   - It never falls.
//   - It rises when the founders are first logged, and when an operator finalizes an upgrade. It then rises
//     only to one that every member, learners included, has said it can run.
//   - One below version.Oldest rises to that unasked, since no program that cannot run it may connect.

// ClusterVersion returns that of a roster, which may be nil.
func ClusterVersion(r *wire.Roster) uint32 { return max(r.GetClusterVersion(), version.First) }

// IsBehind reports whether a roster was logged at a cluster version below version.Oldest. The rules for restarted and
// moved members were weaker then, and this program does not have them. So it leaves that version by a full stop.
func IsBehind(r *wire.Roster) bool {
	return r.GetVersion() > Founders && ClusterVersion(r) < version.Oldest
}

// CheckPeer returns a version.BehindError if a program may not work with a peer under a roster.
// Each program is given by the newest cluster version that it can run.
func CheckPeer(r *wire.Roster, own, peer uint32) error {
	if peer < own && IsBehind(r) {
		return &version.BehindError{Cluster: ClusterVersion(r)}
	}
	return nil
}

// SharedVersion returns the newest cluster version that every member can run, or zero if one has not said.
func SharedVersion(r *wire.Roster, view View) uint32 {
	shared := view.Newest(r.Members[0].Id)
	for _, m := range r.Members {
		shared = min(shared, view.Newest(m.Id))
	}
	return shared
}

// AwaitsMembers reports whether a refusal from Decide is only for want of members that may be back soon, or of the end of a swap.
func AwaitsMembers(err error) bool {
	if unready, ok := errors.AsType[*unreadyError](err); ok {
		return len(unready.outdated) == 0
	}
	return errors.As(err, new(*uninformedError)) || errors.Is(err, rpctypes.ErrGRPCUnhealthy) || errors.Is(err, errSwapUnderWay) || errors.Is(err, errNoSlack)
}

func finalize(roster *wire.Roster, atLeast uint32, view View) (Decision, error) {
	from := ClusterVersion(roster)
	to := max(from, atLeast)
	for _, m := range roster.Members {
		to = max(to, view.Newest(m.Id))
	}
	if to > from {
		if err := checkReady(roster, to, view); err != nil {
			return Decision{}, err
		}
		if err := checkPastGrowth(roster, view); err != nil {
			return Decision{}, err
		}
	}
	next := Next(roster)
	next.ClusterVersion = to
	return Decision{Roster: next, Response: encode(&api.FinalizeResponse{From: from, To: to})}, nil
}

func checkReady(roster *wire.Roster, wanted uint32, view View) error {
	unready := &unreadyError{wanted: wanted}
	for _, m := range roster.Members {
		name := Name(roster, m.Id)
		switch newest := view.Newest(m.Id); {
		case newest != 0 && newest < wanted:
			unready.outdated = append(unready.outdated, name)
		case newest == 0 || !view.Active(m.Id):
			unready.absent = append(unready.absent, name)
		}
	}
	if len(unready.outdated)+len(unready.absent) == 0 {
		return nil
	}
	return unready
}

// An unreadyError names the members that stand in the way of a cluster version.
type unreadyError struct {
	wanted           uint32
	outdated, absent []string
}

func (e *unreadyError) Error() string {
	// Until a roll call has had its time, working members are among the absent.
	reason := "no answer from " + strings.Join(e.absent, ", ") + "; every member must be running and caught up, or be removed"
	if len(e.outdated) > 0 {
		reason = "the program is too old on " + strings.Join(e.outdated, ", ")
	}
	return fmt.Sprintf("steadyhand: the cluster cannot move to version %d: %s", e.wanted, reason)
}

func (e *unreadyError) GRPCStatus() *status.Status {
	return status.New(codes.FailedPrecondition, e.Error())
}
