package main

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/internal/base/wire"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/localtest"
)

// A peerFilter is a proxy in front of a replica's peer port, which can discard what one member sends.
type peerFilter struct{ blocked atomic.Uint64 }

func (f *peerFilter) serve(l net.Listener, address string) {
	for {
		from, err := l.Accept()
		if err != nil {
			return
		}
		go f.carry(from, address)
	}
}

func (f *peerFilter) carry(from net.Conn, address string) {
	defer from.Close()
	to, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer to.Close()
	go func() {
		_, _ = io.Copy(from, to)
		from.Close()
	}()
	sender, err := readSender(io.TeeReader(from, to))
	buffer := make([]byte, 64<<10)
	for err == nil {
		var n int
		n, err = from.Read(buffer)
		if f.blocked.Load() == sender {
			_, _ = io.Copy(io.Discard, from)
			return
		}
		_, _ = to.Write(buffer[:n])
	}
}

// readSender reads the greeting of a peer connection: a preface, a length and a Hello.
func readSender(r io.Reader) (uint64, error) {
	var header struct {
		Preface [8]byte
		Length  uint32
	}
	if err := binary.Read(r, binary.BigEndian, &header); err != nil {
		return 0, err
	}
	body := make([]byte, header.Length)
	if _, err := io.ReadFull(r, body); err != nil {
		return 0, err
	}
	var hello wire.Hello
	err := hello.UnmarshalVTUnsafe(body)
	return hello.From, err
}

func TestAStockClientWithOneEndpointOutlastsABadLink(t *testing.T) {
	for name, bothWays := range map[string]bool{"to the leader": false, "both ways": true} {
		t.Run(name, func(t *testing.T) {
			var filters []*peerFilter
			c := localtest.StartWith(t, local.Config{Replicas: 3, PeerRelay: func(address string) (string, error) {
				l, err := net.Listen("tcp", "127.0.0.1:0")
				must(t, err)
				t.Cleanup(func() { l.Close() })
				filter := new(peerFilter)
				filters = append(filters, filter)
				go filter.serve(l, address)
				return l.Addr().String(), nil
			}})
			leader := 0
			eventually(t, func() error {
				leader = (leader + 1) % 3
				if s := inspect(t, c, leader); s.Leader != s.MemberId {
					return fmt.Errorf("%s does not lead", c.Name(leader))
				}
				return nil
			})
			follower := (leader + 1) % 3
			ctx, cli := patient(t), connectStock(t, c.Endpoints()[follower:follower+1])
			const ttlSeconds = 6
			lease, err := cli.Grant(ctx, ttlSeconds)
			must(t, err)
			_, err = cli.KeepAlive(ctx, lease.ID)
			must(t, err)

			filters[leader].blocked.Store(inspect(t, c, follower).MemberId)
			if bothWays {
				filters[follower].blocked.Store(inspect(t, c, leader).MemberId)
			}
			events := cli.Watch(ctx, "k", clientv3.WithCreatedNotify())
			<-events
			for end := time.Now().Add((ttlSeconds + 1) * time.Second); time.Now().Before(end); {
				put, err := cli.Put(ctx, "k", "v", clientv3.WithLease(lease.ID))
				must(t, err)
				seen := <-events
				if len(seen.Events) != 1 || seen.Events[0].Kv.ModRevision != put.Header.Revision {
					t.Fatalf("after a put at revision %d, the watch got %+v", put.Header.Revision, seen)
				}
				time.Sleep(100 * time.Millisecond)
			}
			awaitStatus(t, c, 1, "The link between", c.Name(3-leader-follower)+" carries their messages")
		})
	}
}
