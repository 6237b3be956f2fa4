package health

import (
	"testing"
	"time"
)

// reigns has each leader accused of trouble once it has led for well, and counts those who go in a minute.
func reigns(p *Patience, well time.Duration, rally bool, trouble Accusation) (changes int) {
	for now, tookOver := time.Duration(0), time.Duration(0); now < time.Minute; now += ms {
		accused := now-tookOver > well
		exhausted := p.Exhausted(uint64(changes+1), accused, now)
		if rally && changes > 0 {
			p.Rallied()
		}
		if accused && p.Worse(trouble) || exhausted {
			changes, tookOver = changes+1, now
		}
	}
	return changes
}

func TestTroubleThatEndsWithTheOfficeEarnsFewChanges(t *testing.T) {
	busy := Accusation{Resource: CPU, Delay: 60 * ms}
	if got := reigns(new(Patience), 2*time.Second, false, busy); got != 29 {
		t.Errorf("a fault that moves every 2 s was answered %d times, want every time", got)
	}
	var p Patience
	if got := reigns(&p, 2*time.Second, true, busy); got > 8 {
		t.Errorf("the load on every leader cost %d changes in a minute", got)
	}
	for trouble, want := range map[Accusation]bool{
		{Resource: CPU, Delay: 100 * ms}:  false,
		{Resource: CPU, Delay: 300 * ms}:  true,
		{Resource: Disk, Delay: 20 * ms}:  true,
		{Resource: Network, Loss: 10_000}: true,
	} {
		if p.Worse(trouble) != want {
			t.Errorf("Worse(%+v) = %v", trouble, !want)
		}
	}
}
