package datadir

import (
	"io"
	"slices"
	"sync"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

const scrubPiece = 300

func scrubRound(s *Scrubber) (damage string) {
	for ended := false; !ended; {
		ended, damage = s.Check(scrubPiece)
	}
	return damage
}

// commitEntries logs those after from, up to to.
func commitEntries(t *testing.T, s *Storage, from, to int) {
	t.Helper()
	for i := uint64(from) + 1; i <= uint64(to); i++ {
		record := wal.Record{Entries: []*raftpb.Entry{entryAt(i, 1)}, State: &wal.State{Term: 1, Commit: i, NoKnownLoss: true}}
		must(t, s.Log.Write([]wal.Record{record}), s.Log.Sync(), s.Log.Prepare())
	}
}

// save writes a file that goes on from an entry, which is zero for a base, and frees all that this allows.
func save(t *testing.T, s *Storage, from, to int) {
	t.Helper()
	c := s.Checkpoints
	must(t, c.Begin(from == 0), c.Append(chunkOf(ones(to), from, to-1)), c.Append(chunkOf(ones(to), to-1, to)))
	must(t, c.Commit(checkpoint.Meta{Index: uint64(to), Term: 1}), s.Log.Release(uint64(to)), s.Log.Prepare())
	c.SweepAll()
}

// B1541. A restart is the judge of what matters, so the two must agree, whichever byte is spoilt.
func TestARoundFindsWhatARestartWouldAndABaseMendsIt(t *testing.T) {
	running := func() (*vfs.Mem, *Storage) {
		mem := vfs.NewMem()
		s, _ := open(t, mem)
		commitEntries(t, s, 0, 30)
		save(t, s, 0, 8)
		save(t, s, 8, 12)
		return mem, s
	}
	sound, _ := running()
	names, _ := sound.List()
	found := 0
	for _, name := range names {
		size, _ := vfs.SizeOf(sound, name)
		for at := int64(0); at < size && (wal.IsSegment(name) || checkpoint.IsCommitted(name)); at += 23 {
			mem, s := running()
			file, _ := mem.Open(name)
			b, _ := io.ReadAll(io.NewSectionReader(file, at, 1))
			_, _ = file.WriteAt([]byte{b[0] ^ 4}, at)
			damage := scrubRound(s.NewScrubber())
			if damage != "" {
				found++
				commitEntries(t, s, 30, 31)
				save(t, s, 0, 31)
				if again := scrubRound(s.NewScrubber()); again != "" {
					t.Fatalf("%s, byte %d: after a base, %s", name, at, again)
				}
			} else { // The next write replaces the mark that ends the log.
				commitEntries(t, s, 30, 31)
			}
			got, err := Read(mem, self, &machine{})
			if err != nil || len(got.Damage) > 0 {
				t.Fatalf("%s, byte %d: the round found %q, and a restart then %q, %v", name, at, damage, got.Damage, err)
			}
		}
	}
	if found < 100 {
		t.Errorf("only %d flips were found", found)
	}
}

func TestFilesThatAreReplacedAmidARoundAreNotDamaged(t *testing.T) {
	for pieces := range 40 {
		s, _ := open(t, vfs.NewMem())
		commitEntries(t, s, 0, 30)
		save(t, s, 0, 8)
		save(t, s, 8, 12)
		scrubber := s.NewScrubber()
		for range pieces {
			scrubber.Check(scrubPiece)
		}
		commitEntries(t, s, 30, 60)
		save(t, s, 0, 60)
		commitEntries(t, s, 60, 90) // into the segments that were being read
		if damage := scrubRound(scrubber); damage != "" {
			t.Fatalf("after %d pieces: %s", pieces, damage)
		}
	}
}

// B2306. Whichever of the log's files another program removes or cuts, bases and rounds end in a folder that restarts, now and later.
func TestALogFileThatIsRemovedOrCutIsNeverReliedOnAgain(t *testing.T) {
	running := func() (*vfs.Mem, *Storage) {
		mem := vfs.NewMem()
		s, _ := open(t, mem)
		commitEntries(t, s, 0, 60)
		save(t, s, 0, 40)
		return mem, s
	}
	sound, _ := running()
	names, _ := sound.List()
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !wal.Owns(name) }) {
		size, _ := vfs.SizeOf(sound, name)
		for _, left := range []int64{-1, 0, size / 2, size - 1} {
			mem, s := running()
			if file, _ := mem.Open(name); left < 0 {
				must(t, mem.Remove(name))
			} else {
				must(t, file.Truncate(left))
			}
			last := 60
			for ; scrubRound(s.NewScrubber()) != ""; last++ {
				if last == 65 {
					t.Fatalf("%s, with %d bytes left, is never mended", name, left)
				}
				commitEntries(t, s, last, last+1)
				save(t, s, 0, last+1)
			}
			for range 8 {
				if got, err := Read(mem, self, &machine{}); err != nil || len(got.Damage) > 0 {
					t.Fatalf("%s, with %d bytes left: at entry %d a restart finds %q, %v", name, left, last, got.Damage, err)
				}
				commitEntries(t, s, last, last+15)
				last += 15
				save(t, s, 0, last)
			}
		}
	}
}

// B2516.
func TestNoRecordGoesToAFileThatIsKnownToBeMissing(t *testing.T) {
	mem := vfs.NewMem()
	s, _ := open(t, mem)
	commitEntries(t, s, 0, 3)
	names, _ := mem.List()
	must(t, mem.Remove(vfs.NumberedName("log-", slices.Max(vfs.Numbers(names, "log-")))))
	if scrubRound(s.NewScrubber()) == "" {
		t.Error("the round found nothing")
	}
	for last := 3; last < 40; last++ {
		commitEntries(t, s, last, last+1)
		if got, err := Read(mem, self, &machine{}); err != nil || len(got.Damage) > 0 {
			t.Fatalf("after entry %d a restart finds %q, %v", last+1, got.Damage, err)
		}
	}
}

// B2481.
func TestARoundMayBeginWhileTheLogIsResumed(t *testing.T) {
	for range 50 {
		mem := vfs.NewMem()
		first, _ := open(t, mem)
		commitEntries(t, first, 0, 30)
		must(t, first.Close(), mem.Remove(identityName)) // Damage postpones the resumption until the first write.
		s, _ := open(t, mem)
		var round sync.WaitGroup
		round.Go(func() {
			if damage := scrubRound(s.NewScrubber()); damage != "" {
				t.Error(damage)
			}
		})
		commitEntries(t, s, 30, 31)
		round.Wait()
	}
}
