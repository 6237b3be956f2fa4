package rejoin

import (
	"log/slog"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/group"
	"github.com/quarrystone/steadyhand/internal/core/recovery/forks"
	"github.com/quarrystone/steadyhand/internal/core/replication/memlog"
	"github.com/quarrystone/steadyhand/internal/core/replication/walqueue"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// The simulator, the replica's scripts and the models check the rules among several replicas. These tests show one process.

const incarnation, term = 7, 2

// diskOf returns a whole disk with so many entries.
func diskOf(entries uint64) datadir.Recovered {
	disk := datadir.Recovered{State: wal.State{Term: term, NoKnownLoss: true}}
	for i := range entries {
		disk.Entries = append(disk.Entries, &raftpb.Entry{Index: new(i + 1), Term: new(uint64(term))})
	}
	return disk
}

// start returns a process of member 1 of 3, on a machine that holds the given record.
func start(disk datadir.Recovered, record *[]byte) (*Process, group.View) {
	v := group.View{Group: group.New(1, incarnation), Term: term, Log: new(memlog.Log), Store: new(state.Summary)}
	v.Adopt(&wire.Roster{Version: 1, Members: []*wire.Member{{Id: 1}, {Id: 2}, {Id: 3}}}, 1)
	v.Log.Recover(disk.Base, disk.Entries)
	log := slog.New(slog.DiscardHandler)
	keep := func(encoded []byte) bool { *record = encoded; return false }
	p := New(Config{Record: *record, KeepRecord: keep, Forks: forks.New(log), Log: log}, 0)
	p.Start(v, disk)
	return p, v
}

// confirmed returns a process that a rejoin entry at index 3 has confirmed.
func confirmed(t *testing.T, record *[]byte) (*Process, group.View) {
	t.Helper()
	p, v := start(diskOf(3), record)
	if p.IsRejoinEntry(v, term, 2, &wire.Entry{Rejoins: []uint64{incarnation + 2}}) {
		t.Fatal("an entry for another process admitted this one")
	}
	if !p.IsRejoinEntry(v, term, 3, &wire.Entry{Rejoins: []uint64{incarnation}}) {
		t.Fatal("its own entry did not admit it")
	}
	p.CaughtUp(term, 3, 5)
	if p.LogIsDurableTo(v, 4).Confirmed || p.Admitted() {
		t.Fatal("it counts before its entry is durable")
	}
	if !p.LogIsDurableTo(v, 5).Confirmed || !p.Current() {
		t.Fatal("it is not confirmed")
	}
	return p, v
}

func TestALaterRejoinMarkSupersedesAProcess(t *testing.T) {
	var record []byte
	p, v := confirmed(t, &record)
	markAt := func(member, index uint64) *wire.RejoinMarks {
		return &wire.RejoinMarks{List: []*wire.RejoinMark{{Member: member, At: &wire.Mark{Term: term, Index: index, Incarnation: incarnation + 2}}}}
	}
	if p.LearnMarks(v, markAt(1, 2)).Unconfirmed || p.LearnMarks(v, markAt(2, 9)).Unconfirmed {
		t.Fatal("a mark that it has passed, or another member's, superseded it")
	}
	if !p.LearnMarks(v, markAt(1, 9)).Unconfirmed || p.Admitted() {
		t.Fatal("it still counts")
	}
	if next, v := start(diskOf(3), &record); next.recordedPosition(v) != nil {
		t.Error("its record still counts")
	}
}

func TestOnlyADiskThatMatchesTheRecordHasAClaim(t *testing.T) {
	for entries, want := range map[uint64]bool{3: false, 4: true} {
		var record []byte
		p, v := confirmed(t, &record)
		p.LogSynced(v, walqueue.DiskState{Term: term, Last: wal.Position{Term: term, Index: 4}})
		next, v := start(diskOf(entries), &record)
		var report wire.Report
		if next.Describe(v, &report, true); (report.RecordedPosition != nil) != want || report.NoKnownLoss != want || next.Admitted() {
			t.Errorf("with %d of 4 entries it reports %v", entries, &report)
		}
	}
}

// B1960. The record says that the disk had four entries of term 2, and had got to term 4. Term 6 was queued behind a slow write.
func TestALogWhoseEndALaterLeaderReplacedHasNotGoneBack(t *testing.T) {
	const synced, queued = 4, 6
	for lastTerm, want := range map[uint64]bool{term: false, synced - 1: false, synced: true, queued - 1: true, queued: true, queued + 1: false} {
		var record []byte
		p, v := confirmed(t, &record)
		p.LogSynced(v, walqueue.DiskState{Term: synced, Last: wal.Position{Term: term, Index: 4}})
		p.LogQueued(v, walqueue.DiskState{Term: queued, Last: wal.Position{Term: queued, Index: 9}})
		disk := diskOf(3)
		disk.State.Term, disk.Entries[2].Term = max(synced, lastTerm), new(lastTerm)
		if next, v := start(disk, &record); (next.recordedPosition(v) != nil) != want {
			t.Errorf("a shorter log that ends in term %d has the claim %v", lastTerm, next.recordedPosition(v))
		}
	}
}

// B2433. The log ended with two entries of term 3. The leader of term 4 replaces those by one of term 2.
func TestALogWhoseEndIsBeingReplacedByEarlierEntriesHasNotGoneBack(t *testing.T) {
	var record []byte
	p, v := confirmed(t, &record)
	entry := func(index, term uint64) *raftpb.Entry { return &raftpb.Entry{Index: &index, Term: &term} }
	v.Log.Append([]*raftpb.Entry{entry(4, term+1), entry(5, term+1)})
	before := walqueue.DiskState{Term: term + 2, Last: v.Log.Last()}
	p.LogQueued(v, before)
	p.LogSynced(v, before)

	p.Appending(v, wal.Position{Term: term, Index: 4})
	v.Log.Append([]*raftpb.Entry{entry(4, term)})
	after := walqueue.DiskState{Term: term + 2, Last: v.Log.Last()}
	p.LogQueued(v, after)
	hasClaim := func(entries uint64) bool {
		disk, kept := diskOf(entries), slices.Clone(record)
		disk.State.Term = term + 2
		next, v := start(disk, &kept)
		return next.recordedPosition(v) != nil
	}
	if !hasClaim(4) || hasClaim(2) {
		t.Errorf("the replaced log has a claim: %t, and one that lacks an entry which stays: %t", hasClaim(4), hasClaim(2))
	}
	if p.LogSynced(v, after); !hasClaim(4) || hasClaim(3) {
		t.Errorf("after the sync, the replaced log has a claim: %t, and one without the new entry: %t", hasClaim(4), hasClaim(3))
	}
}

func TestLimitsAgree(t *testing.T) {
	if listenFor >= stillAfter || stillAfter <= group.LeaderTimeout {
		t.Error("a process should wait for an ordinary election before it resumes beside a confirmed quorum")
	}
}

// B1604. The state loop may still hold that entry when the process learns of the restore.
func TestARestoredProcessIsNotAdmittedByItsOwnRejoinEntry(t *testing.T) {
	var record []byte
	p, v := start(diskOf(3), &record)
	own := &wire.Entry{Rejoins: []uint64{incarnation}}
	if !p.IsRejoinEntry(v, term, 3, own) {
		t.Fatal("its own entry does not admit it")
	}
	if p.NoteRestore(); p.IsRejoinEntry(v, term, 3, own) {
		t.Error("it was admitted after the restore")
	}
}
