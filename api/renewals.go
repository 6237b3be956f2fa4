package api

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// One OP_LEASE_RENEW may name several leases. The first is in etcd's own fields, and any error is about that one.
// It may be 0, which is no lease. The others' IDs are the further numbers of the request, and their TTLs those of the response.

const (
	// MaxRenewed is the most leases that one command should name, beside a 0.
	MaxRenewed = 1024
	// RenewAlone stands for the TTL of a lease that was not renewed, and needs a command of its own.
	RenewAlone = -1

	furtherField = 240 // packed sfixed64
)

// AppendFurther adds further numbers to an encoded request or response.
func AppendFurther(message []byte, numbers []int64) []byte {
	if len(numbers) == 0 {
		return message
	}
	message = protowire.AppendTag(message, furtherField, protowire.BytesType)
	message = protowire.AppendVarint(message, uint64(8*len(numbers)))
	for _, n := range numbers {
		message = protowire.AppendFixed64(message, uint64(n))
	}
	return message
}

// Further is the further numbers of a message, as they are encoded.
type Further []byte

// FurtherOf reads as much of a message as is well formed.
func FurtherOf(message []byte) Further {
	further, _ := bytesField(message, furtherField)
	return further
}

// bytesField returns the last value of a field, in as much of a message as is well formed.
func bytesField(message []byte, number protowire.Number) (value []byte, wellFormed bool) {
	for {
		field, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			return value, len(message) == 0
		}
		if field == number && kind == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(message)
			value, _ = protowire.ConsumeBytes(message[tagSize:])
		}
		message = message[size:]
	}
}

// Len is how many numbers there are.
func (f Further) Len() int { return len(f) / 8 }

// At returns one of them, or RenewAlone if there are too few.
func (f Further) At(i int) int64 {
	if i >= f.Len() {
		return RenewAlone
	}
	return int64(binary.LittleEndian.Uint64(f[8*i:]))
}
