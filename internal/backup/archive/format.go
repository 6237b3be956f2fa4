// Package archive keeps a cluster's backups and the committed log between them, and rebuilds its state at any moment that they cover.
//
// Each history has a folder, named by its ID, so two are never joined. In it are:
//
//	state-TIME-RANDOM          a backup, as `snapshot save` writes it
//	base-POSITION-TIME-RANDOM  says that this backup is whole, and where in the log it stands. It is written last.
//	start-POSITION-TIME-RANDOM the same, for a backup to which no archived log leads
//	log-POSITION-INDEX         a segment: the entries after INDEX, up to POSITION
//	gap-POSITION               says that this position was restorable, and that the log after it was not to be had
//	gap-POSITION-parted        says that the cluster came back with a log that does not pass through this position
//	newest                     the newest restorable position, and whose history this is
//
// Only backups and segments are encrypted. So an archiver can resume, and `archive list` works, without the private key.
//
// Invariants:
//   - No object but newest ever changes, and newest is written after all that it needs. Two archivers therefore do no harm:
//     their segments overlap, and either's will do.
//   - Each object holds its own name and a checksum, and each entry the hash of the state that it led to. So a replay
//     either reaches the very state that the cluster had, or fails.
//   - No object holds the secret that seals tokens, or a token that the cluster would accept. Segments do hold
//     the tickets of locks, which a replay needs.
package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/base/wire"
)

// Every object but a backup is in an envelope. Its format is little-endian, and lengths are varints.
//
//	envelope  magic:8 format:4 length name body sha256:32
//
// The body of a segment is api.LoggedEntry messages, each after its length. That of newest is JSON, and
// that of a backup's marker is bucket.Keys.Digest, or from release 0.6 nothing. A gap has none.
const magic = "STDYHARC"

const (
	stateKind, baseKind, startKind, logKind, gapKind = "state", "base", "start", "log", "gap"

	partedSuffix = "parted"
	newestName   = "newest"
	timeLayout   = "20060102T150405.000000Z"
)

// ErrDamaged means that an object of the archive is missing, cut, altered or from somewhere else.
var ErrDamaged = errors.New("the archive is damaged")

func damage(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// A Position identifies the state just after one entry of a history's log. The zero value is none.
type Position struct {
	Index    uint64 `json:"index"`
	Revision int64  `json:"revision"`
	Hash     uint64 `json:"hash,string"`
	// Time is by a replica's clock. Every write in the state had reached the leader by then.
	Time time.Time `json:"time"`
}

func positionOf(p *api.LogPosition) Position {
	return Position{p.GetIndex(), p.GetRevision(), p.GetHash(), time.UnixMicro(p.GetUnixMicros()).UTC()}
}

func (p Position) encode() *api.LogPosition {
	return &api.LogPosition{Index: p.Index, Revision: p.Revision, Hash: p.Hash, UnixMicros: p.Time.UnixMicro()}
}

// seenAt returns the position, which is known to have been the newest at some time.
func (p Position) seenAt(t time.Time) Position {
	if t.After(p.Time) {
		p.Time = t.UTC()
	}
	return p
}

func (p Position) String() string {
	return fmt.Sprintf("revision %d (%s)", p.Revision, p.Time.Format(time.RFC3339Nano))
}

func folderOf(history uint64) string { return fmt.Sprintf("%016x/", history) }

func headName(history uint64) string { return folderOf(history) + newestName }

// Within a history's folder, the names of segments and no others sort between these.
const beforeSegments, afterSegments = logKind + "-", logKind + "."

// nameOf names an object that stands at a position. Those of one kind sort by their indexes.
func nameOf(history uint64, kind string, p Position, rest ...string) string {
	position := fmt.Sprintf("%020d-%d-%016x-%s", p.Index, p.Revision, p.Hash, p.Time.Format(timeLayout))
	return folderOf(history) + strings.Join(append([]string{kind, position}, rest...), "-")
}

// parsePosition undoes nameOf, given what follows the kind.
func parsePosition(text string) (p Position, rest string, err error) {
	next := func() (field string) {
		field, text, _ = strings.Cut(text, "-")
		return field
	}
	var errs [4]error
	p.Index, errs[0] = strconv.ParseUint(next(), 10, 64)
	p.Revision, errs[1] = strconv.ParseInt(next(), 10, 64)
	p.Hash, errs[2] = strconv.ParseUint(next(), 16, 64)
	p.Time, errs[3] = time.Parse(timeLayout, next())
	return p, text, errors.Join(errs[:]...)
}

func writeEnvelope(out io.Writer, name string, body []byte) error {
	head := protowire.AppendString(binary.LittleEndian.AppendUint32([]byte(magic), version.Archive), name)
	sum := sha256.New()
	for _, part := range [][]byte{head, body} {
		if _, err := io.MultiWriter(out, sum).Write(part); err != nil {
			return err
		}
	}
	_, err := out.Write(sum.Sum(nil))
	return err
}

// openEnvelope returns the body of the object that was found under a name.
func openEnvelope(name string, data []byte) (body []byte, _ error) {
	const headBytes = len(magic) + 4
	if len(data) < headBytes+sha256.Size || !bytes.HasPrefix(data, []byte(magic)) {
		return nil, damage("%s is cut short, or is no object of an archive", name)
	}
	data, sum := data[:len(data)-sha256.Size], data[len(data)-sha256.Size:]
	if sha256.Sum256(data) != [sha256.Size]byte(sum) {
		return nil, damage("%s has been cut or altered: its SHA-256 sum is wrong", name)
	}
	if format := binary.LittleEndian.Uint32(data[len(magic):]); format != version.Archive {
		return nil, &version.FormatError{What: "the archive", Found: int(format), Readable: version.Archive}
	}
	ownName, n := protowire.ConsumeString(data[headBytes:])
	if ownName != name {
		return nil, damage("%s is another object, which was written as %q", name, ownName)
	}
	return data[headBytes+n:], nil
}

// appendEntry adds an entry to the body of a segment.
func appendEntry(body []byte, e *api.LoggedEntry) []byte {
	size := e.SizeVT()
	body = append(protowire.AppendVarint(body, uint64(size)), make([]byte, size)...)
	_, _ = e.MarshalToSizedBufferVT(body[len(body)-size:]) // It cannot fail.
	return body
}

// parseEntries undoes appendEntry. The entries share the body's bytes.
func (s segment) parseEntries(body []byte) (entries []*api.LoggedEntry, _ error) {
	for len(body) > 0 {
		encoded, n := protowire.ConsumeBytes(body)
		e := new(api.LoggedEntry)
		if n < 0 || e.UnmarshalVTUnsafe(encoded) != nil || e.Position.GetIndex() != s.after+uint64(len(entries))+1 {
			return nil, damage("%s has a malformed entry", s.Name)
		}
		entries, body = append(entries, e), body[n:]
	}
	if s.after+uint64(len(entries)) != s.last.Index {
		return nil, damage("%s does not have the entries that it is named for", s.Name)
	}
	return entries, nil
}

// decodeEntry returns what a replica applied for an entry's data, which it shares.
func decodeEntry(d *wire.Decoder, data []byte) *wire.Entry {
	e := new(wire.Entry)
	if len(data) == 0 || d.Entry(data, e) != nil {
		return nil
	}
	return e
}

// unsealTokens overwrites the seal of each token in the data that an entry was decoded from. A replay goes by LoggedEntry.BadTokens instead.
func unsealTokens(e *wire.Entry) {
	unseal := func(credential []byte) {
		if token, ok := api.ParseToken(credential); ok && !token.IsJWT() {
			copy(credential, api.Token{User: token.User, Expires: token.Expires}.String())
		}
	}
	for _, b := range append(e.GetBatches(), e.GetChange().GetBatch()) {
		for _, c := range b.GetCommands() {
			unseal(c.Credential)
		}
		for _, set := range b.GetRenewals() {
			unseal(set.Credential)
		}
	}
}
