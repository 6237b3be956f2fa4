package store

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

// A leanFile is an export, and what a checkpoint needs to know of it.
type leanFile struct {
	chunks       [][]byte
	omittedUntil int64
	pastReads    uint64
}

func (f *leanFile) add(from *Store, chunk Chunk) {
	f.chunks = append(f.chunks, chunk.Data)
	f.omittedUntil = max(f.omittedUntil, chunk.OmittedUntil)
	if chunk.Current {
		f.pastReads = from.PastReads()
	}
}

func TestTheLogMakesUpForALeanExport(t *testing.T) {
	var restarts, earlyEnds, overtakenEnds int
	checkUntil(t, func() bool { return min(restarts, earlyEnds, overtakenEnds) > 0 }, func(t *rapid.T) {
		c := &cluster{t: t, replicas: [3]*Store{New(), New(), New()}}
		c.sliceKeys = rapid.Int64Range(0, 2).Draw(t, "slice")
		c.maxCost = rapid.SampledFrom([]int64{0, 14_000}).Draw(t, "cost")
		for _, s := range c.replicas {
			defer s.Close()
		}
		s := c.replicas[0]
		var chain [][]byte
		var published, at Cursor
		var file leanFile
		var final, settled bool
		for range 400 {
			g := generator{t, int64(len(c.log))}
			switch n := g.pick(10); {
			case n < 6:
				c.extend()
			case n == 6:
				s.CollectGarbage(1 + g.pick(30))
			case !final:
				buf, export := make([]byte, 0, 100+g.pick(600)), s.ExportLean
				if g.oneIn(10) {
					export = s.Export
				}
				chunk, err := export(at, buf)
				if err != nil {
					t.Fatal(err)
				}
				overtakenEnds += int(boolInt(settled && chunk.Current))
				earlyEnds += int(boolInt(chunk.Current && !chunk.Final && !Tied(chunk.Next)))
				file.add(s, chunk)
				at, final, settled = chunk.Next, chunk.Final, settled || chunk.Current
			case file.pastReads != s.PastReads():
				file, at, final, settled = leanFile{}, published, false, false
			case file.omittedUntil < max(s.Compacted(), 1):
				chain, published = append(chain, file.chunks...), at
				c.restart(chain, file.omittedUntil)
				restarts += int(boolInt(file.omittedUntil != 0))
				file, final, settled = leanFile{}, false, false
			}
		}
	})
	if min(restarts, earlyEnds, overtakenEnds) == 0 {
		t.Errorf("%d restarts lacked history, %d exports settled their ends early, and %d had to again; the test needs every kind",
			restarts, earlyEnds, overtakenEnds)
	}
}

// restart loads a chain, and copies that state to a third store. Both must end as the first, and until then know what they lack.
func (c *cluster) restart(chain [][]byte, omittedUntil int64) {
	loaded, copied := c.replicas[1], c.replicas[2]
	loaded.Reset()
	copied.Reset()
	for _, chunk := range chain {
		if _, _, err := loaded.Import(chunk); err != nil {
			c.t.Fatal(err)
		}
	}
	transfer(c.t, loaded, copied, nil, 400)
	for _, s := range []*Store{loaded, copied} {
		if omittedUntil > max(s.Compacted(), 0) && !s.LacksHistory() {
			c.t.Fatalf("it is compacted to %d, and does not know that it lacks versions up to %d", s.Compacted(), omittedUntil)
		}
		c.follow(s, len(c.log))
		if s.LacksHistory() {
			c.t.Fatal("it lacks history at the end of the log")
		}
		if s.Shedder().Misread() {
			c.t.Fatal("an entry counts as having read a hollow record")
		}
		sameHistory(c.t, s, c.replicas[0])
		audit(c.t, s)
	}
}

func TestALeanExportIsSmallAndEndsThoughItIsSlowerThanTheWrites(t *testing.T) {
	const keys, writes, valueBytes = 10, 1000, 1000
	s := newStore(t)
	write := func(count int) {
		for i := range count {
			must[proto.Message](t, s, putOf(keyName(i%keys), valueBytes))
		}
	}
	write(2 * writes)
	chunk, size := Chunk{Next: s.Cursor()}, 0
	write(writes)
	for !chunk.Final {
		var err error
		if chunk, err = s.ExportLean(chunk.Next, make([]byte, 0, 4<<10)); err != nil {
			t.Fatal(err)
		}
		size += len(chunk.Data)
		if size > writes*valueBytes/10 {
			t.Fatalf("it has reached %d bytes", size)
		}
		write(100)
	}
}
