// Package dial connects to a host whose name servers, or some of whose addresses, may be down.
package dial

import (
	"cmp"
	"context"
	"net"
	"time"
)

// stagger is how long one address is tried alone, as in RFC 8305.
const stagger = 250 * time.Millisecond

// TCP is like d.DialContext, but d.Timeout is for each address, and does not cover the look-up. An address
// that is slow to answer gets the next beside it.
func TCP(ctx context.Context, d *net.Dialer, target string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(target)
	if err != nil || host == "" || ctx.Err() != nil {
		return d.DialContext(ctx, "tcp", target)
	}
	hosts, err := lookUp(ctx, d.Resolver, host)
	if err != nil {
		return nil, err
	}
	return first(ctx, hosts, func(ctx context.Context, host string) (net.Conn, error) {
		return d.DialContext(ctx, "tcp", net.JoinHostPort(host, port))
	})
}

// lookUp leaves the query running if ctx ends, so that the next dial joins it and does not start from nothing.
func lookUp(ctx context.Context, r *net.Resolver, host string) ([]string, error) {
	var found []net.IPAddr
	done := make(chan error, 1)
	go func() {
		var err error
		found, err = r.LookupIPAddr(context.WithoutCancel(ctx), host)
		done <- err
	}()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-done:
		var hosts []string
		for _, address := range found {
			hosts = append(hosts, address.String())
		}
		return hosts, err
	}
}

// first returns the first connection to any of the hosts, or the first error if all fail.
func first(ctx context.Context, hosts []string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	var failure error
	for running := 0; running > 0 || len(hosts) > 0; {
		var next <-chan time.Time
		if len(hosts) > 0 {
			go func(host string) {
				conn, err := dial(ctx, host)
				select {
				case results <- result{conn, err}:
				case <-ctx.Done():
					if err == nil {
						_ = conn.Close()
					}
				}
			}(hosts[0])
			running, hosts, next = running+1, hosts[1:], time.After(stagger)
		}
		select {
		case r := <-results:
			if r.err == nil {
				return r.conn, nil
			}
			running, failure = running-1, cmp.Or(failure, r.err)
		case <-next:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, failure
}
