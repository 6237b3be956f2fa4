package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/quarrystone/steadyhand/internal/base/version"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
	"github.com/quarrystone/steadyhand/internal/storage/wal"
)

const (
	identityName     = "identity"
	maxIdentityBytes = 64 << 10
)

// Identity says whose folder this is.
type Identity struct {
	ClusterID, MemberID uint64
	Name                string
	// Founder says that an operator made the folder for a new cluster.
	Founder bool `json:",omitempty"`
	// MadeAt is when that was, in nanoseconds since 1970, if it is known.
	MadeAt int64 `json:",omitempty"`
	// InitialCluster and Token are a founder's settings of those names. Until its state has a roster, nothing else names the members.
	InitialCluster, Token string `json:",omitempty"`
}

// A label is the identity file's one line: a checksum, a space and this as JSON.
// The line is there twice, so that one corrupt copy still tells whose folder it is.
type label struct {
	Format int
	Identity
}

func labelLine(text string) string {
	return fmt.Sprintf("%08x %s", crc32.ChecksumIEEE([]byte(text)), text)
}

func encodeLabel(l label) []byte {
	text, _ := json.Marshal(l) // numbers and a string cannot fail
	return []byte(strings.Repeat(labelLine(string(text))+"\n", 2))
}

// decodeLabel returns what the file says, and how many intact copies say it.
func decodeLabel(b []byte) (l label, copies int) {
	for line := range strings.SplitSeq(string(b), "\n") {
		_, text, _ := strings.Cut(line, " ")
		var candidate label
		if line == labelLine(text) && json.Unmarshal([]byte(text), &candidate) == nil {
			l, copies = candidate, copies+1
		}
	}
	return l, copies
}

type labelState int

const (
	labelMissing labelState = iota
	labelUnreadable
	labelWorn // readable, but corrupt in part
	labelOld  // to be written again, so that older versions keep out
	labelIntact
)

// ErrOtherCluster begins the refusal of another cluster's folder.
var ErrOtherCluster = errors.New("the data folder belongs to another cluster")

// Owner returns whose a folder says that it is, or the zero Identity if it does not say.
// If only the log says it, there are just the IDs.
func Owner(folder vfs.FS) (Identity, error) {
	l, copies, err := readLabel(forgive(folder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Identity{}, err
	}
	if copies > 0 {
		return l.Identity, nil
	}
	if names, _ := folder.List(); slices.Contains(names, foundingName) { // Inspect reports any error.
		return Identity{}, errHalfRestored
	}
	_, err = wal.Inspect(forgive(folder), wal.Owner{}, 0)
	if owned := new(wal.OwnerError); errors.As(err, &owned) {
		return Identity{ClusterID: owned.Found.ClusterID, MemberID: owned.Found.MemberID}, nil
	}
	return Identity{}, err
}

// Disown makes a closed folder that holds no entries and no state as good as new. The identity
// goes last, so that the log is never left without one.
func Disown(folder vfs.FS) error {
	if err := errors.Join(wal.Erase(folder), ForgetRoster(folder)); err != nil {
		return err
	}
	if err := folder.Remove(identityName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return folder.SyncDir()
}

func readLabel(folder vfs.FS) (l label, copies int, err error) {
	file, err := folder.Open(identityName)
	if err != nil {
		return l, 0, err
	}
	defer file.Close()
	b, err := io.ReadAll(io.NewSectionReader(file, 0, maxIdentityBytes))
	l, copies = decodeLabel(b)
	return l, copies, err
}

// checkIdentity returns an error if the folder says that it is not for id.
func checkIdentity(folder vfs.FS, id Identity) (labelState, error) {
	switch l, copies, err := readLabel(folder); {
	case errors.Is(err, fs.ErrNotExist):
		return labelMissing, nil
	case err != nil:
		return 0, err
	case copies == 0:
		return labelUnreadable, nil
	case l.Format < version.OldestFolder || l.Format > version.Folder:
		return 0, &version.FormatError{What: "the data folder", Found: l.Format, Readable: version.Folder}
	case l.ClusterID != id.ClusterID:
		return 0, fmt.Errorf("%w: to %q of cluster %x, while this is %q of cluster %x",
			ErrOtherCluster, l.Name, l.ClusterID, id.Name, id.ClusterID)
	case l.MemberID != id.MemberID || l.Name != string([]rune(id.Name)): // JSON keeps only valid UTF-8
		return 0, fmt.Errorf("the data folder belongs to another replica: to %q (%x), while this is %q (%x)",
			l.Name, l.MemberID, id.Name, id.MemberID)
	case copies == 1:
		return labelWorn, nil
	case l.Format != version.Folder:
		return labelOld, nil
	}
	return labelIntact, nil
}

func writeIdentity(folder vfs.FS, id Identity) error {
	return replaceFile(folder, identityName, encodeLabel(label{version.Folder, id}))
}

// replaceFile leaves either the old contents or the new ones, whenever the power fails.
func replaceFile(folder vfs.FS, name string, contents []byte) error {
	unfinished := name + "-unfinished"
	file, err := folder.Create(unfinished)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(contents, 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := folder.Rename(unfinished, name); err != nil {
		return err
	}
	return folder.SyncDir()
}
