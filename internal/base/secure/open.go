package secure

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"weak"

	"github.com/quarrystone/steadyhand/api/tlsconn"
)

// openConns lists the connections whose certificates may have to be checked again. It keeps none alive,
// so their owners, some of which close only the socket, need not report their end.
type openConns struct {
	mu    sync.Mutex
	conns map[weak.Pointer[tlsconn.Conn]]struct{}
}

func newOpenConns() *openConns {
	return &openConns{conns: map[weak.Pointer[tlsconn.Conn]]struct{}{}}
}

func (o *openConns) add(conn *tlsconn.Conn) {
	entry := weak.Make(conn)
	o.mu.Lock()
	defer o.mu.Unlock()
	o.conns[entry] = struct{}{}
	runtime.AddCleanup(conn, o.remove, entry)
}

func (o *openConns) remove(entry weak.Pointer[tlsconn.Conn]) {
	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.conns, entry)
}

func (o *openConns) list() []weak.Pointer[tlsconn.Conn] {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Collect(maps.Keys(o.conns))
}

// track lists a new connection. It checks it once more, since the files may have changed during the handshake.
func (k *Keys) track(conn *tlsconn.Conn) error {
	if !k.ChecksCertificates() {
		return nil
	}
	k.open.add(conn)
	return k.current.Load().stillTrusts(conn.State())
}

// dropDistrusted ends the connections whose certificate has been revoked, or whose authority has been removed.
func (k *Keys) dropDistrusted() {
	current := k.current.Load()
	var dropped int
	var example error
	for _, entry := range k.open.list() {
		conn := entry.Value()
		if conn == nil {
			continue
		}
		if err := current.stillTrusts(conn.State()); err != nil && hangUp(conn) {
			dropped++
			example = err
		}
	}
	if dropped > 0 {
		k.log.Warn("closed connections whose certificates are no longer trusted", "connections", dropped, "example", example)
	}
}

// hangUp shuts both directions, and leaves closing to the owner, whose poller may still have the descriptor.
func hangUp(conn *tlsconn.Conn) (wasOpen bool) {
	if socket, ok := conn.Socket().(interface{ CloseRead() error }); ok {
		defer func() { _ = socket.CloseRead() }() // It fails only if the connection has ended.
	}
	return conn.CloseWrite() == nil
}
