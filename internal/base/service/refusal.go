package service

import (
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrTryElsewhere has the one text on which etcd's Go client repeats a write. It may answer
// only a call that certainly has not been applied, or that is harmless to repeat.
var ErrTryElsewhere = status.Error(codes.Unavailable, "there is no connection available")

// These say that a response cannot be held whole. The relay's has a code on which no client repeats a call: a write
// would run again, and its caller get the second result.
var (
	ErrResponseTooLarge = status.Error(codes.ResourceExhausted,
		"steadyhand: the response would exceed what --memory-budget allows; read the range in pages, with a lower limit")
	ErrTooLargeForRelay = status.Error(codes.DataLoss,
		"steadyhand: the command ran, but its response does not fit this relay's memory; read in pages, or ask a replica")
)

// IsTooLargeToHold reports whether an error is one of those.
func IsTooLargeToHold(err error) bool {
	return errors.Is(err, ErrResponseTooLarge) || errors.Is(err, ErrTooLargeForRelay)
}
