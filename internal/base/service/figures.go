package service

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/callstats"
	"github.com/quarrystone/steadyhand/internal/base/latency"
)

// Figures is a snapshot of what a replica has counted since it started, and of what it holds.
// Nobody modifies it once it is published.
type Figures struct {
	// Calls has only the calls of an Activity, and CostlyCalls counts every costly one.
	Calls       *api.Activity
	CostlyCalls uint64
	Stages      *StageFigures

	LostAuditLines uint64

	Relays []*api.RelayReport // that report to it

	// Age is the time since the loop took the snapshot. It grows if the loop is stuck.
	Age time.Duration

	Traffic
	Syncs latency.Histogram // of the log
	Peers []PeerFigures

	PeerTraffic []PeerTraffic
	GRPCCalls   []callstats.Totals

	// DiskDelay is the latest sync, or the one in progress if that is longer.
	DiskDelay, LoopDelay time.Duration
	DiskRates            DiskRates
	// LinkCapacity is what the link sent when it was last full, in bytes a second, and LinkWait how long clients' work now waits for it.
	LinkCapacity int64
	LinkWait     time.Duration

	// HistorySpan is how far back the history is known to reach, and HistoryPeriod how far it should, or zero.
	HistorySpan, HistoryPeriod time.Duration

	// BackupsFailing says that a scheduled backup has failed, hung or is overdue. BackedUpAt is when the newest began, or zero.
	BackupsFailing     bool
	BackedUpAt         time.Time
	Archive            *api.ArchiveVitals // nil unless an archiver has reported, or should have
	Archived           bool               // as the roster says
	ArchiveRetirements uint64             // likewise

	Pending                       int // writes taken and not answered
	Compacted                     int64
	Leases                        int
	Expired                       uint64 // leases
	WatchStreams, LaggingWatchers int
	Copying                       bool // state, from a peer
	CopiedBytes                   int64
	NativeClients, EtcdClients    int

	MemoryDamages    uint64 // for which the replica has restarted itself
	BrokenInvariants uint64 // that did not stop it
	DamagedFiles     uint64 // that it has found in its data folder while it ran

	Quotas    QuotaFigures
	Throttled Throttled

	Queues []Queue
}

// QuotaFigures sum up the quotas, and the reserve that a full store keeps for leases and locks.
type QuotaFigures struct {
	Quotas int
	// These are the largest parts of any limit that are used. One is over 1 if its quota only warns, or was set below its usage.
	FullestBytes, FullestKeys, FullestLeases float64
	ReserveUsed, ReserveBytes                int64
}

// Throttled counts the calls that were over their users' rates. Those of a quota that only warns went on at once.
type Throttled struct{ Delayed, Refused, Warned uint64 }

// DiskRates is what a replica knows of its disk's bandwidth, in bytes a second.
type DiskRates struct {
	// Limit is what is now handed out to all work together, and Log what the log has taken over about ten seconds.
	Limit, Log float64
	// Proven is the most that the disk has kept up. A bulk load or a catch-up shows that at no cost.
	Proven float64
	// Ceiling is the rate at which it becomes late, or zero if that has not been met.
	Ceiling float64
}

// Traffic is the part of Figures that the loop adds to as it works.
type Traffic struct {
	// Reads and Writes time each call from when the loop took it to its result.
	Reads, Writes latency.Histogram
	// Refused calls were turned away at once. The others were taken, but got no result.
	Refused, FailedReads, FailedWrites uint64
	LeaderChanges                      uint64
}

// PeerFigures is what a replica has measured of another.
type PeerFigures struct {
	ID         uint64
	RoundTrips latency.Histogram
}

// PeerTraffic counts what has passed between a replica and another.
type PeerTraffic struct {
	ID                       uint64
	SentBytes, ReceivedBytes uint64
	Undeliverable            uint64 // messages, for want of a connection
}

// A Queue is how full one of the queues in docs/internals/queues.md is.
type Queue struct {
	Name string
	Peer uint64 // if there is one of these for each
	// Depth and Limit are in bytes, unless Counted.
	Depth, Limit int64
	Counted      bool
	// Retains says that being full is its normal state: the oldest makes way.
	Retains bool
}

// Bytes describes a queue that is limited in bytes.
func Bytes[N int | int64](name string, depth, limit N) Queue {
	return Queue{Name: name, Depth: int64(depth), Limit: int64(limit)}
}

// Items describes a queue that is limited in number.
func Items[N int | int64](name string, depth, limit N) Queue {
	return Queue{Name: name, Depth: int64(depth), Limit: int64(limit), Counted: true}
}

// Retaining marks q as one that Retains.
func (q Queue) Retaining() Queue {
	q.Retains = true
	return q
}

// For marks q as the one for a peer.
func (q Queue) For(peer uint64) Queue {
	q.Peer = peer
	return q
}

// Label is what operators are shown a member as: its name, or its ID if it has yet to give a name,
// or shares it with another.
func (s *Status) Label(id uint64) string {
	for _, m := range s.Members {
		namesake := func(other Member) bool { return other.Name == m.Name && other.ID != id }
		if m.ID == id && m.Name != "" && !slices.ContainsFunc(s.Members, namesake) {
			return m.Name
		}
	}
	return fmt.Sprintf("%x", id)
}
