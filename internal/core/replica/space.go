package replica

import (
	"math"

	"github.com/quarrystone/steadyhand/internal/base/service"
)

// space measures the state against each limit that refuses its growth. They are the leader's limits, which apply to all.
func (r *Replica) space() []service.Queue {
	space := []service.Queue{service.Bytes(service.QuotaSpace, r.summary.Bytes, r.summary.Quota)}
	memory := r.limits.StateBytes
	if leader := r.view().ReportedLeader(); leader != nil {
		memory = leader.Report.MemoryHolds
	}
	if memory > 0 {
		space = append(space, service.Bytes(service.MemorySpace, r.summary.Footprint, memory))
	}
	disks := r.diskView(nil)
	disk := disks.QuorumHolds()
	if r.putsRefused() && !r.putsWait() {
		disk = min(disk, disks.BaseBytes())
	}
	if disk > 0 && disk < math.MaxInt64 {
		space = append(space, service.Bytes(service.DiskSpace, disks.BaseBytes(), disk))
	}
	return space
}
