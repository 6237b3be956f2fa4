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
	var restarts, earlyEnds, overtakenEnds, setAside int
	checkUntil(t, func() bool { return min(restarts, earlyEnds, overtakenEnds, setAside) > 0 }, func(t *rapid.T) {
		c := &cluster{t: t, replicas: [3]*Store{New(), New(), New()}}
		c.sliceKeys = rapid.Int64Range(0, 2).Draw(t, "slice")
		c.maxCost = rapid.SampledFrom([]int64{0, 14_000}).Draw(t, "cost")
		for _, s := range c.replicas {
			defer s.Close()
		}
		s := c.replicas[0]
		asideBytes := rapid.SampledFrom([]int64{0, 0, 1000, 1 << 20}).Draw(t, "aside")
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
				} else if asideBytes > 0 && !g.oneIn(10) {
					export = func(at Cursor, buf []byte) (Chunk, error) { return s.ExportFixedLean(at, buf, asideBytes) }
				}
				setAside += int(s.asideBytes())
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
	if min(restarts, earlyEnds, overtakenEnds, setAside) == 0 {
		t.Errorf("%d restarts lacked history, %d exports settled their ends early, %d had to again, and %d bytes were set aside; the test needs every kind",
			restarts, earlyEnds, overtakenEnds, setAside)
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

// B2341. Every key is overwritten many times while the export goes, and the history is far shorter than the keys.
func TestAFixedLeanExportWritesEachKeyOnceAndSaysWhatIsLeft(t *testing.T) {
	const keys, valueBytes = 200, 1000
	s := newStore(t)
	setLimits(s, keys*valueBytes/10, 0)
	written := 0
	write := func(count int) {
		for range count {
			written++
			must[proto.Message](t, s, putOf(keyName(written*7%keys), valueBytes))
		}
		tidy(s)
	}
	write(2 * keys)
	size, distance := 0, int64(2*keys*valueBytes)
	for chunk := (Chunk{}); !chunk.Final; write(40) {
		var err error
		if chunk, err = s.ExportFixedLean(chunk.Next, make([]byte, 0, 4<<10), 2*keys*valueBytes); err != nil {
			t.Fatal(err)
		}
		p := s.ExportProgress(chunk.Next)
		if size += len(chunk.Data); size > keys*valueBytes*5/4 || !chunk.Final && (!p.Settled || p.Distance > distance) {
			t.Fatalf("after %d bytes, at a distance of %d before, its progress is %+v", size, distance, p)
		}
		distance = p.Distance
	}
}
