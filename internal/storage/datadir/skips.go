package datadir

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// lastSkippingFormat is the last format of folder whose program could be told to skip a command.
const lastSkippingFormat = 5

// ErrLiveSkip refuses a log that was served without one of its commands. A replay would run that
// command, and so give later writes other results than their clients got.
var ErrLiveSkip = errors.New("this version cannot replay a log under --skip-command, and has changed nothing. " +
	"Start the previous version with the flags that it had, and then either save a snapshot and restore that with this version, " +
	"or let every replica write a checkpoint and upgrade without the flag")

// refuseLiveSkips reads an old folder through before anything is applied, since the command may kill the process.
func refuseLiveSkips(folder vfs.FS, id Identity) error {
	if l, _, _ := readLabel(forgive(folder)); l.Format > lastSkippingFormat {
		return nil
	}
	var finder skipFinder
	got, err := read(folder, id, &finder)
	if err != nil {
		return err
	}
	for _, e := range got.Unapplied() {
		finder.ApplyEntry(e)
	}
	if finder.live != 0 {
		return fmt.Errorf("a command of entry %d was skipped, and no checkpoint covers that: %w", finder.live, ErrLiveSkip)
	}
	return nil
}

// A skipFinder is a Machine that looks for a skip which bears on the entries after the checkpoint.
type skipFinder struct {
	terms []termSpan
	first *wire.Entry // that says what its leader had applied
	live  uint64      // the entry of such a skip
}

// A termSpan is the entries of one term.
type termSpan struct{ term, first, last uint64 }

func (f *skipFinder) Import([]byte) error { return nil }

func (f *skipFinder) Reset() { *f = skipFinder{} }

func (f *skipFinder) ApplyEntry(raw *raftpb.Entry) {
	if n := len(f.terms); n == 0 || f.terms[n-1].term != raw.GetTerm() {
		f.terms = append(f.terms, termSpan{term: raw.GetTerm(), first: raw.GetIndex()})
	}
	f.terms[len(f.terms)-1].last = raw.GetIndex()
	e := new(wire.Entry)
	if e.UnmarshalVTUnsafe(raw.Data) != nil {
		return
	}
	if f.first == nil && e.LeaderApplied != 0 {
		f.first = e
	}
	if e.LeaderSkipped >= f.terms[0].first {
		f.live = e.LeaderSkipped
	}
	for _, p := range e.LeaderSkips {
		if f.replays(p) || f.usesUpRevisions(e, p) {
			f.live = p.Index
		}
	}
}

// replays compares terms too, since a flag that was left over from another cluster names no entry of this log.
func (f *skipFinder) replays(p *wire.Place) bool {
	return slices.ContainsFunc(f.terms, func(s termSpan) bool { return s.term == p.Term && s.first <= p.Index && p.Index <= s.last })
}

// usesUpRevisions reports whether p marks a skip that altered each entry up to the repair, and the checkpoint is from before that.
func (f *skipFinder) usesUpRevisions(e *wire.Entry, p *wire.Place) bool {
	isTheSkip := func(k *wire.Place) bool { return k.Index == p.Index && k.Position != 0 }
	made := p.Position == 0 && p.Index <= e.LeaderApplied && slices.ContainsFunc(e.LeaderSkips, isTheSkip)
	return made && !slices.ContainsFunc(f.first.GetLeaderSkips(), isTheSkip)
}
