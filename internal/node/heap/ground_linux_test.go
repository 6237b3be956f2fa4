package heap

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func resident(t *testing.T, address uintptr) bool {
	var state byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address, 1, uintptr(unsafe.Pointer(&state))); errno != 0 {
		t.Fatal(errno)
	}
	return state&1 != 0
}

// ranAlone runs a test in a process in which no other test has touched memory, unless this is that process.
func ranAlone(t *testing.T) bool {
	alone := "-test.run=^" + t.Name() + "$"
	if slices.Equal(os.Args[1:], []string{alone}) {
		return false
	}
	if output, err := exec.CommandContext(t.Context(), os.Args[0], alone).CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
	return true
}

// B2103.
func TestAGroundThatBeginsInUsedMemoryIsNotTouched(t *testing.T) {
	if ranAlone(t) {
		return
	}
	const size, used = 512 << 20, 16 << 20
	runtime.KeepAlive(bytes.Repeat([]byte{7}, used))
	runtime.GC()
	if g := newGround(size); resident(t, g.base+size/2) || g.used >= size {
		t.Errorf("before any use it is resident, or is not free: %d bytes are in use", g.used)
	}
}

func TestMemoryIsTouchedOnlyAheadOfGrowth(t *testing.T) {
	if ranAlone(t) {
		return
	}
	const size, grown = 512 << 20, 16 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	g := newGround(size)
	if _, _, errno := unix.Syscall(unix.SYS_MADVISE, g.base, hugePage, unix.MADV_POPULATE_WRITE); errno != 0 {
		t.Skip("this kernel cannot touch memory on request:", errno)
	}
	if g.prepare(); resident(t, g.base+3*grown) {
		t.Error("an idle process touched memory far ahead")
	}
	inUse := bytes.Repeat([]byte{7}, grown)
	if g.prepare(); !resident(t, g.base+3*grown) || resident(t, g.base+size/2) {
		t.Errorf("after growing by %d bytes it touched %d", grown, g.touched)
	}
	if bytes.Count(inUse, []byte{7}) != grown {
		t.Error("memory in use was changed")
	}
}
