package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/internal/harness/lab"
	"github.com/quarrystone/steadyhand/internal/harness/lab/load"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
)

// labCommand gains run and sweep on Linux.
var labCommand = &cobra.Command{
	Use:   "lab",
	Short: "Load a cluster, inject faults, and check every answer",
}

func init() {
	labCommand.AddCommand(labListCommand(), labLoadCommand(), labCheckCommand())
	root.AddCommand(labCommand)
}

// scenarioFlags adds the flags that override a scenario's fields. The function that it returns
// finds the scenario that the arguments name, and applies them.
func scenarioFlags(cmd *cobra.Command, fallback string) func(args []string) (*scenario.Scenario, error) {
	flags := cmd.Flags()
	seed := flags.Uint64("seed", 0, "seed of the load and of random faults (default: the scenario's)")
	duration := flags.Duration("duration", 0, "length of the load (default: the scenario's)")
	rate := flags.Float64("rate", 0, "commands a second (default: the scenario's)")
	clients := flags.Int("clients", 0, "clients (default: the scenario's)")
	keys := flags.Int("keys", 0, "keys stored beforehand (default: the scenario's)")
	return func(args []string) (*scenario.Scenario, error) {
		s, err := scenario.Find(append(args, fallback)[0])
		if err != nil {
			return nil, err
		}
		override(flags.Changed("seed"), &s.Seed, *seed)
		if flags.Changed("duration") {
			s.SetSeconds(scenario.Seconds(duration.Seconds()))
		}
		override(flags.Changed("rate"), &s.Rate, *rate)
		override(flags.Changed("clients"), &s.Clients, *clients)
		override(flags.Changed("keys"), &s.Keys, *keys)
		return s, nil
	}
}

func override[T any](given bool, field *T, value T) {
	if given {
		*field = value
	}
}

func labListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the built-in scenarios",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, name := range scenario.Names() {
				s, err := scenario.Find(name)
				if err != nil {
					return err
				}
				fmt.Fprintf(cmd.OutOrStdout(), "%-16s %5g s %6g/s  %s\n", name, s.Seconds, s.Rate, s.Why)
			}
			return nil
		},
	}
}

func labLoadCommand() *cobra.Command {
	var config load.Config
	var path string
	cmd := &cobra.Command{
		Use:   "load [scenario.json | name] --endpoints URL,... --record FILE",
		Short: "Send a scenario's load to a running cluster, and record it for lab check",
		Args:  cobra.MaximumNArgs(1),
	}
	find := scenarioFlags(cmd, "healthy")
	cmd.Flags().StringSliceVar(&config.Endpoints, "endpoints", nil, "the cluster's client URLs")
	cmd.Flags().StringVar(&path, "record", "", "the file to write")
	cmd.Flags().BoolVar(&config.Stock, "stock-client", false, "use etcd's own client, as etcd itself requires")
	cmd.Flags().StringVar(&config.Prefix, "prefix", "", "an unused key prefix, the same for every part (default: a new one under /lab/)")
	cmd.Flags().IntVar(&config.Part, "part", 1, "which of the generators this is, from 1")
	cmd.Flags().IntVar(&config.Parts, "parts", 1, "how many generators share the scenario's clients and rate")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		switch {
		case len(config.Endpoints) == 0 || path == "":
			return errors.New("--endpoints and --record are required")
		case config.Part < 1 || config.Part > config.Parts || config.Parts > 1000:
			return errors.New("--part must be from 1 to --parts, which is at most 1000")
		case config.Prefix == "" && config.Parts > 1:
			return errors.New("several parts need a --prefix to share")
		case config.Prefix == "":
			config.Prefix = fmt.Sprintf("/lab/%x/", time.Now().UnixNano())
		}
		if config.Scenario, err = find(args); err != nil {
			return err
		}
		result, err := lab.Load(cmd.Context(), config, path, cmd.OutOrStdout())
		if err != nil {
			return err
		}
		return errors.Join(result.Print(cmd.OutOrStdout()), result.Err())
	}
	return cmd
}

func labCheckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check the records of lab load against the promises, and merge their figures",
		Args:  cobra.MinimumNArgs(1),
	}
	var o lab.CheckOptions
	clockError := cmd.Flags().Duration("clock-error", 0,
		"take the recorders' clocks as they are, and allow this much between them (default: measure their offsets)")
	cmd.Flags().BoolVar(&o.Exclusive, "exclusive", false, "nothing else wrote to the cluster, so account for every revision")
	cmd.Flags().UintVar(&o.Jumps, "jumps", 0, "how many times the revision jumped, as it does at each accept-risk")
	cmd.Flags().BoolVar(&o.Faults, "faults", false, "lab replica injected the scenario's faults, so measure each")
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		if *clockError < 0 {
			return errors.New("--clock-error must not be negative")
		}
		if cmd.Flags().Changed("clock-error") {
			o.ClockError = clockError
		}
		result, err := lab.Check(files, o, cmd.OutOrStdout())
		if err != nil {
			return err
		}
		return errors.Join(result.Print(cmd.OutOrStdout()), result.Err())
	}
	return cmd
}
