package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/client"
)

func init() {
	var target clusterFlags
	cmd := &cobra.Command{
		Use:   "wait",
		Short: "Wait until the cluster serves",
		Long: `Ask the endpoints in turn until one serves and knows a leader, and then exit with 0. This needs no user.
It waits until it is interrupted, and prints why whenever that changes. For full health, use "status".`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := target.check(); err != nil {
				return err
			}
			return awaitService(cmd, target)
		},
	}
	target.register(cmd, 2*time.Second)
	root.AddCommand(cmd)
}

func awaitService(cmd *cobra.Command, target clusterFlags) error {
	reasons := map[string]string{}
	for {
		for _, endpoint := range target.endpoints {
			asking, cancel := context.WithTimeout(cmd.Context(), target.timeout)
			status, err := client.Inspect(asking, endpoint, target.tls)
			cancel()
			if status.GetServing() && status.Leader != 0 {
				return nil
			}
			why := fmt.Sprint(err)
			if err == nil {
				why = endpoint + " does not serve yet: " + status.Waiting
			}
			if why != reasons[endpoint] {
				reasons[endpoint] = why
				cmd.PrintErrln(why)
			}
		}
		select {
		case <-cmd.Context().Done():
			return cmd.Context().Err()
		case <-time.After(time.Second):
		}
	}
}
