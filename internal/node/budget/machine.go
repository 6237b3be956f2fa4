package budget

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"github.com/pbnjay/memory"

	"github.com/quarrystone/steadyhand/internal/node/cgroup"
)

// leastMemory is the least in which a replica starts unasked. Below it, the results kept for retries alone could fill the heap.
const leastMemory = 192 << 20

// A machine is the memory that there is. Zero is no limit, or one that is not known.
type machine struct {
	physical, container int64
	doubt               error // why there may be a lower limit
}

func thisMachine() machine {
	group, findErr := cgroup.Mounted(os.DirFS("/")).Find("memory")
	container, readErr := group.MemoryBytes()
	m := machine{physical: int64(memory.TotalMemory()), container: container, doubt: cmp.Or(findErr, readErr)}
	if m.limit() == 0 && m.doubt == nil {
		m.doubt = errors.New("the system does not say how much it has")
	}
	return m
}

func (m machine) limit() int64 {
	return min(cmp.Or(m.physical, m.container), cmp.Or(m.container, m.physical))
}

// available is the default budget. It leaves the kernel room for sockets and unwritten files,
// and more of a whole machine than of a container, since other programs may share that.
func (m machine) available() int64 {
	return cmp.Or(machine{physical: m.physical / 4 * 3, container: m.container / 10 * 9}.limit(), full)
}

// budget returns the total for an operator's wish, which may be zero, and anything that they should know of it.
func (m machine) budget(wish int64) (total int64, warning string, _ error) {
	total, limit := cmp.Or(wish, m.available()), m.limit()
	switch {
	case wish > 0 && wish < Least:
		return 0, "", fmt.Errorf("--memory-budget must be at least %s", text(Least))
	case wish > limit && limit > 0:
		warning = fmt.Sprintf("--memory-budget is %s, but the memory limit is %s: the replica may be killed as it fills", text(wish), text(limit))
	case wish > 0:
	case limit > 0 && limit < leastMemory:
		return 0, "", fmt.Errorf("the memory limit is %s, and a replica cannot fit in less than %s: raise it, or give --memory-budget to run regardless",
			text(limit), text(leastMemory))
	case total < Least:
		warning = fmt.Sprintf("the memory limit of %s leaves a budget of %s. Below %s the heaviest load cannot fit, and may get the replica killed: raise the limit",
			text(limit), text(total), text(Least))
	case m.doubt != nil:
		warning = fmt.Sprintf("cannot tell the memory limit (%v), so the budget is %s: give --memory-budget if there is less", m.doubt, text(total))
	}
	return total, warning, nil
}
