package steadyhandtest

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/crypto/bcrypt"

	"github.com/quarrystone/steadyhand/internal/base/idle"
	"github.com/quarrystone/steadyhand/internal/harness/local/faults"
	"github.com/quarrystone/steadyhand/internal/node"
	"github.com/quarrystone/steadyhand/internal/node/budget"
	"github.com/quarrystone/steadyhand/internal/node/runrecord"
	"github.com/quarrystone/steadyhand/internal/observe/explain"
)

const (
	// replicaCommand is the first argument of a process that is to be a replica.
	replicaCommand = "steadyhandtest-replica"
	// budgetBytes is each replica's --memory-budget, so that the limits are the same on every machine.
	budgetBytes = 2 << 30
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == replicaCommand {
		fmt.Fprintln(os.Stderr, "the replica has ended:", runReplica(os.Args[2:]))
		os.Exit(1)
	}
}

// runReplica takes the flags that package local gives. Otherwise it is `steadyhand serve`, with cheap passwords.
func runReplica(args []string) (err error) {
	cfg := node.Config{
		InitialClusterToken: node.DefaultToken, RuntimeDir: runrecord.DefaultDir, WatchProgressEvery: 10 * time.Minute,
		Idle: new(idle.Gate), Log: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}
	cfg.Gateway.Enabled, cfg.Gateway.Hosts = true, []string{"*"}
	cfg.Security.AuthToken, cfg.Login.BcryptCost = "simple", bcrypt.MinCost
	cfg.Explaining.WarnAfter = explain.DefaultWarnAfter
	f := pflag.NewFlagSet(replicaCommand, pflag.ContinueOnError)
	f.StringVar(&cfg.Name, "name", "", "")
	f.StringVar(&cfg.DataDir, "data-dir", "", "")
	f.StringVar(&cfg.InitialCluster, "initial-cluster", "", "")
	f.StringSliceVar(&cfg.ListenClientURLs, "listen-client-urls", nil, "")
	f.StringSliceVar(&cfg.AdvertiseClientURLs, "advertise-client-urls", nil, "")
	f.StringSliceVar(&cfg.ListenPeerURLs, "listen-peer-urls", nil, "")
	f.StringSliceVar(&cfg.InitialAdvertisePeerURLs, "initial-advertise-peer-urls", nil, "")
	if err := f.Parse(args); err != nil {
		return err
	}
	if cfg.Budget, err = budget.Share(budget.Wishes{Total: budgetBytes}); err != nil {
		return err
	}
	cfg.WrapFolder = faults.WrapFolder(cfg.DataDir)
	return node.Run(context.Background(), cfg)
}
