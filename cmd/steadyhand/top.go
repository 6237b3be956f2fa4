package main

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

func init() { root.AddCommand(topCommand()) }

type topFlags struct {
	clusterFlags
	display displayFlags
	lock    string
	limit   int

	prefixes bool
}

func topCommand() *cobra.Command {
	var t topFlags
	cmd := &cobra.Command{
		Use:   "top",
		Short: "Show who causes load, which leases expired, and who holds locks",
		Long: `Show the busiest clients, hosts, users, prefixes and keys of the last 10 seconds, the slow and
costly requests of the last 5 minutes, the leases that expired last, the locks with the longest
queues, and the fullest quotas. Give every replica's endpoint, since each knows only its own calls. This works
without a quorum. With authentication on, it needs a user with the root role.

WORK counts bytes, keys visited and a fixed amount for each call. Rates are estimated from samples.
STAGES say where a slow request's time went, and which replicas it waited for.
A client behind a relay is shown "via" that. Keys and names with unprintable bytes are quoted.

The exit code is 0 if every endpoint answered, and otherwise 1. With --watch it is 0 once interrupted.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := t.check(); err != nil {
				return err
			}
			if t.limit <= 0 {
				return errors.New("--limit must be positive")
			}
			if t.prefixes {
				if !cmd.Flags().Changed("timeout") {
					t.timeout = time.Minute // It reads every key.
				}
				return t.display.run(cmd, t.showPrefixes, nil)
			}
			return t.display.run(cmd, t.show, errors.New("not every endpoint answered"))
		},
	}
	t.register(cmd, 3*time.Second)
	t.display.register(cmd, time.Second)
	cmd.Flags().StringVar(&t.lock, "lock", "", "show only the holder and the queue of this lock or election")
	cmd.Flags().IntVarP(&t.limit, "limit", "n", 5, "the rows of each table, and the places of each queue")
	cmd.Flags().BoolVar(&t.prefixes, "prefixes", false, "show only which prefixes fill the store; one replica goes through all of its keys")
	cmd.MarkFlagsMutuallyExclusive("lock", "prefixes")
	return cmd
}

func (t *topFlags) showPrefixes(ctx context.Context, out io.Writer) (bool, error) {
	return true, t.callAsRoot(ctx, func(ctx context.Context, cli *clientv3.Client) error {
		largest, err := client.LargestPrefixes(ctx, cli)
		if err != nil {
			return err
		}
		return t.display.write(out, top.SummarizePrefixes(largest))
	})
}

func (t *topFlags) show(ctx context.Context, out io.Writer) (allAnswered bool, err error) {
	answers := top.Ask(ctx, t.endpoints, t.access(), t.lock, t.timeout)
	allAnswered = true
	for _, a := range answers {
		allAnswered = allAnswered && a.Err == nil
	}
	if t.lock != "" {
		return allAnswered, t.display.write(out, top.SummarizeLock(answers, t.limit))
	}
	return allAnswered, t.display.write(out, top.Summarize(answers, t.limit))
}
