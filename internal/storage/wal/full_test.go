package wal

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

func TestALogThatHasFilledItsDiskHasRoomAfterARestart(t *testing.T) {
	const segmentBytes, entryBytes = 32 << 10, 200
	mem := vfs.NewMem()
	mem.SetCapacity(20 * segmentBytes)
	w := newWriter(t, mem, segmentBytes, entryBytes)
	for w.write() == nil {
		must(t, w.Sync())
		_ = w.Prepare() // It fails once the disk is full.
	}
	mem.Kill()
	again := newWriter(t, mem, segmentBytes, entryBytes)
	again.commit(t, 50)
	mem.Kill()
	if _, last, damage := recoverLog(t, mem, segmentBytes, 0); last != w.index+50 || damage != nil {
		t.Errorf("the log ends at %d, not at %d; damage: %q", last, w.index+50, damage)
	}
}
