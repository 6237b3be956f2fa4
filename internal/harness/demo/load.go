package demo

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/base/latency"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
)

const (
	loadClients = 20
	loadKeys    = 1000
	// callTimeout, times the rate, bounds the calls in flight.
	callTimeout = 2 * time.Second
	loadWindow  = time.Second
)

// A load is puts and gets under /demo/, sent on a schedule that does not wait for answers.
type load struct {
	clients []*clientv3.Client

	mu    sync.Mutex
	total tally
	past  []tally // what total was at the latest calls of recent
}

type tally struct {
	at     time.Time
	ended  latency.Histogram // failed calls too, or an outage would improve the p99
	failed uint64
}

func newLoad(endpoints []string) (*load, error) {
	l := &load{past: []tally{{at: time.Now()}}}
	for range loadClients {
		c, err := client.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
		if err != nil {
			l.close()
			return nil, err
		}
		l.clients = append(l.clients, c)
	}
	return l, nil
}

func (l *load) close() {
	for _, c := range l.clients {
		c.Close()
	}
}

// run sends rate commands a second until ctx ends, and then closes the clients.
func (l *load) run(ctx context.Context, rate int) {
	defer l.close()
	var calls sync.WaitGroup
	defer calls.Wait()
	for due := time.Now(); ctx.Err() == nil; due = due.Add(time.Second / time.Duration(rate)) {
		if time.Since(due) > callTimeout { // the laptop has slept
			due = time.Now()
		}
		time.Sleep(time.Until(due))
		calls.Go(func() { l.call(ctx) })
	}
}

func (l *load) call(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	began, key := time.Now(), fmt.Sprintf("/demo/%03d", rand.IntN(loadKeys))
	op := clientv3.OpGet(key)
	if rand.IntN(2) == 0 {
		op = clientv3.OpPut(key, began.Format(time.RFC3339Nano))
	}
	_, err := l.clients[rand.IntN(len(l.clients))].Do(ctx, op)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.total.ended.Add(time.Since(began)); err != nil {
		l.total.failed++
	}
}

// recent describes the calls that ended in about the last loadWindow.
func (l *load) recent() survey.Load {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.total.at = time.Now()
	for len(l.past) > 1 && l.total.at.Sub(l.past[1].at) >= loadWindow {
		l.past = l.past[1:]
	}
	from := l.past[0]
	l.past = append(l.past, l.total)
	recent := survey.NewLoad(l.total.ended.Since(from.ended), l.total.failed-from.failed, l.total.at.Sub(from.at))
	recent.Rate = max(0, recent.Rate-recent.Failed)
	return recent
}
