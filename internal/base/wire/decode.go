package wire

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/core/prefetch"
)

// The generated decoders allocate for each command. These allocate for each batch, and leave all
// other fields to the generated code. What they return shares the bytes that they were given.

const (
	entryBatchesField  protowire.Number = 1
	batchCommandsField protowire.Number = 3
)

const (
	// commandsAtOnce bounds what is wasted when a batch has fewer commands than it seemed to.
	commandsAtOnce = 32
	// keptCommands is the most that a Decoder keeps for reuse. They take a megabyte, and are several full entries of 1 KB writes.
	keptCommands = 8192
)

// A Decoder decodes entries and batches into commands that it uses again after Reset. The zero value is ready.
type Decoder struct {
	commands []*api.Command
	used     int
}

// Reset takes back all the commands that have been decoded, and lets go of their bytes.
func (d *Decoder) Reset() {
	if len(d.commands) > keptCommands {
		*d = Decoder{}
	}
	for _, c := range d.commands[:d.used] {
		*c = api.Command{}
	}
	d.used = 0
}

// WithoutTokenSecret returns an encoded entry as it may leave the cluster. Only the rare one that has the secret is copied.
func WithoutTokenSecret(data []byte) []byte {
	var e Entry
	if splitFields(data, entryBatchesField, e.UnmarshalVTUnsafe, func([]byte) error { return nil }) != nil || len(e.TokenSecret) == 0 {
		return data
	}
	e = Entry{}
	if e.Decode(data) != nil {
		return nil // That is how it was applied.
	}
	e.TokenSecret = nil
	data, _ = e.MarshalVT() // It cannot fail.
	return data
}

// Decode is UnmarshalVTUnsafe, with fewer allocations.
func (e *Entry) Decode(data []byte) error { return new(Decoder).Entry(data, e) }

// Entry decodes data into e.
func (d *Decoder) Entry(data []byte, e *Entry) error {
	return splitFields(data, entryBatchesField, e.UnmarshalVTUnsafe, func(encoded []byte) error {
		b, err := d.Batch(encoded)
		e.Batches = append(e.Batches, b)
		return err
	})
}

// Batch decodes a batch.
func (d *Decoder) Batch(data EncodedBatch) (*Batch, error) {
	b, first := new(Batch), d.used
	left := len(data)
	err := splitFields(data, batchCommandsField, b.UnmarshalVTUnsafe, func(encoded []byte) error {
		if d.used == len(d.commands) {
			d.grow(min(left/(len(encoded)+1), commandsAtOnce)) // The rest are taken to be as large as this one.
		}
		left -= len(encoded) + 1
		prefetch.LaterField(encoded)
		d.used++
		return d.commands[d.used-1].UnmarshalVTUnsafe(encoded)
	})
	if d.used > first {
		b.Commands = d.commands[first:d.used:d.used]
	}
	return b, err
}

func (d *Decoder) grow(n int) {
	more := make([]api.Command, n)
	d.commands = slices.Grow(d.commands, n)
	for i := range more {
		d.commands = append(d.commands, &more[i])
	}
}

// splitFields gives each embedded message with the given number to chosen, and every other field, with its tag, to others.
func splitFields(data []byte, number protowire.Number, others, chosen func([]byte) error) error {
	for len(data) > 0 {
		field, kind, tagSize := protowire.ConsumeTag(data)
		if tagSize < 0 {
			return protowire.ParseError(tagSize)
		}
		valueSize := protowire.ConsumeFieldValue(field, kind, data[tagSize:])
		if valueSize < 0 {
			return protowire.ParseError(valueSize)
		}
		var err error
		if field == number && kind == protowire.BytesType {
			message, _ := protowire.ConsumeBytes(data[tagSize:])
			err = chosen(message)
		} else {
			err = others(data[:tagSize+valueSize])
		}
		if err != nil {
			return err
		}
		data = data[tagSize+valueSize:]
	}
	return nil
}
