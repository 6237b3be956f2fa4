package node

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrystone/steadyhand/internal/backup/snapshot"
	"github.com/quarrystone/steadyhand/internal/core/replica"
	"github.com/quarrystone/steadyhand/internal/core/store"
	"github.com/quarrystone/steadyhand/internal/storage/datadir"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// The folder and the backup were written by the last program whose folders had format 3, and the hash is
// what that program made of them. The log has leases granted and expired, deletes, trimmed history, and users.
func TestAnOlderFolderAndBackupOpenWithTheSameState(t *testing.T) {
	const hashThen uint64 = 0x4dd36d200e116c3e
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	archive, err := zip.OpenReader("testdata/format3.zip")
	check(err)
	defer archive.Close()
	dir := t.TempDir()
	check(os.CopyFS(dir, archive))

	folder, err := vfs.OS(filepath.Join(dir, "folder"))
	check(err)
	defer folder.Close()
	owner, err := datadir.Owner(folder)
	check(err)
	for range 2 { // The second time it is marked as this program's.
		st := store.New()
		files, recovered, err := datadir.Open(folder, owner, datadir.Options{}, replica.Machine(st))
		check(err)
		if st.Hash() != hashThen || len(recovered.Damage) > 0 {
			t.Errorf("the folder has hash %#x at revision %d, and damage %v", st.Hash(), st.Revision(), recovered.Damage)
		}
		check(files.Close())
		st.Close()
	}

	file, err := archive.Open("backup")
	check(err)
	defer file.Close()
	backup, err := snapshot.NewReader(file)
	check(err)
	st := store.New()
	defer st.Close()
	if _, err := backup.Load(st); err != nil || st.Hash() != hashThen {
		t.Errorf("the backup has hash %#x: %v", st.Hash(), err)
	}
}
