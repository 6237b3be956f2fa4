package members

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// A walk makes whichever changes are allowed to a cluster whose members keep their first flags.
type walk struct {
	roster *wire.Roster
	named  map[uint64][]*wire.Member
	alone  [][]uint64 // the sets of voters whose disks would go on by themselves
}

func newWalk(founders int) *walk {
	w := &walk{roster: &wire.Roster{Version: Founders}, named: map[uint64][]*wire.Member{}}
	for range founders {
		w.roster.Members = append(w.roster.Members, w.newMember())
	}
	for _, m := range w.roster.Members {
		w.named[m.Id] = slices.DeleteFunc(slices.Clone(w.roster.Members), func(other *wire.Member) bool { return other == m })
	}
	w.log(Next(w.roster))
	return w
}

func (w *walk) newMember() *wire.Member {
	id := uint64(len(w.roster.Members) + 1)
	return &wire.Member{Id: id, Name: fmt.Sprint("r", id)}
}

func (w *walk) log(next *wire.Roster) {
	NoteVoters(w.roster, next)
	if w.roster = next; 2*len(Standbys(next)) < len(Voters(next)) {
		w.alone = append(w.alone, Voters(next))
	}
}

func (w *walk) step(random *rand.Rand) {
	flags := Flags{Reachable: true}
	view := View{
		Active: anyone, InStep: anyone, Informed: anyone,
		MostVoters: func(id uint64) uint32 { return flags.MostVoters(w.roster, id, w.named[id]) },
		NamesUpTo:  func(id uint64) uint64 { return flags.NamesUpTo(w.roster, id, w.named[id]) },
	}
	next, voters, standbys := Next(w.roster), Voters(w.roster), Standbys(w.roster)
	kind, m := random.IntN(8), w.newMember()
	switch {
	case kind == 0:
		if m.Learner, m.WantsVote = true, true; add(next, m, view) != nil || Promote(next, m, view) != nil {
			return
		}
	case kind == 1 || standbys == nil:
		if m.Learner, m.Standby = true, true; add(next, m, view) != nil {
			return
		}
	case kind == 2:
		if Promote(next, Find(next, standbys[random.IntN(len(standbys))]), view) != nil {
			return
		}
	default:
		from, to := Find(next, voters[random.IntN(len(voters))]), Find(next, standbys[random.IntN(len(standbys))])
		if !MayTakeVote(next, from.Id, to.Id, view) {
			return
		}
		demote(from)
		to.Learner, to.Standby = false, false
	}
	w.log(next)
}

// B2560.
func TestWithTheFirstFlagsNoEarlierVotersBecomeAMinority(t *testing.T) {
	for seed := range uint64(10_000) { // Seed 8928 grows to nine voters after its swaps.
		w, random := newWalk(3+int(seed%5)), rand.New(rand.NewPCG(seed, 0))
		for range 30 {
			w.step(random)
			voters := Voters(w.roster)
			for _, former := range w.alone {
				voting := slices.DeleteFunc(slices.Clone(former), func(id uint64) bool { return !slices.Contains(voters, id) })
				if 2*len(voting) < len(voters) {
					t.Fatalf("seed %d: %v are a minority of %v, beside %v; the earlier sets are %v", seed, former, voters, Standbys(w.roster), w.alone)
				}
			}
		}
	}
}
