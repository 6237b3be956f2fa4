package wire

import (
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Fields are encoded in the order of their numbers. So an Entry begins with its batches, and a Batch with its boot and number.
const (
	entryBatchTag       = 1<<3 | byte(protowire.BytesType)
	batchIncarnationTag = 1<<3 | byte(protowire.Fixed64Type)
	batchNumberTag      = 2<<3 | byte(protowire.VarintType)
)

// A BatchID names a batch by its frontend's run, and its place among that run's.
type BatchID struct{ Incarnation, Number uint64 }

// An EncodedBatch is a Batch as its frontend encoded it. Its bytes never change.
type EncodedBatch []byte

// Encode returns the bytes in which a batch goes to the leader, to the followers and into the log.
func (b *Batch) Encode() EncodedBatch {
	size := b.SizeVT()
	return appendMessage(Uncleared(size)[:0], size, b.MarshalToSizedBufferVT)
}

// Decode returns the batch, or nil if there is none or it is malformed. It shares b's bytes.
func (b EncodedBatch) Decode() *Batch {
	if len(b) == 0 {
		return nil
	}
	batch, err := new(Decoder).Batch(b)
	if err != nil {
		return nil
	}
	return batch
}

// Without returns a well-formed batch but for the commands at some positions, which rise and count from 1.
func (b EncodedBatch) Without(positions []uint32) EncodedBatch {
	if len(positions) == 0 {
		return b
	}
	rest := make([]byte, 0, len(b))
	copyField := func(field []byte) error {
		rest = append(rest, field...)
		return nil
	}
	position := uint32(0)
	_ = splitFields(b, batchCommandsField, copyField, func(encoded []byte) error {
		position++
		if _, unwanted := slices.BinarySearch(positions, position); !unwanted {
			rest = protowire.AppendTag(rest, batchCommandsField, protowire.BytesType)
			rest = protowire.AppendBytes(rest, encoded)
		}
		return nil
	})
	return rest
}

// ID returns the batch's, or zero if it has none.
func (b EncodedBatch) ID() BatchID {
	if len(b) <= 10 || b[0] != batchIncarnationTag || b[9] != batchNumberTag {
		return BatchID{}
	}
	boot, _ := protowire.ConsumeFixed64(b[1:])
	number, _ := protowire.ConsumeVarint(b[10:])
	return BatchID{boot, number}
}

// BatchesIn yields each batch of an encoded Entry, after the offset of its bytes.
func BatchesIn(entry []byte) iter.Seq2[int, EncodedBatch] {
	return func(yield func(int, EncodedBatch) bool) {
		for end := 0; end < len(entry) && entry[end] == entryBatchTag; {
			batch, n := protowire.ConsumeBytes(entry[end+1:])
			end += 1 + n
			if n < 0 || !yield(end-len(batch), batch) {
				return
			}
		}
	}
}

// AppendEntry appends what the generated code would for an Entry with these batches, and the other fields of rest.
func AppendEntry(buffer []byte, batches []EncodedBatch, rest *Entry) []byte {
	for _, b := range batches {
		buffer = protowire.AppendBytes(append(buffer, entryBatchTag), b)
	}
	return appendMessage(buffer, rest.SizeVT(), rest.MarshalToSizedBufferVT)
}

func appendMessage(buffer []byte, size int, marshal func([]byte) (int, error)) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, size)[:start+size]
	if _, err := marshal(buffer[start:]); err != nil {
		panic(err)
	}
	return buffer
}
