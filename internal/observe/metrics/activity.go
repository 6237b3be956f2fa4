package metrics

import (
	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

// activity names no client, user or key. A scraper shows no right to see those, and clients could make up any number of them.
func (s scrape) activity() {
	f := s.figures
	s.counter("steadyhand_costly_requests_total", "Clients' calls with as much work as copying 256 KiB, or more.", f.CostlyCalls)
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
