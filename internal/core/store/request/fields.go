package request

import "google.golang.org/protobuf/encoding/protowire"

// A fieldSet holds field numbers from 1 to 64.
type fieldSet uint64

func fieldSetOf(numbers ...protowire.Number) (set fieldSet) {
	for _, n := range numbers {
		set |= 1 << (n - 1)
	}
	return set
}

func (s fieldSet) has(n protowire.Number) bool { return s>>uint(n-1)&1 != 0 }

// maxFields limits the fields of one message, lists aside. The largest request has thirteen, but an
// encoding may repeat each, or add unknown ones, a million times.
const maxFields = 32

// fields steps through a protobuf message without copying it.
type fields struct {
	rest      []byte
	delimited fieldSet // the message's other fields are varints
	repeats   bool     // the delimited fields are lists, whose length the caller limits
	counted   int      // towards maxFields
	malformed bool

	number protowire.Number
	value  int64  // of a varint field
	data   []byte // of a length-delimited field
}

// next moves to the next field. As etcd's decoder does, it skips one that has the wrong wire type.
func (f *fields) next() bool {
	for len(f.rest) > 0 {
		number, kind, n := protowire.ConsumeTag(f.rest)
		if n < 0 || number > protowire.MaxValidNumber {
			f.malformed = true
			return false
		}
		f.number, f.value, f.data, f.rest = number, 0, nil, f.rest[n:]
		wanted := true
		switch delimited := f.delimited.has(number); {
		case kind == protowire.VarintType && !delimited:
			var v uint64
			v, n = protowire.ConsumeVarint(f.rest)
			f.value = int64(v)
		case kind == protowire.BytesType && delimited:
			f.data, n = protowire.ConsumeBytes(f.rest)
		case kind == protowire.StartGroupType:
			// A group is skipped field by field, so each of its bytes counts as one.
			n = protowire.ConsumeFieldValue(number, kind, f.rest[:min(len(f.rest), maxFields)])
			f.counted += n
			wanted = false
		default:
			n = protowire.ConsumeFieldValue(number, kind, f.rest)
			wanted = false
		}
		if !f.repeats || !wanted {
			f.counted++
		}
		if n < 0 || f.counted > maxFields {
			f.malformed = true
			return false
		}
		f.rest = f.rest[n:]
		if wanted {
			return true
		}
	}
	return false
}

func (f *fields) err() error {
	if f.malformed {
		return ErrMalformed
	}
	return nil
}
