package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// FuzzPeerMessages feeds a running cluster messages that no replica would send. It need not
// stay correct, but nothing may panic. Besides the fuzzer's bytes it gets messages made up
// from the seed, whose numbers are near enough to the truth to get past the first checks,
// and real ones with one field changed.
func FuzzPeerMessages(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed, []byte{0x1a, 0x04, 0x08, byte(seed % 24), 0x10, 0x01})
	}
	f.Fuzz(func(t *testing.T, seed uint64, raw []byte) {
		cfg := randomConfig(seed)
		cfg.Replicas, cfg.Noise, cfg.Fsync = 3, Noise{}, ms
		c := founded(t, cfg)
		c.stopChecking()
		c.Machines[2].Kill() // so that it has to catch up
		c.Machines[2].StartAfter(c.upTo(time.Second))
		odds := pick(c.rand, 0, 0.02, 0.3)
		c.tamper = func(m *wire.Message) {
			if b := forwarded(m); b != nil && c.chance(odds) {
				alter(c.rand, b.ProtoReflect())
				m.Forward = b.Encode()
			}
			if c.chance(odds) {
				alter(c.rand, m.ProtoReflect())
			}
		}
		given := new(wire.Message)
		if given.UnmarshalVTUnsafe(raw) == nil {
			forge(c, given)
		}
		for range pick(c.rand, 0, 10, 100) {
			m := new(wire.Message)
			fields := m.ProtoReflect().Descriptor().Fields()
			body := fields.Get(2 + c.rand.IntN(fields.Len()-2))
			if c.chance(0.4) || body.Message() == nil {
				body = fields.ByName("raft")
			}
			s := pick(c.rand, c.Machines...).Status()
			invent(c.rand, m.ProtoReflect().Mutable(body).Message(), []uint64{s.Term, s.Commit})
			forge(c, m)
			c.Run(c.upTo(10 * ms))
		}
		c.Run(2 * time.Second)
	})
}

// forge delivers m to any replica, as if from the present run of any other.
func forge(c *Cluster, m *wire.Message) {
	from, to := pick(c.rand, c.Machines...), pick(c.rand, c.Machines...)
	if from.process != nil && to.process != nil {
		m = proto.CloneOf(m)
		m.Boot, m.ToBoot = from.process.boot, to.process.boot
		to.process.post(input{from: from.id, message: m})
	}
}

// alter changes one field of m, or of a message within it.
func alter(r *rand.Rand, m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	field := fields.Get(r.IntN(fields.Len()))
	for i := range fields.Len() {
		if inner := fields.Get(i); inner.Message() != nil && m.Has(inner) && (!inner.IsList() || r.IntN(4) == 0) {
			field = inner
		}
	}
	switch was := m.Get(field); {
	case field.IsList() && field.Message() != nil && m.Has(field):
		alter(r, was.List().Get(r.IntN(was.List().Len())).Message())
	case field.IsList():
		m.Clear(field)
	case field.Message() != nil:
		alter(r, m.Mutable(field).Message())
	case field.Kind() == protoreflect.BytesKind && m.Has(field):
		b := slices.Clone(was.Bytes())
		b[r.IntN(len(b))] ^= 1 << r.IntN(8)
		m.Set(field, protoreflect.ValueOf(b))
	default:
		number, _ := was.Interface().(uint64)
		m.Set(field, inventValue(r, field, was, []uint64{number}))
	}
}

// invent fills m at random, mostly with numbers that are small or near the likely ones.
func invent(r *rand.Rand, m protoreflect.Message, likely []uint64) {
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		switch field := fields.Get(i); {
		case r.IntN(4) == 0:
		case field.IsList():
			list := m.Mutable(field).List()
			for range r.IntN(4) {
				list.Append(inventValue(r, field, list.NewElement(), likely))
			}
		default:
			m.Set(field, inventValue(r, field, m.NewField(field), likely))
		}
	}
}

func inventValue(r *rand.Rand, field protoreflect.FieldDescriptor, blank protoreflect.Value, likely []uint64) protoreflect.Value {
	near := pick(r, likely...)
	n := pick(r, near, near, near, near+1, near-1, near+r.Uint64N(20), r.Uint64N(8), r.Uint64N(8), pick(r, r.Uint64(), math.MaxUint64, math.MaxInt64))
	switch field.Kind() {
	case protoreflect.MessageKind:
		invent(r, blank.Message(), likely)
		return blank
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(r.IntN(2) == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(r.IntN(12)))
	case protoreflect.Int32Kind:
		return protoreflect.ValueOf(r.Int32N(20))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOf(uint32(n))
	case protoreflect.Int64Kind, protoreflect.Sfixed64Kind:
		return protoreflect.ValueOf(int64(n))
	case protoreflect.StringKind:
		return protoreflect.ValueOf(pick(r, "", "text"))
	case protoreflect.BytesKind:
		b := make([]byte, pick(r, 0, 1, 8, 8, 24))
		for i := range b {
			b[i] = byte(pick(r, 0, 0, r.Uint32()))
		}
		return protoreflect.ValueOf(b)
	}
	return protoreflect.ValueOf(n)
}
