// Package ports opens a server's ports, accepts connections within the process's descriptors,
// secures them, and hands each client's to the server of the protocol that it speaks.
package ports

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quarrystone/steadyhand/internal/base/secure"
	"github.com/quarrystone/steadyhand/internal/server/netio/rawtcp"
)

// GreetingTimeout is how long a new connection has for its handshake, and again to show which protocol it speaks.
const GreetingTimeout = 10 * time.Second

// HostPort returns the address in a URL.
func HostPort(rawURL string) (string, error) {
	u, err := url.Parse(rawURL)
	switch {
	case err != nil:
		return "", err
	case u.Scheme != "http" && u.Scheme != "https" || u.Port() == "" || strings.Trim(u.Path, "/") != "":
		return "", fmt.Errorf("%q is not of the form http://host:port or https://host:port", rawURL)
	}
	return net.JoinHostPort(u.Hostname(), u.Port()), nil
}

// IsHTTPS reports whether a URL asks for TLS.
func IsHTTPS(url string) bool {
	scheme, _, _ := strings.Cut(strings.ToLower(url), ":")
	return scheme == "https" || scheme == "unixs"
}

// CheckClientURL returns an error unless a URL names a TCP port or a Unix socket.
func CheckClientURL(rawURL string) error {
	if _, ok := socketPath(rawURL); ok {
		return nil
	}
	_, err := HostPort(rawURL)
	return err
}

// Listen opens the URLs that were given with flag. Even after an error, what it returns must be closed.
func Listen(flag string, urls []string, keys *secure.Keys) ([]net.Listener, error) {
	return ListenWith(flag, urls, keys, func(address string) (net.Listener, error) { return net.Listen("tcp", address) })
}

// ListenForClients is Listen for the ports of AcceptClients.
func ListenForClients(urls []string, keys *secure.Keys) ([]net.Listener, error) {
	return ListenWith("--listen-client-urls", urls, keys, rawtcp.Listen)
}

// A ListenFunc opens a TCP port.
type ListenFunc func(address string) (net.Listener, error)

// ListenWith is Listen with the given way to open a TCP port.
func ListenWith(flag string, urls []string, keys *secure.Keys, listenTCP ListenFunc) (listeners []net.Listener, err error) {
	for _, u := range urls {
		l, err := listen(u, listenTCP)
		if err != nil {
			return listeners, fmt.Errorf("%s: %w", flag, err)
		}
		if IsHTTPS(u) {
			l = secureListener{l, keys}
		}
		listeners = append(listeners, l)
	}
	if len(listeners) == 0 {
		return nil, fmt.Errorf("%s is empty", flag)
	}
	return listeners, nil
}

func listen(rawURL string, listenTCP ListenFunc) (net.Listener, error) {
	if path, ok := socketPath(rawURL); ok {
		return listenUnix(path)
	}
	address, err := HostPort(rawURL)
	if err != nil {
		return nil, err
	}
	return listenTCP(address)
}

// URLs says where listeners are, with commas between. It has the port that each was given, if it asked for port 0.
func URLs(listeners []net.Listener) string {
	var urls []string
	for _, l := range listeners {
		scheme := "http"
		if l.Addr().Network() == "unix" {
			scheme = "unix"
		}
		if IsSecure(l) {
			scheme += "s"
		}
		urls = append(urls, scheme+"://"+l.Addr().String())
	}
	return strings.Join(urls, ",")
}

// WithGivenPorts returns the advertised URLs. One that asks for port 0, and was listened on, gets its listener's port.
func WithGivenPorts(advertised, listened []string, listeners []net.Listener) []string {
	advertised = slices.Clone(advertised)
	for i, l := range listeners {
		host, anyPort := strings.CutSuffix(strings.TrimSuffix(listened[i], "/"), ":0")
		address, isTCP := l.Addr().(*net.TCPAddr)
		if at := slices.Index(advertised, listened[i]); at >= 0 && anyPort && isTCP {
			advertised[at] = fmt.Sprint(host, ":", address.Port)
		}
	}
	return advertised
}

// CloseAll closes listeners.
func CloseAll(listeners []net.Listener) {
	for _, l := range listeners {
		l.Close()
	}
}

// Accept serves each connection on its own goroutine, until ctx and all of them have ended.
// It closes at once those for which there is no room. Serve must begin with Handshake.
func Accept(ctx context.Context, listeners []net.Listener, room Room, serve func(net.Listener, net.Conn)) {
	defer context.AfterFunc(ctx, func() { CloseAll(listeners) })()
	var wg sync.WaitGroup
	addresses := newQuota(min(room.connections, room.descriptors))
	for _, l := range listeners {
		wg.Go(func() {
			for {
				for room.busy != nil && room.busy() && ctx.Err() == nil {
					time.Sleep(50 * time.Millisecond)
				}
				switch conn, err := l.Accept(); {
				case err == nil && (beyond(conn, room.descriptors) || !addresses.admit(conn)):
					conn.Close()
				case err == nil:
					wg.Go(func() { serve(l, conn) })
				case errors.Is(err, net.ErrClosed):
					return
				default: // out of descriptors, most likely
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	wg.Wait()
}

// A secureListener's connections must go through Handshake.
type secureListener struct {
	net.Listener
	keys *secure.Keys
}

// Handshake returns a connection that l accepted, ready for use, or closes it and returns nil.
func Handshake(ctx context.Context, l net.Listener, socket net.Conn) net.Conn {
	return handshake(ctx, l, socket, (*secure.Keys).Accept)
}

func handshake(ctx context.Context, l net.Listener, socket net.Conn, accept func(*secure.Keys, context.Context, net.Conn) (net.Conn, error)) net.Conn {
	secured, ok := l.(secureListener)
	if !ok {
		return socket
	}
	ctx, cancel := context.WithTimeout(ctx, GreetingTimeout)
	defer cancel()
	conn, err := accept(secured.keys, ctx, socket)
	if err != nil {
		socket.Close()
		return nil
	}
	return conn
}

// IsSecure reports whether l's connections use TLS.
func IsSecure(l net.Listener) bool {
	_, secured := l.(secureListener)
	return secured
}

// IsLoopback reports whether only this host can reach l.
func IsLoopback(l net.Listener) bool {
	address, isTCP := l.Addr().(*net.TCPAddr)
	return !isTCP || address.IP.IsLoopback()
}
