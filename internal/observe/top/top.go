// Package top merges the replicas' activity into one report of who is using a cluster.
//
// Every string in a Report is printable UTF-8, whatever clients have put in keys and names.
package top

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

// An Answer is what came of asking one endpoint: an Activity, or else an error.
type Answer struct {
	Endpoint string
	Activity *api.Activity
	Err      error
}

// ErrNotRoot words the refusal of a caller who is not root.
var ErrNotRoot = errors.New("permission denied: authentication is on, so give the --user or --cert of one with the root role")

// Ask asks all the endpoints at once, and returns within the timeout. The lock's name may be empty.
func Ask(ctx context.Context, endpoints []string, access survey.Access, lock string, timeout time.Duration) []Answer {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := make([]Answer, len(endpoints))
	var asking sync.WaitGroup
	for i, endpoint := range endpoints {
		asking.Go(func() {
			activity, err := client.Activity(ctx, endpoint, access.TLS, access.User, access.Password, &api.ActivityRequest{Lock: []byte(lock)})
			switch {
			case errors.Is(err, context.DeadlineExceeded):
				err = fmt.Errorf("no answer within %v", timeout)
			case errors.Is(err, rpctypes.ErrGRPCUserEmpty), errors.Is(err, rpctypes.ErrGRPCPermissionDenied):
				err = ErrNotRoot
			}
			answers[i] = Answer{endpoint, activity, err}
		})
	}
	asking.Wait()
	return answers
}

// Sources say what a report rests on.
type Sources struct {
	Replicas []string `json:"replicas"` // that answered
	Notes    []string `json:"notes"`    // on what is missing
}

// A Report has the busiest, the worst or the newest first in each list.
type Report struct {
	Sources
	Busiest
	Slow    []Request `json:"slow"`
	Costly  []Request `json:"costly"`
	Expired []Lease   `json:"expired"`
	Locks   []Lock    `json:"locks"`
	Quotas  []Quota   `json:"quotas"`
}

// Summarize makes a report with up to limit rows in each list.
func Summarize(answers []Answer, limit int) *Report {
	r := new(Report)
	activities := r.accept(answers)
	r.noteMissing(activities)
	r.Busiest = BusiestOf(activities, limit)

	var expired []*api.LeaseReport // of all, since one that has restarted has forgotten some
	for _, a := range activities {
		expired = append(expired, a.Expired...)
	}
	r.Slow = slowestOf(activities, limit)
	r.Costly = worstOf(activities, (*api.Activity).GetCostly, limit, func(c *api.SampledCall) int64 { return int64(c.Work) })
	r.Expired = expiredOf(expired, limit)
	newest := r.newestState(activities)
	r.Locks = locksOf(newest.GetLocks(), limit)
	r.Quotas = fullestOf(newest.GetQuotas(), limit)
	switch {
	case newest == nil && len(activities) > 0:
		r.Notes = append(r.Notes, "No replica could read its leases and locks.")
	case newest.GetLocksIncomplete():
		r.Notes = append(r.Notes, "There may be more locks: `steadyhand top --lock NAME` shows any.")
	}
	return r
}

func slowestOf(activities []*api.Activity, limit int) []Request {
	return worstOf(activities, (*api.Activity).GetSlow, limit, (*api.SampledCall).GetTook)
}

// AnonymousSlow is a report of only the slow calls, without their callers, keys and errors. It still names members.
func AnonymousSlow(a *api.Activity, limit int) *Report {
	bare := &api.Activity{Member: a.Member}
	for i, c := range a.Slow {
		bare.Slow = append(bare.Slow, &api.SampledCall{
			Client: strconv.Itoa(i), // so that no two count as one caller's
			Op:     c.Op, Ranged: c.Ranged, Took: c.Took, Age: c.Age, Failed: c.Failed, Explanation: c.Explanation,
		})
	}
	r := &Report{Slow: slowestOf([]*api.Activity{bare}, limit)}
	for i := range r.Slow {
		r.Slow[i].Caller = "(withheld)"
	}
	return r
}

// A LockReport has the lock that was asked for, or none if it is free or the notes say that it could not be read.
type LockReport struct {
	Sources
	Locks []Lock `json:"locks"`
}

// SummarizeLock makes a report with up to limit places of the queue.
func SummarizeLock(answers []Answer, limit int) *LockReport {
	r := new(LockReport)
	newest := r.newestState(slices.DeleteFunc(r.accept(answers), (*api.Activity).GetLocksIncomplete))
	r.Locks = locksOf(newest.GetLocks(), limit)
	switch {
	case newest == nil:
		r.Notes = append(r.Notes, "No replica could read that lock.")
	case len(r.Locks) == 0:
		r.Notes = append(r.Notes, "Nobody holds that lock.")
	}
	return r
}

// newestState returns nil if none has any.
func (r *Sources) newestState(activities []*api.Activity) (newest *api.Activity) {
	for _, a := range activities {
		if a.HasState && (newest == nil || a.Applied > newest.Applied) {
			newest = a
		}
	}
	if newest.GetStale() {
		r.Notes = append(r.Notes, "Leases and locks may be out of date: "+word(newest.Member)+" is behind, or has no leader.")
	}
	return newest
}

// accept returns one activity for each replica of the first cluster that answered.
func (r *Sources) accept(answers []Answer) (activities []*api.Activity) {
	r.Replicas, r.Notes = []string{}, []string{}
	for _, a := range answers {
		switch {
		case a.Err != nil:
			r.Notes = append(r.Notes, fmt.Sprintf("%s: %s.", word(a.Endpoint), printable(status.Convert(a.Err).Message())))
		case len(activities) > 0 && a.Activity.ClusterId != activities[0].ClusterId:
			r.Notes = append(r.Notes, word(a.Endpoint)+" belongs to another cluster, and is left out.")
		case !slices.Contains(r.Replicas, word(a.Activity.Member)):
			r.Replicas = append(r.Replicas, word(a.Activity.Member))
			activities = append(activities, a.Activity)
		}
	}
	slices.Sort(r.Replicas)
	return activities
}

func (r *Sources) noteMissing(activities []*api.Activity) {
	var members []string
	for _, a := range activities {
		members = append(members, a.Members...)
		if a.CallsWithheld {
			r.Notes = append(r.Notes, "The latest calls to "+word(a.Member)+" are withheld: no quorum has confirmed who may see them.")
		}
	}
	slices.Sort(members)
	var missing []string
	for _, name := range slices.Compact(members) {
		if !slices.Contains(r.Replicas, word(name)) {
			missing = append(missing, word(name))
		}
	}
	if len(missing) > 0 {
		r.Notes = append(r.Notes, fmt.Sprintf("The calls to %s are missing: each replica knows only its own.", strings.Join(missing, ", ")))
	}
}

func first[T any](list []T, limit int) []T { return list[:min(len(list), limit)] }
