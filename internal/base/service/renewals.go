package service

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api"
)

// One OP_LEASE_RENEW may name several leases. The first is in etcd's own fields, and any error is about that one.
// The others' IDs are in furtherField of the request, and their TTLs in the same field of the response.

const (
	// MaxRenewed is the most leases that one command should name.
	MaxRenewed = 1024
	// RenewAlone stands for the TTL of a lease that was not renewed, and needs a command of its own.
	RenewAlone = -1

	furtherField = 240 // packed sfixed64
	// maxRenewalBytes is more than the rest of a request takes, however it is encoded.
	maxRenewalBytes = 32
)

// IsRenewal reports whether a command may use the room that queues keep for lease renewals.
// One that is padded with unknown fields is served as an ordinary write.
func IsRenewal(c *api.Command) bool {
	if c.Op != api.Op_OP_LEASE_RENEW || len(c.Body) > maxRenewalBytes+8*MaxRenewed {
		return false
	}
	return len(c.Body) <= maxRenewalBytes || len(c.Body)-len(scanRenewal(c.Body).further) <= maxRenewalBytes
}

// RenewalOf returns the command that renews one lease or more.
func RenewalOf(leases ...int64) *api.Command {
	body := appendNumber(make([]byte, 0, 8+8*len(leases)), 1, leases[0])
	return &api.Command{Op: api.Op_OP_LEASE_RENEW, Body: appendFurther(body, leases[1:])}
}

// AppendRenewed appends the leases that the body of such a command names.
func AppendRenewed(leases []int64, body []byte) []int64 {
	fields := scanRenewal(body)
	leases = append(leases, fields.numbers[1])
	for rest := fields.further; len(rest) >= 8; rest = rest[8:] {
		leases = append(leases, int64(binary.LittleEndian.Uint64(rest)))
	}
	return leases
}

// RenewalResponse encodes the answer to such a command, given its first lease and the TTLs of all.
func RenewalResponse(revision, lease int64, ttls []int64) []byte {
	header := appendNumber(make([]byte, 0, 11), 3, revision)
	return appendFurther(singleResponse(header, lease, ttls[0]), ttls[1:])
}

// PartOfRenewalResponse is Part, for a response of which only one is wanted.
func PartOfRenewalResponse(body []byte, leases []int64, from, to int) []byte {
	return ParseRenewalResponse(body).Part(leases, from, to)
}

// RenewalAnswers is a response for several leases.
type RenewalAnswers struct{ fields renewalFields }

// ParseRenewalResponse keeps the body.
func ParseRenewalResponse(body []byte) *RenewalAnswers { return &RenewalAnswers{scanRenewal(body)} }

// Part returns the response that leases[from:to] would have had. It returns nil if the first of those must be renewed alone.
func (a *RenewalAnswers) Part(leases []int64, from, to int) []byte {
	ttls := make([]int64, 0, 1)
	for place := from; place < to; place++ {
		ttls = append(ttls, a.fields.ttl(place))
	}
	if ttls[0] == RenewAlone {
		return nil
	}
	return appendFurther(singleResponse(a.fields.header, leases[from], ttls[0]), ttls[1:])
}

func singleResponse(header []byte, lease, ttl int64) []byte {
	b := protowire.AppendTag(make([]byte, 0, len(header)+16), 1, protowire.BytesType)
	b = protowire.AppendBytes(b, header)
	return appendNumber(appendNumber(b, 2, lease), 3, ttl)
}

func appendNumber(b []byte, field protowire.Number, n int64) []byte {
	if n == 0 {
		return b
	}
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), uint64(n))
}

func appendFurther(b []byte, numbers []int64) []byte {
	if len(numbers) == 0 {
		return b
	}
	b = protowire.AppendVarint(protowire.AppendTag(b, furtherField, protowire.BytesType), uint64(8*len(numbers)))
	for _, n := range numbers {
		b = protowire.AppendFixed64(b, uint64(n))
	}
	return b
}

// renewalFields are those of a request or a response.
type renewalFields struct {
	numbers         [4]int64 // by field
	header, further []byte
}

// ttl returns what a response says of the lease at a place in its request.
func (f *renewalFields) ttl(place int) int64 {
	switch {
	case place == 0:
		return f.numbers[3]
	case 8*place > len(f.further):
		return RenewAlone
	}
	return int64(binary.LittleEndian.Uint64(f.further[8*(place-1):]))
}

// scanRenewal reads as much of a message as is well formed.
func scanRenewal(b []byte) (fields renewalFields) {
	for {
		field, kind, size := protowire.ConsumeField(b)
		if size < 0 {
			return fields
		}
		_, _, tagSize := protowire.ConsumeTag(b)
		switch value := b[tagSize:size]; {
		case kind == protowire.VarintType && int(field) < len(fields.numbers):
			n, _ := protowire.ConsumeVarint(value)
			fields.numbers[field] = int64(n)
		case kind == protowire.BytesType && field == 1:
			fields.header, _ = protowire.ConsumeBytes(value)
		case kind == protowire.BytesType && field == furtherField:
			fields.further, _ = protowire.ConsumeBytes(value)
		}
		b = b[size:]
	}
}
