package wire

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A SizedBatch is a batch that will not change, with its encoded size and, if it came from a peer, its encoding.
type SizedBatch struct {
	batch   *Batch
	size    int
	encoded []byte
}

// Sized measures a batch.
func Sized(b *Batch) SizedBatch { return SizedBatch{batch: b, size: b.SizeVT()} }

// Forwarded returns m.Forward, with the bytes that it came in if m was decoded as Received.
func (m *Message) Forwarded() SizedBatch {
	if m.ForwardAsReceived == nil {
		return Sized(m.Forward)
	}
	return SizedBatch{batch: m.Forward, size: len(m.ForwardAsReceived), encoded: m.ForwardAsReceived}
}

// Batch returns the batch, which must not be changed.
func (b SizedBatch) Batch() *Batch { return b.batch }

// Size returns the length of the batch's encoding.
func (b SizedBatch) Size() int { return b.size }

// AppendEntry appends what the generated code would for an Entry with these batches, and the other fields of rest.
func AppendEntry(buffer []byte, batches []SizedBatch, rest *Entry) []byte {
	for _, b := range batches {
		buffer = protowire.AppendTag(buffer, entryBatchesField, protowire.BytesType)
		buffer = protowire.AppendVarint(buffer, uint64(b.size))
		if b.encoded != nil {
			buffer = append(buffer, b.encoded...)
		} else {
			buffer = appendMessage(buffer, b.size, b.batch.MarshalToSizedBufferVT)
		}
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
