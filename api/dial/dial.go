// Package dial connects to a host whose name servers, or some of whose addresses, may be down.
package dial

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// stagger is how long one address is tried alone, as in RFC 8305.
	stagger = 250 * time.Millisecond
	// unclaimedFor is longer than the pause between two dials.
	unclaimedFor = 3 * time.Second
)

// TCP is like d.DialContext, but d.Timeout is for each address, and does not cover the look-up. An address
// that is slow to answer gets the next beside it.
func TCP(ctx context.Context, d *net.Dialer, target string) (net.Conn, error) {
	if dial, ok := ctx.Value(funcKey{}).(Func); ok {
		if d.Timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, d.Timeout)
			defer cancel()
		}
		return dial(ctx, target)
	}
	host, port, err := net.SplitHostPort(target)
	_, notAddress := netip.ParseAddr(host) // which may have a zone
	hasName := err == nil && host != "" && notAddress != nil
	if !hasName || ctx.Err() != nil {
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

// unclaimed holds, by host name, the addresses that came after their dial had ended, for at most unclaimedFor.
var unclaimed sync.Map

// lookUp leaves the query running if ctx ends. The next dial joins it or takes its result, and so does not start from nothing.
func lookUp(ctx context.Context, r *net.Resolver, host string) ([]string, error) {
	if hosts, ok := unclaimed.LoadAndDelete(host); ok {
		return *hosts.(*[]string), nil
	}
	var hosts []string
	done := make(chan error)
	go func() {
		found, err := r.LookupIPAddr(context.WithoutCancel(ctx), host)
		for _, address := range found {
			hosts = append(hosts, address.String())
		}
		select {
		case done <- err:
		case <-ctx.Done():
			if err == nil {
				unclaimed.Store(host, &hosts)
				time.AfterFunc(unclaimedFor, func() { unclaimed.CompareAndDelete(host, &hosts) })
			}
		}
	}()
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-done:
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

// Timeout ends an attempt on one address before the kernel's own retries grow far apart.
const Timeout = 2500 * time.Millisecond
