// Package catchup brings a replica that has fallen behind up to date, from a follower if it can, so that the
// leader does no extra work. A Fetcher asks for committed entries; if the Donor has them neither in memory nor in its Archive, for the
// records that changed since its last checkpoint; failing that, for all. A standby goes on fetching for good (feed.go).
//
// Invariants:
//   - While a copy is under way the store belongs to it: no entry is applied, and no read is run.
//   - Copied state is vouched for only once all of it has been checked, and is on the disk.
//   - All the chunks of one copy are of one epoch.
//   - A donor sends only what it has applied, and only against credit. It pins no record, and sets few aside (demand.go),
//     so a receiver that is slow or gone costs it little.
//   - No donor is asked for ever: one that gives next to nothing is left (trial.go), and the leader is the last resort.
//   - What a donor has under way is given up only for another that has delivered first (race.go).
//   - A receiver holds at most twice FetchBytes that it has not passed on, and one piece more from each peer.
//
// The package does no I/O and reads no clock. Any message may be lost, repeated or overtaken.
package catchup

import (
	"time"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/recovery/lineage"
	"github.com/quarrystone/steadyhand/internal/core/slowness/netpath"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// Limits are those of replica.Limits that a catch-up needs.
type Limits struct {
	PieceBytes, FetchBytes int
	CopyBytesASecond       int
	MaxLogBytes            int64
}

// A Peer is another replica. The owner keeps one for each, and brings its exported fields up to date for each View.
type Peer struct {
	ID          uint64
	Name        string
	Incarnation uint64       // its incarnation
	Report      *wire.Report // its latest
	Lineage     lineage.Lineage
	Present     bool
	Slow        bool
	Standby     bool
	Near        bool // it is in this replica's zone
	Path        *netpath.Estimate
	// SlowUntil is for how long it counts as slow for another reason than that it is behind.
	SlowUntil time.Duration

	yield   yield
	rival   rival
	heardAt time.Duration // when its bulk lane last brought bytes

	served    *outStream // the answer to its latest fetch
	reading   bool       // the disk has been asked for entries for it
	readBegan time.Duration
}

// A View is what a Fetcher may know of its replica, for the length of one call.
type View struct {
	ID      uint64
	Now     time.Duration
	Summary *state.Summary
	Commit  uint64
	Peers   []*Peer
	Leader  *Peer // by its own report, or nil
	Rank    int   // of this replica among the members

	Leading  bool
	Standby  bool // no leader sends it entries, so it never stops fetching: see feed.go
	Admitted bool // its acknowledgements count, so a leader sends it entries
	Diverged bool
	Starved  bool // there is a verdict against its processor
	Faulty   bool // there is one for anything but being behind
	Applying bool // entries are with the state loop
	// MayAppend says that the log has room for entries, and that they would neither hide a restore nor overwrite a damaged folder too soon.
	MayAppend bool
}

// A Host is what a Fetcher asks of its replica.
type Host interface {
	SendFetch(to uint64, f *wire.Fetch)
	// Fill puts back the batches that a feeder has left out of a piece, and reports whether it had them all.
	Fill(*wire.Piece) bool
	// Append hands Raft a piece's entries, and reports whether it could.
	Append(*wire.Piece) bool
	// StartJob has the state loop do a job, which then goes to TakeJob.
	StartJob(state.Job)
	// CopyBegan says that the replica must stop serving, and CopyEnded that its store has jumped ahead.
	CopyBegan()
	CopyEnded()
	// Lineage identifies the replica's own state and log.
	Lineage() lineage.Lineage
	// Install moves the log up to the copied state, whose donor was in the given term, and reports whether it could.
	Install(donorTerm uint64) bool
	// Outdated reports whether the leader has begun an epoch since a state of that lineage.
	Outdated(lineage.Lineage) bool
	// Announce has the peers told at once of a change.
	Announce()
	// Due reports whether the time has come, and otherwise asks for a Step when it does. Again asks for one at once.
	Due(at time.Duration) bool
	Again()
}

// A Disk is the replica's chain of checkpoints, to which a copy adds one file.
type Disk interface {
	// StuckForRoom reports whether only a copy, which may replace the chain, can free the disk.
	StuckForRoom() bool
	// ShortOfRoom reports whether a base would no longer fit beside the chain.
	ShortOfRoom() bool
	// WorthAwaiting reports whether a copy should let one of the replica's own checkpoints end first.
	WorthAwaiting() bool
	// Idle reports whether a file may begin.
	Idle() bool
	// Begin starts a file, and returns the cursor that its chunks must start from.
	Begin(base bool) store.Cursor
	Write(store.Chunk)
	File() File
}

// A File is the checkpoint that is being written.
type File struct {
	Base   bool // it needs no earlier one
	Failed bool
	Bytes  int64
	Queued int // chunks that the disk has yet to write
	Ahead  int // bytes that it has taken beyond its stated rate
}

// leaderCanSend reports whether the leader's log in memory follows on from what is committed here.
// Copying state would then put this replica's own at risk for nothing.
func (v *View) leaderCanSend() bool {
	return v.Leader != nil && v.Leader.Report.FirstIndex <= v.Commit+1
}

// follows reports whether the leader sends this replica its entries.
func (v *View) follows() bool {
	return v.Leader != nil && v.Admitted && !v.Leader.Report.YouAreBehind && !v.Standby
}

func (v *View) needsNoEntries() bool { return v.Leading || v.Diverged || v.follows() }
