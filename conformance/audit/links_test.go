package audit

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// links is a set of pairs of a sender and a receiver.
type links map[[2]int]bool

// A network carries the replicas' connections to each other, and can hold up what one sends to another.
type network struct {
	held atomic.Int64 // how often something was found to be on a cut link

	mu        sync.Mutex
	listeners []net.Listener
	pids      func() []int
	cut       links
	drop      bool // Connections that were held up end, and so lose what was held.
}

// listen puts a proxy in front of the next replica's peer address, and returns the proxy's.
func (n *network) listen(address string) (string, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	replica := len(n.listeners)
	n.listeners = append(n.listeners, l)
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			go n.carry(conn, replica, address)
		}
	}()
	return l.Addr().String(), nil
}

func (n *network) close() {
	n.set(nil, true)
	for _, l := range n.listeners {
		l.Close()
	}
}

// set replaces the links that are cut.
func (n *network) set(cut links, drop bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cut, n.drop = cut, drop
}

func (n *network) state() (cut links, drop bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cut, n.drop
}

func (n *network) carry(in net.Conn, callee int, address string) {
	defer in.Close()
	out, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer out.Close()
	caller := sync.OnceValue(func() int { return owner(in, n.pids()) })
	go n.copy(in, out, func() [2]int { return [2]int{callee, caller()} })
	n.copy(out, in, func() [2]int { return [2]int{caller(), callee} })
}

func (n *network) copy(to, from net.Conn, link func() [2]int) {
	defer to.Close()
	buffer := make([]byte, 64<<10)
	for {
		size, err := from.Read(buffer)
		if err != nil {
			return
		}
		for cut, _ := n.state(); len(cut) > 0 && cut[link()]; {
			n.held.Add(1)
			time.Sleep(5 * time.Millisecond)
			var drop bool
			cut, drop = n.state()
			if drop && !cut[link()] {
				return
			}
		}
		_, err = to.Write(buffer[:size])
		if err != nil {
			return
		}
	}
}

// owner returns which of the processes has the other end of a connection, or -1. It asks Linux, so
// as to know nothing of the peer protocol. On other systems no link is ever cut.
func owner(conn net.Conn, pids []int) int {
	local := fmt.Sprintf(":%04X", conn.RemoteAddr().(*net.TCPAddr).Port)
	remote := fmt.Sprintf(":%04X", conn.LocalAddr().(*net.TCPAddr).Port)
	table, _ := os.ReadFile("/proc/net/tcp")
	socket := "none"
	for line := range strings.Lines(string(table)) {
		fields := strings.Fields(line)
		if len(fields) > 9 && strings.HasSuffix(fields[1], local) && strings.HasSuffix(fields[2], remote) {
			socket = "socket:[" + fields[9] + "]"
		}
	}
	for i, pid := range pids {
		descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
		for _, descriptor := range descriptors {
			file, _ := os.Readlink(descriptor)
			if file == socket {
				return i
			}
		}
	}
	return -1
}
