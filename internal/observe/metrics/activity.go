package metrics

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

// activity names no client, user or key. A scraper shows no right to see those, and clients could make up any number of them.
func (s scrape) activity() {
	f := s.figures
	s.counter("steadyhand_costly_requests_total", "Clients' calls with as much work as copying 256 KiB, or more.", f.CostlyCalls)
	s.counter("steadyhand_audit_lines_lost_total", "Lines that the audit log had no room for.", f.LostAuditLines)
	s.counter("steadyhand_leases_expired_total", "Leases that ended for want of a renewal.", f.Expired)

	busiest := top.BusiestOf([]*api.Activity{f.Calls}, 1)
	for kind, loads := range map[string][]top.Load{
		"client": busiest.Clients, "host": busiest.Hosts, "user": busiest.Users, "prefix": busiest.Prefixes, "key": busiest.Keys,
	} {
		var first top.Load
		if len(loads) > 0 {
			first = loads[0]
		}
		s.gauge("steadyhand_busiest_work_ratio", "The busiest one's part of the last 10 s of work. `steadyhand top` names it.", first.Share, "kind", kind)
		s.gauge("steadyhand_busiest_calls_per_second", "The calls of the same.", first.Calls, "kind", kind)
	}
}

// quotas names no prefix or user either.
func (s scrape) quotas() {
	const (
		fullest   = "The largest part of any quota's limit that is used. `steadyhand quota list` names it."
		throttled = "Calls that were over their users' rates."
	)
	q, calls := s.figures.Quotas, s.figures.Throttled
	s.gauge("steadyhand_quotas", "Prefixes and users that have quotas.", float64(q.Quotas))
	s.gauge("steadyhand_quota_fullest_ratio", fullest, q.FullestBytes, "limit", "bytes")
	s.gauge("steadyhand_quota_fullest_ratio", fullest, q.FullestKeys, "limit", "keys")
	s.gauge("steadyhand_quota_fullest_ratio", fullest, q.FullestLeases, "limit", "leases")
	s.counter("steadyhand_throttled_requests_total", throttled, calls.Delayed, "outcome", "delayed")
	s.counter("steadyhand_throttled_requests_total", throttled, calls.Refused, "outcome", "refused")
	s.counter("steadyhand_throttled_requests_total", throttled, calls.Warned, "outcome", "warned")
	s.gauge("steadyhand_reserve_used_bytes", "What a full store has given to leases and locks from its reserve.", float64(q.ReserveUsed))
	s.gauge("steadyhand_reserve_bytes", "The size of that reserve.", float64(q.ReserveBytes))
}
