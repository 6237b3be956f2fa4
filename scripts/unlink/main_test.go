package main

import (
	"os"
	"testing"
	"testing/fstest"
)

func TestOnlyLinksToMissingFilesBecomeText(t *testing.T) {
	const kept = "[a](b.md#c), [d](#e), [f](https://g.example/h), [all](../docs) and "
	folder := t.TempDir()
	if err := os.CopyFS(folder, fstest.MapFS{"docs/b.md": {Data: []byte(kept + "[why](../journal/i.md#j).")}}); err != nil {
		t.Fatal(err)
	}
	if err := unlink(folder); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(folder + "/docs/b.md"); string(got) != kept+"why (`journal/i.md` in the source)." {
		t.Errorf("got %q", got)
	}
}
