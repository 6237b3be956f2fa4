// Package api defines Steadyhand's native client protocol.
package api

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Errors that Steadyhand adds to etcd's (package rpctypes). Like those, they travel as a
// gRPC code and a text, and are recognised by the text.
var (
	// ErrForgotten answers a command that is too old for the cluster to know whether it ran.
	// This copy was not run; an earlier one may have been.
	ErrForgotten = status.Error(codes.Aborted, "steadyhand: the command is too old to be retried; an earlier attempt may have been applied")

	// ErrResultDropped answers a copy of a command that did run, but whose result was too
	// large to keep.
	ErrResultDropped = status.Error(codes.Aborted, "steadyhand: the command was applied, but its result is no longer kept")

	// ErrTooManyKeys answers a delete or a transaction whose ranges cover so many keys that it
	// would hold up every other client. It changed nothing.
	ErrTooManyKeys = status.Error(codes.InvalidArgument,
		"steadyhand: the delete or transaction covers more keys than --max-write-keys allows; work through the range in parts")

	// ErrNotServing is a refusal by a replica that is starting, catching up, stopping or
	// damaged. It has not passed the command on, and another replica should be tried.
	ErrNotServing = status.Error(codes.Unavailable, "steadyhand: this replica is not serving")
)
