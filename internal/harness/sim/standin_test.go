package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func TestAnEmptyReplicaEndsTheWaitWithNoJump(t *testing.T) {
	for emptied, advice := range []string{"unless 2 of the disks present are old", "unless a disk that is present is old", ""} {
		c := founded(t, Config{Replicas: 5})
		gone, rest := c.Leader(), followers(c)
		written, revision := c.Put(gone, 1), c.ledger.store.Revision()
		for _, m := range c.Machines {
			m.PowerOff()
		}
		for i, m := range rest {
			if i < emptied {
				m.Replace(vfs.NewMem())
			}
			m.Start()
		}
		c.Run(2 * time.Second)
		waiting := rest[3].Status().Waiting
		if !strings.Contains(waiting, advice+"; `steadyhand accept-risk`") || strings.Contains(waiting, "start an empty replica") != (advice != "") {
			t.Fatalf("with %d emptied, it says %q", emptied, waiting)
		} else if advice == "" {
			continue
		}
		gone.Replace(vfs.NewMem())
		gone.Start()
		within(t, c, 5*time.Second, "the election", c.Whole)
		if got, _ := c.Get(gone, 1); got != written || c.ledger.store.Revision() != revision {
			t.Errorf("read %d at revision %d, want %d at %d", got, c.ledger.store.Revision(), written, revision)
		}
		c.Finish()
	}
}
