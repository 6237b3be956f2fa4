package failover

import (
	"testing"
	"time"
)

func TestALargeWriteThatStopsEveryReplicaCostsOneLeader(t *testing.T) {
	const pause = 250 * time.Millisecond
	var p Policy
	stopped := Evidence{Silence: pause, NormalPause: pause, LongWritePause: pause}
	if got := p.Decide(stopped, 0); got != Silent {
		t.Errorf("the first leader: reason %d", got)
	}
	p.Changed(0)
	for name, c := range map[string]struct {
		evidence Evidence
		want     Reason
	}{
		"as long as its peers": {stopped, None},
		"with no large write":  {Evidence{Silence: pause, NormalPause: pause}, Silent},
		"for a second":         {Evidence{Silence: time.Second, NormalPause: time.Minute, LongWritePause: time.Minute}, Silent},
	} {
		if got := p.Decide(c.evidence, time.Second); got != c.want {
			t.Errorf("the next leader is silent %s: reason %d, want %d", name, got, c.want)
		}
	}
}
