package datadir

import (
	"errors"
	"testing"

	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func TestGarbageIsRoomAndGoesAtThePaceOfTheWritesThatNeedIt(t *testing.T) {
	const chunkBytes, chunks = 1 << 20, 20
	for name, spoil := range map[string]func(*checkpoint.Chain) error{
		"a replaced chain": func(c *checkpoint.Chain) error {
			return errors.Join(c.Commit(checkpoint.Meta{}), c.Begin(true), c.Commit(checkpoint.Meta{}))
		},
		"a deferred file":    func(c *checkpoint.Chain) error { defer c.Abandon(); return c.Defer(checkpoint.Meta{}) },
		"an unfinished file": func(*checkpoint.Chain) error { return nil },
	} {
		mem := vfs.NewMem()
		s, _ := open(t, mem)
		chain, chunk := s.Checkpoints, make([]byte, chunkBytes)
		must(t, chain.Begin(true))
		for range chunks {
			must(t, chain.Append(chunk))
		}
		must(t, errors.Join(spoil(chain), chain.Begin(true)))
		mem.SetCapacity(mem.Used() + chunkBytes/2)
		if room := s.Room(); room < chunks*chunkBytes {
			t.Errorf("beside %s the room is %d", name, room)
		}
		for range chunks {
			if s.MakeRoom(chunkBytes); mem.Free() > 4*chunkBytes {
				t.Fatalf("%d bytes of %s were freed at once", mem.Free(), name)
			}
			must(t, chain.Append(chunk))
		}
		chain.Abandon()
		if open(t, mem); mem.Used() > chunkBytes {
			t.Errorf("after %s, a restart leaves %d bytes", name, mem.Used())
		}
	}
}

func TestTheDisksRatesOutlastARestart(t *testing.T) {
	mem := vfs.NewMem()
	s, _ := open(t, mem)
	want := Rates{Proven: 125e6, Ceiling: 120e6}
	if s.Rates() != (Rates{}) || !s.KeepRates(want) {
		t.Fatal("a new folder has rates, or cannot keep them")
	}
	if s, _ = open(t, mem); s.Rates() != want {
		t.Errorf("they are %+v", s.Rates())
	}
}
