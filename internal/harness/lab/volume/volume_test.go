//go:build linux

package volume

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func fileSystem(t *testing.T) *Volume {
	v, err := NewFileSystem(filepath.Join(t.TempDir(), "disk"), 64<<20)
	if err != nil {
		t.Skip("this needs root and loop devices:", err)
	}
	t.Cleanup(v.Close)
	return v
}

func TestPowerLossDropsExactlyWhatWasNotSynced(t *testing.T) {
	v := fileSystem(t)
	path := filepath.Join(v.dir, "log")
	file, _ := os.Create(path)
	file.WriteString("synced........")
	file.Sync()
	file.WriteAt([]byte("rewritten, and appended"), 6)
	file.Close()
	if err := v.LosePower(); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(path); string(got) != "synced........" {
		t.Errorf("after the power loss: %q, %v", got, err)
	}
}

func TestAFullVolumeTakesNothingUntilFreed(t *testing.T) {
	v := fileSystem(t)
	write := func() error { return os.WriteFile(filepath.Join(v.dir, "f"), make([]byte, 1<<16), 0o600) }
	if err := errors.Join(v.Fill(), write()); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("when full: %v", err)
	}
	if err := errors.Join(v.Free(), write()); err != nil {
		t.Errorf("when freed: %v", err)
	}
}

func TestRollbackAndBitFlips(t *testing.T) {
	v, _ := NewFolder(filepath.Join(t.TempDir(), "disk"))
	os.Mkdir(v.Data, 0o700)
	path, old := filepath.Join(v.Data, "log"), append([]byte("old"), make([]byte, 100)...)
	os.WriteFile(path, old, 0o600)
	v.Save()
	os.WriteFile(path, []byte("new"), 0o600)
	v.Restore()
	if got, _ := os.ReadFile(path); !bytes.Equal(got, old) {
		t.Fatalf("after the rollback: %q", got)
	}
	v.FlipBits(1, rand.New(rand.NewPCG(1, 1)))
	if got, _ := os.ReadFile(path); bytes.Equal(got[:3], old[:3]) {
		t.Errorf("the flip missed the data: %q", got)
	}
	if v.LosePower() == nil || v.Fill() == nil {
		t.Error("an ordinary folder's file system was not spared")
	}
}
