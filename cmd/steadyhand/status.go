package main

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/internal/survey"
)

func init() { root.AddCommand(statusCommand()) }

func statusCommand() *cobra.Command {
	var target clusterFlags
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show who leads, who is slow and why, and what anyone is waiting for",
		Long: `Ask the replicas at once, and show what they know. Each answers from its own memory, so this
works without a quorum. A member that does not answer, or is not among the endpoints, is
described as the others see it.

The exit code is 0 if every endpoint answered, is serving and knows a leader, and no member
is judged slow. Otherwise it is 1.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := target.check(); err != nil {
				return err
			}
			report := survey.Summarize(target.ask(cmd.Context()))
			var err error
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
			} else {
				err = report.WriteText(cmd.OutOrStdout())
			}
			if err == nil && !report.Healthy {
				err = errors.New("the cluster is not in full health")
			}
			return err
		},
	}
	target.register(cmd, 500*time.Millisecond)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one line of JSON")
	return cmd
}
