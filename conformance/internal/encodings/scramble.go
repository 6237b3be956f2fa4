package encodings

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxScrambledBytes keeps scrambling from pushing a request over a limit on its size.
const maxScrambledBytes = 64 << 10

// Scrambled is like Strict, and also sends every request through Scramble.
func Scrambled() grpc.DialOption { return withCodec(Scramble) }

// Scramble returns an encoding that means the same as m, but is far from canonical. It has the fields
// in any order, explicit defaults, values that a later occurrence overrides, messages in two parts,
// lists both packed and unpacked, padded varints, and known numbers with the wrong wire type.
// The same message is always scrambled in the same way.
func Scramble(m proto.Message) ([]byte, error) {
	plain, err := proto.Marshal(m)
	if err != nil || len(plain) > maxScrambledBytes {
		return plain, err
	}
	s := scrambler{rand.New(rand.NewPCG(xxhash.Sum64(plain), 0))}
	return bytes.Join(s.message(m.ProtoReflect()), nil), nil
}

type scrambler struct{ *rand.Rand }

func (s scrambler) sometimes() bool { return s.IntN(4) == 0 }

// message returns the occurrences of all of m's fields, shuffled but for the order within each field.
func (s scrambler) message(m protoreflect.Message) (all [][]byte) {
	var queues [][][]byte
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		f := fields.Get(i)
		queues = append(queues, s.field(m, f))
		if s.sometimes() {
			// No field of etcd's has this wire type, so a decoder must skip it as unknown.
			mistyped := protowire.AppendFixed32(protowire.AppendTag(nil, f.Number(), protowire.Fixed32Type), 1)
			queues = append(queues, [][]byte{mistyped})
		}
	}
	for {
		queues = slices.DeleteFunc(queues, func(q [][]byte) bool { return len(q) == 0 })
		if len(queues) == 0 {
			return all
		}
		i := s.IntN(len(queues))
		all = append(all, queues[i][0])
		queues[i] = queues[i][1:]
	}
}

func (s scrambler) field(m protoreflect.Message, f protoreflect.FieldDescriptor) (occurrences [][]byte) {
	oneof := f.ContainingOneof()
	switch {
	case f.IsList():
		list := m.Get(f).List()
		for i := range list.Len() {
			occurrences = append(occurrences, s.item(f, list.Get(i)))
		}
		return occurrences
	case !m.Has(f) && (f.HasPresence() || !s.sometimes()):
		return nil
	case oneof != nil && s.sometimes():
		occurrences = append(occurrences, s.decoy(oneof.Fields().Get(s.IntN(oneof.Fields().Len()))))
	case s.sometimes():
		occurrences = append(occurrences, s.decoy(f))
	}
	if f.Message() == nil || !s.sometimes() {
		return append(occurrences, s.value(f, m.Get(f)))
	}
	parts := s.message(m.Get(f).Message())
	split := s.IntN(len(parts) + 1)
	return append(occurrences, s.delimited(f, parts[:split]...), s.delimited(f, parts[split:]...))
}

// decoy is an occurrence that a later one overrides.
func (s scrambler) decoy(f protoreflect.FieldDescriptor) []byte {
	switch f.Kind() {
	case protoreflect.MessageKind:
		return s.delimited(f)
	case protoreflect.BytesKind, protoreflect.StringKind:
		return s.delimited(f, []byte("decoy"))
	default:
		return s.varint(protowire.AppendTag(nil, f.Number(), protowire.VarintType), 1)
	}
}

func (s scrambler) item(f protoreflect.FieldDescriptor, v protoreflect.Value) []byte {
	if f.IsPacked() && s.IntN(2) == 0 {
		return s.delimited(f, s.varint(nil, number(f, v)))
	}
	return s.value(f, v)
}

func (s scrambler) value(f protoreflect.FieldDescriptor, v protoreflect.Value) []byte {
	switch f.Kind() {
	case protoreflect.MessageKind:
		return s.delimited(f, s.message(v.Message())...)
	case protoreflect.BytesKind:
		return s.delimited(f, v.Bytes())
	case protoreflect.StringKind:
		return s.delimited(f, []byte(v.String()))
	default:
		return s.varint(protowire.AppendTag(nil, f.Number(), protowire.VarintType), number(f, v))
	}
}

func number(f protoreflect.FieldDescriptor, v protoreflect.Value) uint64 {
	switch f.Kind() {
	case protoreflect.BoolKind:
		return protowire.EncodeBool(v.Bool())
	case protoreflect.EnumKind:
		return uint64(v.Enum())
	case protoreflect.Uint32Kind, protoreflect.Uint64Kind:
		return v.Uint()
	default:
		return uint64(v.Int())
	}
}

func (s scrambler) delimited(f protoreflect.FieldDescriptor, parts ...[]byte) []byte {
	content := bytes.Join(parts, nil)
	tag := protowire.AppendTag(nil, f.Number(), protowire.BytesType)
	return append(s.varint(tag, uint64(len(content))), content...)
}

// varint sometimes adds a byte of leading zeros.
func (s scrambler) varint(b []byte, v uint64) []byte {
	b = protowire.AppendVarint(b, v)
	if v>>63 == 0 && s.sometimes() {
		b[len(b)-1] |= 0x80
		b = append(b, 0)
	}
	return b
}
