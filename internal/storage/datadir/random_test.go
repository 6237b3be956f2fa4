package datadir

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

var seeds = flag.Int("seeds", 400, "how many seeds each random test runs")

// A life drives one folder as a replica would, through faults and restarts.
type life struct {
	rng    *rand.Rand
	mem    *vfs.Mem
	opt    Options
	s      *Storage
	counts map[string]int

	views     []view   // after each record ever written
	synced    int      // the oldest of views that may be recovered without damage
	committed []uint64 // the terms of the cluster's committed entries, which the log may lag
	saved     int      // the index of the newest checkpoint known to be durable
	term      uint64   // the highest in the cluster
	flipped   bool     // a bit has been flipped at some time
}

func (l *life) now() view { return l.views[len(l.views)-1] }

// record invents a change that Raft could make to v.
func (l *life) record(v view) (wal.Record, view) {
	var r wal.Record
	v.terms = slices.Clone(v.terms)
	agreed := 0
	for agreed < min(len(v.terms), len(l.committed)) && v.terms[agreed] == l.committed[agreed] {
		agreed++
	}
	keep := len(v.terms)
	switch behind := agreed < len(l.committed); {
	case agreed < l.saved && l.rng.IntN(2) == 0: // take up a checkpoint
		v.terms, keep = slices.Clone(l.committed[:l.saved]), l.saved
		r.Reset = &wal.Position{Index: uint64(l.saved), Term: l.committed[l.saved-1]}
		v.state.Commit = uint64(l.saved)
	case behind: // catch up
		v.terms, keep = slices.Clone(l.committed[:min(agreed+1+l.rng.IntN(4), len(l.committed))]), agreed
		v.state.Commit = uint64(len(v.terms))
	case l.rng.IntN(5) == 0: // commit
		l.committed = slices.Clone(v.terms[:agreed+l.rng.IntN(keep-agreed+1)])
		v.state.Commit = uint64(len(l.committed))
	default: // append, perhaps for a new leader
		if l.rng.IntN(8) == 0 {
			l.term++
			keep = agreed + l.rng.IntN(keep-agreed+1)
		}
		v.terms = append(v.terms[:keep], slices.Repeat([]uint64{l.term}, 1+l.rng.IntN(3))...)
	}
	for i := keep; i < len(v.terms); i++ {
		r.Entries = append(r.Entries, entryAt(uint64(i+1), v.terms[i]))
	}
	if v.state.Term < l.term {
		v.state.Term, v.state.Vote = l.term, l.rng.Uint64N(3)
	}
	v.state.NoKnownLoss = v.state.NoKnownLoss || l.rng.IntN(4) == 0
	if v.state != l.now().state || l.rng.IntN(3) == 0 {
		state := v.state
		r.State = &state
	}
	return r, v
}

func (l *life) write() error {
	var records []wal.Record
	before := len(l.views)
	for range 1 + l.rng.IntN(3) {
		r, v := l.record(l.now())
		records, l.views = append(records, r), append(l.views, v)
	}
	err := l.s.Log.Write(records)
	if errors.Is(err, vfs.ErrFull) {
		l.counts["full write"]++
		l.views = l.views[:before]
		l.term++ // so that the abandoned entries are never confused with others
		return nil
	}
	return err
}

func (l *life) checkpoint() {
	if l.rng.IntN(4) == 0 { // the others go on without this log
		l.committed = append(slices.Clone(l.committed), slices.Repeat([]uint64{l.term + 1}, 1+l.rng.IntN(5))...)
		l.term += 2
	}
	latest, _ := l.s.Checkpoints.Latest()
	from, to := int(latest.Index), len(l.committed)
	if l.rng.IntN(3) == 0 {
		from = 0
	}
	if to == 0 || l.s.Checkpoints.Begin(from == 0) != nil {
		return
	}
	for ; from < to; from += 40 {
		if l.s.Checkpoints.Append(chunkOf(l.committed, from, min(from+40, to))) != nil {
			return
		}
	}
	if l.s.Checkpoints.Commit(checkpoint.Meta{Index: uint64(to), Term: l.committed[to-1], Cursor: []byte{byte(to)}}) == nil {
		l.saved = to
	}
}

// step does one thing, and returns an error if the log has failed.
func (l *life) step() (err error) {
	switch n := l.rng.IntN(100); {
	case n < 45:
		return l.write()
	case n < 75:
		if err = l.s.Log.Sync(); err == nil {
			l.synced = len(l.views) - 1
		}
	case n < 88:
		if err = l.s.Log.Prepare(); err == nil && n < 82 {
			err = l.s.Log.Fill(vfs.PageBytes)
		}
		if errors.Is(err, vfs.ErrFull) {
			return nil
		}
	case n < 92:
		l.checkpoint()
	case n < 97:
		return l.s.Log.Release(uint64(l.saved))
	case n < 98:
		l.mem.SetCapacity(l.mem.Used() + 1 + l.rng.Int64N(3000))
	case n < 99:
		l.mem.SetCapacity(0)
	case l.rng.IntN(2) == 0:
		l.mem.FailNextSync()
	}
	return err
}

func (l *life) stop() {
	if l.rng.IntN(3) == 0 {
		l.mem.Kill()
	} else {
		l.mem.Crash(l.rng)
	}
}

// open keeps trying, through more crashes, until Open succeeds.
func (l *life) open() (Recovered, *machine, error) {
	for {
		if l.rng.IntN(2) == 0 {
			l.mem.CrashAt(1 + l.rng.IntN(25))
		}
		m := &machine{}
		s, got, err := Open(l.mem, self, l.opt, m)
		switch {
		case err == nil:
			l.s = s
			return got, m, nil
		case l.mem.Crashed() || errors.Is(err, vfs.ErrSyncFailed):
			l.counts["crash in Open"]++
			l.stop()
		case errors.Is(err, vfs.ErrFull):
			l.counts["full in Open"]++
			l.mem.SetCapacity(0)
		default:
			return got, nil, err
		}
	}
}

// restart opens the folder and checks the outcome against the model.
func (l *life) restart() error {
	got, m, err := l.open()
	if err != nil {
		return err
	}
	v, err := viewOf(got, m, l.opt.RetainedLogBytes)
	if err != nil {
		return err
	}
	if len(m.terms) > len(l.committed) || !slices.Equal(m.terms, l.committed[:len(m.terms)]) {
		return errors.New("applied entries that were not committed")
	}
	if len(got.Damage) > 0 {
		l.counts["damage"]++
		if !l.flipped {
			return fmt.Errorf("false damage: %q", got.Damage)
		}
	}
	saved := l.committed[:got.Checkpoint.Index]
	newest := -1
	for i, old := range l.views {
		if old = old.behind(saved); slices.Equal(old.terms, v.terms) && (old.state == v.state || l.flipped && !v.state.NoKnownLoss) {
			newest = i
		}
	}
	lost := newest < l.synced || len(saved) < l.saved
	switch {
	case newest < 0 && (!l.flipped || !slices.Equal(v.terms, saved)):
		return fmt.Errorf("recovered %+v, which was never written", v)
	case lost && !l.flipped:
		return fmt.Errorf("lost saved data: record %d of %d, checkpoint %d of %d", newest, l.synced, len(saved), l.saved)
	case lost && v.state.NoKnownLoss:
		return errors.New("lost saved data, and still claims to be whole")
	case !lost && newest < len(l.views)-1:
		l.counts["torn tail"]++
	}
	l.views, l.synced, l.saved = append(l.views, v), len(l.views), len(saved)
	l.term++
	return nil
}

func live(seed uint64, flips bool, counts map[string]int) error {
	rng := rand.New(rand.NewPCG(seed, 0))
	l := &life{rng: rng, mem: vfs.NewMem(), counts: counts, views: []view{{}}}
	l.opt = Options{SegmentBytes: 512 << rng.IntN(6), RetainedLogBytes: rng.IntN(3) * 2000}
	for round := range 12 {
		if err := l.restart(); err != nil {
			return fmt.Errorf("restart %d: %w", round, err)
		}
		l.mem.CrashAt(rng.IntN(150))
		var err error
		for n := rng.IntN(80); n > 0 && err == nil; n-- {
			err = l.step()
		}
		if err != nil && !errors.Is(err, vfs.ErrCrashed) && !errors.Is(err, vfs.ErrSyncFailed) {
			return err
		}
		if err != nil && l.s.Log.Sync() == nil {
			return fmt.Errorf("Sync succeeded after %w", err)
		}
		if flips && rng.IntN(2) == 0 {
			l.flipped = true
			l.mem.FlipBit(rng)
		}
		l.stop()
	}
	return nil
}

func runSeeds(t *testing.T, flips bool, rare ...string) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range uint64(*seeds) {
		if err := live(seed, flips, counts); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	t.Log(counts)
	for _, path := range rare {
		if counts[path] == 0 {
			t.Errorf("never reached: %s", path)
		}
	}
}

func TestCrashesLoseNothingSavedAndAreNotDamage(t *testing.T) {
	runSeeds(t, false, "torn tail", "crash in Open", "full write", "full in Open")
}

func TestFlippedBitsLeaveAPrefixAndAreNotHidden(t *testing.T) {
	runSeeds(t, true, "damage")
}
