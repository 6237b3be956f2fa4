package datadir

import (
	"errors"
	"slices"

	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// foundingName is a file that marks a folder as half made. Without it, a folder whose restore
// was cut short would pass for a new one, and might help to found an empty cluster.
const foundingName = "restore-unfinished"

var errHalfRestored = errors.New("a restore into the data folder did not finish: empty it, and restore again")

// Reserve marks an empty folder, so that no replica takes it until Found has ended.
func Reserve(fs vfs.FS) error {
	if err := checkUnused(fs); err != nil {
		return err
	}
	marker, err := fs.Create(foundingName)
	if err != nil {
		return err
	}
	return errors.Join(marker.Close(), fs.SyncDir())
}

func checkUnused(fs vfs.FS) error {
	names, err := fs.List()
	if err == nil && slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" }) {
		return errors.New("it is not empty, and a restore never overwrites anything: move it aside, or use another")
	}
	return err
}

// Unreserve undoes Reserve.
func Unreserve(fs vfs.FS) error {
	if err := fs.Remove(foundingName); err != nil {
		return err
	}
	return fs.SyncDir()
}

// Found makes a reserved folder that of a replica whose history begins with a given state.
// Export appends the state's chunks, and describes it.
func Found(fs vfs.FS, id Identity, export func(add func(chunk []byte) error) (checkpoint.Meta, error)) error {
	if err := checkUnused(unmarked{fs}); err != nil {
		return err
	}
	s, _, err := Open(unmarked{fs}, id, Options{}, emptyMachine{})
	if err != nil {
		return err
	}
	if err := errors.Join(s.begin(export), s.Close()); err != nil {
		return err
	}
	return Unreserve(fs)
}

func (s *Storage) begin(export func(add func(chunk []byte) error) (checkpoint.Meta, error)) error {
	if err := s.Checkpoints.Begin(true); err != nil {
		return err
	}
	meta, err := export(s.Checkpoints.Append)
	if err != nil {
		return err
	}
	if err := s.Checkpoints.Commit(meta); err != nil {
		return err
	}
	// OnlyFoundingVote, as after a founding vote: not even --trust-disk lets it vote before it has met the others.
	state := wal.State{Term: meta.Term, Commit: meta.Index, NoKnownLoss: true, OnlyFoundingVote: true}
	if err := s.Log.Write([]wal.Record{{Reset: &wal.Position{Index: meta.Index, Term: meta.Term}, State: &state}}); err != nil {
		return err
	}
	return s.Log.Sync()
}

// unmarked hides the marker from Open.
type unmarked struct{ vfs.FS }

func (u unmarked) List() ([]string, error) {
	names, err := u.FS.List()
	return slices.DeleteFunc(names, func(name string) bool { return name == foundingName }), err
}

// emptyMachine serves for a folder that has nothing to import or apply.
type emptyMachine struct{ Machine }

func (emptyMachine) Reset() {}
