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
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/internal/local"
)

const (
	demoReplicas     = 5
	demoFirstPort    = 2379 // etcd's, so that etcdctl works without flags
	demoStartTimeout = time.Minute
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   "demo",
		Short: "Run a throwaway five-replica cluster on this machine",
		Long: `Run five replicas as separate processes on loopback, and print things to try.
It needs no privileges and no set-up. Ctrl-C ends the replicas and deletes their data.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runDemo(cmd.Context(), cmd.OutOrStdout()) },
	})
}

func runDemo(ctx context.Context, out io.Writer) (err error) {
	// Clean up after a closed terminal too, and in spite of a second Ctrl-C.
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP, os.Interrupt, syscall.SIGTERM)
	defer stop()
	// Otherwise printing to a closed pipe would end the process before it has cleaned up.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)

	binary, err := os.Executable()
	if err != nil {
		return fmt.Errorf("finding this program: %w", err)
	}
	cluster, err := local.Start(local.Config{Binary: binary, Replicas: demoReplicas, FirstPort: demoFirstPort})
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, cluster.Stop()); err == nil {
			fmt.Fprintln(out, "\nThe replicas have been stopped and their data deleted.")
		}
	}()

	leader, err := awaitDemo(ctx, cluster)
	if err != nil && ctx.Err() == nil {
		return err
	}
	if err == nil {
		describeDemo(out, cluster, leader, binary)
	}
	<-ctx.Done()
	return nil
}

func awaitDemo(ctx context.Context, cluster *local.Cluster) (leader int, err error) {
	ctx, cancel := context.WithTimeout(ctx, demoStartTimeout)
	defer cancel()
	if err := cluster.WaitServing(ctx); err != nil {
		return 0, err
	}
	return cluster.Leader(ctx)
}

func describeDemo(out io.Writer, cluster *local.Cluster, leader int, binary string) {
	fmt.Fprint(out, "Five replicas are serving:\n\n")
	for i, endpoint := range cluster.Endpoints() {
		role := ""
		if i == leader {
			role = "  (leader)"
		}
		fmt.Fprintf(out, "  %s  %s  pid %d  log %s%s\n", cluster.Name(i), endpoint, cluster.PID(i), cluster.LogPath(i), role)
	}
	fmt.Fprintf(out, `
In another terminal, use them as you would etcd:

  export ETCDCTL_ENDPOINTS=%[1]s
  etcdctl put greeting hello
  etcdctl get greeting
  etcdctl watch greeting

See who leads and who is slow:

  %[2]s status --endpoints $ETCDCTL_ENDPOINTS

Freeze the leader, look again, and let it come back:

  kill -STOP %[3]d
  kill -CONT %[3]d

Press Ctrl-C to stop the replicas and delete their data.
`, strings.Join(cluster.Endpoints(), ","), binary, cluster.PID(leader))
}
