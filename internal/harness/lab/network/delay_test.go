//go:build linux

package network

import (
	"bytes"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const helperArgument = "delay-line"

func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != helperArgument {
		os.Exit(m.Run())
	}
	if err := DelayMain(); err != nil {
		panic(err)
	}
}

// B2170. A pair of sockets stands for the tap, and this process closes the line's end, so only the helper can carry a frame.
func TestADelayLineCarriesFramesInAProcessOfItsOwn(t *testing.T) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	host, tap := os.NewFile(uintptr(fds[0]), "host"), os.NewFile(uintptr(fds[1]), "tap")
	defer host.Close()
	line, err := startDelayLine(tap, []string{os.Args[0], helperArgument})
	if tap.Close(); err != nil {
		t.Fatal(err)
	}
	broadcast, frames := bytes.Repeat([]byte{0xff}, 60), [][]byte{bytes.Repeat([]byte{2}, 9000), bytes.Repeat([]byte{4}, 60)}
	for _, delay := range []time.Duration{time.Millisecond, 30 * time.Millisecond} {
		if err := line.set(delay); err != nil {
			t.Fatal(err)
		}
		sent := time.Now()
		for _, frame := range [][]byte{frames[0], broadcast, frames[1]} {
			if _, err := host.Write(frame); err != nil {
				t.Fatal(err)
			}
		}
		for _, want := range frames {
			got := make([]byte, 1<<16)
			n, err := host.Read(got)
			if took := time.Since(sent); err != nil || !bytes.Equal(got[:n], want) || took < delay {
				t.Fatalf("got %d bytes after %v, with error %v; want %d after at least %v", n, took, err, len(want), delay)
			}
		}
	}
	if line.close(); !line.helper.ProcessState.Success() {
		t.Errorf("the helper ended with %v", line.helper.ProcessState)
	}
	if line.set(time.Second) == nil {
		t.Error("a line whose helper has ended took a delay")
	}
}
