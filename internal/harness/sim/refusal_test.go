package sim

import (
	"testing"
	"time"
)

// A pause of a few hundred milliseconds makes a voter look absent to the leader. That is no reason
// to tell an operator that the cluster is unhealthy.
func TestARemovalOutwaitsAPauseOfAVoterThatStays(t *testing.T) {
	c := founded(t, Config{Replicas: 3})
	others := followers(c)
	others[0].Pause(time.Second)
	c.Run(400 * ms)
	if err := answer(t, c, func(done func(error)) { c.Remove(others[1], done) }); err != nil {
		t.Fatal(err)
	}
	c.Finish()
}
