package etcdapi

import (
	"context"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/etcdapi/locks"
)

var errBadIdentity = status.Error(codes.InvalidArgument, "steadyhand: "+api.RequestIDKey+
	" must be given once, as CLIENT:NUMBER:INDEX or CLIENT:NUMBER:INDEX:OLDEST, with 1 <= OLDEST <= NUMBER < 2^32")

// identify gives a command the identity that its caller named, if any. docs/etcd.md has the contract.
//
// A checksum of the request is the lower half of the sequence number. So a different request
// sent under the same name by mistake is run, instead of getting the other's result.
func identify(ctx context.Context, c *api.Command) error {
	given := metadata.ValueFromIncomingContext(ctx, api.RequestIDKey)
	if len(given) == 0 || locks.IsStep(ctx) {
		return nil
	}
	fields := strings.SplitN(given[0], ":", 4)
	if len(fields) == 3 {
		fields = append(fields, "1")
	}
	if len(given) > 1 || len(fields) < 4 || fields[0] == "" {
		return errBadIdentity
	}
	number, numberErr := strconv.ParseUint(fields[1], 10, 32)
	index, indexErr := strconv.ParseUint(fields[2], 10, 64)
	oldest, oldestErr := strconv.ParseUint(fields[3], 10, 32)
	if numberErr != nil || indexErr != nil || oldestErr != nil || oldest < 1 || oldest > number {
		return errBadIdentity
	}
	c.Session, c.Born = max(1, xxhash.Sum64String(fields[0])), index
	c.Sequence = number<<32 | uint64(crc32.Update(uint32(c.Op), crc32.IEEETable, c.Body))
	c.LowestUnanswered = oldest << 32
	return nil
}
