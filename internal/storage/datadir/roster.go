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
	return replaceFile(folder, rosterName, sealRoster(id, roster))
}

// HeardRoster returns what KeepRoster last stored for id, or nil if that cannot be read whole.
func HeardRoster(folder vfs.FS, id Identity) []byte {
	file, err := folder.Open(rosterName)
	if err != nil {
		return nil
	}
	defer file.Close()
	contents, _ := io.ReadAll(io.NewSectionReader(file, 0, maxRosterBytes)) // The checksum shows a short read.
	roster := contents[min(len(contents), len(sealRoster(id, nil))):]
	if !bytes.Equal(contents, sealRoster(id, roster)) {
		return nil
	}
	return roster
}

// ForgetRoster undoes KeepRoster. That is durable once the folder has been synced.
func ForgetRoster(folder vfs.FS) error {
	if err := folder.Remove(rosterName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func sealRoster(id Identity, roster []byte) []byte {
	le := binary.LittleEndian
	body := append(le.AppendUint64(le.AppendUint64(nil, id.ClusterID), id.MemberID), roster...)
	return append(le.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...)
}
