// Package datadir is a replica's data folder as a whole. It checks whose folder
// it is, rebuilds the state from the checkpoints and the log, and reduces
// whatever it finds to a consistent prefix of history.
package datadir

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// Options are the folder's limits.
type Options struct {
	// SegmentBytes is the size that log segments grow to; 0 means the default.
	SegmentBytes int64
	// RetainedLogBytes is how much of the applied log to return in Recovered.Entries.
	RetainedLogBytes int
	// LeaveEmpty keeps a new folder empty until the first record or checkpoint is written.
	LeaveEmpty bool
}

// A Machine is the state that the checkpoints and the log describe. It may keep
// the entries that it is given, but not the chunks. If it is a checkpoint.Settler, it may also refuse the entries.
type Machine interface {
	// Import takes the next chunk of the checkpoint chain.
	Import(chunk []byte) error
	// Reset forgets everything.
	Reset()
	// ApplyEntry takes the next committed entry after the checkpoint.
	ApplyEntry(*raftpb.Entry)
}

// Recovered is what Open found. Another Open would find it again.
type Recovered struct {
	// State.Commit is the index that the Machine has reached.
	State wal.State
	// Base is the position just before Entries, at or below State.Commit.
	Base wal.Position
	// Entries are up to RetainedLogBytes of applied entries, then all the unapplied ones.
	Entries         []*raftpb.Entry
	Checkpoint      checkpoint.Meta
	CheckpointBytes int64
	// BeforeLast is the chain without its last increment, if it has one.
	BeforeLast checkpoint.Prefix
	// LogBytes is the size of the log after the checkpoint.
	LogBytes int64
	// Damage says, in sentences, what was found corrupt or missing. If there is
	// any, State.NoKnownLoss is false, and the replica must catch up from its peers.
	Damage []string
	// Unclaimed says that the folder is an older program's, or is left empty, so that one can open it until something is written.
	Unclaimed bool
}

// Unaltered reports whether Open leaves the folder as it is, until the first record or checkpoint is written.
func (got *Recovered) Unaltered() bool { return len(got.Damage) > 0 || got.Unclaimed }

// ErrUnowned is Open's refusal of a folder that has lost its identity file and the beginning of every log file.
var ErrUnowned = errors.New("the data folder has checkpoints, but nothing that says whose they are: " +
	"empty it, and the replica will fetch the data from its peers")

// Storage is an open data folder.
type Storage struct {
	Log         *wal.Log
	Checkpoints *checkpoint.Chain

	fs      vfs.FS
	id      Identity
	lock    chan struct{} // held across I/O, by the first of the two to write. A wait for a mutex would stop tests' virtual time.
	resume  func() error  // nil once it has succeeded
	resumed atomic.Bool   // the same, for those who must not wait
}

// Open recovers a folder, which may be new, into m, which must be empty. Damage
// is not an error, nor is a bad sector; a folder that is somebody else's, or a disk that fails otherwise, is.
// After vfs.ErrFull, Open may be tried again with the same m.
//
// What follows the damage in a folder may be the only copy, and of use again once an operator
// has put a file back. So such a folder is left as it is, until the first record or checkpoint is written.
// So is an older program's, which may have to come back if this one cannot join; see also Options.LeaveEmpty.
func Open(folder vfs.FS, id Identity, opt Options, m Machine) (_ *Storage, _ Recovered, err error) {
	defer func() {
		if err != nil {
			m.Reset()
		}
	}()
	fs := forgive(folder)
	label, log, err := inspect(fs, id, opt)
	if err != nil {
		return nil, Recovered{}, err
	}
	if err := refuseLiveSkips(folder, id); err != nil {
		return nil, Recovered{}, err
	}
	var got Recovered
	chain, how, err := got.load(fs, label, log, opt, m)
	if err != nil {
		return nil, Recovered{}, err
	}

	// Nothing has been altered so far. Resume records NoKnownLoss first of all.
	how.State = got.State
	s := &Storage{Checkpoints: chain, fs: fs, id: id, lock: make(chan struct{}, 1), resume: func() error {
		if _, err := log.Resume(how); err != nil {
			return err
		}
		if err := chain.CollectGarbage(); err != nil || label == labelIntact {
			return err
		}
		return writeIdentity(fs, id)
	}}
	s.Log = log.Postpone(s.resumeOnce)
	chain.Postpone(s.resumeOnce)
	if !got.Unaltered() {
		if err := s.resumeOnce(); err != nil {
			s.Close()
			return nil, Recovered{}, err
		}
	}
	return s, got, nil
}

// load fills m, and alters nothing in the folder.
func (got *Recovered) load(fs *forgivingFS, label labelState, log *wal.Recovery, opt Options, m Machine) (*checkpoint.Chain, wal.Resumption, error) {
	chain, damage, err := checkpoint.Load(fs, m)
	if err != nil {
		return nil, wal.Resumption{}, err
	}
	got.Damage = damage
	got.Checkpoint, got.CheckpointBytes = chain.Latest()
	got.BeforeLast = chain.BeforeLast()
	if label <= labelUnreadable && !log.Owned() && got.CheckpointBytes > 0 {
		return nil, wal.Resumption{}, ErrUnowned
	}
	how, err := got.replay(fs, log, opt, m)
	if err != nil {
		return nil, wal.Resumption{}, err
	}
	if settler, ok := m.(checkpoint.Settler); ok {
		if err := settler.Settle(); err != nil {
			return nil, wal.Resumption{}, err
		}
	}
	got.Unclaimed = label == labelOld || opt.LeaveEmpty && label == labelMissing && !log.Exists()
	got.noteMissingFiles(label, log)
	got.Damage = append(got.Damage, fs.damage()...)
	got.State.NoKnownLoss = got.State.NoKnownLoss && len(got.Damage) == 0
	if len(got.Damage) > 0 {
		// Never let a disk that has lost everything pass for a new one, which may found a cluster.
		got.State.Term = max(got.State.Term, 1)
	}
	return chain, how, nil
}

// BytesToLoad is about how much Open will read. It leaves any error for Open to find.
func BytesToLoad(folder vfs.FS) (bytes int64) {
	names, _ := folder.List()
	for _, name := range names {
		if wal.IsSegment(name) || checkpoint.IsCommitted(name) {
			size, _ := vfs.SizeOf(folder, name)
			bytes += size
		}
	}
	return bytes
}

// Read recovers a folder into m as Open does, but alters nothing, and leaves nothing open.
func Read(folder vfs.FS, id Identity, m Machine) (Recovered, error) {
	if err := refuseLiveSkips(folder, id); err != nil {
		return Recovered{}, err
	}
	return read(folder, id, m)
}

func read(folder vfs.FS, id Identity, m Machine) (got Recovered, err error) {
	fs := forgive(folder)
	label, log, err := inspect(fs, id, Options{})
	if err == nil {
		_, _, err = got.load(fs, label, log, Options{}, m)
	}
	return got, err
}

// Unapplied returns the entries that the folder does not know to be committed.
func (got *Recovered) Unapplied() []*raftpb.Entry {
	return got.Entries[got.State.Commit-got.Base.Index:]
}

// resumeOnce makes the folder hold what was recovered and no more, unless that has been done.
func (s *Storage) resumeOnce() (err error) {
	s.lock <- struct{}{}
	defer func() { <-s.lock }()
	if s.resume != nil {
		if err = s.resume(); err == nil {
			s.resume = nil
			s.resumed.Store(true)
		}
	}
	return err
}

// inspect refuses a folder that is not id's to use.
func inspect(fs vfs.FS, id Identity, opt Options) (labelState, *wal.Recovery, error) {
	names, err := fs.List()
	if err != nil {
		return 0, nil, err
	}
	if slices.Contains(names, "member") {
		return 0, nil, errors.New(`the data folder is etcd's (it contains "member"), and Steadyhand cannot read it: use an empty folder`)
	}
	if slices.Contains(names, foundingName) {
		return 0, nil, errHalfRestored
	}
	label, err := checkIdentity(fs, id)
	if err != nil {
		return 0, nil, err
	}
	// The last program may have been killed between a rename and its sync.
	if err := fs.SyncDir(); err != nil {
		return 0, nil, err
	}
	log, err := wal.Inspect(fs, wal.Owner{ClusterID: id.ClusterID, MemberID: id.MemberID}, opt.SegmentBytes)
	return label, log, err
}

// replay brings m from the checkpoint to the end of the committed log, and says
// where the log goes on from.
func (got *Recovered) replay(fs vfs.FS, log *wal.Recovery, opt Options, m Machine) (wal.Resumption, error) {
	at := wal.Position{Index: got.Checkpoint.Index, Term: got.Checkpoint.Term}
	r := &replay{machine: m, checkpoint: at, applied: at.Index, tailLimit: int64(max(opt.RetainedLogBytes, 0))}
	r.reload = func() error {
		m.Reset()
		_, damage, err := checkpoint.Load(fs, m)
		if err == nil && !slices.Equal(damage, got.Damage) {
			err = errors.New("the checkpoints changed while they were being read")
		}
		return err
	}
	if err := log.Replay(at.Index, r.visit); err != nil {
		return wal.Resumption{}, err
	}
	got.Damage = append(got.Damage, log.Damage...)
	reset := !r.matches
	if reset {
		if at.Index > 0 && r.state.Commit >= at.Index {
			got.Damage = append(got.Damage, fmt.Sprintf("The log and the checkpoint disagree about committed entry %d.", at.Index))
		}
		r.reset(at)
	}
	got.State, got.Base, got.Entries, got.LogBytes = r.state, r.base, r.entries, r.logBytes
	got.State.Commit = r.applied
	if len(log.Damage) > 0 {
		got.State.Term, got.State.Vote = log.Ballot()
	}
	if term := r.last().Term; term > got.State.Term {
		got.State.Term, got.State.Vote = term, 0
	}
	return wal.Resumption{Last: r.last(), Reset: reset}, nil
}

// noteMissingFiles relies on a new folder getting its log first, then its
// identity, and only then any data.
func (got *Recovered) noteMissingFiles(label labelState, log *wal.Recovery) {
	used := got.State != wal.State{} || len(got.Entries) > 0
	switch {
	case label == labelMissing && used:
		got.Damage = append(got.Damage, "The identity file is missing.")
	case label == labelUnreadable || label == labelWorn:
		got.Damage = append(got.Damage, "The identity file is corrupt.")
	}
	if label != labelMissing && !log.Exists() && len(log.Damage) == 0 {
		got.Damage = append(got.Damage, "The log is missing.")
	}
}

// Room is the folder's free space, with all that MakeRoom could free. Any goroutine may call it.
func (s *Storage) Room() int64 {
	room := s.Log.Room()
	return max(room, room+s.Checkpoints.UnsweptBytes()) // the sum may overflow
}

// MakeRoom frees just enough for a checkpoint to grow by bytes, and for the log to go on: old checkpoints first, and then
// spare segments. So on a tight disk files are deleted at the pace at which others are written. It is for the checkpoints' goroutine.
func (s *Storage) MakeRoom(bytes int) {
	for s.Checkpoints.Unswept() && s.Log.Crowded(int64(bytes)) {
		s.Checkpoints.Sweep()
	}
	if bytes > 0 {
		s.Log.Yield(int64(bytes))
	}
}

// Sweep takes one step in freeing old checkpoints, and more if the log needs their room. It is for the checkpoints' goroutine.
func (s *Storage) Sweep() {
	if s.Checkpoints.Unswept() {
		s.Checkpoints.Sweep()
		s.MakeRoom(0)
	}
}

// Capacity measures the space that entries and checkpoints can take, what they have now included.
// Any goroutine may call it. If files change meanwhile, it errs on the large side.
// Damaged files that were set aside are given up here, once their room may be needed.
func (s *Storage) Capacity() int64 {
	free := s.fs.Free()
	if free == math.MaxInt64 {
		s.Log.Fit(free)
		return free
	}
	var used, aside int64
	var damaged []string
	names, _ := s.fs.List()
	for _, name := range names {
		if wal.Owns(name) || checkpoint.Owns(name) {
			size, _ := vfs.SizeOf(s.fs, name)
			used += size
		} else if name == wal.DamagedName || name == checkpoint.DamagedName {
			size, _ := vfs.SizeOf(s.fs, name)
			aside, damaged = aside+size, append(damaged, name)
		}
	}
	// The next base may be as large as all that is in use, or during a repair as the file that it replaces.
	if len(damaged) > 0 && free < used+aside && s.resumed.Load() {
		s.remove(damaged)
	}
	total := min(max(free, s.fs.Free()), 1<<62) + used
	return total - s.Log.Fit(total)
}

// remove frees files in small steps. What fails is left for the next time.
func (s *Storage) remove(names []string) {
	for _, name := range names {
		for left := int64(1); left > 0; {
			var err error
			if left, err = vfs.Shrink(s.fs, name); err != nil {
				break
			}
		}
	}
}

// Close abandons any unfinished checkpoint and closes the log, but not the FS.
func (s *Storage) Close() error {
	s.Checkpoints.Abort()
	return s.Log.Close()
}
