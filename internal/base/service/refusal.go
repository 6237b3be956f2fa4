package service

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// ErrTryElsewhere has the one text on which etcd's Go client repeats a write. It may answer
// only a call that certainly has not been applied, or that is harmless to repeat.
var ErrTryElsewhere = status.Error(codes.Unavailable, "there is no connection available")
