// Package service is the contract between a replica and the servers that speak to its
// clients. It holds types, and the rules for credentials that all those servers share.
package service

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/share"
)

const (
	// DefaultRequestBytes is the largest body of a write, as in etcd. It can be raised to MaxRequestBytes.
	DefaultRequestBytes = api.DefaultBodyBytes - messageMargin
	MaxRequestBytes     = api.MaxBodyBytes - messageMargin

	// messageMargin is etcd's, so that a request a little over the limit gets the error that clients recognise, and not gRPC's.
	messageMargin = 512 << 10
)

// MessageBytes is the largest request that a server reads, given the limit on writes.
func MessageBytes(requestBytes int) int {
	return max(requestBytes, DefaultRequestBytes) + messageMargin
}

// maxLoginBytes is more than an ordinary name and password take.
const maxLoginBytes = 2 << 10

// A Backend is a replica as the client-facing servers see it. Its methods are safe for
// concurrent use, and only AcceptRisk blocks.
type Backend interface {
	// Submit validates and runs a call. Done is called exactly once, perhaps before
	// Submit returns. The call and its command belong to the backend from now on.
	Submit(*Call)

	// OpenWatch starts the equivalent of one etcd Watch stream. The credential is as in a
	// command, and the stream's watchers and requests count against the holder.
	OpenWatch(sink WatchSink, credential []byte, holder share.Holder) WatchStream

	// Party says who a caller is, for dividing limits, at the cost of a hash at most. The credential
	// is from Caller.Credential, and the address from share.Address, which is also the result while
	// authentication is off. It goes by a view of the users that may lag, so it can be the reason
	// to delay a call or to refuse it for lack of room, but never to deny it.
	Tenant(credential []byte, address share.Tenant) share.Tenant

	// Status returns a recent view, from local knowledge, which the caller must not
	// modify. The channel is closed when Serving, Leader, Term, the members or the set of
	// slow ones is next different.
	Status() (*Status, <-chan struct{})

	// AcceptRisk is the operator's word that the members now present may elect a leader,
	// although a missing or emptied one may have held the only copy of a write. It fails
	// unless the cluster is waiting for just that, the credential is root's, and the data folder
	// has the file that api.FolderProofName gives for the secret.
	AcceptRisk(ctx context.Context, credential, secret []byte, exactBump int64) error
}

// A Call is one command and the way back to its client.
type Call struct {
	// Command's credential is believed, so it must have come from Caller.Credential.
	Command *api.Command
	// Party is from TenantOf, and Client tells one of its connections from another, so that overload
	// falls on the greedy.
	Tenant share.Tenant
	Client uint64
	// From is for people, and is zero for the process's own calls.
	From Sender
	// Repeat says that an earlier copy of the command may have run.
	Repeat bool
	// Scope, unless zero, has been given to KeepReceipt, and this is one of the calls that it was kept for.
	Scope api.Scope
	// Receipt, unless nil, is the subject of CheckReceipt. A relay shows it in place of its own.
	Receipt []byte
	// Timeout is how long the client will wait. Zero, or more than the replica's own
	// limit, means that limit.
	Timeout time.Duration
	// RelayWait is how long a renewal waited in a relay before it was sent here.
	RelayWait time.Duration
	Tracing   Tracing
	// Queued is how long the call waited for the loop that takes it.
	Queued time.Duration
	// Origin is as in api.Request, whoever sent it. It is not to be trusted.
	Origin uint32
	// HeldBack is as in api.Request.
	HeldBack uint32
	// Room, unless nil, is asked before a write runs that may have a large result.
	Room ResultRoom
	// ResultBytes, unless zero, is all the room that the result has beyond that, at a relay.
	ResultBytes int
	// Lasting says that the sender must learn the outcome of this write. Once it may have run, only Timeout limits the wait.
	Lasting bool
	// Step says whether an earlier command of the same call has paid for this one. See WithSteps.
	Step api.Step
	// Observer, unless nil, is told if the call has to wait for its user's rate.
	Observer ThrottleObserver
	// Unwanted, unless nil, reports whether the client has stopped waiting. Only logins have it, since they queue for bcrypt.
	// It is safe for concurrent use, and does not block.
	Unwanted func() bool
	// Done usually runs on the replica's loop. It must not block, and should be brief.
	Done func(Answer)
}

// A ThrottleObserver times a call, to learn how the server is doing. A wait for a user's own rate says nothing of that.
type ThrottleObserver interface {
	// Throttled is called as Done is, and never after that. A relay may call it once for each copy of the call.
	Throttled(wait time.Duration)
}

// NoteThrottled tells the call's Observer, if it has one.
func (c *Call) NoteThrottled(wait time.Duration) {
	if c.Observer != nil {
		c.Observer.Throttled(wait)
	}
}

// A ResultRoom is where a write's result will wait for its client.
type ResultRoom interface {
	// Reserve sets aside so many bytes until the call is done, in place of any that were, and reports whether it could.
	// It is called as Done is, and never after that.
	Reserve(bytes int) bool
	// Abandoned reports whether the client can no longer get this call's answer. It is called as Reserve is.
	Abandoned() bool
}

// Holder returns whom the call counts against.
func (c *Call) Holder() share.Holder { return share.Holder{Tenant: c.Tenant, Client: c.Client} }

// IsUnwanted reports whether nobody waits for the call any more.
func (c *Call) IsUnwanted() bool { return c.Unwanted != nil && c.Unwanted() }

// IsLogin reports whether a command is a login of an ordinary size.
func IsLogin(c *api.Command) bool {
	return c.Op == api.Op_OP_AUTHENTICATE && len(c.Body) <= maxLoginBytes
}

// TenantOf returns the tenant for a command. Logins come from strangers by nature, so they are divided
// by address instead, unless they are larger than any name and password need be.
func TenantOf(b Backend, c *api.Command, address share.Tenant) share.Tenant {
	if IsLogin(c) {
		return address
	}
	return b.Tenant(c.Credential, address)
}

// An Answer is the outcome of a call.
type Answer struct {
	// Body is the etcd response in canonical form, with only the revision set in its header. It is
	// shared and must not be modified, but stays valid.
	Body []byte
	// Err is nil or a gRPC status error, from package rpctypes or package api.
	Err error
	// Outcome says what Err means for a retry.
	Outcome Outcome
	// RetryAfter, on a refusal, is how long the client should stay away from this replica.
	RetryAfter time.Duration
	// Full, on a refusal, says that a queue had no memory left for a moment, and not that the replica is overloaded.
	Full bool
	// Index is the replica's applied index: a source for api.Command.Born.
	Index uint64
	// ReadIndex, for a linearizable read, is the index that a quorum confirmed. The read may have seen later entries too.
	ReadIndex uint64
	// Congested says that the call had to queue, so its sender should keep fewer in flight.
	Congested bool
	// NotRun and Conclusive are as in api.Answer.
	NotRun, Conclusive bool
	// Logged is the command whose run gave a write's result, if that is known. It has the call's identity, and is valid only during Done.
	Logged *api.Command
	// Kept says that the result is of an earlier run of some command with that identity.
	Kept bool
	// Unconfirmed, with a token, says that no quorum has confirmed the users that it rests on.
	Unconfirmed bool
	// ResultBytes, with api.ErrWantsRoom, is how much to set aside.
	ResultBytes int
	// Timing has the stages that the backend knows of, if Tracing.WantsTiming. It is shared, and must not be modified.
	Timing *Timing
}

// An Outcome classifies an answer by what the client should do next.
type Outcome uint8

const (
	// Final is the command's result, or an error that a retry at this replica would only repeat.
	Final Outcome = iota
	// Refused means that this copy went no further. It is safe to send it again, anywhere.
	Refused
	// Unknown means that this copy may be applied yet. Retry only under the same identity.
	Unknown
)

// A WatchSink takes one stream's responses. Its methods run on the replica's loop and must
// not block.
type WatchSink interface {
	// Send queues one encoded etcdserverpb.WatchResponse, which is head followed by
	// events. Both are shared and must not be modified, but stay valid. Send always
	// accepts; it returns false once the sink is over its byte limit, after which the
	// stream sends nothing more until Resume.
	Send(head, events []byte) (room bool)
	// End finishes the stream with a gRPC status error. Nothing is sent after it.
	End(error)
}

// A ResumingSink may have a client that resumes each watch by itself, after the last revision that it has heard of.
// If so, it is sent a progress notice before its stream is ended for the replica's sake.
type ResumingSink interface {
	WatchSink
	Resumes() bool
	// Leaving reports whether the stream waits only for such a notice, to go to another replica.
	Leaving() bool
}

// WatchRequestBytes is about the memory that a decoded request holds, unknown fields included.
func WatchRequestBytes(r *pb.WatchRequest) int {
	const filterBytes = 8 // one byte when encoded, and an int32 in a slice that has grown by doubling
	return proto.Size(r) + filterBytes*len(r.GetCreateRequest().GetFilters())
}

// A WatchStream is the client's side of a watch stream. Its methods do not block.
type WatchStream interface {
	Request(*pb.WatchRequest)
	// Resume says that the sink has room again.
	Resume()
	// Close frees the stream. The sink may still be called for a short while.
	Close()
}

// A SharedStream is a WatchStream that can carry the watches of many clients, as a relay's does.
type SharedStream interface {
	WatchStream
	// RequestAs is Request, but a watch that it creates is judged by the given credential, in place of the stream's:
	// at its creation, and for as long as it lasts. Once any watch's permission is revoked, the stream sends nothing more,
	// and ends. The credential is as in a command, and is not kept.
	RequestAs(credential []byte, r *pb.WatchRequest)
}

// A ChargedStream is a WatchStream that counts the response which filled its sink against a limit, until Resume.
type ChargedStream interface {
	WatchStream
	// Written ends that sooner. It says that the sink holds nothing, though its client has yet to make room.
	Written()
}

// Status is what one replica knows of itself and its cluster.
type Status struct {
	ClusterID, MemberID uint64 // from the founders' flags
	HeaderClusterID     uint64 // for etcd's responses, or zero if the history is not known yet; see lineage.Lineage.ClusterID
	HistoryID           uint64 // as in api.Notice
	Ancestry            api.Ancestry
	Lineage             []byte // as in api.Status
	OtherHistory        bool
	ClusterVersion      uint32 // as in api.Status
	DataDir             string // absolute
	Zone                string // of this replica or relay, or empty
	Leader, Term        uint64 // Leader is 0 when none is known
	Commit, Applied     uint64
	Revision            int64
	StateBytes          int64
	QuotaBytes          int64
	Space               []Queue // the limits at which growth is refused; see Usage
	Alarms              []Alarm
	Received            uint64 // commands sent to this run, copies and refused ones included

	// Serving is false while calls get api.ErrNotServing, and Waiting then says why.
	// Waiting also explains the lack of a leader.
	Serving bool
	Waiting string
	// CutOff says that the replica does not hear from a majority. There may be none anywhere.
	CutOff bool
	// Unanswered says that no endpoint of a relay responds, though it has yet to give them up. Its notices then call it slow.
	Unanswered bool
	// Troubles are what an operator must mend although the replica may serve, and no verdict names.
	Troubles []string
	// Stalled says that there is a leader, and yet no write has completed for seconds. It is among the troubles.
	Stalled bool
	// Stuck says that its state loop has stood still for so long that a restart is the remedy.
	Stuck bool
	// Swamped says that it refuses nearly all but renewals for want of processor time, and that its peers are no better off.
	CPUOverloaded bool
	// Behind says that its state is too old to answer from, while a quorum has gone on: it is catching up, or its disk or
	// its state loop stands still.
	Behind bool
	// Forwarding says that it is Behind, and has its peers answer the clients of etcd's API.
	Forwarding bool
	// HasLowerCapacity says that it has a smaller quota than a quorum has, or a link that proved narrow.
	HasLowerCapacity bool
	// Shedding says that it is a relay which is starved, while others are well.
	Shedding bool
	// TokenLife is how long a simple token lasts after a use, at least.
	TokenLife time.Duration
	// Lagging says that it has lately lacked, for a shorter time than Behind needs, what a quorum had applied.
	Lagging bool
	// AuthEnabled says that callers without a valid credential are strangers.
	AuthEnabled bool

	// Swaps is the roster's record of them, which may be nil. SwapObstacle says why a voter that is due for one keeps its vote.
	Swaps        *api.Swaps
	SwapObstacle string
	// HeldSwaps says that some swaps would be held back until some members have other flags, and what to do.
	HeldSwaps string

	Members []Member
}

// A Member is one replica, as seen from the one that reports.
type Member struct {
	ID         uint64
	Name       string
	Zone       string // empty if it has none
	PeerURLs   []string
	ClientURLs []string // empty until the member has been heard from
	Learner    bool     // it has no vote, and gets no verdict
	Standby    bool     // it is a learner that serves clients, and may be given the vote of a slow voter

	// Slow is the cluster's verdict: "disk", "cpu", "network", "behind" or "silent", and
	// empty for a healthy member. At most a minority is slow at once.
	Slow     string
	Evidence string
	// Lasting says that the slowness has gone on for too long to be a passing hiccup.
	Lasting bool
	// Harmless says that the slowness does not delay the member's clients, as with a slow disk alone.
	Harmless bool

	// Via is the member that carries messages to this one while the direct link is down, or 0.
	Via uint64

	// The rest is for operators, and is as in api.Observation.
	Applied                      uint64
	Vitals                       *api.Vitals
	VitalsAge, SlowFor, QuietFor time.Duration
	Deposed                      bool
}
