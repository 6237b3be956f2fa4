package checkpoint

import (
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrystone/steadyhand/internal/base/knownbug"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// text is a state made by joining chunks.
type text struct{ strings.Builder }

func (s *text) Import(chunk []byte) error {
	_, err := s.Write(chunk)
	return err
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func load(t testing.TB, fs vfs.FS) (*Chain, string, []string) {
	t.Helper()
	var state text
	c, report, err := Load(fs, &state)
	must(t, err)
	must(t, c.CollectGarbage())
	return c, state.String(), report
}

// add writes a file with one chunk for each letter.
func add(c *Chain, base bool, letters string) error {
	err := c.Begin(base)
	for i := 0; i < len(letters) && err == nil; i++ {
		err = c.Append([]byte{letters[i]})
	}
	if err != nil {
		return err
	}
	return c.Commit(Meta{Index: uint64(letters[0]), Term: 3, Cursor: []byte(letters)})
}

func threeFiles(t testing.TB) (*vfs.Mem, *Chain) {
	mem := vfs.NewMem()
	c, _, _ := load(t, mem)
	must(t, errors.Join(add(c, true, "ab"), add(c, false, "cd"), add(c, false, "ef")))
	return mem, c
}

func contents(t testing.TB, fs vfs.FS, number uint64) []byte {
	file, err := fs.Open(fileName(number))
	must(t, err)
	b, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
	must(t, err)
	return b
}

func replace(fs vfs.FS, number uint64, b []byte) {
	file, _ := fs.Create(fileName(number))
	file.WriteAt(b, 0)
}

func TestBaseReplacesTheChain(t *testing.T) {
	mem, c := threeFiles(t)
	must(t, errors.Join(add(c, true, "xy"), add(c, false, "z")))
	c.SweepAll()
	if _, bytes := c.Latest(); bytes != mem.Used() {
		t.Errorf("the chain has %d bytes and the folder %d", bytes, mem.Used())
	}
	c, state, report := load(t, mem)
	if m, bytes := c.Latest(); state != "xyz" || report != nil || m.Index != 'z' || m.Term != 3 || string(m.Cursor) != "z" || bytes != mem.Used() {
		t.Errorf("state %q, meta %+v, %d bytes, report %q", state, m, bytes, report)
	}
}

func TestACrashWhileSweepingLeavesTheNewChain(t *testing.T) {
	for seed := range uint64(100) {
		mem, c := threeFiles(t)
		must(t, add(c, true, "xy"))
		for range seed % 4 {
			c.Sweep()
		}
		mem.Crash(rand.New(rand.NewPCG(seed, 0)))
		c, state, report := load(t, mem)
		if _, bytes := c.Latest(); state != "xy" || report != nil || bytes != mem.Used() {
			t.Fatalf("seed %d: state %q, report %q, %d bytes in a folder of %d", seed, state, report, bytes, mem.Used())
		}
	}
}

func TestAnOldChainGoesAtOnceWhenItsRoomIsNeeded(t *testing.T) {
	for name, need := range map[string]func(*vfs.Mem, *Chain) bool{
		"a full disk": func(mem *vfs.Mem, c *Chain) bool {
			mem.SetCapacity(mem.Used())
			return errors.Is(add(c, false, "z"), vfs.ErrFull)
		},
	} {
		mem, c := threeFiles(t)
		must(t, add(c, true, "xy"))
		if _, bytes := c.Latest(); !c.Unswept() || !need(mem, c) || c.Unswept() || bytes != mem.Used() {
			t.Errorf("after %s, the chain has %d bytes and the folder %d", name, bytes, mem.Used())
		}
	}
}

func TestMisuse(t *testing.T) {
	c, _, _ := load(t, vfs.NewMem())
	if c.Begin(false) != ErrNoBase || c.Append(nil) != ErrNotBegun || c.Commit(Meta{}) != ErrNotBegun {
		t.Error("a call out of order was not refused")
	}
}

func TestCommitIsAtomicAtEveryOperation(t *testing.T) {
	for base, after := range map[bool]string{true: "xy", false: "abcdefxy"} {
		for seed := range uint64(400) {
			mem, c := threeFiles(t)
			mem.CrashAt(1 + int(seed%16))
			err := add(c, base, "xy")
			mem.Crash(rand.New(rand.NewPCG(seed, 0)))
			if _, state, report := load(t, mem); report != nil || state != after && (err == nil || state != "abcdef") {
				t.Fatalf("base %v, seed %d: error %v, state %q, report %q", base, seed, err, state, report)
			}
		}
	}
}

func TestErrorLeavesTheChainAsItWas(t *testing.T) {
	mem, c := threeFiles(t)
	used := mem.Used()
	mem.SetCapacity(used + 12)
	if err := add(c, true, "xy"); !errors.Is(err, vfs.ErrFull) || mem.Used() != used {
		t.Errorf("error %v, %d bytes left behind", err, mem.Used()-used)
	}
	mem.SetCapacity(0)
	mem.FailNextSync()
	if err := add(c, true, "xy"); !errors.Is(err, vfs.ErrSyncFailed) {
		t.Errorf("error %v", err)
	}
	must(t, add(c, false, "g"))
	if _, state, report := load(t, mem); state != "abcdefg" || report != nil {
		t.Errorf("state %q, report %q", state, report)
	}
}

func TestDamageLeavesTheFilesBeforeIt(t *testing.T) {
	mem, _ := threeFiles(t)
	check := func(number uint64, spoil func(vfs.FS)) {
		t.Helper()
		spoilt := mem.Clone()
		spoil(spoilt)
		want := "abcdef"[:2*(number-1)]
		for _, wantReport := range []bool{true, false} {
			if _, state, report := load(t, spoilt); state != want || (report != nil) != wantReport {
				t.Fatalf("file %d: state %q, report %q", number, state, report)
			}
		}
	}
	for number := uint64(1); number <= 3; number++ {
		good := contents(t, mem, number)
		for i := range good {
			flipped := slices.Clone(good)
			flipped[i] ^= 1 << (i % 8)
			check(number, func(fs vfs.FS) { replace(fs, number, flipped) })
			check(number, func(fs vfs.FS) { replace(fs, number, good[:i]) })
		}
		if number < 3 {
			check(number, func(fs vfs.FS) { fs.Remove(fileName(number)) })
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	mem, _ := threeFiles(t)
	b := trailer{number: 4, base: 4}.encode()
	b[48]++
	le.PutUint32(b[52:], crc32.Checksum(b[:52], castagnoli))
	replace(mem, 4, b)
	if _, _, err := Load(mem, &text{}); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("got %v", err)
	}
}

type outdated struct{ text }

func (*outdated) Import([]byte) error {
	return &version.FormatError{What: "the state", Found: 9, Readable: 2}
}

func TestANewerStateIsNotTakenForDamage(t *testing.T) {
	mem, _ := threeFiles(t)
	if _, report, err := Load(mem, &outdated{}); err == nil || !strings.Contains(err.Error(), "format 9") {
		t.Errorf("got %q, %v", report, err)
	}
}

func FuzzFile(f *testing.F) {
	mem, _ := threeFiles(f)
	f.Add(contents(f, mem, 2))
	f.Fuzz(func(t *testing.T, b []byte) {
		spoilt := mem.Clone()
		replace(spoilt, 2, b)
		var state text
		_, report, err := Load(spoilt, &state)
		if err == nil && (report == nil) != (state.String() == "abcdef") {
			t.Errorf("state %q, report %q", state.String(), report)
		}
	})
}

// A later sync would succeed, although the disk may have dropped what the failed one covered.
func TestAFailedFlushAbandonsTheFile(t *testing.T) {
	mem, c := threeFiles(t)
	must(t, errors.Join(c.Begin(false), c.Append([]byte("g"))))
	must(t, c.Flush())
	must(t, c.Append([]byte("h")))
	mem.FailNextSync()
	if flush, commit := c.Flush(), c.Commit(Meta{Index: 'g'}); !errors.Is(flush, vfs.ErrSyncFailed) || !errors.Is(commit, ErrNotBegun) {
		t.Fatalf("the flush gave %v, and the commit %v", flush, commit)
	}
	if _, state, damage := load(t, mem); state != "abcdef" || len(damage) > 0 {
		t.Errorf("the chain holds %q, with damage %v", state, damage)
	}
}

// A large file is freed in steps, so a crash may leave it cut short. That is not damage while the new
// base stands. Without the base, what is left of the old chain must not pass for the whole of it.
func TestAHalfFreedFileIsNeverLoaded(t *testing.T) {
	const chunks = 5
	halfFreed := 0
	for seed := range uint64(24) {
		mem := vfs.NewMem()
		c, _, _ := load(t, mem)
		must(t, c.Begin(true))
		for range chunks {
			must(t, c.Append(make([]byte, 1<<20)))
		}
		must(t, errors.Join(c.Commit(Meta{Index: 1}), add(c, false, "cd"), add(c, true, "xy")))
		for range 1 + seed%2 {
			c.Sweep()
		}
		mem.Crash(rand.New(rand.NewPCG(seed, 0)))
		if used := mem.Used(); used > 1<<19 && used < chunks<<20 {
			halfFreed++
			spoilt := mem.Clone()
			replace(spoilt, 3, nil)
			if _, state, report := load(t, spoilt); state != "" || report == nil {
				t.Fatalf("seed %d, without the base: a state of %d bytes, report %q", seed, len(state), report)
			}
		}
		c, state, report := load(t, mem)
		if _, bytes := c.Latest(); state != "xy" || report != nil || bytes != mem.Used() {
			t.Fatalf("seed %d: a state of %d bytes, report %q, %d bytes in a folder of %d", seed, len(state), report, bytes, mem.Used())
		}
	}
	if halfFreed == 0 {
		t.Error("no crash left a file cut short")
	}
}

// Another program may take whatever is free, and the replica would be left with no checkpoint and no room for one.
func TestADiscardedChainKeepsItsRoomForTheNextBase(t *testing.T) {
	const chunks, mostFree = 20, 4 << 20
	mem, c := threeFiles(t)
	write := func(count int) {
		must(t, c.Begin(true))
		for range count {
			must(t, c.Append(make([]byte, 1<<20)))
			if c.SweepAll(); c.discarded && mem.Free() > mostFree {
				t.Fatalf("%d bytes are free", mem.Free())
			}
		}
	}
	write(chunks)
	must(t, c.Commit(Meta{}))
	c.SweepAll()
	mem.SetCapacity(mem.Used())
	c.Discard()
	write(chunks / 2)
	c.Abort()
	if _, state, report := load(t, mem.Clone()); state != "" || report == nil {
		t.Errorf("a restart would find %d bytes, and report %q", len(state), report)
	}
	write(chunks)
	must(t, c.Commit(Meta{}))
}

func TestADiscardedChainKeepsItsRoomAcrossARestart(t *testing.T) {
	mem, c := threeFiles(t)
	must(t, c.Begin(false))
	for range 20 {
		must(t, c.Append(make([]byte, 1<<20)))
	}
	must(t, c.Commit(Meta{}))
	mem.SetCapacity(mem.Used())
	c.Discard()
	load(t, mem)
	var err error
	if mem.Free() > 4<<20 {
		err = errors.New("the room is free for any program")
	}
	knownbug.Expect(t, "B1284", "is free", err)
}
