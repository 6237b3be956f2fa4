package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/internal/core/members"
	"github.com/quarrystone/steadyhand/internal/harness/demo"
)

func init() { root.AddCommand(demoCommand()) }

func demoCommand() *cobra.Command {
	const maxRate = 50_000
	replica := serveCommand(demo.RunReplica)
	replica.Use, replica.Hidden = "replica", true
	cfg := demo.Config{Command: []string{"demo", replica.Use}}
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a throwaway five-replica cluster on this machine, and break it from a web page",
		Long: `Run five replicas as separate processes on loopback, under a light load, with a console whose
buttons slow a replica's disk, CPU or network, kill it, or heal it.
It needs no privileges and no set-up. Ctrl-C ends the replicas and deletes their data.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if cfg.Rate < 0 || cfg.Rate > maxRate {
				return fmt.Errorf("--rate must be from 0 to %d", maxRate)
			}
			if cfg.Standbys < 0 || cfg.Standbys > members.MaxStandbys {
				return fmt.Errorf("--standbys must be from 0 to %d", members.MaxStandbys)
			}
			return runDemo(cmd.Context(), cfg, cmd.OutOrStdout())
		},
	}
	cmd.Flags().IntVar(&cfg.Rate, "rate", 500, "commands a second of background load, under /demo/")
	cmd.Flags().IntVar(&cfg.Standbys, "standbys", 0, "further replicas, each of which takes the vote of one that stays slow for 3 s")
	cmd.AddCommand(replica)
	return cmd
}

func runDemo(ctx context.Context, cfg demo.Config, out io.Writer) (err error) {
	// Clean up after a closed terminal too, and in spite of a second Ctrl-C.
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP, os.Interrupt, syscall.SIGTERM)
	defer stop()
	// Otherwise printing to a closed pipe would end the process before it has cleaned up.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)

	if cfg.Binary, err = os.Executable(); err != nil {
		return fmt.Errorf("finding this program: %w", err)
	}
	d, err := demo.Start(ctx, cfg)
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		return nil
	} else if err != nil {
		return err
	}
	describeDemo(out, d, cfg)
	<-ctx.Done()
	if err = d.Stop(); err == nil {
		fmt.Fprintln(out, "\nThe replicas have been stopped and their data deleted.")
	}
	return err
}

func describeDemo(out io.Writer, d *demo.Demo, cfg demo.Config) {
	cluster := d.Cluster
	fmt.Fprint(out, "Five replicas are serving:\n\n")
	for i, endpoint := range cluster.Endpoints() {
		if i == len(cluster.Endpoints())-cfg.Standbys {
			fmt.Fprint(out, "\nA standby takes the vote of any that stays slow:\n\n")
		}
		role := ""
		if i == d.Leader {
			role = "  (leader)"
		}
		fmt.Fprintf(out, "  %s  %s  pid %d  %s/metrics  log %s%s\n",
			cluster.Name(i), endpoint, cluster.PID(i), cluster.MetricsURL(i), cluster.LogPath(i), role)
	}
	fmt.Fprintf(out, `
Open the console, slow the leader, and watch what happens:

  %[3]s

In another terminal, use the replicas as you would etcd:

  export ETCDCTL_ENDPOINTS=%[1]s
  etcdctl put greeting hello
  etcdctl get greeting
  etcdctl watch greeting

See who leads and who is slow:

  %[2]s status --watch

Press Ctrl-C to stop the replicas and delete their data.
`, strings.Join(cluster.Endpoints(), ","), cfg.Binary, d.URL)
}
