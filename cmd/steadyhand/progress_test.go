package main

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestProgressIsShownWithoutATerminal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out strings.Builder
		bar := newByteBar(&out, "saving", 0)
		bar.expect(20)
		for range 12 {
			time.Sleep(time.Second)
			bar.Write([]byte{0})
		}
		if want := "saving: 25%\nsaving: 50%\n"; out.String() != want {
			t.Errorf("it wrote %q, want %q", &out, want)
		}
	})
}
