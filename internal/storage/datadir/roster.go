package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

const (
	// rosterName holds the latest list of members that the replica was told of before its own log had it.
	// The file is a checksum, the owner's two IDs, and that list.
	rosterName     = "roster"
	maxRosterBytes = 4 << 20
)

// KeepRoster durably replaces the encoded roster that id has heard of.
func KeepRoster(folder vfs.FS, id Identity, roster []byte) error {
	return replaceFile(folder, rosterName, seal(id, roster))
}

// HeardRoster returns what KeepRoster last stored for id, or nil if that cannot be read whole.
func HeardRoster(folder vfs.FS, id Identity) []byte { return readSealed(folder, rosterName, id) }

// readSealed returns what was sealed for id in a file, or nil.
func readSealed(folder vfs.FS, name string, id Identity) []byte {
	file, err := folder.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	contents, _ := io.ReadAll(io.NewSectionReader(file, 0, maxRosterBytes)) // The checksum shows a short read.
	body := contents[min(len(contents), len(seal(id, nil))):]
	if !bytes.Equal(contents, seal(id, body)) {
		return nil
	}
	return body
}

// ForgetRoster undoes KeepRoster. That is durable once the folder has been synced.
func ForgetRoster(folder vfs.FS) error {
	if err := folder.Remove(rosterName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func seal(id Identity, contents []byte) []byte {
	le := binary.LittleEndian
	body := append(le.AppendUint64(le.AppendUint64(nil, id.ClusterID), id.MemberID), contents...)
	return append(le.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...)
}
