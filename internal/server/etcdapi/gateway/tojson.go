package gateway

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/segmentio/asm/base64"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// A layout writes one type of encoded response as JSON, without decoding it. That spares a struct for each key, and
// protojson's three copies of each value and its search of their base64 for characters to escape.
//
// Invariants:
//   - But for white space, the JSON is what protojson makes of the decoded message, with UseProtoNames.
//   - A layout exists only for a type that is made wholly of the kinds in wireTypes.
type layout struct {
	fields   []*field // as declared
	byNumber []*field
}

type field struct {
	number   protowire.Number
	kind     protoreflect.Kind
	wireType protowire.Type
	label    string // the quoted name, and a colon
	repeated bool
	optional bool // and so shown even if it is zero
	oneof    protoreflect.OneofDescriptor
	names    protoreflect.EnumValueDescriptors
	message  *layout
}

var wireTypes = map[protoreflect.Kind]protowire.Type{
	protoreflect.BoolKind: protowire.VarintType, protoreflect.EnumKind: protowire.VarintType,
	protoreflect.Int64Kind: protowire.VarintType, protoreflect.Uint64Kind: protowire.VarintType,
	protoreflect.Uint32Kind: protowire.VarintType, protoreflect.StringKind: protowire.BytesType,
	protoreflect.BytesKind: protowire.BytesType, protoreflect.MessageKind: protowire.BytesType,
}

var errMalformed = errors.New("steadyhand: the response is malformed")

var layouts sync.Map // of *layout, by protoreflect.MessageDescriptor

// toJSON returns an encoded message as JSON, between two strings. Its buffer never grows, for the reason given at api.Join.
func toJSON(of protoreflect.MessageDescriptor, encoded []byte, before, after string) ([]byte, error) {
	l, err := layoutOf(of)
	if err != nil {
		return nil, err
	}
	size, err := l.measure(encoded)
	if err != nil {
		return nil, err
	}
	out := append(make([]byte, 0, len(before)+size+len(after)), before...)
	return append(l.append(out, encoded), after...), nil
}

func layoutOf(of protoreflect.MessageDescriptor) (*layout, error) {
	if l, found := layouts.Load(of); found {
		return l.(*layout), nil
	}
	l, err := newLayout(of, map[protoreflect.FullName]*layout{})
	if err == nil {
		layouts.Store(of, l)
	}
	return l, err
}

// newLayout needs those that it has begun, since a transaction's response can hold another.
func newLayout(of protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*layout) (_ *layout, err error) {
	if l := begun[of.FullName()]; l != nil {
		return l, nil
	}
	l := new(layout)
	begun[of.FullName()] = l
	for i := range of.Fields().Len() {
		d := of.Fields().Get(i)
		wireType, known := wireTypes[d.Kind()]
		if !known || d.IsMap() || d.IsPacked() {
			return nil, fmt.Errorf("steadyhand: cannot write %s as JSON", d.FullName())
		}
		f := &field{
			number: d.Number(), kind: d.Kind(), wireType: wireType, label: strconv.Quote(string(d.Name())) + ":",
			repeated: d.IsList(), optional: d.HasPresence(), oneof: d.ContainingOneof(),
		}
		if d.Enum() != nil {
			f.names = d.Enum().Values()
		}
		if d.Message() != nil {
			if f.message, err = newLayout(d.Message(), begun); err != nil {
				return nil, err
			}
		}
		l.fields = append(l.fields, f)
		for len(l.byNumber) <= int(f.number) {
			l.byNumber = append(l.byNumber, nil)
		}
		l.byNumber[f.number] = f
	}
	return l, nil
}

// A value is one occurrence of a field.
type value struct {
	number uint64
	bytes  []byte
}

// cut reads the first occurrence in a message. The field is nil if it is unknown, and the size negative if it is malformed.
func (l *layout) cut(encoded []byte) (_ *field, v value, size int) {
	number, wireType, tagSize := protowire.ConsumeTag(encoded)
	switch {
	case tagSize < 0:
		return nil, v, tagSize
	case wireType == protowire.VarintType:
		v.number, size = protowire.ConsumeVarint(encoded[tagSize:])
	case wireType == protowire.BytesType:
		v.bytes, size = protowire.ConsumeBytes(encoded[tagSize:])
	default:
		size = protowire.ConsumeFieldValue(number, wireType, encoded[tagSize:])
	}
	if size < 0 {
		return nil, v, size
	}
	if int(number) >= len(l.byNumber) || l.byNumber[number] == nil || l.byNumber[number].wireType != wireType {
		return nil, v, tagSize + size
	}
	return l.byNumber[number], v, tagSize + size
}

// measure checks a message, and returns a little more than the size of its JSON.
func (l *layout) measure(encoded []byte) (total int, _ error) {
	const punctuationBytes, numberBytes, escapeBytes = len(`["false"],`), 20, len(`\u0000`)
	for len(encoded) > 0 {
		f, v, size := l.cut(encoded)
		if size < 0 {
			return 0, errMalformed
		}
		encoded = encoded[size:]
		if f == nil {
			continue
		}
		total += len(f.label) + punctuationBytes
		switch f.kind {
		case protoreflect.MessageKind:
			inner, err := f.message.measure(v.bytes)
			if err != nil {
				return 0, err
			}
			total += inner
		case protoreflect.BytesKind:
			total += base64.StdEncoding.EncodedLen(len(v.bytes))
		case protoreflect.StringKind:
			total += escapeBytes * len(v.bytes)
		default:
			total += min(3*size, numberBytes)
		}
	}
	return total + len("{}"), nil
}

// append is for a message that measure has checked.
func (l *layout) append(out, encoded []byte) []byte {
	out = append(out, '{')
	for _, f := range l.fields {
		if f.repeated {
			out = l.appendList(out, f, encoded)
		} else if v, shown := l.find(f, encoded); shown {
			out = append(f.appendValue(append(out, f.label...), v), ',')
		}
	}
	if out[len(out)-1] == ',' {
		out = out[:len(out)-1]
	}
	return append(out, '}')
}

// find returns a singular field as a decoder would leave it: the last occurrence wins, and messages are merged.
func (l *layout) find(wanted *field, encoded []byte) (last value, shown bool) {
	for len(encoded) > 0 {
		f, v, size := l.cut(encoded)
		encoded = encoded[size:]
		switch {
		case f == wanted && f.message != nil && shown:
			last.bytes = slices.Concat(last.bytes, v.bytes)
		case f == wanted:
			last = v
			shown = f.optional || v.number != 0 || len(v.bytes) > 0
		case wanted.oneof != nil && f != nil && f.oneof == wanted.oneof:
			shown = false
		}
	}
	return last, shown
}

func (l *layout) appendList(out []byte, wanted *field, encoded []byte) []byte {
	start := len(out)
	for len(encoded) > 0 {
		f, v, size := l.cut(encoded)
		encoded = encoded[size:]
		if f != wanted {
			continue
		}
		if len(out) == start {
			out = append(append(out, f.label...), '[')
		}
		out = append(f.appendValue(out, v), ',')
	}
	if len(out) == start {
		return out
	}
	return append(out[:len(out)-1], "],"...)
}

func (f *field) appendValue(out []byte, v value) []byte {
	switch f.kind {
	case protoreflect.MessageKind:
		return f.message.append(out, v.bytes)
	case protoreflect.BytesKind:
		return append(appendBase64(append(out, '"'), v.bytes), '"')
	case protoreflect.StringKind:
		quoted, _ := protojson.Marshal(wrapperspb.String(strings.ToValidUTF8(string(v.bytes), "�"))) // which cannot fail
		return append(out, quoted...)
	case protoreflect.Int64Kind:
		return append(strconv.AppendInt(append(out, '"'), int64(v.number), 10), '"')
	case protoreflect.Uint64Kind:
		return append(strconv.AppendUint(append(out, '"'), v.number, 10), '"')
	case protoreflect.Uint32Kind:
		return strconv.AppendUint(out, uint64(uint32(v.number)), 10)
	case protoreflect.BoolKind:
		return strconv.AppendBool(out, v.number != 0)
	default:
		number := protoreflect.EnumNumber(v.number)
		if named := f.names.ByNumber(number); named != nil {
			return strconv.AppendQuote(out, string(named.Name()))
		}
		return strconv.AppendInt(out, int64(number), 10)
	}
}

func appendBase64(out, data []byte) []byte {
	start, size := len(out), base64.StdEncoding.EncodedLen(len(data))
	out = slices.Grow(out, size)[:start+size]
	base64.StdEncoding.Encode(out[start:], data)
	return out
}
