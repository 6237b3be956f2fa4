package api

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrEndpointsInDoubt ends the calls of a new client while the only cluster that answers may not be the one that is meant.
var ErrEndpointsInDoubt = status.Error(codes.FailedPrecondition,
	"steadyhand: half or more of the endpoints are silent and are not members of the cluster that answers, so it is not used")

// A silence is the endpoints that have never answered a client, and that the cluster which has answered does not advertise.
// Each may be a dead relay, or a member that has left. But it may also be of the client's own cluster, and the one that has
// answered a stranger. So they are evidence in two ways:
//
//   - The cluster advertises every endpoint that has answered, and yet it knows only one of the list, or under half.
//     A list that has a live relay, balancer or name that is not advertised shows nothing, and so waits for no dead endpoint.
//   - One of them answers after all, for an unrelated cluster that has a leader.
type silence struct {
	cluster    *Notice  // any of its notices
	endpoints  []string // that have not yet answered for it
	answered   []string // the others that had, when it was first heard; nil once a silent one has
	advertised bool     // it advertises all of those
	rival      string   // one of the endpoints, whose latest answer was for an unrelated cluster
}

// hear takes any endpoint's notice.
func (s *silence) hear(endpoint string, n *Notice) {
	ours, theirs := Ancestry(s.cluster.Ancestry), Ancestry(n.GetAncestry())
	related := len(ours) > 0 && len(theirs) > 0 && (theirs.MaySucceed(ours) || ours.MaySucceed(theirs))
	switch {
	case n.GetClusterId() == 0:
	case related || !s.cluster.isOfOtherCluster(n):
		if slices.Contains(s.endpoints, endpoint) {
			s.answered = nil
		}
		s.endpoints = slices.DeleteFunc(s.endpoints, func(silent string) bool { return silent == endpoint || n.advertises(silent) })
		s.advertised = s.advertised || !slices.ContainsFunc(s.answered, func(answered string) bool { return !n.advertises(answered) })
	case n.isLed() && slices.Contains(s.endpoints, endpoint):
		s.rival = endpoint
	}
}

// objection returns why the cluster must not be used by a client that now has these endpoints, or nil.
func (s *silence) objection(endpoints []string) error {
	s.endpoints = slices.DeleteFunc(s.endpoints, func(silent string) bool { return !slices.Contains(endpoints, silent) })
	silent, known := len(s.endpoints), len(endpoints)-len(s.endpoints)
	switch {
	case slices.Contains(s.endpoints, s.rival):
		return fmt.Errorf("%w; %s has answered late, for another cluster than the one that has had all calls so far; "+
			"correct the endpoints, and make a new client or restart the relay", ErrEndpointsDisagree, s.rival)
	case s.advertised && len(s.answered) > 0 && (silent > known || silent == 1 && known == 1):
		return fmt.Errorf("%w; remove %s if that is a stranger, or else %s",
			ErrEndpointsInDoubt, strings.Join(s.answered, " and "), strings.Join(s.endpoints, " and "))
	}
	return nil
}
