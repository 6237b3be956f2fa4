package scenario

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
)

// A Kind of fault.
type Kind string

// The kinds, with what Amount means for each.
const (
	CPU       Kind = "cpu"       // percent of one core
	Loss      Kind = "loss"      // percent of packets, both ways
	Delay     Kind = "delay"     // milliseconds added to what the replica sends
	Bandwidth Kind = "bandwidth" // Mbit/s that the replica may send
	Partition Kind = "partition" // the targets and the other replicas cannot reach each other
	Mute      Kind = "mute"      // the other replicas do not hear the targets
	Deaf      Kind = "deaf"      // the targets do not hear the other replicas
	Partial   Kind = "partial"   // only the links among the targets are cut
	Fsync     Kind = "fsync"     // milliseconds added to each sync
	Write     Kind = "write"     // milliseconds added to each write to a data file
	FailSync  Kind = "fail-sync" // every sync fails with EIO
	Full      Kind = "full"
	Pause     Kind = "pause"
	Kill      Kind = "kill"
	Power     Kind = "power"
	Wipe      Kind = "wipe"
	Rollback  Kind = "rollback" // the disk is copied at the start, and that copy put back at the end
	Corrupt   Kind = "corrupt"  // bits to flip
)

// Restart stops each target gracefully and starts it again, one after another. It is planned
// work, not a fault, so it is not among the Kinds that random schedules draw from.
const Restart Kind = "restart"

// Replace swaps the target for a new machine, with `steadyhand member replace`. It is planned work too.
const Replace Kind = "replace-member"

// MoveLeader has whoever leads hand over to the next member, once in each Period. It is planned work too.
const MoveLeader Kind = "move-leader"

// Backup has `steadyhand snapshot save` take one from the target, however long that lasts. It is planned work too.
const Backup Kind = "backup"

var plannedKinds = []Kind{Restart, Replace, MoveLeader, Backup}

// Kinds lists them all.
var Kinds = []Kind{CPU, Loss, Delay, Bandwidth, Partition, Mute, Deaf, Partial, Fsync, Write, FailSync, Full,
	Pause, Kill, Power, Wipe, Rollback, Corrupt}

// Damages reports whether the kind destroys synced data, which only a minority may suffer at once.
func (k Kind) Damages() bool { return k == Wipe || k == Rollback || k == Corrupt }

// Restarts reports whether the replica has to catch up after the fault.
func (k Kind) Restarts() bool {
	return k.Damages() || k == Kill || k == Power || k == FailSync || k == Restart || k == Replace
}

func (k Kind) hasAmount() bool {
	return slices.Contains([]Kind{CPU, Loss, Delay, Bandwidth, Fsync, Write, Corrupt}, k)
}

// The targets. They are chosen when the fault starts, among the replicas that have no other.
const (
	Leader   = "leader" // and Count-1 followers
	Follower = "follower"
	All      = "all"
)

// A Fault is done to some replicas for a while.
type Fault struct {
	Span
	Kind   Kind    `json:"kind"`
	Target string  `json:"target"`
	Count  int     `json:"count,omitempty"` // 0 means 1
	Amount float64 `json:"amount,omitempty"`
	Period Millis  `json:"period_ms,omitempty"` // of a CPU limit (0 means 100), or of handovers (1000)
	On     Millis  `json:"on_ms,omitempty"`     // with Off, makes the fault intermittent
	Off    Millis  `json:"off_ms,omitempty"`
}

func (f Fault) String() string {
	s := string(f.Kind)
	if f.Kind.hasAmount() {
		s += fmt.Sprintf(" %g", f.Amount)
	}
	if f.Period != 0 {
		s += fmt.Sprintf(" per %g ms", f.Period)
	}
	if s += " on " + f.Target; f.Count > 1 {
		s += fmt.Sprintf(" +%d", f.Count-1)
	}
	if f.On != 0 {
		s += fmt.Sprintf(" (%g ms on, %g off)", f.On, f.Off)
	}
	return s
}

// Size is how many of n replicas the fault takes.
func (f Fault) Size(n int) int {
	if f.Target == All {
		return n
	}
	return max(1, f.Count)
}

func (f Fault) validate(s *Scenario) error {
	size := f.Size(s.Replicas)
	switch {
	case !slices.Contains(Kinds, f.Kind) && !slices.Contains(plannedKinds, f.Kind):
		return fmt.Errorf("kind must be one of %v", slices.Concat(plannedKinds, Kinds))
	case f.Kind == Backup && (size > 1 || f.On > 0):
		return errors.New("a backup is taken from one replica, once")
	case f.Kind == MoveLeader && (f.Target != Leader || size > 1 || f.On > 0 || s.Replicas < 2):
		return errors.New("its target is the leader alone, of two or more replicas, and period_ms says how often")
	case f.Kind == Replace && (size > 1 || f.On > 0):
		return errors.New("one fault replaces one member, once")
	case f.Target != Leader && f.Target != Follower && f.Target != All:
		return errors.New("target must be leader, follower or all")
	case f.At < 0 || f.For <= 0 || f.At >= s.Seconds:
		return errors.New("it must start during the run, and last some time")
	case f.Count < 0 || size > s.Replicas || f.Target == Follower && size == s.Replicas:
		return errors.New("there are not that many replicas")
	case f.Kind.hasAmount() && f.Amount <= 0, f.Kind == Loss && f.Amount > 100:
		return errors.New("amount must be positive, and a loss at most 100")
	case f.Period != 0 && (f.Period < 1 || f.Period > 1000):
		return errors.New("period_ms must be from 1 to 1000")
	case f.On < 0 || f.Off < 0 || (f.On > 0) != (f.Off > 0):
		return errors.New("on_ms and off_ms must both be positive, or both left out")
	case f.Kind == Partial && size < 2:
		return errors.New("a partial partition needs a count of 2 or more")
	case f.Kind.Damages() && (size > s.Minority() || f.On > 0):
		return errors.New("disks may be damaged only once a fault, and only a minority of them")
	}
	return nil
}

// Machines is how many the run needs: the founders, the standbys, and one for each replacement.
func (s *Scenario) Machines() int {
	return s.Replicas + s.Standbys + len(slices.DeleteFunc(slices.Clone(s.Faults), func(f Fault) bool { return f.Kind != Replace }))
}

// Plan returns the scenario's faults in order of time. If it is Random, those include
// faults of the given kinds, drawn from the seed.
func (s *Scenario) Plan(kinds []Kind) []Fault {
	faults := slices.Clone(s.Faults)
	if s.Random {
		faults = append(faults, s.draw(kinds)...)
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return int(a.Start() - b.Start()) })
	return faults
}

// draw makes episodes of one fault, or of two that overlap, with short gaps between them, so
// that a fault often meets replicas still recovering from the last. Every fourth episode takes
// a majority. Kinds are dealt like cards, so a long enough run has them all.
func (s *Scenario) draw(kinds []Kind) (faults []Fault) {
	const quietStart, quietEnd = 6, 2
	d := dealer{Rand: rand.New(rand.NewPCG(s.Seed, 0x1ab))}
	var minor, major []Kind
	for _, k := range kinds {
		if s.Minority() > 0 || !k.Damages() && k != Partial {
			minor = append(minor, k)
		}
		// A partition into two sides is no outage, since one of them is a majority.
		if slices.Contains([]Kind{Kill, Power, Pause, Fsync}, k) || k == Partial && s.Replicas > 1 {
			major = append(major, k)
		}
	}
	var minorDeck, majorDeck []Kind
	for episode, at := 1, Seconds(quietStart); len(minor) > 0; episode++ {
		span := Span{at, d.between(1, 6)}
		if span.At+span.For > s.Seconds-quietEnd {
			break
		}
		if episode%4 == 0 && len(major) > 0 {
			faults = append(faults, d.fault(d.deal(&majorDeck, major), span, s.Minority()+1+d.IntN(s.Replicas-s.Minority()), s))
		} else {
			first := d.fault(d.deal(&minorDeck, minor), span, 1+d.IntN(max(1, s.Minority())), s)
			if faults = append(faults, first); first.Size(s.Replicas)+2 <= s.Replicas && d.IntN(2) == 0 {
				late := d.between(0, span.For/2)
				faults = append(faults, d.fault(d.deal(&minorDeck, minor), Span{at + late, span.For - late}, 1, s))
			}
		}
		at += span.For + d.between(1, 4)
	}
	return faults
}

type dealer struct{ *rand.Rand }

// between draws in eighths of a second, which add up exactly.
func (d dealer) between(from, to Seconds) Seconds {
	return from + Seconds(d.IntN(int(8*(to-from))+1))/8
}

func (d dealer) oneOf(choices ...float64) float64 { return choices[d.IntN(len(choices))] }

func (d dealer) deal(deck *[]Kind, all []Kind) Kind {
	if len(*deck) == 0 {
		for _, i := range d.Perm(len(all)) {
			*deck = append(*deck, all[i])
		}
	}
	kind := (*deck)[0]
	*deck = (*deck)[1:]
	return kind
}

func (d dealer) fault(kind Kind, span Span, count int, s *Scenario) Fault {
	f := Fault{Span: span, Kind: kind, Target: Leader, Count: count}
	switch kind {
	case CPU:
		f.Amount, f.Period = d.oneOf(1, 5, 20, 50), Millis(d.oneOf(100, 1000))
	case Loss:
		f.Amount = d.oneOf(1, 10, 30, 50)
	case Delay:
		f.Amount = d.oneOf(2, 20, 100, 500)
	case Bandwidth:
		f.Amount = d.oneOf(1, 10, 100)
	case Fsync, Write:
		f.Amount = d.oneOf(10, 100, 300, 60000)
	case Corrupt:
		f.Amount = d.oneOf(1, 3, 50)
	case Partial:
		if f.Count = 2; count > s.Minority() {
			f.Count = s.Replicas
		}
	}
	if f.Count == s.Replicas {
		f.Target, f.Count = All, 0
	} else if d.IntN(3) == 0 {
		f.Target = Follower
	}
	if !kind.Restarts() && kind != Full && d.IntN(4) == 0 {
		f.On, f.Off = Millis(d.oneOf(50, 200, 800)), Millis(d.oneOf(100, 500))
	}
	return f
}
