package api

import (
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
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
	c.Sequence = number<<32 | uint64(Checksum(c.Op, c.Body))
	c.LowestUnanswered = oldest << 32
	return nil
}

// Checksum tells one request from another, in an identity. It leaves a password out, since identities are
// logged, and a checksum is far quicker to guess at than bcrypt's hash.
func Checksum(op Op, body []byte) uint32 {
	const passwordField = 2 // in both requests
	sum := uint32(op)
	if op != Op_OP_AUTH_USER_ADD && op != Op_OP_AUTH_USER_CHANGE_PASSWORD {
		return crc32.Update(sum, crc32.IEEETable, body)
	}
	for {
		field, _, n := protowire.ConsumeField(body)
		if n < 0 {
			return sum
		}
		if field != passwordField {
			sum = crc32.Update(sum, crc32.IEEETable, body[:n])
		}
		body = body[n:]
	}
}
