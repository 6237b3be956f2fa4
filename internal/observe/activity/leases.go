package activity

import (
	"cmp"
	"context"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/store/quota"
)

const (
	// The search for locks has up to searchSlices turns on the state loop, each for searchBudget leases and keys.
	searchSlices = 64
	searchBudget = 1024
	// It passes over longer names, and longer queues, which would be costly to sort at every look. Any can be asked for by name.
	longestLockName = 256
	longestQueue    = 4096
	// So many locks are described, each with so many places of its queue.
	maxLocks  = 20
	maxPlaces = 50
)

// A State is a replica's own, however old. Its methods block.
type State interface {
	// Look runs a function on the state loop. After an error that may still be to come, or under way.
	Look(context.Context, func(store.LeaseView)) error
	Range(context.Context, *pb.RangeRequest) (*pb.RangeResponse, error)
}

// AddLeases adds the expired leases, the quotas, and the named lock or else those with the longest queues. It says in the Activity what it could not read.
func AddLeases(ctx context.Context, a *api.Activity, state State, lock []byte) {
	var expired []*api.LeaseReport
	var quotas *quota.Report
	if state.Look(ctx, func(v store.LeaseView) { expired, quotas = v.Expired(), v.Quotas() }) != nil {
		return
	}
	a.HasState, a.Expired, a.Quotas = true, expired, quotas.Message()

	names := []string{string(lock)}
	if len(lock) == 0 {
		names, a.LocksIncomplete = findLocks(ctx, state)
	}
	for _, name := range names {
		report, err := describeLock(ctx, state, name)
		if err != nil {
			a.LocksIncomplete = true
			return
		}
		if report.Length > 0 {
			a.Locks = append(a.Locks, report)
		}
	}
}

func findLocks(ctx context.Context, state State) (names []string, incomplete bool) {
	lengths, from := map[string]int{}, 0
	incomplete = true
	for slice := 0; slice < searchSlices && incomplete; slice++ {
		var found []string
		if state.Look(ctx, func(v store.LeaseView) { found, from = v.FindLocks(from, searchBudget, longestLockName) }) != nil {
			break
		}
		for _, name := range found {
			lengths[name]++
		}
		incomplete = from != 0
	}
	all := len(lengths)
	maps.DeleteFunc(lengths, func(_ string, length int) bool { return length > longestQueue })
	names = slices.SortedFunc(maps.Keys(lengths), func(a, b string) int {
		return cmp.Or(lengths[b]-lengths[a], cmp.Compare(a, b))
	})
	names = names[:min(len(names), maxLocks)]
	return names, incomplete || len(names) < all
}

// readQueue reads a lock's keys as those who wait for it do. A lock of Python's or Node's client is one leased key, with no queue.
func readQueue(ctx context.Context, state State, name string) (*pb.RangeResponse, error) {
	queue, err := state.Range(ctx, &pb.RangeRequest{
		Key: []byte(name + "/"), RangeEnd: []byte(name + "0"), Serializable: true, Limit: maxPlaces,
		SortTarget: pb.RangeRequest_CREATE, SortOrder: pb.RangeRequest_ASCEND, KeysOnly: true,
	})
	if err != nil || queue.Count > 0 || name == "" {
		return queue, err
	}
	sole, err := state.Range(ctx, &pb.RangeRequest{Key: []byte(name), Serializable: true, KeysOnly: true})
	if err != nil {
		return nil, err
	}
	if isLeased := len(sole.Kvs) == 1 && sole.Kvs[0].Lease != 0; isLeased {
		return sole, nil
	}
	return queue, nil
}

func describeLock(ctx context.Context, state State, name string) (*api.LockReport, error) {
	queue, err := readQueue(ctx, state, name)
	if err != nil {
		return nil, err
	}
	report := &api.LockReport{Name: []byte(name), Length: queue.Count}
	err = state.Look(ctx, func(v store.LeaseView) {
		for _, kv := range queue.Kvs {
			report.Queue = append(report.Queue, v.Describe(kv.Lease))
		}
	})
	if err != nil {
		return nil, err
	}
	return report, nil
}
