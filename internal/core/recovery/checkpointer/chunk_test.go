package checkpointer

import (
	"testing"

	"github.com/quarrystone/steadyhand/internal/storage/checkpoint"
	"github.com/quarrystone/steadyhand/internal/storage/vfs"
)

// A replica that is short of room chooses its next file by the room that this one leaves.
func TestAnUrgentBaseFreesTheOldChainAtOnce(t *testing.T) {
	const fileBytes = 5 << 20
	for urgent, wantFiles := range map[bool]int64{false: 2, true: 1} {
		folder := vfs.NewMem()
		chain, _, err := checkpoint.Load(folder, nil)
		if err != nil {
			t.Fatal(err)
		}
		for index := range uint64(2) {
			base := Chunk{Begin: true, Base: true, Urgent: urgent, Data: make([]byte, fileBytes), Commit: &checkpoint.Meta{Index: index + 1, Term: 1}}
			if err := base.WriteTo(chain); err != nil {
				t.Fatal(err)
			}
		}
		if got := folder.Used() / fileBytes; got != wantFiles {
			t.Errorf("urgent is %v, and the folder holds %d files' worth", urgent, got)
		}
	}
}
