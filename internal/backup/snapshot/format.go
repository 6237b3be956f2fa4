// Package snapshot is the backup file: how it is written, checked and loaded, and a folder of them.
//
// A backup is one export of the store. Its records are read over many seconds, but together
// they give exactly the state at one moment: that of the last chunk marked Current.
package snapshot

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/pipeline"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/core/store"
)

// Numbers are little-endian. The origin and the summary are JSON.
//
//	file   magic:8 format:4 origin chunk... summary zeros sha256:32
//	frame  kind:1 length:4 data
//
// The zeros fill up to a multiple of blockBytes, because etcdctl wants a backup to end so.
const (
	magic      = "STDYHBAK"
	blockBytes = 512

	originFrame, chunkFrame, summaryFrame = 'O', 'C', 'S'
	frameHeaderBytes                      = 5

	// chunksInHand lets each stage of reading or writing work on one while another waits for it.
	chunksInHand = 8
)

var (
	// ErrDamaged means that a backup has been altered or cut short.
	ErrDamaged = errors.New("the backup is damaged")
	// ErrNotABackup means that a file does not begin as a backup does.
	ErrNotABackup = errors.New("this is not a Steadyhand backup (one of etcd's takes `steadyhand snapshot import`)")
)

// An Origin is what is known of a backup when it begins.
type Origin struct {
	ClusterID uint64    `json:"cluster_id"`
	Member    string    `json:"member"`
	Version   string    `json:"version"`
	Began     time.Time `json:"began"`
	// Stale means that no quorum confirmed the member to be up to date.
	Stale bool `json:"stale"`
	// EstimatedBytes is a guess at the file's size, which grows with the writes meanwhile.
	EstimatedBytes int64 `json:"estimated_bytes"`
}

// A Summary describes the state in a backup.
type Summary struct {
	Revision int64  `json:"revision"`
	Index    uint64 `json:"index"`
	Bytes    int64  `json:"bytes"` // of the keys and values
	Leases   int    `json:"leases"`
	// StateHash covers everything, and KeysHash is what HashKV gives for the revision.
	StateHash string `json:"state_hash"`
	KeysHash  uint32 `json:"keys_hash"`
}

// Summarize describes a store as it is now.
func Summarize(st *store.Store) Summary {
	index, _ := st.Applied()
	return Summary{
		Revision: st.Revision(), Index: index, Bytes: st.Bytes(), Leases: st.Leases(),
		StateHash: fmt.Sprintf("%016x", st.Hash()), KeysHash: st.KeysHash(),
	}
}

// A Writer writes one backup. After an error it does nothing but repeat it.
type Writer struct {
	out     io.Writer
	sum     hash.Hash
	written int64
	err     error
}

// NewWriter begins a backup.
func NewWriter(out io.Writer, origin Origin) *Writer {
	w := &Writer{out: out, sum: sha256.New()}
	w.write(binary.LittleEndian.AppendUint32([]byte(magic), version.Backup))
	w.describe(originFrame, origin)
	return w
}

// Append adds the export's next chunk, without the secret that seals tokens, and does not keep it.
func (w *Writer) Append(chunk []byte) error {
	chunk, err := store.WithoutSecret(chunk)
	if w.err = errors.Join(w.err, err); w.err == nil {
		w.frame(chunkFrame, chunk)
	}
	return w.err
}

// Finish ends the backup, after the export's final chunk.
func (w *Writer) Finish(s Summary) error {
	w.describe(summaryFrame, s)
	w.write(make([]byte, -w.written&(blockBytes-1)))
	w.write(w.sum.Sum(nil))
	return w.err
}

func (w *Writer) describe(kind byte, v any) {
	text, err := json.Marshal(v)
	w.err = errors.Join(w.err, err)
	w.frame(kind, text)
}

func (w *Writer) frame(kind byte, data []byte) {
	w.write(binary.LittleEndian.AppendUint32([]byte{kind}, uint32(len(data))))
	w.write(data)
}

func (w *Writer) write(b []byte) {
	if w.err == nil {
		w.sum.Write(b)
		w.written += int64(len(b))
		_, w.err = w.out.Write(b)
	}
}

// A Reader reads one backup. Nothing in it is to be trusted until Check or Load has succeeded.
type Reader struct {
	Origin Origin

	in   *bufio.Reader
	sum  hash.Hash
	read int64
}

// A frame is one that has been read.
type frame struct {
	whole  bytes.Buffer
	end    int64 // in the file
	parsed store.Parsed
}

func (f *frame) kind() byte   { return f.whole.Bytes()[0] }
func (f *frame) data() []byte { return f.whole.Bytes()[frameHeaderBytes:] }

// NewReader reads a backup's beginning.
func NewReader(in io.Reader) (*Reader, error) {
	r := &Reader{in: bufio.NewReader(in), sum: sha256.New()}
	start, err := r.next(int64(len(magic)))
	if errors.Is(err, ErrDamaged) || err == nil && string(start) != magic {
		return nil, ErrNotABackup
	} else if err != nil {
		return nil, err
	}
	format, err := r.next(4)
	if err != nil {
		return nil, err
	}
	if found := binary.LittleEndian.Uint32(format); found != version.Backup {
		return nil, &version.FormatError{What: "the backup", Found: int(found), Readable: version.Backup}
	}
	var f frame
	err = r.readFrame(&f)
	if err == nil && (f.kind() != originFrame || json.Unmarshal(f.data(), &r.Origin) != nil) {
		err = r.damage("has a malformed beginning")
	}
	r.sum.Write(f.whole.Bytes())
	return r, err
}

// Check reads the rest, and checks that it is just as it was written.
func (r *Reader) Check() (Summary, error) { return r.each() }

// Load is Check, and also rebuilds the state in an empty store and checks that against the summary.
func (r *Reader) Load(st *store.Store) (Summary, error) {
	final := false
	parse := func(f *frame) error { return f.parsed.Parse(f.data()) }
	build := func(f *frame) (err error) {
		_, final, err = st.Importer().Add(&f.parsed)
		return err
	}
	st.Importer().PostponeOrder()
	summary, err := r.each(forChunks(parse), forChunks(build))
	st.Importer().Order(pipeline.Each)
	if err == nil && (!final || Summarize(st) != summary) {
		err = fmt.Errorf("%w: its state is not the one that it describes", ErrDamaged)
	}
	return summary, err
}

// forChunks makes a stage that passes over other frames, and whose failures are damage.
func forChunks(stage func(*frame) error) func(*frame) error {
	return func(f *frame) error {
		if f.kind() != chunkFrame {
			return nil
		}
		err := stage(f)
		if err != nil && !errors.As(err, new(*version.FormatError)) {
			return damage(fmt.Sprintf("has a bad chunk (%v)", err), f.end)
		}
		return err
	}
}

// each reads the remaining frames on one core, sums them on another, and gives each stage one more.
func (r *Reader) each(stages ...func(*frame) error) (s Summary, err error) {
	read := func(f *frame) (last bool, err error) {
		if err := r.readFrame(f); err != nil || f.kind() == chunkFrame {
			return false, err
		}
		if f.kind() != summaryFrame || json.Unmarshal(f.data(), &s) != nil {
			return true, r.damage("has a malformed part")
		}
		return true, nil
	}
	sum := func(f *frame) error {
		_, err := r.sum.Write(f.whole.Bytes())
		return err
	}
	if err := pipeline.Run(chunksInHand, read, append(stages, sum)...); err != nil {
		return s, err
	}
	if _, err := r.next(-r.read & (blockBytes - 1)); err != nil {
		return s, err
	}
	want := r.sum.Sum(nil)
	if got, err := r.next(sha256.Size); err != nil {
		return s, err
	} else if !bytes.Equal(got, want) {
		return s, fmt.Errorf("%w: its SHA-256 sum is wrong", ErrDamaged)
	}
	if _, err = r.in.ReadByte(); err == nil {
		return s, r.damage("goes on after its end")
	} else if !errors.Is(err, io.EOF) {
		return s, err
	}
	return s, nil
}

// readFrame leaves the sum to its caller.
func (r *Reader) readFrame(f *frame) error {
	f.whole.Reset()
	if err := r.readInto(&f.whole, frameHeaderBytes); err != nil {
		return err
	}
	length := int64(binary.LittleEndian.Uint32(f.whole.Bytes()[1:]))
	f.end = r.read + length
	return r.readInto(&f.whole, length)
}

// next reads n bytes, and adds them to the sum.
func (r *Reader) next(n int64) ([]byte, error) {
	var data bytes.Buffer
	err := r.readInto(&data, n)
	r.sum.Write(data.Bytes())
	return data.Bytes(), err
}

// readInto appends n bytes. It allocates only as they arrive.
func (r *Reader) readInto(data *bytes.Buffer, n int64) error {
	got, err := io.CopyN(data, r.in, n)
	r.read += got
	if errors.Is(err, io.EOF) {
		return r.damage("ends too soon")
	}
	return err
}

func (r *Reader) damage(what string) error { return damage(what, r.read) }

func damage(what string, at int64) error {
	return fmt.Errorf("%w: it %s, at byte %d", ErrDamaged, what, at)
}
