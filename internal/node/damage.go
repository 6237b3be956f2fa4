package node

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/intact"
)

// damageShownFor is how long status tells of damage that has been mended. The metric lasts until the next ordinary start.
const damageShownFor = 10 * time.Minute

// MemoryDamage is what the earlier processes of a replica have found, since it was last started from outside.
type MemoryDamage struct {
	Times uint64
	Last  intact.Damage
}

// restartIfDamaged must be deferred by each goroutine that can fail a check of package intact, after any deferred call
// that would use the damaged state. To the rest of the cluster this is a crash and a quick restart.
func (n *node) restartIfDamaged() {
	cause := recover()
	if damage, ok := cause.(intact.Damage); ok && n.cfg.Restart != nil {
		n.cfg.Restart(MemoryDamage{Times: n.cfg.Damage.Times + 1, Last: damage})
	}
	if cause != nil {
		panic(cause)
	}
}

// describeDamage returns a line for the log and for status, or "" if there has lately been no damage.
func (n *node) describeDamage() string {
	if n.cfg.Damage.Times == 0 || n.now() > damageShownFor {
		return ""
	}
	return "it restarted itself and read its data folder again, because " + n.cfg.Damage.Last.Error()
}
