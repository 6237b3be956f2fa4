package memnet

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const (
	serverHost, clientHost = "10.0.0.1", "10.0.0.2"
	userTimeout            = 3 * time.Second
)

func fromClient(from, _ string) bool { return from == clientHost }

type pair struct {
	*Network
	server    *Process
	near, far net.Conn
}

func withPair(t *testing.T, test func(*testing.T, pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := pair{Network: New(t.Context(), 1, time.Millisecond, 32<<10)}
		p.server = p.Start(serverHost, 0)
		l, _ := p.server.Listen(serverHost + ":1")
		var err error
		if p.near, err = p.Start(clientHost, userTimeout).Dial(t.Context(), serverHost+":1"); err != nil {
			t.Fatal(err)
		}
		p.far, _ = l.Accept()
		test(t, p)
	})
}

// expect reads a byte, for a second at most.
func expect(t *testing.T, c net.Conn, want error) {
	t.Helper()
	_ = c.SetReadDeadline(time.Now().Add(time.Second))
	if _, err := c.Read(make([]byte, 1)); !errors.Is(err, want) {
		t.Fatalf("the read ended with %v, want %v", err, want)
	}
}

func TestANarrowPathDeliversEverythingInOrderAndThenTheEnd(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		p.Spoil(fromClient, Trouble{BytesASecond: 100_000})
		sent, began := bytes.Repeat([]byte("0123456789"), 20_000), time.Now()
		go func() {
			p.near.Write(sent)
			p.near.Close()
		}()
		got, err := io.ReadAll(p.far)
		if took := time.Since(began); err != nil || !bytes.Equal(got, sent) || took.Round(time.Second) != 2*time.Second {
			t.Errorf("read %d bytes in %v: %v", len(got), took, err)
		}
	})
}

func TestAWriteWaitsForItsReader(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		p.near.SetWriteDeadline(time.Now().Add(time.Second))
		if n, err := p.near.Write(make([]byte, 1<<20)); n != 32<<10 || !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
	})
}

func TestACutHoldsDataBackUntilTheUserTimeout(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		mend := p.Spoil(fromClient, Trouble{Cut: true})
		p.near.Write([]byte("a"))
		expect(t, p.far, os.ErrDeadlineExceeded)
		mend()
		expect(t, p.far, nil)

		p.Spoil(fromClient, Trouble{Cut: true})
		p.near.Write([]byte("b"))
		time.Sleep(userTimeout)
		expect(t, p.near, syscall.ETIMEDOUT)
	})
}

func TestAStallEndsInDeliveryOrAReset(t *testing.T) {
	for deliver, want := range map[bool]error{true: nil, false: syscall.ECONNRESET} {
		withPair(t, func(t *testing.T, p pair) {
			end := p.Stall(fromClient, 1)
			p.near.Write([]byte("a"))
			expect(t, p.far, os.ErrDeadlineExceeded)
			end(deliver)
			expect(t, p.far, want)
		})
	}
}

func TestAKillIsHeardAtOnce(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		p.server.Kill()
		expect(t, p.near, io.EOF)
		if _, err := p.Start("10.0.0.3", 0).Dial(t.Context(), serverHost+":1"); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a dial ended with %v", err)
		}
	})
}

func TestAPowerCutIsHeardOnlyByWritingToTheRebootedHost(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		p.server.PowerOff()
		p.Start(serverHost, 0)
		expect(t, p.near, os.ErrDeadlineExceeded)
		p.near.Write([]byte("a"))
		expect(t, p.near, syscall.ECONNRESET)
	})
}

func TestWhatWaitedForANarrowPathLeavesWhenThatMends(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		time.AfterFunc(time.Second, p.Spoil(fromClient, Trouble{BytesASecond: 1000}))
		sent, began := bytes.Repeat([]byte("0123456789"), 2000), time.Now()
		p.near.Write(sent)
		p.near.Close()
		got, err := io.ReadAll(p.far)
		if took := time.Since(began); err != nil || !bytes.Equal(got, sent) || took.Round(time.Second) != time.Second {
			t.Errorf("read %d bytes in %v: %v", len(got), took, err)
		}
	})
}
