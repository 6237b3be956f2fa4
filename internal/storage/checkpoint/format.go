package checkpoint

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A file is chunks, then a trailer. Numbers are little-endian, and sums CRC-32C.
//
//	chunk    length:4 sum:4 data
//	trailer  cursor number:8 base:8 index:8 term:8 lastSum:4 cursorLength:4 magic:8 version:4 sum:4
//
// A chunk's sum continues that of the chunk before, and the trailer repeats the
// last, so chunks cannot be dropped or swapped. Base is the number of the file
// that begins this one's chain.
const (
	magic         = "STDYHCKP"
	formatVersion = version.Checkpoint

	chunkHeaderBytes = 8
	trailerBytes     = 56 // without the cursor
	maxCursorBytes   = 64 << 20
	maxChunkBytes    = 1 << 30
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// A damage is an error that says what is wrong with a file's contents, as
// opposed to a failure to read them.
type damage string

func (d damage) Error() string { return string(d) }

func unimportable(err error) error {
	if errors.As(err, new(*version.FormatError)) {
		return err // not damage: another version can read it, so it must be left alone
	}
	return damage(fmt.Sprintf("cannot be imported (%v)", err))
}

func chunkSum(previous uint32, length, data []byte) uint32 {
	return crc32.Update(crc32.Update(previous, castagnoli, length), castagnoli, data)
}

type trailer struct {
	Meta
	number, base uint64
	lastSum      uint32
}

func (t trailer) encode() []byte {
	b := append([]byte(nil), t.Cursor...)
	for _, n := range []uint64{t.number, t.base, t.Index, t.Term} {
		b = le.AppendUint64(b, n)
	}
	b = le.AppendUint32(le.AppendUint32(b, t.lastSum), uint32(len(t.Cursor)))
	b = le.AppendUint32(append(b, magic...), formatVersion)
	return le.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

// readTrailer reads the trailer of a file of the given size.
func readTrailer(file io.ReaderAt, size int64) (trailer, error) {
	const corrupt = damage("has a corrupt ending")
	if size < trailerBytes {
		return trailer{}, corrupt
	}
	b := make([]byte, trailerBytes)
	if _, err := file.ReadAt(b, size-trailerBytes); err != nil {
		return trailer{}, err
	}
	cursorBytes := int64(le.Uint32(b[36:]))
	if string(b[40:48]) != magic || cursorBytes > min(size-trailerBytes, maxCursorBytes) {
		return trailer{}, corrupt
	}
	whole := make([]byte, cursorBytes+trailerBytes)
	if _, err := file.ReadAt(whole, size-int64(len(whole))); err != nil {
		return trailer{}, err
	}
	if le.Uint32(b[52:]) != crc32.Checksum(whole[:len(whole)-4], castagnoli) {
		return trailer{}, corrupt
	}
	if found := le.Uint32(b[48:]); found != formatVersion {
		return trailer{}, &version.FormatError{What: "it", Found: int(found), Readable: formatVersion}
	}
	t := trailer{number: le.Uint64(b), base: le.Uint64(b[8:]), lastSum: le.Uint32(b[32:])}
	t.Meta = Meta{le.Uint64(b[16:]), le.Uint64(b[24:]), append([]byte(nil), whole[:cursorBytes]...)}
	return t, nil
}

// readFile checks the numbered file's trailer and, unless visit is nil, passes
// it each chunk, in memory that it then uses again.
func readFile(fs vfs.FS, number uint64, visit func(chunk []byte) error) (t trailer, size int64, err error) {
	file, err := fs.Open(fileName(number))
	if err != nil {
		return trailer{}, 0, err
	}
	defer file.Close()
	if size, err = file.Size(); err != nil {
		return trailer{}, 0, err
	}
	if t, err = readTrailer(file, size); err != nil {
		return trailer{}, 0, err
	}
	if t.number != number || t.base > number {
		return trailer{}, 0, damage("belongs elsewhere in the chain")
	}
	if visit != nil {
		err = readChunks(file, size-trailerBytes-int64(len(t.Cursor)), t.lastSum, visit)
	}
	return t, size, err
}

func readChunks(file io.ReaderAt, end int64, lastSum uint32, visit func(chunk []byte) error) error {
	in := bufio.NewReader(io.NewSectionReader(file, 0, end))
	var header [chunkHeaderBytes]byte
	var sum uint32
	var chunk []byte // reused: fresh memory costs more than all the rest
	for at := int64(0); at < end; {
		corrupt := func() error { return damage(fmt.Sprintf("is corrupt at byte %d", at)) }
		if end-at < chunkHeaderBytes {
			return corrupt()
		}
		if _, err := io.ReadFull(in, header[:]); err != nil {
			return err
		}
		length := int64(le.Uint32(header[:]))
		if length > min(end-at-chunkHeaderBytes, maxChunkBytes) {
			return corrupt()
		}
		chunk = slices.Grow(chunk[:0], int(length))[:length]
		if _, err := io.ReadFull(in, chunk); err != nil {
			return err
		}
		if sum = chunkSum(sum, header[:4], chunk); sum != le.Uint32(header[4:]) {
			return corrupt()
		}
		if err := visit(chunk); err != nil {
			return unimportable(err)
		}
		at += chunkHeaderBytes + length
	}
	if sum != lastSum {
		return damage("has lost chunks")
	}
	return nil
}
