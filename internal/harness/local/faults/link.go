package faults

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A connection has at most so many reads of that size on their way. Then it is not read.
const linkReads, linkReadBytes = 1024, 32 << 10

// A link relays connections to one address, and can delay what they carry there.
type link struct {
	to    string
	delay atomic.Int64 // a time.Duration
}

// run relays until ctx ends.
func (l *link) run(ctx context.Context, listener net.Listener) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var relays sync.WaitGroup
	defer relays.Wait()
	for ctx.Err() == nil {
		if conn, err := listener.Accept(); err == nil {
			relays.Go(func() { l.relay(ctx, conn) })
		} else {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func (l *link) relay(ctx context.Context, in net.Conn) {
	defer in.Close()
	out, err := new(net.Dialer).DialContext(ctx, "tcp", l.to)
	if err != nil {
		return
	}
	hangUp := func() { in.Close(); out.Close() }
	defer context.AfterFunc(ctx, hangUp)()

	type packet struct {
		data []byte
		due  time.Time
	}
	packets := make(chan packet, linkReads)
	var halves sync.WaitGroup
	halves.Go(func() {
		defer hangUp()
		_, _ = io.Copy(in, out)
	})
	halves.Go(func() {
		defer hangUp()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			if _, err := out.Write(p.data); err != nil {
				hangUp()
			}
		}
	})
	for buffer := make([]byte, linkReadBytes); err == nil; {
		var n int
		n, err = in.Read(buffer)
		packets <- packet{slices.Clone(buffer[:n]), time.Now().Add(time.Duration(l.delay.Load()))}
	}
	close(packets)
	halves.Wait()
}
