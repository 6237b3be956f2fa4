package sim

import (
	"fmt"
	"testing"
	"time"
)

// A member's first process stays alive behind a partition, while the member moves and every other process stops.
func TestAMoveIsNotForgottenInAFullStop(t *testing.T) {
	stops := map[string]func(*Machine){"restart": (*Machine).Kill, "reboot": (*Machine).PowerOff}
	for name, stop := range stops {
		for _, upgrades := range []bool{false, true} {
			t.Run(fmt.Sprintf("all %s, and the cluster is then finalized: %t", name, upgrades), func(t *testing.T) {
				cfg := Config{Replicas: 3, Doubles: 1, Records: true, Latency: 5 * ms}
				if upgrades {
					cfg.OldPrograms = 4
				}
				c := founded(t, cfg)
				c.Run(time.Second)
				leader, witness, first, second := seats(c)[0], seats(c)[1], seats(c)[2], c.doubles()[0]
				first.Install(newProgram)
				within(t, c, 5*time.Second, "its restart", serve(first))
				first.pairWith(second)
				setApart(c, first)
				second.Start()
				within(t, c, 5*time.Second, "the move", serve(second))

				present := []*Machine{leader, witness, second}
				for _, m := range present {
					stop(m)
					m.program = newProgram
				}
				startAll(present...)
				within(t, c, 5*time.Second, "the return", serve(present...))
				if c.Run(time.Second); upgrades {
					if err := answer(t, c, c.Finalize); err != nil {
						t.Fatal(err)
					}
				}
				requireOneMajority(t, c, witness, first)
			})
		}
	}
}
