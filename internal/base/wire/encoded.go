package wire

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// Fields are encoded in the order of their numbers. So an Entry begins with its batches, and a Batch with its boot and number.
const (
	entryBatchTag  = 1<<3 | byte(protowire.BytesType)
	batchBootTag   = 1<<3 | byte(protowire.Fixed64Type)
	batchNumberTag = 2<<3 | byte(protowire.VarintType)
)

// A BatchID names a batch by its frontend's run, and its place among that run's.
type BatchID struct{ Boot, Number uint64 }

// An EncodedBatch is a Batch as its frontend encoded it. Its bytes never change.
type EncodedBatch []byte

// ID returns the batch's, or zero if it has none.
func (b EncodedBatch) ID() BatchID {
	if len(b) <= 10 || b[0] != batchBootTag || b[9] != batchNumberTag {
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
