package session

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/intact"
	"github.com/quarrystone/steadyhand/internal/core/store/codec"
)

// churnSessions changes the sessions in every way that applying can.
func churnSessions(ss *Cache, rng *rand.Rand, steps int) {
	for range steps {
		id := uint64(1 + rng.IntN(300))
		switch known := ss.table.find(id); rng.IntN(12) {
		case 0:
			if known != nil {
				ss.forget(known)
				ss.minBorn = 0 // or no session would open again
			}
		case 1:
			if known != nil {
				ss.giveUp(known, known.lowest+1)
			}
		case 2:
			if n := ss.kept.first; n != nil {
				oldest := n.item
				ss.unlist(n)
				ss.spill(outcome{session: oldest.session, sequence: oldest.sequence, stub: true})
			}
		default:
			c := &api.Command{Session: id, Sequence: ss.uses + 1, LowestUnanswered: uint64(rng.IntN(2)) * (id % 2) * ss.uses}
			if session, _ := ss.Admit(c, uint32(id%3), nil, 0, 0); session != nil {
				results := []Result{{Body: []byte("short")}, {Body: fmt.Appendf(nil, "%99d", c.Sequence)}, {Err: rpctypes.ErrGRPCKeyNotFound}}
				ss.Keep(session, c.Sequence, uint32(id%3), results[rng.IntN(3)])
			}
		}
	}
}

// describeResults has what the hash leaves out: the results' bytes and their order.
func describeResults(ss *Cache) (lines []string) {
	for _, q := range []*queue[outcome]{&ss.kept, &ss.stubs} {
		for n := q.first; n != nil; n = n.next {
			lines = append(lines, fmt.Sprint(n.item.exported(), n.item.stub))
		}
	}
	return lines
}

func TestSessionsAreExportedAsTheyWereWhileTheyChange(t *testing.T) {
	type copying struct {
		export  *Export
		data    []byte
		digest  Digest
		results []string
	}
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		from := growingSessions()
		churnSessions(from, rng, 4000)
		copies := []*copying{{}, {}, {}}
		for len(copies) > 0 {
			churnSessions(from, rng, rng.IntN(20))
			i := rng.IntN(len(copies))
			c := copies[i]
			if c.export == nil {
				*c = copying{export: from.BeginExport(), digest: from.Digest(), results: describeResults(from)}
			}
			var done bool
			c.data, done = c.export.Append(c.data, len(c.data)+300)
			if !done {
				continue
			}
			from.EndExport(c.export)
			copies = slices.Delete(copies, i, i+1)
			var to Cache
			d := codec.NewDecoder(c.data)
			isWhole := to.Restore(&d) && !d.Short() && len(d.Rest()) == 0
			if !isWhole || to.Digest() != c.digest || !slices.Equal(describeResults(&to), c.results) {
				t.Fatalf("seed %d: the copy is not the state at its start", seed)
			}
		}
		if n := from.Exports(); n != 0 {
			t.Fatalf("seed %d: %d finished exports are still kept", seed, n)
		}
	}
}

// B1740. Its reader would refuse the whole state.
func TestAnExportOfDamagedSessionsIsNotFinished(t *testing.T) {
	for name, flip := range map[string]func(*Cache){
		"a session":     func(ss *Cache) { ss.kept.first.item.session.lastUsed ^= 1 },
		"a kept result": func(ss *Cache) { ss.kept.first.item.sequence ^= 1 << 40 },
		"the hash":      func(ss *Cache) { ss.hash ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			ss := growingSessions()
			churnSessions(ss, rand.New(rand.NewPCG(1, 0)), 4000)
			flip(ss)
			defer func() {
				if _, noticed := recover().(intact.Damage); !noticed {
					t.Error("the damage was not noticed")
				}
			}()
			ss.BeginExport().Append(nil, math.MaxInt)
		})
	}
}
