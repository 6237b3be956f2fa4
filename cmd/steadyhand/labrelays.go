package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/internal/harness/rollout"
)

func init() {
	labCommand.AddCommand(labRelaysCommand(), &cobra.Command{
		Use: "workers", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return rollout.RunWorkers(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	})
}

func labRelaysCommand() *cobra.Command {
	cfg := rollout.Config{WorkersCommand: []string{"lab", "workers"}}
	var parent string
	cmd := &cobra.Command{
		Use:   "relays",
		Short: "Restart every relay in turn under a fleet of workers, and check that they lose nothing",
		Long: `Start replicas, relays and workers on loopback, with TLS. Each worker is one of etcd's own clients,
with its own user, two relays, a lease and a watch. The exit code is 1 if any call, lease or watch is lost.
The full size takes over 20 cores, and 15,000 descriptors for each process.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := cfg.Check(); err != nil {
				return err
			}
			if cfg.Binary, err = os.Executable(); err != nil {
				return err
			}
			if cfg.Dir, err = os.MkdirTemp(parent, "steadyhand-relays-"); err != nil {
				return err
			}
			tally, err := rollout.Run(cmd.Context(), cfg, cmd.OutOrStdout())
			if err == nil {
				err = errors.Join(json.NewEncoder(cmd.OutOrStdout()).Encode(tally), tally.Err())
			}
			if err != nil {
				return fmt.Errorf("%w; the logs are in %s", err, cfg.Dir)
			}
			return os.RemoveAll(cfg.Dir)
		},
	}
	f := cmd.Flags()
	f.IntVar(&cfg.Workers, "workers", 40000, "how many workers")
	f.IntVar(&cfg.Relays, "relays", 8, "how many relays")
	f.IntVar(&cfg.Replicas, "replicas", 5, "how many replicas")
	f.DurationVar(&cfg.LeaseTTL, "ttl", 15*time.Second, "of the leases; each worker also writes this often")
	f.DurationVar(&cfg.TokenTTL, "token-ttl", 30*time.Second, "the replicas' --auth-token-ttl")
	f.DurationVar(&cfg.Rest, "rest", 5*time.Second, "the time between one relay's serving and the next one's stop")
	f.StringVar(&parent, "dir", "", "where to make a folder for the data and logs (default: the temporary folder)")
	return cmd
}
