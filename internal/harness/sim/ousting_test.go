package sim

import (
	"testing"
	"time"
)

func TestARunIsOustedOnceASecondIsLetIn(t *testing.T) {
	c, leader, witness, first, second := withSecondMachine(t)
	setApart(c, first)
	second.Start()
	within(t, c, 5*time.Second, "the move", serve(leader, witness, second))
	c.Run(time.Second)
	requireOneMajority(t, c, witness, first)
}
