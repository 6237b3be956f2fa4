package salvage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// A folder is a stopped replica's. It stays locked, so that the replica cannot start.
type folder struct {
	path  string
	info  os.FileInfo
	files vfs.FS

	owner      datadir.Identity
	checkpoint uint64
	last       wal.Position
	lineage    lineage.Lineage  // up to its last command
	revisions  map[uint64]int64 // after some entries, as leaders logged them
	flaw       string           // why it may lack entries that it acknowledged
}

// compareLogs orders logs as an election does. Of equal ones it prefers that from which more can be left out.
func compareLogs(a, b *folder) int {
	return cmp.Or(cmp.Compare(a.last.Term, b.last.Term), cmp.Compare(a.last.Index, b.last.Index), cmp.Compare(b.checkpoint, a.checkpoint))
}

// A machine loads checkpoints into a store, and leaves the entries to a function.
type machine struct {
	datadir.Machine
	apply func(*raftpb.Entry)
	reset func()
}

func (m machine) ApplyEntry(e *raftpb.Entry) { m.apply(e) }

func (m machine) Reset() { m.reset() }

// survey finds out what a folder holds. It runs no client's command, but for changes of membership.
func (f *folder) survey(ctx context.Context, without []store.Omission) (err error) {
	if f.owner, err = datadir.Owner(f.files); err != nil {
		return err
	}
	if f.owner.MemberID == 0 {
		return errors.New("this is not a Steadyhand data folder, or it has lost its identity file")
	}
	st := store.New()
	defer st.Close()
	st.Omit(without)
	found, err := datadir.Read(f.files, f.owner, machine{Machine: replica.Machine(st), reset: st.Reset, apply: func(raw *raftpb.Entry) {
		e := f.noteRevision(raw)
		if e != nil {
			e.Batches = nil
		}
		st.Apply(raw.GetIndex(), raw.GetTerm(), e, nil)
	}})
	if err != nil {
		return err
	}
	f.checkpoint = found.Checkpoint.Index
	f.lineage, f.last = st.Lineage(), found.Base
	if n := len(found.Entries); n > 0 {
		f.last = wal.PositionOf(found.Entries[n-1])
	}
	logged := f.lineage
	for _, raw := range found.Unapplied() {
		// The commit index reaches the disk late, so a command here may have been acknowledged.
		e := f.noteRevision(raw)
		if logged = logged.Extend(raw.GetIndex(), raw.GetTerm()); len(e.GetBatches()) > 0 || e.GetChange() != nil || !lineage.SameEpoch(logged, f.lineage) {
			f.lineage = logged
		}
	}
	if !found.State.NoKnownLoss || found.State.OnlyFoundingVote {
		f.flaw = cmp.Or(strings.Join(found.Damage, " "), "It had not caught up since it was new or damaged.")
	}
	return ctx.Err()
}

func (f *folder) noteRevision(raw *raftpb.Entry) *wire.Entry {
	e := replica.DecodeEntry(raw)
	if e.GetLeaderApplied() != 0 {
		f.revisions[e.LeaderApplied] = e.LeaderRevision
	}
	return e
}

// folders are of one cluster and one history.
type folders []*folder

func (all *folders) add(ctx context.Context, path string, without []store.Omission) error {
	info, err := os.Stat(path) // To open it would make it.
	if err != nil {
		return err
	}
	if slices.ContainsFunc(*all, func(f *folder) bool { return os.SameFile(f.info, info) }) {
		return errors.New("this folder is given twice")
	}
	files, err := vfs.ReadOnlyOS(path)
	if err != nil {
		return err
	}
	f, others := &folder{path: path, info: info, files: files, revisions: map[uint64]int64{}}, *all
	*all = append(*all, f)
	if err := f.survey(ctx, without); err != nil {
		return err
	}
	for _, other := range others {
		if f.owner.ClusterID != other.owner.ClusterID {
			return fmt.Errorf("this folder is of cluster %x, and %s is of cluster %x", f.owner.ClusterID, other.path, other.owner.ClusterID)
		}
		if conflict := lineage.Compare(f.lineage, other.lineage); conflict != lineage.None {
			return fmt.Errorf("this folder and %s hold different histories (%v): give only the folders of the one to keep", other.path, conflict)
		}
	}
	return nil
}

func (all *folders) close() {
	for _, f := range *all {
		_ = f.files.Close() // Nothing was written.
	}
}

func (all *folders) unsound() (flaws []string) {
	for _, f := range *all {
		if f.flaw != "" {
			flaws = append(flaws, f.path+" does not count: "+f.flaw)
		}
	}
	return flaws
}

// checkMajority returns an error unless each quorum of each roster has a member whose sound folder is here.
func (all *folders) checkMajority(rosters []*wire.Roster) error {
	if len(rosters) == 0 {
		return errors.New("the log does not yet say who the members are")
	}
	for _, roster := range rosters {
		voters, present := members.Voters(roster), 0
		for _, id := range voters {
			if slices.ContainsFunc(*all, func(f *folder) bool { return f.owner.MemberID == id && f.flaw == "" }) {
				present++
			}
		}
		if present <= len(voters)/2 {
			shortage := fmt.Sprintf("only %d of the %d voters' folders are here and sound", present, len(voters))
			return errors.New(strings.Join(append(all.unsound(), shortage), "\n"))
		}
	}
	return nil
}
