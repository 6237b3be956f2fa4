package api

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Once an endpoint has been heard serving, silent ones are awaited for pollTimeout if they are the more. Otherwise they are
// awaited for twice as long as that endpoint took, and at least leastPollTimeout, which is well below a usual call's timeout.
// If the cluster has judged as many members slow, that least is judgedPollTimeout. It cannot be zero: the cluster may be a stranger.
const (
	pollTimeout       = time.Second
	leastPollTimeout  = pollTimeout / 4
	judgedPollTimeout = pollTimeout / 40
)

// PolledEndpoints is the most that a new client asks which cluster they lead to: all of a usual cluster, but not all of a fleet's relays.
const PolledEndpoints = 5

// ErrEndpointsDisagree ends the calls of a new client while its endpoints lead to two clusters that each have a leader.
var ErrEndpointsDisagree = status.Error(codes.FailedPrecondition, "steadyhand: the endpoints lead to different clusters, so none is used")

// A Poll chooses the first cluster of a client or a relay. Some of its endpoints may lead to an unrelated one, whose
// replica has been given a departed member's address, and that may be the first to answer, or have most of them.
// So it chooses none while they disagree, unless one cluster's members advertise every endpoint. It may choose while some
// are silent, but goes on hearing those, and can then withdraw its choice: see silence. The zero value is ready.
type Poll struct {
	heard    map[string]*Notice   // the latest, by endpoint; nil if it has only failed
	heardAt  map[string]time.Time // of those that are not nil
	opened   time.Time            // at the first Decide
	began    time.Time            // when one was first heard serving
	conflict error
	closed   bool     // it has chosen
	silence  *silence // nil unless it has chosen, and some endpoints have yet to be heard
}

// Open reports whether no cluster may be used, since the choice has yet to be made or has been withdrawn.
func (p *Poll) Open() bool { return !p.closed || p.conflict != nil }

// Awaits reports whether an endpoint should be dialled now and then, although the choice has been made.
func (p *Poll) Awaits(endpoint string) bool {
	return p.silence != nil && slices.Contains(p.silence.endpoints, endpoint)
}

// Close ends the poll, as for a cluster that is known already.
func (p *Poll) Close() { *p = Poll{closed: true} }

// Conflict returns ErrEndpointsDisagree or ErrEndpointsInDoubt, with the names of the endpoints, if either applied at the last Decide.
// When one arises, the owner must stop using the connections that it has.
func (p *Poll) Conflict() error { return p.conflict }

// Pending reports whether a call that needs no chosen cluster should wait all the same: an endpoint serves or may yet
// be heard to, and it is not known whether the others agree. A call for a member that does not serve is thus held only briefly.
func (p *Poll) Pending(endpoints []string, now time.Time) bool {
	mayServe := !p.began.IsZero() || len(p.heard) < len(endpoints) && now.Sub(p.opened) < pollTimeout
	return !p.closed && p.conflict == nil && mayServe
}

// Hear takes an endpoint's notice, or nil if its connection has failed. It fills in the members, if the notice leaves them out.
func (p *Poll) Hear(endpoint string, n *Notice, now time.Time) {
	if p.silence != nil {
		p.silence.hear(endpoint, n)
	}
	if p.closed || n == nil && p.heard[endpoint] != nil {
		return
	}
	if p.heard == nil {
		p.heard, p.heardAt = map[string]*Notice{}, map[string]time.Time{}
	}
	if n == nil {
		p.heard[endpoint] = nil
		return
	}
	if last := p.heard[endpoint]; len(n.Members) == 0 && last != nil && !n.isOfOtherCluster(last) {
		n.Members = last.Members
	}
	p.heard[endpoint] = n
	if p.heardAt[endpoint] = now; n.Serving && p.began.IsZero() {
		p.began = now
	}
}

// forgetDeparted ends the say of an endpoint that has gone for long, but not of one that only restarts. It is awaited
// afresh, since this process may have been paused.
func (p *Poll) forgetDeparted(now time.Time) {
	for endpoint, at := range p.heardAt {
		if now.Sub(at) > StrandedAfter {
			delete(p.heard, endpoint)
			delete(p.heardAt, endpoint)
			p.began = now
		}
	}
}

// Decide closes the poll and returns a notice of the chosen cluster, if no endpoint is against it, and enough are for it or none
// is still awaited. Otherwise it returns when to ask again, or zero. It must also be asked when the endpoints are first dialled.
// A cluster that does not serve with a leader does not count against its successor, nor after StrandedAfter against what may be that.
func (p *Poll) Decide(endpoints []string, enough int, now time.Time) (chosen *Notice, again time.Time) {
	if p.silence != nil {
		if p.conflict = p.silence.objection(endpoints); len(p.silence.endpoints) == 0 {
			p.Close()
		}
		return nil, time.Time{}
	}
	if p.opened.IsZero() {
		p.opened = now
	}
	if p.began.IsZero() {
		return nil, time.Time{}
	}
	p.forgetDeparted(now)
	waited, usual := now.Sub(p.began), min(2*p.began.Sub(p.opened), pollTimeout)
	briefest, brief := max(usual, judgedPollTimeout), max(usual, leastPollTimeout)
	var doubt error
	for _, endpoint := range endpoints {
		n := p.heard[endpoint]
		if !n.GetServing() || p.mayBeBettered(n, endpoints, waited) {
			continue
		}
		ayes, noes, awaited := p.count(n, endpoints, waited)
		// Members with a verdict explain as many silent endpoints, so a slow replica soon delays new clients little.
		mayGoOn := ayes >= awaited && (waited >= brief || awaited == 0 || waited >= briefest && awaited <= len(n.Slow))
		if p.aloneClaimsAll(n, endpoints) || noes == 0 && ayes >= enough {
			p.Close()
			return n, time.Time{}
		}
		if noes == 0 && mayGoOn {
			silent := p.silenceBeside(n, endpoints)
			if doubt = silent.objection(endpoints); doubt == nil {
				*p = Poll{closed: true, silence: silent}
				return n, time.Time{}
			}
		}
	}
	if p.conflict = p.findConflict(endpoints); p.conflict == nil && waited >= pollTimeout {
		p.conflict = doubt
	}
	for _, limit := range []time.Duration{briefest, brief, pollTimeout, StrandedAfter} {
		if waited < limit {
			return nil, p.began.Add(limit)
		}
	}
	return nil, time.Time{}
}

// silenceBeside returns the endpoints of which nothing shows that they are in n's cluster.
func (p *Poll) silenceBeside(n *Notice, endpoints []string) *silence {
	s := &silence{cluster: n, endpoints: slices.DeleteFunc(slices.Clone(endpoints), func(endpoint string) bool {
		return n.ClusterId == 0 || p.heard[endpoint].GetClusterId() != 0 || p.advertiserOf(endpoint, endpoints) != nil
	})}
	s.answered = slices.DeleteFunc(slices.Clone(endpoints), func(endpoint string) bool { return p.heard[endpoint].GetClusterId() == 0 })
	for _, endpoint := range endpoints {
		s.hear(endpoint, p.heard[endpoint])
	}
	return s
}

func (n *Notice) isLed() bool { return n.GetServing() && n.GetLeader() != 0 }

// isOfOtherCluster goes by the ancestry too, which only a replica that serves gives.
func (n *Notice) isOfOtherCluster(other *Notice) bool {
	theirs := Ancestry(other.GetAncestry())
	return n.ClusterId != other.GetClusterId() || len(theirs) > 0 && theirs.Name() != Ancestry(n.Ancestry).Name()
}

// aloneClaimsAll reports whether the list of endpoints was evidently made for n's cluster, wherever some of them lead now.
func (p *Poll) aloneClaimsAll(n *Notice, endpoints []string) bool {
	claimsAll := func(n *Notice) bool {
		return n.isLed() && !slices.ContainsFunc(endpoints, func(endpoint string) bool { return !n.advertises(endpoint) })
	}
	return claimsAll(n) && !slices.ContainsFunc(endpoints, func(endpoint string) bool {
		return claimsAll(p.heard[endpoint]) && n.isOfOtherCluster(p.heard[endpoint])
	})
}

func (p *Poll) findConflict(endpoints []string) error {
	var first string
	for _, endpoint := range endpoints {
		switch n := p.heard[endpoint]; {
		case !n.isLed():
		case first == "":
			first = endpoint
		case n.isOfOtherCluster(p.heard[first]):
			return fmt.Errorf("%w; remove the wrong one of %s and %s", ErrEndpointsDisagree, first, endpoint)
		}
	}
	return nil
}

// mayBeBettered reports whether n names no leader, though another notice of its cluster does, or yet may.
// A cluster that is chosen without a leader is left at once for any copy that was restored from it.
func (p *Poll) mayBeBettered(n *Notice, endpoints []string, waited time.Duration) bool {
	return n.Leader == 0 && slices.ContainsFunc(endpoints, func(endpoint string) bool {
		other, tried := p.heard[endpoint]
		return !tried && waited < pollTimeout || other.isLed() && other.History() == n.History()
	})
}

// count takes an endpoint that has not answered to be for a cluster, if one of its members advertises it.
// So one that has failed is awaited for as long as any other is, which may yet do that.
func (p *Poll) count(n *Notice, endpoints []string, waited time.Duration) (ayes, noes, awaited int) {
	unclaimed := 0
	for _, endpoint := range endpoints {
		other, tried := p.heard[endpoint]
		if other.GetClusterId() == 0 && !n.advertises(endpoint) {
			other = p.advertiserOf(endpoint, endpoints)
		}
		switch theirs := Ancestry(other.GetAncestry()); {
		case other.GetClusterId() != 0 && !n.isOfOtherCluster(other):
			ayes++
		case other.GetClusterId() != 0:
			replaced := len(n.Ancestry) > 1 && Ancestry(n.Ancestry).MaySucceed(theirs) && (len(theirs) > 0 || waited >= StrandedAfter)
			if other.isLed() || !replaced {
				noes++
			} else if !tried && waited < pollTimeout { // It may know a leader, though its advertiser does not.
				awaited++
			}
		case n.advertises(endpoint) || n.ClusterId == 0:
			ayes++
		case !tried && waited < pollTimeout:
			awaited++
		default:
			unclaimed++
		}
	}
	if awaited > 0 {
		awaited += unclaimed
	}
	return ayes, noes, awaited
}

// advertiserOf returns nil if no notice advertises the endpoint.
func (p *Poll) advertiserOf(endpoint string, endpoints []string) *Notice {
	for _, from := range endpoints {
		if n := p.heard[from]; n != nil && n.advertises(endpoint) {
			return n
		}
	}
	return nil
}

func (n *Notice) advertises(endpoint string) bool {
	return slices.ContainsFunc(n.Members, func(m *Member) bool {
		return slices.ContainsFunc(m.ClientUrls, func(url string) bool { return authority(url) == authority(endpoint) })
	})
}
