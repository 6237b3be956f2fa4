package codec

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"weak"

	"pgregory.net/rapid"
)

func TestDataInPiecesReadsAsItDoesWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var data []byte
		areBlobs := rapid.SliceOf(rapid.Bool()).Draw(t, "kinds")
		for _, isBlob := range areBlobs {
			if isBlob {
				data = AppendBlob(data, rapid.SliceOf(rapid.Byte()).Draw(t, "blob"))
			} else {
				data = AppendNumbers(data, rapid.Int64().Draw(t, "number"))
			}
		}
		data = data[:len(data)-rapid.IntRange(0, len(data)).Draw(t, "missing")]
		whole, pieces := NewDecoder(data), Decoder{}
		for piece := range slices.Chunk(data, rapid.IntRange(1, 20).Draw(t, "piece")) {
			pieces.Add(piece)
		}
		for i, isBlob := range areBlobs {
			same := isBlob && bytes.Equal(whole.Blob(), pieces.Blob()) || !isBlob && whole.Int() == pieces.Int()
			if !same || whole.Len() != pieces.Len() || whole.Short() != pieces.Short() {
				t.Fatalf("item %d differs", i)
			}
		}
	})
}

func TestAPieceThatHasBeenReadIsLetGo(t *testing.T) {
	var d Decoder
	for range 3 {
		d.Add(AppendBlob(nil, make([]byte, 1000)))
	}
	first := weak.Make(&d.Blob()[0])
	d.Blob()
	runtime.GC()
	if first.Value() != nil || d.Len() == 0 {
		t.Errorf("the first piece is kept, with %d bytes left", d.Len())
	}
}
