package replica

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/quarrystone/steadyhand/internal/base/service"
	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/core/recovery/checkpointer"
	"github.com/quarrystone/steadyhand/internal/core/slowness/gossip"
	"github.com/quarrystone/steadyhand/internal/core/slowness/health"
	"github.com/quarrystone/steadyhand/internal/core/slowness/uplink"
	"github.com/quarrystone/steadyhand/internal/core/state"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/core/store/mvcc"
	"github.com/quarrystone/steadyhand/internal/core/watch"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

// Config describes one process of one replica.
type Config struct {
	ClusterID, ID uint64
	Name, Zone    string
	ClientURLs    []string
	Flags         uint64 // as in wire.Member
	// Roster is the founders, or what a peer has told a newcomer, or nil. The one in the store,
	// or any that a peer sends, replaces it if newer.
	Roster *wire.Roster
	// HeardRoster is the last that KeepRoster stored in this data folder, if any.
	HeardRoster []byte
	// KeepRoster, if not nil, has an encoded roster stored in the data folder soon. It must not block.
	KeepRoster func([]byte)
	// Named is the other members that the flags name, as the founders' roster would have them.
	Named []*wire.Member
	// Growth is what the flags would let this replica do with an old or empty disk.
	Growth members.Flags
	// ListenFirst is how long one of at most members.FewVoters waits before it campaigns. Their disks
	// may be from before others were added, and only those can tell them so.
	ListenFirst time.Duration
	// Existing says that the cluster has been founded, so that this replica never helps to found it.
	Existing bool
	Limits   Limits

	// TrustDisk lets a replica whose disk looks whole take part as soon as it starts, as in
	// plain Raft. It is safe only where a disk can never go back to an earlier state.
	TrustDisk bool
	// Continues says that this process follows one that had to reload, and was confirmed. It takes part at once too, but can be superseded.
	Continues bool
	// Record is the last that KeepRecord was given for this member since the machine booted, if any.
	Record []byte
	// KeepRecord, if not nil, puts a record where it outlasts the process, but not the machine's memory. It
	// must not block. Once it has returned, the earlier one must be gone. Record needs it.
	KeepRecord func([]byte) (failed bool)
	// WatchProgressEvery, if not zero, is the time between a watch's progress notices.
	WatchProgressEvery time.Duration

	// DiskLearnt is what an earlier process had seen of the disk's rate, as in Figures.
	DiskLearnt service.DiskRates

	// Processor, if not nil, returns the latest that the system has said. It must not block.
	Processor func() health.Processor
	// Uplink, if not nil, returns the latest look at the connections to peers. It must not block.
	Uplink func() uplink.Sample
	// CatchUpDemand, if not nil, tells the link's owner the bytes a second that peers' catch-ups need. It must not block.
	CatchUpDemand func(bytesASecond float64)
	// Unread, if not nil, returns how long clients' input has been waiting to reach Submit. It must not block.
	Unread func() time.Duration
	// Recorder, if not nil, is told of every call that is answered or refused.
	Recorder service.Recorder
	// Stopwatch, if not nil, reads a clock that also runs during a Step. It is used only to time
	// the replica's own work, for its peers to compare with theirs.
	Stopwatch func() time.Duration
	// HeapHasRoom, if not nil, says whether an oversized response to a watch may be built. The state loop calls it.
	HeapHasRoom func(bytes int) bool
	// TimeOfDay returns the microseconds since 1970. It is used only to choose the revision at which a new history begins, and to date swaps and entries.
	TimeOfDay func() (micros int64)
	// TokenSecret, if not nil, returns a new auth.Secret, which this replica logs if it leads a cluster that has none.
	TokenSecret func() []byte

	// PostRequests, if not nil, queues a batch for the state loop, which the owner then runs: it passes each batch to
	// the loop's Take, steps the loop, and passes all that it delivers to TakeResults. It must not block or call back.
	// If it is nil, Step runs the state loop itself.
	PostRequests func(state.Requests)

	// ReadLog, if not nil, has entries read back for a peer, as by wal.Reader, and done called later as an event of the
	// replica's loop. It must not block or call back. At most one read for each peer is outstanding.
	ReadLog func(span wal.Span, done func(_ []*raftpb.Entry, bytesFromDisk int64, _ error))

	// Scrub, if not nil, has a piece of the data folder checked, as by datadir.Scrubber, and done called later as an event of
	// the replica's loop. It must not block or call back. One piece at most is outstanding.
	Scrub func(bytes int, done func(ended bool, damage string))
	// ScrubEvery, if not zero, replaces checkpointer.DefaultScrubEvery.
	ScrubEvery time.Duration

	// Rand must differ from process to process, since the incarnation is drawn from it.
	Rand    *rand.Rand
	Log     *slog.Logger
	Effects Effects
}

// Effects is all that a replica does to the world. No method may block or call back.
type Effects interface {
	// Send passes on a message, or drops it. Nobody modifies the message afterwards.
	Send(to uint64, lane wire.Lane, m *wire.Message)
	// SetRoster says whom messages are for from now on. Nobody modifies the roster.
	SetRoster(*wire.Roster)
	// Packets returns the network's latest count for the log lane to a peer.
	Packets(to uint64) Packets
	// WriteLog queues a record for the write-ahead log. Records are numbered from 1, are
	// written in order, and are reported to LogSynced once durable.
	WriteLog(number uint64, r wal.Record)
	// Disk reports each chunk to ChunkWritten.
	checkpointer.Disk
}

// Packets counts those sent, and those of them that had to be sent again.
type Packets = gossip.Packets

// Limits bounds every queue of a replica, and sets its pace.
type Limits struct {
	// FrontendBytes bounds the calls that a replica has taken and not answered, lease renewals aside.
	// Beyond it they are refused.
	FrontendBytes int
	// RenewalBytes is the same for renewals. No other call can take their room.
	RenewalBytes int
	// BatchBytes is the size of a batch, a piece of catch-up or a chunk of a checkpoint,
	// unless one command or record is larger.
	BatchBytes int
	// WindowBytes bounds what the leader has sent to one follower unacknowledged, and the
	// entries that a replica holds unapplied. Beyond it no more are sent, or accepted.
	WindowBytes int
	// BacklogBytes bounds the log that waits for this replica's disk. Beyond it the
	// replica accepts no entries, gives up leading, and catches up later.
	BacklogBytes int
	// RetainedLogBytes is how much applied log is kept in memory for those who lag.
	RetainedLogBytes int
	// CatchUpTailBytes is the most that is kept instead, for one that needs more in order to end a copy of state, or to avoid one.
	CatchUpTailBytes int
	// FetchBytes, twice over, bounds the pieces of a catch-up that are on their way, or waiting for the log or the disk.
	FetchBytes int
	// DiskBytesASecond is what the operator says that the disk can take, or zero. ModestDiskBytesASecond is
	// what it is assumed to take until it shows otherwise, which is a little less than the smallest cloud disks do.
	DiskBytesASecond, ModestDiskBytesASecond int64
	// CopyBytesASecond is the budget that backups and catch-ups share while clients
	// are not delayed. Each also earns by the writes, which it has to outrun.
	CopyBytesASecond int
	// LinkBytesASecond is what a replica's network can send, or zero if that is not known. Batches that
	// could take half of it at the leader go from their frontends straight to the followers.
	LinkBytesASecond int64
	// A checkpoint starts when the log since the last has grown to half the state's size,
	// kept between these two.
	MinLogBytes, MaxLogBytes int64
	// HeavyLogBytesASecond is the rate of logging from which checkpoints leave the history to the log. With zero they never do.
	HeavyLogBytesASecond int64

	// HistoryBytes and QuotaBytes bound the store. The leader's apply to all.
	HistoryBytes, QuotaBytes int64
	// HistoryBorrows lets the history pass HistoryBytes, into the part of StateBytes that is not in use.
	HistoryBorrows bool
	// Retention says how much history is wanted, within those limits. The leader's applies to all.
	Retention mvcc.Policy
	// StateBytes bounds the store's Footprint, as QuotaBytes does its Bytes, and MaxWriteKeys the
	// keys that one write's ranges cover. The leader's apply to all, and zero means no limit.
	StateBytes, MaxWriteKeys int64
	// MaxCost bounds the work and memory of one command, in the store's units. The leader's applies
	// to all. Zero means no limit.
	MaxCost int64
	// DeleteSliceKeys is the most keys of a range deletion that one step deals with. With zero, a
	// deletion is done all at once, and held to MaxWriteKeys.
	DeleteSliceKeys int64
	// ResponseBytes bounds the responses that long reads are building. Zero means 2 GiB.
	ResponseBytes int
	// LargestResponseBytes lets one response at a time be larger than that.
	LargestResponseBytes int
	// Memory bounds the store's own, and Watches the watch hub's. Zero leaves their defaults.
	Memory  store.MemoryLimits
	Watches watch.Limits

	// BatchSpacing is the least time between two batches, entries or read rounds.
	BatchSpacing time.Duration
	// DirectFrom is the round trip to the leader from which a follower bypasses it, for commits and reads.
	// Nearer than that, the packets cost more than the hops (journal/fewer-hops.md).
	DirectFrom time.Duration
	// Probes go out this often while there are clients' requests, and while there are none.
	BusyProbeEvery, IdleProbeEvery time.Duration
	// CallTimeout is the longest that a call is kept.
	CallTimeout time.Duration
}

// DefaultLimits suits 60 MB of writes a second on a few gigabytes.
func DefaultLimits() Limits {
	return Limits{
		FrontendBytes:    24 << 20,
		RenewalBytes:     36 << 20,
		BatchBytes:       256 << 10,
		WindowBytes:      64 << 20,
		BacklogBytes:     128 << 20,
		RetainedLogBytes: 128 << 20,
		FetchBytes:       8 << 20,
		CopyBytesASecond: 100 << 20,
		MinLogBytes:      64 << 20,
		MaxLogBytes:      1 << 30,
		HistoryBytes:     256 << 20,
		QuotaBytes:       8 << 30,
		MaxWriteKeys:     60_000,
		MaxCost:          store.DefaultMaxCost,
		DeleteSliceKeys:  4096,
		BatchSpacing:     400 * time.Microsecond,
		DirectFrom:       time.Millisecond,
		BusyProbeEvery:   5 * time.Millisecond,
		IdleProbeEvery:   50 * time.Millisecond,
		CallTimeout:      7 * time.Second,

		HeavyLogBytesASecond:   32 << 20,
		ModestDiskBytesASecond: 100e6,
	}
}

// costUnit is the limit from which the frontend's allowances derive. The leader's may differ.
func (l *Limits) costUnit() int64 {
	if l.MaxCost == 0 {
		return store.DefaultMaxCost
	}
	return min(l.MaxCost, store.DefaultMaxCost)
}

// setDefaults stands in for the sensors that the owner lacks.
func (c *Config) setDefaults() {
	if c.Processor == nil {
		c.Processor = func() health.Processor { return health.Processor{} }
	}
	if c.Uplink == nil {
		c.Uplink = func() uplink.Sample { return uplink.Sample{} }
	}
	if c.CatchUpDemand == nil {
		c.CatchUpDemand = func(float64) {}
	}
	if c.Unread == nil {
		c.Unread = func() time.Duration { return 0 }
	}
	if c.Stopwatch == nil {
		c.Stopwatch = func() time.Duration { return 0 }
	}
}

func (c *Config) check() error {
	l := c.Limits
	switch {
	case c.TimeOfDay == nil:
		return errors.New("the time of day is needed")
	case c.Roster != nil && !members.WellFormed(c.Roster):
		return errors.New("the roster is malformed")
	case min(l.FrontendBytes, l.RenewalBytes, l.BatchBytes, l.WindowBytes, l.RetainedLogBytes, l.FetchBytes, l.CopyBytesASecond) <= 0,
		min(l.MinLogBytes, l.HistoryBytes, l.QuotaBytes, l.ModestDiskBytesASecond) <= 0,
		min(l.BusyProbeEvery, l.CallTimeout) <= 0:
		return errors.New("every limit must be positive")
	case min(l.StateBytes, l.MaxWriteKeys, l.MaxCost, l.DeleteSliceKeys, l.LinkBytesASecond, l.DiskBytesASecond, int64(l.ResponseBytes)) < 0:
		return errors.New("no limit may be negative")
	case l.WindowBytes < 2*l.BatchBytes:
		return errors.New("the window must hold two batches")
	case l.BacklogBytes <= l.WindowBytes:
		return errors.New("the backlog must exceed the window, or slow disks everywhere would unseat the leader")
	case l.MaxLogBytes < l.MinLogBytes:
		return errors.New("the log's upper limit is below its lower one")
	case l.IdleProbeEvery < l.BusyProbeEvery || l.IdleProbeEvery > health.Freshness/2:
		return errors.New("idle probes must be rarer than busy ones, yet keep reports fresh")
	}
	return nil
}
