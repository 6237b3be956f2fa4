package service

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api"
)

// A renewal may name several leases: see api.Further.

// maxRenewalBytes is more than the rest of a request takes, however it is encoded.
const maxRenewalBytes = 32

// IsRenewal reports whether a command may use the room that queues keep for lease renewals.
// One that is padded with unknown fields is served as an ordinary write.
func IsRenewal(c *api.Command) bool {
	if c.Op != api.Op_OP_LEASE_RENEW || len(c.Body) > maxRenewalBytes+8*api.MaxRenewed {
		return false
	}
	return len(c.Body) <= maxRenewalBytes || len(c.Body)-len(api.FurtherOf(c.Body)) <= maxRenewalBytes
}

// RenewalOf returns the command that renews one lease or more.
func RenewalOf(leases ...int64) *api.Command {
	body := appendNumber(make([]byte, 0, 8+8*len(leases)), 1, leases[0])
	return &api.Command{Op: api.Op_OP_LEASE_RENEW, Body: api.AppendFurther(body, leases[1:])}
}

// The fields of a request that keep its stamp. With them it is still within maxRenewalBytes.
const (
	stampSessionField  = 241
	stampSequenceField = 242
)

// StampedRenewal is the body of a command that renews one lease under the session and sequence number that it came with,
// whatever identity it is lent.
func StampedRenewal(lease int64, session, sequence uint64) []byte {
	body := appendNumber(make([]byte, 0, maxRenewalBytes), 1, lease)
	body = protowire.AppendFixed64(protowire.AppendTag(body, stampSessionField, protowire.Fixed64Type), session)
	return protowire.AppendFixed64(protowire.AppendTag(body, stampSequenceField, protowire.Fixed64Type), sequence)
}

// StampOfRenewal returns what StampedRenewal was given, or zeros.
func StampOfRenewal(body []byte) (session, sequence uint64) {
	fields := scanRenewal(body)
	return fields.session, fields.sequence
}

// AppendRenewed appends the leases that the body of such a command names.
func AppendRenewed(leases []int64, body []byte) []int64 {
	fields := scanRenewal(body)
	leases = append(leases, fields.numbers[1])
	for i := range fields.further.Len() {
		leases = append(leases, fields.further.At(i))
	}
	return leases
}

// RenewalResponse encodes the answer to such a command, given its first lease and the TTLs of all.
func RenewalResponse(revision, lease int64, ttls []int64) []byte {
	header := appendNumber(make([]byte, 0, 11), 3, revision)
	return api.AppendFurther(singleResponse(header, lease, ttls[0]), ttls[1:])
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
	if ttls[0] == api.RenewAlone {
		return nil
	}
	return api.AppendFurther(singleResponse(a.fields.header, leases[from], ttls[0]), ttls[1:])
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

// renewalFields are those of a request or a response.
type renewalFields struct {
	numbers [4]int64 // by field
	header  []byte
	further api.Further

	session, sequence uint64 // of a stamp
}

// ttl returns what a response says of the lease at a place in its request.
func (f *renewalFields) ttl(place int) int64 {
	if place == 0 {
		return f.numbers[3]
	}
	return f.further.At(place - 1)
}

// scanRenewal reads as much of a message as is well formed.
func scanRenewal(b []byte) renewalFields {
	fields := renewalFields{further: api.FurtherOf(b)}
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
		case kind == protowire.Fixed64Type && field == stampSessionField:
			fields.session, _ = protowire.ConsumeFixed64(value)
		case kind == protowire.Fixed64Type && field == stampSequenceField:
			fields.sequence, _ = protowire.ConsumeFixed64(value)
		}
		b = b[size:]
	}
}

// A RelayFollower is a Backend that wants to know which relays are running. It knows each by the session of its renewals.
type RelayFollower interface {
	HeardRelay(renewer uint64)
	LostRelay(renewer uint64)
	// HeardOfSilentRelays is told of those that are silent to a relay between them and this backend.
	HeardOfSilentRelays(renewers []uint64)
}
