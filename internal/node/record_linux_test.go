package node

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/quarrystone/steadyhand/internal/node/runrecord"
)

func TestARuntimeFolderIsMadeAgainAfterAFailedTry(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, err := os.MkdirTemp(runrecord.DefaultDir, "keeper-")
	check(err)
	defer os.RemoveAll(dir)
	k := &recordKeeper{log: slog.New(slog.DiscardHandler), dir: dir}
	k.open()
	defer k.close()
	check(os.RemoveAll(dir))
	check(os.WriteFile(dir, nil, 0o600))
	if !k.keep(nil) {
		t.Fatal("a record was kept without a folder")
	}
	check(os.Remove(dir))
	if k.failedAt = time.Now().Add(-reopenEvery); k.keep(nil) {
		t.Error("the folder was not made again")
	}
}
