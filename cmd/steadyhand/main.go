// Command steadyhand runs and operates a Steadyhand cluster.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/grpclog"

	"github.com/quarrystone/steadyhand/internal/node/etcdflags"
)

// root is the top command. Each subcommand adds itself from its own file.
var root = &cobra.Command{
	Use:           "steadyhand",
	Short:         "Leases, locks and config on etcd's API, undisturbed by slow machines",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	// The gateway would log a line for each request that is malformed or refused.
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, io.Discard))
	// The first signal asks the command to finish; a second one ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	checkArguments(root)
	root.SetArgs(etcdflags.Arguments(os.Args, "serve", "init"))
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "steadyhand:", forOperator(err))
		os.Exit(1)
	}
}
