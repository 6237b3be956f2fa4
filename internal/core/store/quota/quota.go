// Package quota is the store's part in sharing a cluster among teams. A Table has the limits that root has set on prefixes
// and users, and what each prefix holds. A Reserve lets a full store go on granting leases and locks. A Census finds what fills it.
//
// Invariants:
//   - The Table and the Reserve are replicated: they are in the store's hash and in every export, so all replicas refuse the same writes.
//   - No prefix with a quota begins with another, so a key counts against one at most.
//   - A prefix's usage is exact unless it is being counted. The store reports every change of a key, and every range that it deletes in bulk.
//   - No call does more than a stated amount of counting, however large the prefix.
//
// For example, root limits /a/ when that has a million keys:
//
//  1. Set adds the quota, with a count that has yet to reach the first key.
//  2. Each tick calls Count, which adds a slice of keys. A write to a key that the count has passed adjusts it.
//  3. When the count ends the usage is exact, and from then on NoteChange keeps it so.
//  4. A range of 500,000 keys is deleted without being visited. The usage stays as it was, which is too high, until a new count ends.
//
// The rates of users are only stored here. Package throttle enforces them.
package quota

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/version"
)

// ErrNeedsUpgrade refuses a command about quotas while members may run a program that has none.
var ErrNeedsUpgrade = status.Errorf(codes.FailedPrecondition,
	"steadyhand: quotas need cluster version %d: run `steadyhand upgrade finalize` first", version.Fourth)

// Usage is an amount of keys, and the bytes of their names and values.
type Usage struct{ Bytes, Keys int64 }

// Plus returns the sum.
func (u Usage) Plus(v Usage) Usage { return Usage{u.Bytes + v.Bytes, u.Keys + v.Keys} }

// Minus returns the difference.
func (u Usage) Minus(v Usage) Usage { return Usage{u.Bytes - v.Bytes, u.Keys - v.Keys} }

// A Quota is an api.Quota as a plain value. Exactly one of Prefix and User is set.
type Quota struct {
	Prefix string
	Limit  Usage

	User         string
	Rate, Leases int64

	WarnOnly bool
}

// IsCommand reports whether an operation is this package's.
func IsCommand(op api.Op) bool {
	return op >= api.Op_OP_QUOTA_SET && op <= api.Op_OP_LARGEST_PREFIXES
}

// Parse decodes and checks the body of a command that sets or removes a quota.
func Parse(op api.Op, body []byte) (Quota, error) {
	var m api.Quota
	if err := proto.Unmarshal(body, &m); err != nil {
		return Quota{}, invalid("it is malformed")
	}
	q := Quota{
		Prefix: string(m.Prefix), Limit: Usage{m.Bytes, m.Keys},
		User: string(m.User), Rate: m.Rate, Leases: m.Leases, WarnOnly: m.WarnOnly,
	}
	limitsKeys, limitsCalls := q.Limit != Usage{}, q.Rate != 0 || q.Leases != 0
	switch {
	case (q.Prefix == "") == (q.User == ""):
		return Quota{}, invalid("it must name either a prefix or a user")
	case len(q.Prefix)+len(q.User) > MaxNameBytes:
		return Quota{}, invalid(fmt.Sprintf("its prefix or user is over %d bytes long", MaxNameBytes))
	case op == api.Op_OP_QUOTA_REMOVE:
	case min(q.Limit.Bytes, q.Limit.Keys, q.Rate, q.Leases) < 0:
		return Quota{}, invalid("a limit is negative")
	case q.Prefix != "" && (limitsCalls || !limitsKeys):
		return Quota{}, invalid("a prefix takes a limit on bytes, on keys or on both, and no other")
	case q.User != "" && (limitsKeys || !limitsCalls):
		return Quota{}, invalid("a user takes a limit on the rate, on leases or on both, and no other")
	}
	return q, nil
}

func invalid(why string) error {
	return status.Error(codes.InvalidArgument, "steadyhand: the quota is invalid: "+why)
}

func (q Quota) message() *api.Quota {
	return &api.Quota{
		Prefix: []byte(q.Prefix), Bytes: q.Limit.Bytes, Keys: q.Limit.Keys,
		User: []byte(q.User), Rate: q.Rate, Leases: q.Leases, WarnOnly: q.WarnOnly,
	}
}

// Subject names the prefix or the user, in ASCII, so that an error which has it is valid in any protocol.
func (q Quota) Subject() string {
	if q.User != "" {
		return fmt.Sprintf("the user %+q", q.User)
	}
	return fmt.Sprintf("the prefix %+q", q.Prefix)
}

// Exceeded returns the error for a call that one of the quota's limits refuses.
func (q Quota) Exceeded(limit int64, unit string) error {
	return status.Errorf(codes.ResourceExhausted, "steadyhand: quota exceeded: %s is limited to %d %s", q.Subject(), limit, unit)
}

// A Standing is a quota and how much of it is used.
type Standing struct {
	Quota
	Used       Usage
	UsedLeases int64
	Counting   bool
}

// A Report describes a Table and a Reserve at one moment.
type Report struct {
	Quotas                    []Standing
	ReserveUsed, ReserveBytes int64
}

// Message returns the report as clients get it.
func (r *Report) Message() *api.QuotaList {
	m := &api.QuotaList{ReserveUsed: r.ReserveUsed, ReserveBytes: r.ReserveBytes}
	for _, s := range r.Quotas {
		m.Quotas = append(m.Quotas, &api.QuotaUsage{
			Quota: s.message(), Bytes: s.Used.Bytes, Keys: s.Used.Keys, Leases: s.UsedLeases, Counting: s.Counting,
		})
	}
	return m
}

// Figures sums up the report without naming any prefix or user.
func (r *Report) Figures() service.QuotaFigures {
	f := service.QuotaFigures{Quotas: len(r.Quotas), ReserveUsed: r.ReserveUsed, ReserveBytes: r.ReserveBytes}
	raise := func(fullest *float64, used, limit int64) {
		if limit > 0 {
			*fullest = max(*fullest, float64(used)/float64(limit))
		}
	}
	for _, s := range r.Quotas {
		raise(&f.FullestBytes, s.Used.Bytes, s.Limit.Bytes)
		raise(&f.FullestKeys, s.Used.Keys, s.Limit.Keys)
		raise(&f.FullestLeases, s.UsedLeases, s.Leases)
	}
	return f
}
