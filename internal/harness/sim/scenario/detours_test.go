package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func promised(t *testing.T, r *Result) {
	t.Helper()
	if err := keepsThePromise(r); err != nil {
		t.Error(err)
	}
}

// lasting has a scenario's faults last for so long.
func lasting(s Scenario, length time.Duration) Scenario {
	s.Faults = slices.Clone(s.Faults)
	for i := range s.Faults {
		s.Faults[i].For = length
	}
	s.Lasts = s.Faults[0].At + length
	return s
}

// Detours alone would add a round trip to every commit.
func TestALeaderWhoseQuorumNeedsASlowLinkHandsOver(t *testing.T) {
	t.Parallel()
	late := Fault{Seat: L, Kind: Delay, Amount: 100, Out: []Seat{A, B}, In: []Seat{A, B}}
	for name, machines := range map[string]Machines{"quiet": Quiet(), "zones": Zones(), "busy": BusyHost(), "vms": NoisyVMs()} {
		s := onLinks("slow-to-two-"+name, true, late, Fault{Seat: C, Kind: Fsync, Amount: 300})
		s.Machines = machines
		s.Load.Rate, s.Load.Clients = 50_000, 3000
		play(t, s, func(t *testing.T, r *Result) {
			promised(t, r)
			if moves := r.Moves(); len(moves) != 1 || moves[0].To != (r.Victims[0]+int(D))%replicas {
				t.Errorf("the changes of leader were %v", r.Changes)
			}
		})
	}
}

// A narrow link looks well as soon as it is bypassed.
func TestANarrowLinkIsUsedAgainOnlyOnceItIsMended(t *testing.T) {
	t.Parallel()
	s := lasting(onLinks("narrow-way", true, Fault{Seat: A, Kind: Bandwidth, Amount: 2, Out: []Seat{L}}), 25*second)
	mended := s.Lasts
	s.Lasts += 7 * second
	play(t, s, func(t *testing.T, r *Result) {
		promised(t, r)
		if stalled := r.Sheet.Stalled(5*second, r.Lasts); stalled > 0 || r.Seconds[mended/second-1].Detours != 2 {
			t.Errorf("calls stalled again for %v", stalled)
		}
		if left := r.Seconds[len(r.Seconds)-1].Detours; left > 0 {
			t.Errorf("%d detours are left", left)
		}
	})
}

// narrowInbound narrows each connection to one machine. Only one follower has clients, so only one of them fills.
func narrowInbound(name string, seat Seat) Scenario {
	s := onLinks(name, true, Fault{Seat: seat, Kind: Bandwidth, Amount: 4, In: []Seat{L, A, B, C, D}, Apart: true})
	s.Load = Writes(1500)
	s.Load.Clients, s.Load.Keys, s.Load.Pinned = 100, 50, 2
	return s
}

func TestALeaderWithNarrowWaysInIsReplaced(t *testing.T) {
	t.Parallel()
	play(t, narrowInbound("narrow-inbound", L), func(t *testing.T, r *Result) {
		if len(r.Changes) != 1 || r.Changes[0].At > r.Faults[0].At+5*second {
			t.Errorf("the changes of leader were %v", r.Changes)
		}
	})
}

// Every detour looks quick while it is empty, and moving from one to the next would swamp them all.
func TestDetoursThatAreJustAsNarrowDoNoHarm(t *testing.T) {
	t.Parallel()
	s := lasting(narrowInbound("narrow-inbound-follower", A), 20*second)
	s.Load.Rate = 400
	eachSeed(t, 2, func(uint64) Scenario { return s }, func(t *testing.T, r *Result) {
		if p99 := r.Sheet.P99(0, r.Lasts); r.Failed() > 0 || p99 > 300*ms || len(r.Changes) > 0 {
			t.Errorf("%d commands failed, p99 was %v, and the changes of leader were %v", r.Failed(), p99, r.Changes)
		}
	})
}

func TestAFollowerDoesNotFillItsNarrowLinkWithCopies(t *testing.T) {
	t.Parallel()
	s := lasting(onLinks("narrow-follower", true, Fault{Seat: A, Kind: Bandwidth, Amount: 50}), 40*second)
	s.Load = Writes(240)
	s.Load.Clients, s.Load.Keys, s.Load.ValueBytes, s.Load.Pinned = 100, 50, 20_000, 2
	play(t, s, func(t *testing.T, r *Result) {
		if p99 := r.Sheet.P99(7*second, r.Lasts); r.Failed() > 0 || p99 > 300*ms {
			t.Errorf("with 19 Mbit/s of writes over a link of 50, %d commands failed and p99 was %v", r.Failed(), p99)
		}
	})
}

// Its clients reach it well, so every call that fails is one that it had taken.
func TestAReplicaThatLosesAFifthOfItsPacketsAnswersWhatItHasTaken(t *testing.T) {
	t.Parallel()
	peers := []Seat{L, B, C, D}
	s := onLinks("loses-a-fifth", true, Fault{Seat: A, Kind: Loss, Amount: 20, Out: peers, In: peers})
	s.Machines.OldKernel = true
	expectMiss(t, "B1044", "of the fault's first two seconds failed", s, func(r *Result) error {
		if failed := r.Sheet.Failures(0, r.Faults[0].At+2*second); failed > 0 {
			return fmt.Errorf("%d commands of the fault's first two seconds failed", failed*r.Scale)
		}
		return nil
	})
}

// A client that knows no other replica may time out meanwhile, as on etcd.
func TestAReplicaThatLosesAFifthOfItsPacketsHarmsOnlyThoseWhoCannotLeave(t *testing.T) {
	t.Parallel()
	peers := []Seat{L, B, C, D}
	lossy := func(name string, pinned bool) Scenario {
		s := onLinks(name, pinned, Fault{Seat: A, Kind: Loss, Amount: 20, Out: peers, In: peers})
		s.Machines.OldKernel = true
		return s
	}
	eachSeed(t, 4, func(uint64) Scenario { return lossy("loses-a-fifth", false) }, promised)

	s := lossy("loses-a-fifth-pinned", true)
	recovered := s.Lasts + 5*second
	s.Lasts = recovered + 2*second
	play(t, s, func(t *testing.T, r *Result) {
		if p99 := r.Sheet.P99(recovered, r.Lasts); p99 > 2*r.Healthy(0.99) || len(r.Changes) > 0 {
			t.Errorf("after the fault p99 is %v, and the changes of leader were %v", p99, r.Changes)
		}
	})
}

// The leader, A and B are a quorum throughout, but every detour between them crosses C or D.
func TestAnIntermediaryThatPausesIsLeftForTheSlowLink(t *testing.T) {
	t.Parallel()
	s := lasting(onLinks("pausing-intermediaries", false, Fault{Seat: L, Kind: Delay, Amount: 5, Out: []Seat{A, B}, In: []Seat{A, B}}), 16*second)
	for _, seat := range []Seat{C, D} {
		s.Faults = append(s.Faults, Fault{At: 5 * second, For: 13 * second, Target: Seated, Seat: seat, Kind: Freeze, On: 250 * ms, Off: 1500 * ms})
	}
	play(t, s, func(t *testing.T, r *Result) {
		if p99 := r.Sheet.P99(10*second, r.Lasts); p99 > 60*ms {
			t.Errorf("p99 stays at %v", p99)
		}
	})
}
