package etcdapi

import (
	"bytes"
	"crypto/tls"
	"log/slog"
	"net"
	"runtime"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/quarrystone/steadyhand/internal/base/secure"
	"github.com/quarrystone/steadyhand/internal/base/secure/pki"
	"github.com/quarrystone/steadyhand/internal/base/service"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A pairing turns the two ends of a TCP connection into those that client and server use.
type pairing func(near, far net.Conn) (client, server net.Conn)

func overTLS(t *testing.T) pairing {
	authority := must(pki.New(t.TempDir()))
	own := must(authority.Issue("server", "server"))
	keys := must(secure.Load(secure.Settings{CertFile: own.CertFile, KeyFile: own.KeyFile}, slog.New(slog.DiscardHandler)))
	config := authority.Trusting()
	config.ServerName = "server"
	return func(near, far net.Conn) (net.Conn, net.Conn) {
		client := tls.Client(near, config)
		go client.Handshake()
		return client, must(keys.Accept(t.Context(), far))
	}
}

// openStream sends what etcd's Go client does, and one empty request.
func openStream(to *http2.Framer, stream uint32, path string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", path}, {"content-type", "application/grpc"},
		{rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader}, {rpctypes.MetadataClientAPIVersionKey, "3.7"},
	} {
		encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	to.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true})
	to.WriteData(stream, false, make([]byte, 5))
}

// addWorker has a client renew a lease and get an event. Nothing is left of that client but its socket.
func (f *fixture) addWorker(t *testing.T, l net.Listener, pair pairing) {
	near := must(net.Dial("tcp", l.Addr().String()))
	t.Cleanup(func() { near.Close() })
	client, server := pair(near, must(l.Accept()))
	f.server.ServeConn(server, []byte(http2.ClientPreface), nil)
	frames := http2.NewFramer(client, client)
	frames.WriteSettings()
	openStream(frames, 1, pb.Lease_LeaseKeepAlive_FullMethodName)
	openStream(frames, 3, pb.Watch_Watch_FullMethodName)
	(<-f.calls).Done(service.Answer{Body: encode(&pb.LeaseKeepAliveResponse{TTL: 5})})
	w := <-f.watches
	<-w.requests
	w.sink.Send(nil, make([]byte, 12<<10))
	for responses := 0; responses < 2; {
		if must(frames.ReadFrame()).Header().Type == http2.FrameData {
			responses++
		}
	}
}

func memoryInUse() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

func TestARestingWorkerHasNoGoroutineAndLittleMemory(t *testing.T) {
	const first, workers = 50, 400
	for _, c := range []struct {
		name      string
		pair      pairing
		mostBytes int
	}{
		{"plain", func(near, far net.Conn) (net.Conn, net.Conn) { return near, far }, 8 << 10},
		{"TLS", overTLS(t), 18 << 10},
	} {
		f, l := start(t), must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { l.Close() })
		for range first {
			f.addWorker(t, l, c.pair)
		}
		goroutines, memory := runtime.NumGoroutine(), memoryInUse()
		for range workers {
			f.addWorker(t, l, c.pair)
		}
		goroutines, memory = runtime.NumGoroutine()-goroutines, (memoryInUse()-memory)/workers
		t.Logf("%s: %d goroutines in all, and %d bytes each, with the client's socket", c.name, goroutines, memory)
		if goroutines > workers/20 || memory > c.mostBytes {
			t.Errorf("%s: too much", c.name)
		}
	}
}
