package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// A shape says which links are faulty. Followers are alike, so those listed stand for all others of their form.
type shape struct {
	name string
	ends map[Seat][]Seat // of each sick machine's faulty links
	// pinned says that even clients with one endpoint must recover, since no majority sees a machine as slow.
	pinned bool
}

func shapes() []shape {
	type ends = map[Seat][]Seat
	return []shape{
		{"L:A", ends{L: {A}}, true},
		{"L:AB", ends{L: {A, B}}, true},
		{"L:ABC", ends{L: {A, B, C}}, false},
		{"L:ABCD", ends{L: {A, B, C, D}}, false},
		{"L:c", ends{L: {Clients}}, false},
		{"L:ABc", ends{L: {A, B, Clients}}, false},
		{"A:B", ends{A: {B}}, true},
		{"A:LB", ends{A: {L, B}}, true},
		{"A:LBC", ends{A: {L, B, C}}, false},
		{"A:BCD", ends{A: {B, C, D}}, false},
		{"A:c", ends{A: {Clients}}, false},
		{"A:Lc", ends{A: {L, Clients}}, false},
		{"L:B+A:C", ends{L: {B}, A: {C}}, true},
		{"L:BC+A:BC", ends{L: {B, C}, A: {B, C}}, true},
		{"L:BC+A:CD", ends{L: {B, C}, A: {C, D}}, true},
		{"L:ABCD+A:BC", ends{L: {A, B, C, D}, A: {B, C}}, false},
		{"A:LC+B:LD", ends{A: {L, C}, B: {L, D}}, true},
		{"L:Bc+A:Cc", ends{L: {B, Clients}, A: {C, Clients}}, false},
	}
}

// onLinks has the faults begin after two seconds of a light load, and last for eight.
func onLinks(name string, pinned bool, faults ...Fault) Scenario {
	s := Scenario{Name: name, Lasts: 10 * second, Machines: Quiet(), Load: Mixed(5000)}
	s.Load.Clients, s.Load.Keys, s.Load.LeaseTTL = 300, 50, 5*second
	if pinned {
		s.Load.Pinned = int(D) // which may be frozen
	}
	for _, f := range faults {
		f.Target, f.At, f.For = Seated, 2*second, 8*second
		s.Faults = append(s.Faults, f)
	}
	return s
}

// faults gives a harm the shape, in one direction or both.
func (sh shape) faults(harm Fault, way string) (faults []Fault) {
	for seat := range Clients {
		f := harm
		f.Seat = seat
		if way != "in" {
			f.Out = sh.ends[seat]
		}
		if way != "out" {
			f.In = sh.ends[seat]
		}
		if f.partial() {
			faults = append(faults, f)
		}
	}
	return faults
}

func linkSweep() (cells []Scenario) {
	harms := map[string]Fault{
		"late": {Kind: Delay, Amount: 100}, "mild": {Kind: Delay, Amount: 5},
		"lossy": {Kind: Loss, Amount: 10}, "narrow": {Kind: Bandwidth, Amount: 2},
	}
	thirds := map[string][]Fault{"alone": nil, "disk": {{Seat: D, Kind: Fsync, Amount: 300}}, "frozen": {{Seat: D, Kind: Freeze}}}
	for _, sh := range shapes() {
		for harmName, harm := range harms {
			for _, way := range []string{"out", "in", "both"} {
				for thirdName, third := range thirds {
					if len(sh.ends)+len(third) <= replicas/2 {
						name := strings.Join([]string{sh.name, harmName, way, thirdName}, "-")
						cells = append(cells, onLinks(name, sh.pinned, slices.Concat(sh.faults(harm, way), third)...))
					}
				}
			}
		}
	}
	return cells
}

// keepsThePromise requires that no command fails, that p99 is back in five seconds, and that the lead settles.
func keepsThePromise(r *Result) error {
	if took := r.Recovery(r.Faults[0]); took > 5*second || r.Failed() > 0 || r.LeasesLost > 0 || len(r.Moves()) > 2 {
		return fmt.Errorf("recovery %s, with %d failed commands, %d lost leases and %d changes of leader; p99 ends at %v, against %v",
			text(took), r.Failed(), r.LeasesLost, len(r.Moves()), r.Sheet.P99(r.Lasts-3*second, r.Lasts), r.Healthy(0.99))
	}
	return nil
}

func TestAFaultOnSomeLinksIsLeftBehind(t *testing.T) {
	t.Parallel()
	for _, s := range linkSweep() {
		play(t, s, promised)
	}
}

func TestClientsLeaveAReplicaThatIsMildlyLateOnlyToThem(t *testing.T) {
	t.Parallel()
	s := onLinks("mild-to-clients", false, Fault{Seat: A, Kind: Delay, Amount: 5, In: []Seat{Clients}})
	eachSeed(t, 8, func(uint64) Scenario { return s }, promised)
}

func twoLateToClients(milliseconds float64) Scenario {
	both := shape{ends: map[Seat][]Seat{L: {B, Clients}, A: {C, Clients}}}
	return onLinks(fmt.Sprint("two-to-clients-", milliseconds), false, both.faults(Fault{Kind: Delay, Amount: milliseconds}, "out")...)
}

func TestClientsLeaveTwoReplicasThatAreLateToThemButToNoMajority(t *testing.T) {
	t.Parallel()
	eachSeed(t, 8, func(uint64) Scenario { return twoLateToClients(100) }, promised)
}

func TestClientsDoNotReturnToReplicasThatAreStillLateToThem(t *testing.T) {
	t.Parallel()
	for _, milliseconds := range []float64{5, 100} {
		play(t, lasting(twoLateToClients(milliseconds), 90*second), promised)
	}
}
