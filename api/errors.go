// Package api defines Steadyhand's native client protocol.
package api

import (
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// MaxRebirths is how often a write is sent with a later born, after Answer.NotRun has shown that it never ran.
const MaxRebirths = 5

// Errors that Steadyhand adds to etcd's (package rpctypes). Like those, they travel as a
// gRPC code and a text, and are recognised by the text.
var (
	// ErrForgotten answers a command that is too old for the cluster to know whether it ran.
	// This copy was not run; an earlier one may have been.
	ErrForgotten = status.Error(codes.Aborted, "steadyhand: the command is too old to be retried; an earlier attempt may have been applied")

	// ErrNotOwner answers a command whose session is another user's, as when a client's credential has been replaced.
	// This copy was not run; one that the owner sent may have been.
	ErrNotOwner = status.Error(codes.Aborted, "steadyhand: the command's identity belongs to another user, whose attempt may have been applied")

	// ErrResultDropped answers a copy of a command that did run, but whose result was too
	// large to keep, or is not for a caller that now names no user.
	ErrResultDropped = status.Error(codes.Aborted, "steadyhand: the command was applied, but its result is no longer kept")

	// ErrNoRoom stands in for a response that its connection had no room for. The command has run, and
	// is to be sent again under the same identity.
	ErrNoRoom = status.Error(codes.Unavailable, "steadyhand: the command ran, but there was no room for its response")

	// ErrWantsRoom tells a relay that a write's result may be larger than Request.result_bytes. It is to be
	// sent again under the same identity, with more.
	ErrWantsRoom = status.Error(codes.Unavailable, "steadyhand: the command needs more room for its response")

	// ErrTooManyKeys answers a delete or a transaction whose ranges cover so many keys that it
	// would hold up every other client. It changed nothing.
	ErrTooManyKeys = status.Error(codes.InvalidArgument,
		"steadyhand: the delete or transaction covers more keys than --max-write-keys allows (60,000 by default), and changed nothing; "+
			"a delete by itself and without prev_kv may be of any size, unless many such are under way")

	// ErrLeaseFull answers a write that would attach a key to a lease whose end would already
	// delete as many as one write may. It changed nothing.
	ErrLeaseFull = status.Error(codes.InvalidArgument,
		"steadyhand: the lease already has as many keys as --max-write-keys allows (60,000 by default); "+
			"grant another lease for further keys, or restart the replicas with a higher --max-write-keys (0 for no limit)")

	// ErrDoubtedToken refuses a token that has expired, unless it is in use at a replica which this one has not heard from.
	ErrDoubtedToken = status.Error(codes.Unavailable, "steadyhand: this replica cannot tell whether the token is still in use; try another")

	// ErrSkipped answers a retry of a command that a salvage has left out. It changed nothing.
	ErrSkipped = status.Error(codes.FailedPrecondition,
		"steadyhand: the operator had this command skipped, because applying it stopped the replicas; it changed nothing")

	// ErrTooCostly answers a command that would take so much time or memory that it would hold up
	// every other client. It changed nothing.
	ErrTooCostly = status.Error(codes.InvalidArgument,
		"steadyhand: the command would visit more keys or copy more bytes than --max-command-cost allows, and changed nothing; "+
			"split the transaction, leave out prev_kv, or read large ranges in requests of their own")

	// ErrWatchRevoked ends a stream that has a watch which it could no longer create. It has the
	// code on which clients log in again and resume: the others then go on, and that one is refused
	// with the reason. To cancel it alone would have etcd's client close its channel without one.
	ErrWatchRevoked = status.Error(codes.Unavailable, "steadyhand: the watch stream's credentials or permissions have been revoked")

	// ErrNotServing is a refusal by a replica that is starting, catching up, stopping or
	// damaged. It has not passed the command on, and another replica should be tried.
	ErrNotServing = status.Error(codes.Unavailable, "steadyhand: this replica is not serving")
)

// Inconclusive reports whether an error says that the cluster cannot give a write's result to the copy that got it.
// Another copy may still bring the result, so the call waits for those. See also Answer.Conclusive.
func Inconclusive(err error) bool { return errors.Is(err, ErrResultDropped) || Unsettled(err) }

// Unsettled reports whether an error refuses one copy of a write without saying whether another ran. Answer.NotRun may say.
func Unsettled(err error) bool {
	return errors.Is(err, ErrForgotten) || errors.Is(err, ErrNotOwner)
}

// RetryAfter is how long a client that is refused for overload is asked to stay away.
const RetryAfter = 100 * time.Millisecond
