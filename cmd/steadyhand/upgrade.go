package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrystone/steadyhand/client"
	"github.com/quarrystone/steadyhand/internal/base/version"
)

func init() {
	finalize := memberCommand("finalize", "Switch the cluster to the newest version, after which the old program cannot come back", 0, (*roster).finalize)
	finalize.Long = `Switch the cluster to the newest cluster version that this program, or any member's, can run.
Clients are served throughout. It is refused, with their names, while any members are absent
or run a program that is too old. With authentication on, this needs the root role.

It cannot be undone, and older programs then refuse the data folders and new backups. So save
a backup first. It is safe to run again.`
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Finish a rolling upgrade",
		Long: `To upgrade, restart the replicas one at a time with the new program, and wait after each until
"steadyhand status" succeeds. They keep to the old messages, formats and rules, so the old
program can come back in the same way, until you run "steadyhand upgrade finalize".`,
	}
	cmd.AddCommand(finalize)
	root.AddCommand(cmd)
}

func (r *roster) finalize(ctx context.Context, _ []string) error {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	defer cancel()
	moved, err := client.FinalizeUpgrade(ctx, r.cli, version.Newest)
	switch {
	case status.Code(err) == codes.FailedPrecondition:
		return errors.New(strings.TrimPrefix(status.Convert(err).Message(), "steadyhand: "))
	case status.Code(err) == codes.Unimplemented:
		return errors.New("the endpoint runs a program from before cluster versions: see docs/upgrades.md")
	case err != nil:
		return fmt.Errorf("finalizing: %w", err)
	case moved.From == moved.To:
		_, err = fmt.Fprintf(r.out, "The cluster is at version %d already.\n", moved.To)
	default:
		_, err = fmt.Fprintf(r.out, "The cluster has moved from version %d to %d.\n", moved.From, moved.To)
	}
	return err
}
