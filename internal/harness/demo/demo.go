// Package demo is a cluster to play with: five real replicas on loopback, a steady load, and a
// console with buttons that break things.
package demo

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/quarrystone/steadyhand/api"
	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/harness/local"
	"github.com/quarrystone/steadyhand/internal/harness/local/faults"
	"github.com/quarrystone/steadyhand/internal/node"
	"github.com/quarrystone/steadyhand/internal/observe/console"
	"github.com/quarrystone/steadyhand/internal/observe/survey"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

const (
	replicas     = 5
	firstPort    = 2379 // etcd's, so that etcdctl works without flags
	consolePort  = 2378 // or any, if that is taken
	startTimeout = time.Minute
	askTimeout   = time.Second
)

//go:embed demo.js
var script string

// buttons gives each action's fault, and its line in the timeline, which takes a replica's name.
var buttons = map[string]struct {
	fault faults.Fault
	note  string
}{
	"heal":    {faults.None, "You healed %s."},
	"disk":    {faults.SlowDisk, "You slowed %s's disk: every sync takes 300 ms more."},
	"cpu":     {faults.SlowCPU, "You starved %s: it runs for 5 ms in every 100."},
	"network": {faults.SlowNetwork, "You slowed %s's network: what its peers send arrives 50 ms late."},
	"kill":    {faults.Killed, "You killed %s."},
}

// Config describes a demo.
type Config struct {
	// Binary, given Command and then the flags of `serve`, runs a replica by calling RunReplica.
	Binary   string
	Command  []string
	Rate     int // commands a second of background load; zero for none
	Standbys int
}

// A Demo is running until Stop.
type Demo struct {
	Cluster *faults.Cluster
	Leader  int    // the first
	URL     string // of the console

	board   console.Board
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// Start returns once the cluster is serving. ctx limits only that wait.
func Start(ctx context.Context, cfg Config) (_ *Demo, err error) {
	d := new(Demo)
	var running context.Context
	running, d.cancel = context.WithCancel(context.Background())
	defer func() {
		if err != nil {
			err = errors.Join(err, d.Stop())
		}
	}()
	d.Cluster, err = faults.Start(local.Config{
		Binary: cfg.Binary, Command: cfg.Command, Replicas: replicas, Standbys: cfg.Standbys, FirstPort: firstPort, Metrics: true,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := d.addStandbys(ctx); err != nil {
		return nil, fmt.Errorf("adding the standbys: %w", err)
	}
	if err := d.Cluster.WaitServing(ctx); err != nil {
		return nil, err
	}
	if d.Leader, err = d.Cluster.Leader(ctx); err != nil {
		return nil, err
	}
	if err := d.observe(running, cfg.Rate); err != nil {
		return nil, err
	}
	return d, d.serve(running)
}

// addStandbys also shortens the delay before a swap to a tenth, since a visitor is watching.
func (d *Demo) addStandbys(ctx context.Context) error {
	endpoints := d.Cluster.Endpoints()
	if len(endpoints) == replicas {
		return nil
	}
	cli, err := client.New(clientv3.Config{Endpoints: endpoints[:replicas], Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer cli.Close()
	for i := replicas; i < len(endpoints); i++ {
		if _, err := client.AddStandby(ctx, cli, []string{d.Cluster.PeerURL(i)}); err != nil {
			return err
		}
	}
	_, err = client.Swap(ctx, cli, &api.SwapRequest{DelayMs: members.DefaultSwapDelay.Milliseconds() / 10})
	return err
}

// observe starts the load, and keeps the board up to date. It looks from outside, so the console
// outlives any replica.
func (d *Demo) observe(ctx context.Context, rate int) error {
	var l *load
	if rate > 0 {
		var err error
		if l, err = newLoad(d.Cluster.Endpoints()); err != nil {
			return err
		}
		d.running.Go(func() { l.run(ctx, rate) })
	}
	d.running.Go(func() {
		d.board.Follow(ctx, func() console.Look {
			answers := survey.Glance(ctx, d.Cluster.Endpoints(), survey.Access{}, askTimeout)
			look := console.Look{Report: survey.Summarize(answers)}
			if l != nil {
				look.Clients = new(l.recent())
			}
			return look
		})
	})
	return nil
}

func (d *Demo) serve(ctx context.Context) error {
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", consolePort))
	if err != nil {
		if listener, err = net.Listen("tcp", "127.0.0.1:0"); err != nil {
			return err
		}
	}
	mux := http.NewServeMux()
	d.board.Register(mux, script)
	(&console.ActivityPanel{Ask: func() ([]top.Answer, error) {
		return top.Ask(ctx, d.Cluster.Endpoints(), survey.Access{}, "", askTimeout), nil
	}}).Register(mux)
	mux.HandleFunc("GET /demo/faults", d.listFaults)
	mux.HandleFunc("POST /demo/{replica}/{action}", d.act)
	// Other sites' pages may not press the buttons.
	server := &http.Server{Handler: http.NewCrossOriginProtection().Handler(mux), ReadHeaderTimeout: 10 * time.Second}
	d.URL = "http://" + listener.Addr().String() + "/"
	d.running.Go(func() { _ = server.Serve(listener) })
	d.running.Go(func() { <-ctx.Done(); server.Close() })
	return nil
}

func (d *Demo) listFaults(w http.ResponseWriter, _ *http.Request) {
	byName := map[string]faults.Fault{}
	for i := range d.Cluster.Endpoints() {
		byName[d.Cluster.Name(i)] = d.Cluster.Fault(i)
	}
	_ = json.NewEncoder(w).Encode(byName)
}

func (d *Demo) act(w http.ResponseWriter, r *http.Request) {
	name := r.PathValue("replica")
	button, found := buttons[r.PathValue("action")]
	i := d.Cluster.Index(name)
	if i < 0 || !found {
		http.NotFound(w, r)
		return
	}
	d.board.Note(fmt.Sprintf(button.note, name))
	if err := d.Cluster.Inflict(i, button.fault); err != nil {
		d.board.Note("That failed: " + err.Error())
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	d.listFaults(w, r)
}

// Stop ends the replicas and deletes their data.
func (d *Demo) Stop() (err error) {
	d.cancel()
	d.running.Wait()
	if d.Cluster != nil {
		err = d.Cluster.Stop()
	}
	return err
}

// RunReplica is node.Run, on a disk that the demo can slow.
func RunReplica(ctx context.Context, cfg node.Config) error {
	cfg.WrapFolder = faults.WrapFolder(cfg.DataDir)
	return node.Run(ctx, cfg)
}
