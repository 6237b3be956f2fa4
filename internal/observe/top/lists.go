package top

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
)

// A Request is the worst of one caller's calls of one kind.
type Request struct {
	Caller        string  `json:"caller"`
	Request       string  `json:"request"`
	Age           float64 `json:"age_s"`
	Took          float64 `json:"took_s"`
	Work          uint64  `json:"work"`
	ResponseBytes uint64  `json:"response_bytes"`
	Failed        bool    `json:"failed,omitempty"`

	Replica string `json:"replica,omitempty"`

	// Only a slow request has these.
	Error string `json:"error,omitempty"`
	Explanation
}

// RequestOf describes a call in printable text.
func RequestOf(c *api.SampledCall) Request {
	return Request{
		Caller: callerOf(c), Request: requestOf(c), Age: seconds(c.Age), Took: seconds(c.Took),
		Work: c.Work, ResponseBytes: c.ResponseBytes, Failed: c.Failed,
		Error: printable(c.Error), Explanation: explanationOf(c.Explanation),
	}
}

// A Lease has a TTL of zero if it does not exist.
type Lease struct {
	ID         string  `json:"id"`     // in hexadecimal, as etcdctl takes it
	Holder     string  `json:"holder"` // empty if it was granted before cluster version 2
	TTL        int64   `json:"ttl_s"`
	RenewedAgo float64 `json:"renewed_ago_s"`
	ExpiredAgo float64 `json:"expired_ago_s,omitempty"`
	Keys       int64   `json:"keys"`
	Key        string  `json:"key,omitempty"` // one of those
}

// A Lock's queue begins with its holder.
type Lock struct {
	Name    string  `json:"name"`
	Waiting int64   `json:"waiting"`
	Queue   []Lease `json:"queue"`
}

func seconds(nanoseconds int64) float64 { return time.Duration(nanoseconds).Seconds() }

// worstOf returns the highest by some measure of the calls in one list of each activity.
func worstOf(activities []*api.Activity, list func(*api.Activity) []*api.SampledCall, limit int, measure func(*api.SampledCall) int64) []Request {
	type answered struct {
		*api.SampledCall
		replica string
	}
	var calls []answered
	for _, a := range activities {
		for _, c := range list(a) {
			calls = append(calls, answered{c, a.Member})
		}
	}
	slices.SortStableFunc(calls, func(a, b answered) int {
		return cmp.Or(cmp.Compare(measure(b.SampledCall), measure(a.SampledCall)), cmp.Compare(a.Age, b.Age))
	})
	requests := []Request{}
	for _, c := range first(distinct(calls, func(c answered) string { return callerOf(c.SampledCall) + VerbOf(c.SampledCall) }), limit) {
		r := RequestOf(c.SampledCall)
		r.Replica = word(c.replica)
		requests = append(requests, r)
	}
	return requests
}

// distinct keeps the first of the items that have one identity.
func distinct[T any, ID comparable](items []T, identity func(T) ID) (kept []T) {
	seen := map[ID]bool{}
	for _, item := range items {
		if id := identity(item); !seen[id] {
			seen[id] = true
			kept = append(kept, item)
		}
	}
	return kept
}

// expiredOf merges the replicas' lists. Of each expiry it believes the greatest age, since a lagging replica's clock is behind.
func expiredOf(reports []*api.LeaseReport, limit int) []Lease {
	slices.SortStableFunc(reports, func(a, b *api.LeaseReport) int {
		return cmp.Or(cmp.Compare(b.ExpiredIndex, a.ExpiredIndex), cmp.Compare(b.ExpiredAgo, a.ExpiredAgo))
	})
	return leasesOf(first(distinct(reports, func(l *api.LeaseReport) [2]uint64 { return [2]uint64{uint64(l.Id), l.ExpiredIndex} }), limit))
}

func leasesOf(reports []*api.LeaseReport) []Lease {
	leases := []Lease{}
	for _, l := range reports {
		leases = append(leases, Lease{
			ID: fmt.Sprintf("%x", l.Id), Holder: withUser(l.User, string(l.Client)), TTL: l.Ttl,
			RenewedAgo: seconds(l.RenewedAgo), ExpiredAgo: seconds(l.ExpiredAgo), Keys: l.Keys, Key: keyText(l.Key, l.KeyCut),
		})
	}
	return leases
}

func locksOf(reports []*api.LockReport, limit int) []Lock {
	locks := []Lock{}
	for _, l := range first(reports, limit) {
		locks = append(locks, Lock{Name: word(l.Name), Waiting: l.Length - 1, Queue: leasesOf(first(l.Queue, limit))})
	}
	return locks
}
