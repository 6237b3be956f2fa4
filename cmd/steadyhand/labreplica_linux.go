package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/internal/harness/lab"
)

func labReplicaCommand() *cobra.Command {
	var o lab.ReplicaOptions
	cmd := &cobra.Command{
		Use:   "replica scenario --endpoints URL,... --self URL --prefix PREFIX --parts N -- SERVER...",
		Short: "Run one replica on its own machine, and inject the scenario's faults that fall to it",
	}
	find, flags := scenarioFlags(cmd, "healthy"), cmd.Flags()
	flags.StringSliceVar(&o.Load.Endpoints, "endpoints", nil, "every replica's client URL, in the same order on every machine")
	flags.StringVar(&o.Self, "self", "", "which of the endpoints is this replica")
	flags.StringVar(&o.Load.Prefix, "prefix", "", "as given to lab load")
	flags.IntVar(&o.Load.Parts, "parts", 2, "as given to lab load")
	flags.StringVar(&o.Device, "device", "", "the network device on which to lose packets; all its TCP suffers")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if cmd.ArgsLenAtDash() != 1 || len(args) < 2 {
			return errors.New("give a scenario, and the server's command after --")
		}
		if o.Load.Scenario, err = find(args[:1:1]); err != nil {
			return err
		}
		o.Argv = args[1:]
		return lab.Replica(cmd.Context(), o, os.Stderr)
	}
	return cmd
}
