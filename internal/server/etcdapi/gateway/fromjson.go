package gateway

import (
	"bytes"
	"encoding/base64"
	"strconv"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// plainDepth allows for a transaction within a transaction.
const plainDepth = 8

// A plainReader decodes a request as programs usually write it, in one pass over each value where the libraries take six.
// It gives up at anything else, valid or not: an escape, a null, text, an unknown or repeated name, another form of number or of base64.
//
// Invariant: protojson accepts whatever it does, and makes the same message of it.
type plainReader struct {
	rest   []byte
	gaveUp bool
}

// readPlain reports whether the text was one plain message. If not, the message may have been changed.
func readPlain(text []byte, into protoreflect.Message) bool {
	r := plainReader{rest: text}
	r.message(into, plainDepth)
	r.skipSpace()
	return !r.gaveUp && len(r.rest) == 0
}

// require leaves nothing more to read unless its condition holds.
func (r *plainReader) require(condition bool) bool {
	if !condition {
		*r = plainReader{gaveUp: true}
	}
	return !r.gaveUp
}

func (r *plainReader) skipSpace() {
	if len(r.rest) > 0 && r.rest[0] <= ' ' {
		r.rest = bytes.TrimLeft(r.rest, " \t\r\n")
	}
}

// take passes over a token, if it is next.
func (r *plainReader) take(token string) (found bool) {
	r.skipSpace()
	r.rest, found = bytes.CutPrefix(r.rest, []byte(token))
	return found
}

// each reads the items of an object or an array.
func (r *plainReader) each(opening, closing string, item func()) {
	if !r.require(r.take(opening)) || r.take(closing) {
		return
	}
	for item(); r.take(","); {
		item()
	}
	r.require(r.take(closing))
}

func (r *plainReader) message(m protoreflect.Message, depth int) {
	r.require(depth > 0)
	fields := m.Descriptor().Fields()
	var seen uint64 // by index
	r.each("{", "}", func() {
		name := string(r.quoted())
		f := fields.ByJSONName(name)
		if f == nil {
			f = fields.ByTextName(name)
		}
		if !r.require(f != nil && r.take(":")) {
			return
		}
		bit := uint64(1) << f.Index()
		hasRival := f.ContainingOneof() != nil && m.WhichOneof(f.ContainingOneof()) != nil
		r.require(bit&^seen != 0 && !hasRival)
		seen |= bit
		r.field(m, f, depth-1)
	})
}

func (r *plainReader) field(m protoreflect.Message, f protoreflect.FieldDescriptor, depth int) {
	switch {
	case f.IsList() && f.Message() != nil:
		list := m.Mutable(f).List()
		r.each("[", "]", func() { r.message(list.AppendMutable().Message(), depth) })
	case f.IsList() || f.IsMap():
		r.require(false)
	case f.Message() != nil:
		r.message(m.Mutable(f).Message(), depth)
	default:
		if v := r.scalar(f); r.require(v.IsValid()) {
			m.Set(f, v)
		}
	}
}

// scalar may give up by returning an invalid value.
func (r *plainReader) scalar(f protoreflect.FieldDescriptor) (v protoreflect.Value) {
	switch f.Kind() {
	case protoreflect.BytesKind:
		text := r.quoted()
		decoded, err := base64.StdEncoding.AppendDecode(nil, text)
		hasNoLineBreak := base64.StdEncoding.EncodedLen(len(decoded)) == len(text) // which base64 allows, and JSON does not
		r.require(err == nil && hasNoLineBreak)
		v = protoreflect.ValueOfBytes(decoded)
	case protoreflect.Int64Kind:
		v = protoreflect.ValueOfInt64(r.integer())
	case protoreflect.BoolKind:
		isTrue := r.take("true")
		r.require(isTrue || r.take("false"))
		v = protoreflect.ValueOfBool(isTrue)
	case protoreflect.EnumKind:
		if named := f.Enum().Values().ByName(protoreflect.Name(r.quoted())); named != nil {
			v = protoreflect.ValueOfEnum(named.Number())
		}
	default:
	}
	return v
}

// quoted leaves escapes in, since no caller accepts a backslash.
func (r *plainReader) quoted() []byte {
	r.require(r.take(`"`))
	text, rest, found := bytes.Cut(r.rest, []byte(`"`))
	r.rest = rest
	r.require(found)
	return text
}

func (r *plainReader) integer() int64 {
	r.skipSpace()
	rest := bytes.TrimLeft(r.rest, "-0123456789")
	digits := r.rest[:len(r.rest)-len(rest)]
	r.rest = rest
	if len(digits) == 0 {
		digits = r.quoted()
	}
	n, err := strconv.ParseInt(string(digits), 10, 64)
	r.require(err == nil && strconv.FormatInt(n, 10) == string(digits))
	return n
}
