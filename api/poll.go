package api

import (
	"slices"
	"time"
)

// pollPatience is how long endpoints that are silent are waited for, once one has been heard serving.
const pollPatience = time.Second

// A Poll chooses the first cluster of a client or a relay. Some of its endpoints may lead to an unrelated one, whose
// replica has been given a departed member's address, and that may be the first to answer. The zero value is ready.
type Poll struct {
	heard  map[string]*Notice // the latest, by endpoint; nil if it has only failed
	began  time.Time          // when one was first heard serving
	closed bool
}

// Open reports whether the choice has yet to be made.
func (p *Poll) Open() bool { return !p.closed }

// Close ends the poll, as for a cluster that is known already.
func (p *Poll) Close() { *p = Poll{closed: true} }

// Hear takes an endpoint's notice, or nil if its connection has failed. It fills in the members, if the notice leaves them out.
func (p *Poll) Hear(endpoint string, n *Notice, now time.Time) {
	if p.closed || n == nil && p.heard[endpoint] != nil {
		return
	}
	if p.heard == nil {
		p.heard = map[string]*Notice{}
	}
	if n != nil && len(n.Members) == 0 {
		n.Members = p.heard[endpoint].GetMembers()
	}
	if p.heard[endpoint] = n; n.GetServing() && p.began.IsZero() {
		p.began = now
	}
}

// Decide closes the poll and returns a notice of the chosen cluster, if the endpoints that are still awaited could not
// outvote it, or if so many are enough and none is against it. Otherwise it returns when to ask again, or zero.
// A cluster that does not serve with a leader does not count against its successor, nor after StrandedAfter against what may be that.
func (p *Poll) Decide(endpoints []string, enough int, now time.Time) (chosen *Notice, again time.Time) {
	if p.began.IsZero() {
		return nil, time.Time{}
	}
	waited := now.Sub(p.began)
	for _, endpoint := range endpoints {
		n := p.heard[endpoint]
		if !n.GetServing() || p.mayBeBettered(n, endpoints, waited) {
			continue
		}
		if ayes, noes, awaited := p.count(n, endpoints, waited); ayes >= noes+awaited || ayes >= enough && noes == 0 {
			p.Close()
			return n, time.Time{}
		}
	}
	for _, limit := range []time.Duration{pollPatience, StrandedAfter} {
		if waited < limit {
			return nil, p.began.Add(limit)
		}
	}
	return nil, time.Time{}
}

// mayBeBettered reports whether n names no leader, though another notice of its cluster does, or yet may.
// A cluster that is chosen without a leader is left at once for any copy that was restored from it.
func (p *Poll) mayBeBettered(n *Notice, endpoints []string, waited time.Duration) bool {
	return n.Leader == 0 && slices.ContainsFunc(endpoints, func(endpoint string) bool {
		other, tried := p.heard[endpoint]
		return !tried && waited < pollPatience || other.GetServing() && other.Leader != 0 && other.History() == n.History()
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
		theirs := Ancestry(other.GetAncestry()) // Only one that serves says so.
		differ := n.ClusterId != other.GetClusterId() || len(theirs) > 0 && theirs.Name() != Ancestry(n.Ancestry).Name()
		switch {
		case other.GetClusterId() != 0 && !differ:
			ayes++
		case other.GetClusterId() != 0:
			replaced := len(n.Ancestry) > 1 && Ancestry(n.Ancestry).MaySucceed(theirs) && (len(theirs) > 0 || waited >= StrandedAfter)
			if other.Serving && other.Leader != 0 || !replaced {
				noes++
			} else if !tried && waited < pollPatience { // It may know a leader, though its advertiser does not.
				awaited++
			}
		case n.advertises(endpoint) || n.ClusterId == 0:
			ayes++
		case !tried && waited < pollPatience:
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
