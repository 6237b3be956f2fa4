package vfs

import (
	"errors"
	"os"
	"testing"
)

func TestShrinkingAsksForACommitAndDoesNotWaitForIt(t *testing.T) {
	fs, err := OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer fs.Close()
	file, err := fs.Create("old")
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(file.Allocate(2*shrinkBytes), file.Close()); err != nil {
		t.Fatal(err)
	}

	folder, finish := fs.(*osFS), make(chan struct{})
	hung := folder.commits.DoChan(folder.dir, func() (any, error) { return <-finish, nil })
	if left, err := Shrink(fs, "old"); left != shrinkBytes || err != nil {
		t.Errorf("beside a commit that hangs, a step left %d bytes: %v", left, err)
	}
	close(finish)
	if !(<-hung).Shared {
		t.Error("the step asked for no commit, so its space would be discarded with that of many others")
	}
}

// B2307.
func TestAFailedCommitAfterATruncationFailsTheNextSync(t *testing.T) {
	fs, err := OS(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer fs.Close()
	file, err := fs.Create("file")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	folder := fs.(*osFS)
	sound := folder.handle
	if folder.handle, err = os.Open(folder.dir); err != nil {
		t.Fatal(err)
	}
	folder.handle.Close() // so that its sync fails
	if err := file.Truncate(0); err != nil {
		t.Fatal(err)
	}
	<-folder.commits.DoChan(folder.dir, func() (any, error) { return nil, nil })
	folder.handle = sound
	if ofFile, ofFolder := file.Sync(), fs.SyncDir(); !errors.Is(ofFile, os.ErrClosed) || !errors.Is(ofFolder, os.ErrClosed) {
		t.Errorf("the file's sync gave %v, and the folder's %v", ofFile, ofFolder)
	}
}
