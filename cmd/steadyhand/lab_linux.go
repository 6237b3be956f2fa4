package main

import (
	"errors"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/internal/harness/lab"
	"github.com/quarrystone/steadyhand/internal/harness/lab/network"
	"github.com/quarrystone/steadyhand/internal/harness/lab/supervise"
)

func init() {
	labCommand.AddCommand(labRunCommand(), labSweepCommand(), labReplicaCommand(),
		&cobra.Command{Use: lab.ConductCommand, Hidden: true, RunE: func(cmd *cobra.Command, _ []string) error { return lab.Conduct(cmd.Context()) }},
		&cobra.Command{Use: lab.SuperviseCommand, Hidden: true, RunE: func(*cobra.Command, []string) error { return supervise.Main() }},
		&cobra.Command{Use: lab.DelayCommand, Hidden: true, RunE: func(*cobra.Command, []string) error { return network.DelayMain() }})
}

// labFlags adds the flags that run and sweep share, and returns the function that reads them.
func labFlags(cmd *cobra.Command, fallback string) func(args []string) (lab.Options, error) {
	var o lab.Options
	find, flags := scenarioFlags(cmd, fallback), cmd.Flags()
	replicas := flags.Int("replicas", 0, "replicas (default: the scenario's)")
	server := flags.String("server", "", "the command that runs a replica, before etcd's flags (default: this program's serve)")
	flags.BoolVar(&o.Stock, "stock-client", false, "use etcd's own client, as etcd itself requires")
	flags.StringVar(&o.Dir, "dir", "", "keep the data under this folder, with its real fsync (default: in memory, with a 1 ms fsync)")
	flags.IntVar(&o.CoresPerReplica, "cores-per-replica", 0, "pin each replica to this many cores, and the clients to the rest")
	flags.BoolVar(&o.Secure, "secure", false, "use mutual TLS on every connection, and have the clients log in as a user with limited rights")
	flags.BoolVar(&o.Loopback, "loopback", false, "run on loopback, with only the faults that need no root")
	return func(args []string) (_ lab.Options, err error) {
		if o.Scenario, err = find(args); err != nil {
			return o, err
		}
		override(flags.Changed("replicas"), &o.Scenario.Replicas, *replicas)
		o.Server = strings.Fields(*server)
		if len(o.Server) > 0 && filepath.Base(o.Server[0]) == "etcd" && !o.Stock {
			return o, errors.New("etcd does not speak the protocol of Steadyhand's client: add --stock-client")
		}
		return o, nil
	}
}

func labRunCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run [scenario.json | name]",
		Short: "Start a cluster, and run a scenario against it (default: random)",
		Long: `Start real replicas on this machine, load them, inject the scenario's faults, and check
every answer. It exits with an error after a violation, a crash, or a replica that did not
come back by itself. "lab list" shows the built-in scenarios.`,
		Args: cobra.MaximumNArgs(1),
	}
	options := labFlags(cmd, "random")
	logs := cmd.Flags().String("logs", "", "keep the logs and the record in this folder (default: a temporary one, kept if the run fails)")
	report := cmd.Flags().String("report", "", "also write the run to this file, as a web page")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		o, err := options(args)
		if err != nil {
			return err
		}
		o.Logs = *logs
		result, err := lab.Run(cmd.Context(), o, cmd.OutOrStdout())
		if err != nil {
			return err
		}
		if *report != "" {
			err = lab.WritePage(*report, result)
		}
		return errors.Join(result.Print(cmd.OutOrStdout()), result.Err(), err)
	}
	return cmd
}

func labSweepCommand() *cobra.Command {
	var sweep lab.Sweep
	cmd := &cobra.Command{
		Use:   "sweep [scenario.json | name]",
		Short: "Try slow disks, CPUs and networks from mild to frozen, and print a Markdown table",
		Args:  cobra.MaximumNArgs(1),
	}
	options := labFlags(cmd, "sweep")
	cmd.Flags().StringSliceVar(&sweep.Kinds, "kinds", lab.SweepKinds, "the faults to try")
	cmd.Flags().StringSliceVar(&sweep.Targets, "targets", lab.SweepTargets, "whom to slow")
	cmd.Flags().StringSliceVar(&sweep.Modes, "modes", lab.SweepModes, "how")
	verbose := cmd.Flags().Bool("verbose", false, "show each cell second by second, on standard error")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if sweep.Options, err = options(args); err != nil {
			return err
		}
		progress := io.Discard
		if *verbose {
			progress = cmd.ErrOrStderr()
		}
		return sweep.Run(cmd.Context(), cmd.OutOrStdout(), progress)
	}
	return cmd
}
