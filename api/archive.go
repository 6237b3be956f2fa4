package api

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// The gRPC service through which `steadyhand archive` follows a replica's committed log. Only root may call it.
const (
	ArchiveService = "steadyhand.Archive"
	// ArchiveLog takes a LogRequest, and returns LogPieces until it fails. The first comes at once, and then several a second.
	ArchiveLog = "/" + ArchiveService + "/Log"
	// ArchiveReportTo takes an ArchiveReport, and returns an ArchiveReportResponse.
	ArchiveReportTo = "/" + ArchiveService + "/Report"
)

// These end a stream of the log.
var (
	ErrLogGone      = status.Error(codes.OutOfRange, "steadyhand: this replica no longer has that part of the log")
	ErrLogDiffers   = status.Error(codes.DataLoss, "steadyhand: this replica's log does not pass through that position")
	ErrOtherHistory = status.Error(codes.FailedPrecondition, "steadyhand: this replica is in another history")
)
