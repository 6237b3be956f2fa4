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
	// ArchiveSet takes a SetArchivedRequest, and returns an empty message.
	ArchiveSet = "/" + ArchiveService + "/SetArchived"
)

// ErrCannotRecordArchive refuses a SetArchivedRequest while members may run a program that does not know it.
var ErrCannotRecordArchive = status.Error(codes.FailedPrecondition,
	"steadyhand: below cluster version 5 the cluster keeps no record of its archive, and each replica forgets it when it restarts")

// These end a stream of the log.
var (
	ErrLogGone      = status.Error(codes.OutOfRange, "steadyhand: this replica no longer has that part of the log")
	ErrLogDiffers   = status.Error(codes.DataLoss, "steadyhand: this replica's log does not pass through that position")
	ErrOtherHistory = status.Error(codes.FailedPrecondition, "steadyhand: this replica is in another history")
)
