package budget

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/pbnjay/memory"
)

// available is the default budget. It leaves the kernel room for sockets and unwritten files,
// and more of a whole machine than of a container, since other programs may share that.
func available() int64 {
	total := uint64(full)
	if machine := memory.TotalMemory(); machine > 0 {
		total = machine / 4 * 3
	}
	if container, err := memlimit.FromCgroup(); err == nil && container > 0 {
		total = min(total, container/10*9)
	}
	return int64(total)
}
