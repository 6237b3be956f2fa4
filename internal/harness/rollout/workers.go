package rollout

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
)

const (
	joiningAtOnce = 64
	callTime      = 5 * time.Second
	// bufferBytes replaces gRPC's 32 KiB each way for a connection.
	bufferBytes = 2 << 10
)

// A crew is the workers of one process.
type crew struct {
	assignment
	tls    *tls.Config
	logins *clientv3.Client // for those that are given only a token
	// versions has the latest of the setting that each has seen, or -1 once its watch has broken.
	versions []atomic.Int64

	mu    sync.Mutex
	tally Tally
}

// RunWorkers is the whole of a process that Run starts. See assignment.
func RunWorkers(ctx context.Context, in io.Reader, out io.Writer) error {
	c, orders, answers := new(crew), json.NewDecoder(in), json.NewEncoder(out)
	if err := orders.Decode(&c.assignment); err != nil {
		return err
	}
	if err := c.joinAll(ctx); err != nil {
		return fmt.Errorf("joining: %w", err)
	}
	if err := answers.Encode(Tally{}); err != nil {
		return err
	}
	go c.timePauses(ctx)
	var lastVersion int64
	if err := orders.Decode(&lastVersion); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.versions {
		if c.versions[i].Load() != lastVersion {
			c.tally.BrokenWatches++
		}
	}
	return answers.Encode(c.tally)
}

func (c *crew) note(t Tally) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tally.add(t)
}

func (c *crew) timePauses(ctx context.Context) {
	const nap = 50 * time.Millisecond
	for ctx.Err() == nil {
		slept := time.Now()
		time.Sleep(nap)
		runtime.Gosched() // A timer's goroutine would otherwise pass those that wait.
		c.note(Tally{LongestPause: time.Since(slept) - nap})
	}
}

func (c *crew) joinAll(ctx context.Context) error {
	authority, err := os.ReadFile(c.CAFile)
	if err != nil {
		return err
	}
	c.tls = &tls.Config{RootCAs: x509.NewCertPool()}
	c.tls.RootCAs.AppendCertsFromPEM(authority)
	c.versions = make([]atomic.Int64, c.Count)
	if c.logins, err = clientv3.New(clientv3.Config{Endpoints: c.Relays, TLS: c.tls, Logger: zap.NewNop()}); err != nil {
		return err
	}
	group, joining := errgroup.WithContext(ctx)
	group.SetLimit(joiningAtOnce)
	for i := 0; i < c.Count && joining.Err() == nil; i++ {
		group.Go(func() error { return c.join(ctx, c.First+i) })
	}
	return group.Wait()
}

// connect gives each pair of relays an equal share of the workers.
func (c *crew) connect(ctx context.Context, worker int) (*clientv3.Client, error) {
	name, relays, pair := userName(worker), len(c.Relays), worker/2
	first := pair % relays
	second := (first + 1 + pair/relays%(relays-1)) % relays
	config := clientv3.Config{
		Endpoints: []string{c.Relays[first], c.Relays[second]}, TLS: c.tls, Logger: zap.NewNop(), DialTimeout: startTime,
		DialOptions: []grpc.DialOption{grpc.WithReadBufferSize(bufferBytes), grpc.WithWriteBufferSize(bufferBytes)},
	}
	if hasPassword := worker%2 == 0; hasPassword {
		config.Username, config.Password = name, name
		return clientv3.New(config)
	}
	login, err := c.logins.Authenticate(ctx, name, name)
	if err != nil {
		return nil, err
	}
	config.Token = login.Token
	return clientv3.New(config)
}

// join leaves a worker running until the process ends.
func (c *crew) join(ctx context.Context, worker int) error {
	joining, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	cli, err := c.connect(joining, worker)
	if err != nil {
		return err
	}
	changes := cli.Watch(ctx, settingKey)
	go c.follow(changes, &c.versions[worker-c.First])
	lease, err := cli.Grant(joining, int64(c.LeaseTTL.Seconds()))
	if err != nil {
		return err
	}
	renewals, err := cli.KeepAlive(ctx, lease.ID)
	if err != nil {
		return err
	}
	go c.countRenewals(renewals)
	report := clientv3.OpPut(workersPrefix+userName(worker), "alive", clientv3.WithLease(lease.ID))
	go c.keepCalling(ctx, cli, report)
	return failure(cli.Do(joining, report))
}

func (c *crew) follow(changes clientv3.WatchChan, version *atomic.Int64) {
	defer version.Store(-1)
	for response := range changes {
		if err := response.Err(); err != nil {
			c.note(Tally{Errors: map[string]int{"a watch: " + err.Error(): 1}})
		}
		for _, event := range response.Events {
			if event.Kv.Version != version.Add(1) {
				c.note(Tally{Errors: map[string]int{"a watch skipped or repeated a change": 1}})
				return
			}
			c.note(Tally{Events: 1})
		}
	}
}

func (c *crew) countRenewals(renewals <-chan *clientv3.LeaseKeepAliveResponse) {
	last := time.Now()
	for range renewals {
		c.note(Tally{Renewals: 1, LongestGap: time.Since(last)})
		last = time.Now()
	}
	c.note(Tally{GivenUpLeases: 1})
}

func (c *crew) keepCalling(ctx context.Context, cli *clientv3.Client, op clientv3.Op) {
	for rest(ctx, rand.N(c.LeaseTTL)); ctx.Err() == nil; rest(ctx, c.LeaseTTL) {
		began := time.Now()
		limited, cancel := context.WithTimeout(ctx, callTime)
		_, err := cli.Do(limited, op)
		cancel()
		c.note(Tally{Calls: 1, LongestCall: time.Since(began)})
		if err != nil {
			c.note(Tally{FailedCalls: 1, Errors: map[string]int{"a call: " + err.Error(): 1}})
		}
	}
}
