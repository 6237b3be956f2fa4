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
	magic = "STDYHCKP"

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
	b = le.AppendUint32(append(b, magic...), version.Checkpoint)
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
	if found := le.Uint32(b[48:]); found != version.Checkpoint {
		return trailer{}, &version.FormatError{What: "it", Found: int(found), Readable: version.Checkpoint}
	}
	t := trailer{number: le.Uint64(b), base: le.Uint64(b[8:]), lastSum: le.Uint32(b[32:])}
	t.Meta = Meta{le.Uint64(b[16:]), le.Uint64(b[24:]), append([]byte(nil), whole[:cursorBytes]...)}
	return t, nil
}

// readFile checks the numbered file's trailer and, unless visit is nil, passes
// it each chunk, in memory that it then uses again.
func readFile(fs vfs.FS, number uint64, visit func(chunk []byte) error) (t trailer, size int64, err error) {
	r, err := openFile(fs, number, false)
	if err != nil {
		return trailer{}, 0, err
	}
	defer r.file.Close()
	for visit != nil {
		chunk, err := r.next()
		if errors.Is(err, errNoMoreChunks) {
			break
		}
		if err != nil {
			return trailer{}, 0, err
		}
		if err := visit(chunk); err != nil {
			return trailer{}, 0, unimportable(err)
		}
	}
	return r.trailer, r.size, nil
}

var errNoMoreChunks = errors.New("the file has no more chunks")

// A fileReader reads and checks the chunks of one file, in order. Its user closes the file.
type fileReader struct {
	trailer
	file          vfs.File
	in            *bufio.Reader
	size, at, end int64
	sum           uint32
	chunk         []byte // reused: fresh memory costs more than all the rest
}

// openFile checks the trailer. With distrust, what is read is the disk's and not the cache's.
func openFile(fs vfs.FS, number uint64, distrust bool) (_ *fileReader, err error) {
	r := new(fileReader)
	if r.file, err = fs.Open(fileName(number)); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			r.file.Close()
		}
	}()
	if distrust {
		if err := r.file.DropCache(); err != nil {
			return nil, err
		}
	}
	if r.size, err = r.file.Size(); err != nil {
		return nil, err
	}
	if r.trailer, err = readTrailer(r.file, r.size); err != nil {
		return nil, err
	}
	if r.number != number || r.base > number {
		return nil, damage("belongs elsewhere in the chain")
	}
	r.end = r.size - trailerBytes - int64(len(r.Cursor))
	r.in = bufio.NewReader(io.NewSectionReader(r.file, 0, r.end))
	return r, nil
}

// next returns a chunk that is valid until the next call, or errNoMoreChunks at the end of a sound file.
func (r *fileReader) next() ([]byte, error) {
	corrupt := func() error { return damage(fmt.Sprintf("is corrupt at byte %d", r.at)) }
	switch left := r.end - r.at; {
	case left == 0 && r.sum != r.lastSum:
		return nil, damage("has lost chunks")
	case left == 0:
		return nil, errNoMoreChunks
	case left < chunkHeaderBytes:
		return nil, corrupt()
	}
	var header [chunkHeaderBytes]byte
	if _, err := io.ReadFull(r.in, header[:]); err != nil {
		return nil, err
	}
	length := int64(le.Uint32(header[:]))
	if length > min(r.end-r.at-chunkHeaderBytes, maxChunkBytes) {
		return nil, corrupt()
	}
	r.chunk = slices.Grow(r.chunk[:0], int(length))[:length]
	if _, err := io.ReadFull(r.in, r.chunk); err != nil {
		return nil, err
	}
	if r.sum = chunkSum(r.sum, header[:4], r.chunk); r.sum != le.Uint32(header[4:]) {
		return nil, corrupt()
	}
	r.at += chunkHeaderBytes + length
	return r.chunk, nil
}
