package wire

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api"
)

// The generated decoders allocate for each command. These allocate for each batch, and leave all
// other fields to the generated code. What they return shares the bytes that they were given.

const (
	entryBatchesField  protowire.Number = 1
	batchCommandsField protowire.Number = 3
)

// commandsAtOnce bounds what is wasted when a batch has fewer commands than it seemed to.
const commandsAtOnce = 32

// Decode is UnmarshalVTUnsafe, with fewer allocations.
func (e *Entry) Decode(data []byte) error {
	return splitFields(data, entryBatchesField, e.UnmarshalVTUnsafe, func(encoded []byte) error {
		b, err := decodeBatch(encoded)
		e.Batches = append(e.Batches, b)
		return err
	})
}

func decodeBatch(data []byte) (*Batch, error) {
	b := new(Batch)
	var spare []api.Command
	left := len(data)
	err := splitFields(data, batchCommandsField, b.UnmarshalVTUnsafe, func(encoded []byte) error {
		if len(spare) == 0 {
			// The rest are taken to be as large as this one.
			spare = make([]api.Command, min(left/(len(encoded)+1), commandsAtOnce))
			b.Commands = slices.Grow(b.Commands, len(spare))
		}
		left -= len(encoded) + 1
		c := &spare[0]
		spare = spare[1:]
		b.Commands = append(b.Commands, c)
		return c.UnmarshalVTUnsafe(encoded)
	})
	return b, err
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
