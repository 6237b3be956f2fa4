package api

import (
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// RequestIDKey is the gRPC metadata key, and the HTTP header, under which a program that uses
// etcd's API names a write so that its retries are applied once. docs/etcd.md has the format.
const RequestIDKey = "steadyhand-request-id"

var errBadRequestID = status.Error(codes.InvalidArgument, "steadyhand: "+RequestIDKey+
	" must be given once, as CLIENT:NUMBER:INDEX or CLIENT:NUMBER:INDEX:OLDEST, with 1 <= OLDEST <= NUMBER < 2^32")

// Name gives a command the identity that the values of RequestIDKey stand for, if there are any.
//
// A checksum of the request is the lower half of the sequence number. So a different request
// sent under the same name by mistake is run, instead of getting the other's result.
func (c *Command) Name(given []string) error {
	if len(given) == 0 {
		return nil
	}
	fields := strings.SplitN(given[0], ":", 4)
	if len(fields) == 3 {
		fields = append(fields, "1")
	}
	if len(given) > 1 || len(fields) < 4 || fields[0] == "" {
		return errBadRequestID
	}
	number, numberErr := strconv.ParseUint(fields[1], 10, 32)
	index, indexErr := strconv.ParseUint(fields[2], 10, 64)
	oldest, oldestErr := strconv.ParseUint(fields[3], 10, 32)
	if numberErr != nil || indexErr != nil || oldestErr != nil || oldest < 1 || oldest > number {
		return errBadRequestID
	}
	c.Session, c.Born = max(1, xxhash.Sum64String(fields[0])), index
	c.Sequence = number<<32 | uint64(crc32.Update(uint32(c.Op), crc32.IEEETable, c.Body))
	c.LowestUnanswered = oldest << 32
	return nil
}
