package datadir

import (
	"errors"
	"testing"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func TestAFolderWhoseRestoreHadOnlyBegunDoesNotPassForEmpty(t *testing.T) {
	folder := vfs.NewMem()
	if err := Reserve(folder); err != nil {
		t.Fatal(err)
	}
	if _, err := Owner(folder); !errors.Is(err, errHalfRestored) {
		t.Errorf("got %v", err)
	}
}
