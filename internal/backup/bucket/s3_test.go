package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarrystone/steadyhand/internal/backup/bucket/s3test"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A link is a listener in memory, whose connections carry so many bytes a second towards it. Zero is no limit.
type link struct {
	conns chan net.Conn
	rate  int
}

func (l link) Accept() (net.Conn, error) {
	if conn, open := <-l.conns; open {
		return narrowConn{conn, l.rate}, nil
	}
	return nil, net.ErrClosed
}

func (l link) Close() error   { close(l.conns); return nil }
func (l link) Addr() net.Addr { return new(net.TCPAddr) }

type narrowConn struct {
	net.Conn
	rate int
}

func (c narrowConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if c.rate > 0 {
		time.Sleep(time.Duration(n) * time.Second / time.Duration(c.rate))
	}
	return n, err
}

// withStore runs a test in virtual time.
func withStore(t *testing.T, store *s3test.Store, rate int, test func(*testing.T, Bucket)) {
	synctest.Test(t, func(t *testing.T) {
		l, server := link{make(chan net.Conn), rate}, &http.Server{Handler: store}
		go server.Serve(l)
		defer time.Sleep(time.Minute) // for the connections to notice
		defer server.Close()
		env := s3test.Env("http://127.0.0.1:9000")
		b, err := openS3("s3://bucket", func(name string) string { return env[name] }, func(bool) (*http.Transport, error) {
			return &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				l.conns <- far
				return near, nil
			}}, nil
		})
		must(t, err)
		test(t, b)
	})
}

// faultAt spoils the first so many requests with a method.
func faultAt(method string, times int64, fault s3test.Fault) *s3test.Store {
	var seen atomic.Int64
	return &s3test.Store{Fault: func(m, _ string) s3test.Fault {
		if m == method && seen.Add(1) <= times {
			return fault
		}
		return s3test.None
	}}
}

func someBytes(n int) []byte { return bytes.Repeat([]byte("0123456"), n/7) }

func read(ctx context.Context, b Bucket, name string) ([]byte, error) {
	in, _, err := b.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	return io.ReadAll(in)
}

func holds(t *testing.T, b Bucket, name string, want []byte) {
	t.Helper()
	if got, err := read(t.Context(), b, name); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%s has %d bytes, want %d: %v", name, len(got), len(want), err)
	}
}

// writers are the ways in which an object gets to the store: whole or in parts, and with or without a known size.
func writers(t *testing.T, store func() *s3test.Store, rate int, test func(t *testing.T, b Bucket, data []byte, write func() error)) {
	for _, size := range []int{100_000, partBytes + 100_000} {
		data := someBytes(size)
		withStore(t, store(), rate, func(t *testing.T, b Bucket) {
			test(t, b, data, func() error { return b.Put(t.Context(), "object", data) })
		})
		withStore(t, store(), rate, func(t *testing.T, b Bucket) {
			test(t, b, data, func() error {
				return b.Upload(t.Context(), "object", func(w io.Writer) error { _, err := w.Write(data); return err })
			})
		})
	}
}

// B2312
func TestAnUploadThatIsDamagedOnItsWayIsNotKept(t *testing.T) {
	writers(t, func() *s3test.Store { return faultAt(http.MethodPut, 1, s3test.Flip) }, 0, func(t *testing.T, b Bucket, data []byte, write func() error) {
		if write() == nil {
			t.Errorf("a damaged upload of %d bytes succeeded", len(data))
		}
		must(t, write())
		holds(t, b, "object", data)
	})
}

// B2318
func TestAnUploadGoesOnWhileBytesMove(t *testing.T) {
	writers(t, func() *s3test.Store { return new(s3test.Store) }, 20_000, func(t *testing.T, b Bucket, data []byte, write func() error) {
		must(t, write())
		holds(t, b, "object", data)
	})
}

// B2318
func TestALostRequestIsRepeatedWithinSeconds(t *testing.T) {
	writers(t, func() *s3test.Store { return faultAt(http.MethodPut, 1, s3test.Lose) }, 0, func(t *testing.T, b Bucket, data []byte, write func() error) {
		began := time.Now()
		if must(t, write()); time.Since(began) > 12*time.Second {
			t.Errorf("%d bytes took %v", len(data), time.Since(began))
		}
		holds(t, b, "object", data)
	})
}

func TestASlowStoreIsWaitedForAndAHungOneIsNot(t *testing.T) {
	for delay, want := range map[time.Duration]error{30 * time.Second: nil, 2 * time.Minute: errStalled} {
		store := &s3test.Store{Fault: func(string, string) s3test.Fault { time.Sleep(delay); return s3test.None }}
		withStore(t, store, 0, func(t *testing.T, b Bucket) {
			defer time.Sleep(delay)
			if err := b.Put(t.Context(), "object", []byte("data")); !errors.Is(err, want) {
				t.Errorf("a store that takes %v gives %v", delay, err)
			}
		})
	}
}

// B2320
func TestABrokenDownloadIsResumed(t *testing.T) {
	data := someBytes(1 << 20)
	withStore(t, faultAt(http.MethodGet, 10, s3test.Cut), 0, func(t *testing.T, b Bucket) {
		must(t, b.Put(t.Context(), "object", data))
		holds(t, b, "object", data)
	})
	// Half of one byte is none, so this one never ends.
	withStore(t, faultAt(http.MethodGet, 1000, s3test.Cut), 0, func(t *testing.T, b Bucket) {
		must(t, b.Put(t.Context(), "object", data))
		if _, err := read(t.Context(), b, "object"); err == nil || errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("got %v, which would pass for a file that has been cut", err)
		}
	})
}

func TestADownloadIsNotResumedFromAnotherObject(t *testing.T) {
	withStore(t, faultAt(http.MethodGet, 1, s3test.Cut), 0, func(t *testing.T, b Bucket) {
		must(t, b.Put(t.Context(), "object", []byte("the first")))
		in, _, err := b.Get(t.Context(), "object")
		must(t, errors.Join(err, b.Put(t.Context(), "object", []byte("THE OTHER"))))
		defer in.Close()
		if got, err := io.ReadAll(in); err == nil {
			t.Errorf("got %q", got)
		}
	})
}

func TestAListingKeepsToItsBounds(t *testing.T) {
	check := func(t *testing.T, b Bucket) {
		for i := range 9 {
			must(t, b.Put(t.Context(), fmt.Sprint("in/", i), nil))
		}
		want := []Object{{Name: "in/3"}, {Name: "in/4"}, {Name: "in/5"}}
		if got, err := b.ListBetween(t.Context(), "in/", "2", "6"); err != nil || !slices.Equal(got, want) {
			t.Errorf("got %v: %v", got, err)
		}
	}
	check(t, folder(t.TempDir()))
	store := faultAt(http.MethodGet, 2, s3test.Cut)
	store.Page = 2
	withStore(t, store, 0, check)
}

func TestExpiredCredentialsAreToldFromOtherFailures(t *testing.T) {
	for fault, want := range map[s3test.Fault]bool{s3test.Expired: true, s3test.Refuse: false} {
		withStore(t, faultAt(http.MethodPut, 1000, fault), 0, func(t *testing.T, b Bucket) {
			if err := b.Put(t.Context(), "object", nil); err == nil || errors.Is(err, ErrCredentials) != want {
				t.Errorf("got %v", err)
			}
		})
	}
}
