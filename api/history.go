package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// StrandedAfter is far longer than an election, so a cluster without a leader for this long is broken.
const StrandedAfter = 10 * time.Second

// A History names the sequence of writes that a replica serves. Revisions, log indexes and the results of
// writes have a meaning only within one. A restore begins another, and so does an operator who accepts
// the risk of losing writes. A part that is zero is not known.
type History struct{ Cluster, ID uint64 }

// History returns what the notice says of its sender's history.
func (n *Notice) History() History { return History{n.GetClusterId(), n.GetHistoryId()} }

// HeaderID returns the cluster's ID for the headers of etcd's responses.
func (n *Notice) HeaderID() uint64 { return cmp.Or(n.GetHeaderClusterId(), n.GetClusterId()) }

// Differs reports whether two histories are known not to be the same.
func (h History) Differs(other History) bool {
	differ := func(a, b uint64) bool { return a != 0 && b != 0 && a != b }
	return differ(h.Cluster, other.Cluster) || differ(h.ID, other.ID)
}

// Or fills in the unknown parts of h from a history that does not differ from it.
func (h History) Or(other History) History {
	return History{cmp.Or(h.Cluster, other.Cluster), cmp.Or(h.ID, other.ID)}
}

func (h History) String() string { return fmt.Sprintf("cluster %x, history %x", h.Cluster, h.ID) }

// An Ancestry is the random name that a cluster took when it was founded or restored, and then the names of those
// that it was restored from, the latest first. It is empty if it is not known: earlier versions send none.
type Ancestry []uint64

// Name returns the cluster's own name, or zero.
func (a Ancestry) Name() uint64 {
	if len(a) == 0 {
		return 0
	}
	return a[0]
}

// MaySucceed reports whether a cluster can have taken the place of another: it is the same one, or was restored from
// that one's backup, or from an earlier cluster's that the other also came from, as when a restore is done again.
func (a Ancestry) MaySucceed(other Ancestry) bool {
	switch {
	case len(other) == 0 || a.Name() == other.Name():
		return true
	case len(a) == 0 || slices.Contains(other, a.Name()):
		return false
	}
	return slices.ContainsFunc(a[1:], func(name uint64) bool { return slices.Contains(other, name) })
}

// AncestryKey is the gRPC metadata key under which a native client gives its cluster's ancestry, as one
// hexadecimal value for each name. A cluster that cannot have succeeded that one sends the call elsewhere.
const AncestryKey = "steadyhand-ancestry"

// ErrUnrelated is why a client or a relay leaves a replica of a cluster that cannot have succeeded its own.
var ErrUnrelated = errors.New("it is in another cluster, which was not restored from this one; " +
	"to use that, restart the relay or make a new client")

// A Rival is another history, which has a leader and may be a successor, as seen by a client or a relay whose own has none.
type Rival struct {
	History History
	// Of the Configured endpoints, so many were last heard Serving it.
	Serving, Configured int
	// Leaderless is the time since the client last knew of a leader in its own history.
	Leaderless time.Duration
}

// Replaces reports whether to leave one's own history for the rival. One of the same cluster has
// succeeded it. One of another cluster may be only a mistake in the list of endpoints, so it must have
// most of them, or else have been the only one with a leader for a long time.
func (r Rival) Replaces(own History) bool {
	if r.History.Cluster == own.Cluster {
		return true
	}
	return 2*r.Serving > r.Configured || r.Serving > 0 && r.Leaderless >= StrandedAfter
}

// LeaderlessGrace is how long a leader must be missing before calls that require one fail. A routine change of leader
// is over in milliseconds.
const LeaderlessGrace = time.Second

// StreamGrace is the same for watches, renewals and logins, which etcd ends only after three election timeouts. Clients give up
// their watches on hearing it. It outlasts the 3 s that a replica may need to find another way to its peers.
const StreamGrace = 4 * time.Second
