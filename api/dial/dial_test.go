package dial

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestADeadAddressCostsAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refused := errors.New("refused")
		dial := func(ctx context.Context, host string) (net.Conn, error) {
			switch host {
			case "dead":
				<-ctx.Done()
				return nil, ctx.Err()
			case "refusing":
				return nil, refused
			}
			conn, _ := net.Pipe()
			return conn, nil
		}
		start := time.Now()
		if _, err := first(t.Context(), []string{"dead", "refusing", "live"}, dial); err != nil || time.Since(start) != stagger {
			t.Errorf("%v after %v", err, time.Since(start))
		}
		if _, err := first(t.Context(), []string{"refusing", "refusing"}, dial); err != refused {
			t.Errorf("with no live address: %v", err)
		}
	})
}

func TestALookUpOutlivesItsDial(t *testing.T) {
	queries, release := make(chan context.Context, 100), make(chan struct{})
	defer close(release)
	resolver := &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		queries <- ctx
		<-release
		return nil, errors.New("down")
	}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		_, err := TCP(ctx, &net.Dialer{Resolver: resolver, Timeout: time.Nanosecond}, "replica.example:1")
		ended <- err
	}()
	select {
	case query := <-queries:
		cancel()
		if err := <-ended; !errors.Is(err, context.Canceled) || errors.Is(query.Err(), context.Canceled) {
			t.Errorf("the dial ended with %v, and its query with %v", err, query.Err())
		}
	case err := <-ended:
		t.Errorf("the dial did not wait for its look-up: %v", err)
	}
}
