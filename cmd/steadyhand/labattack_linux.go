package main

import (
	"errors"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/internal/harness/attack"
	"github.com/quarrystone/steadyhand/internal/harness/lab/scenario"
	"github.com/quarrystone/steadyhand/internal/node/budget"
)

func init() {
	labCommand.AddCommand(labAttackCommand(), &cobra.Command{
		Use: attack.PerformCommand, Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return attack.Perform(cmd.Context(), args[0], args[1], os.Stdin, os.Stdout)
		},
	})
}

func labAttackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "attack [name...]",
		Short: "Run a checked load beside each kind of hostile client, and report the harm done",
		Long: "Run a checked load beside each kind of hostile client, on a fresh cluster each time.\n" +
			"The attacks, by default all, are: " + strings.Join(attack.Names(), ", ") + ".",
	}
	o := attack.Options{BudgetBytes: 2 << 30}
	f := cmd.Flags()
	rate := f.Float64("rate", 20_000, "the well-behaved clients' commands a second")
	clients := f.Int("clients", 100, "well-behaved clients")
	replicas := f.Int("replicas", 5, "replicas")
	duration := f.Duration("duration", 8*time.Second, "the length of each attack")
	f.Var((*budget.Bytes)(&o.BudgetBytes), "memory-budget", "each replica's")
	f.DurationVar(&o.MaxP99, "max-p99", 25*time.Millisecond, "the bystanders' p99 beyond which an attack did harm")
	f.StringVar(&o.Dir, "dir", "/dev/shm", "where to put the data; replicas that share a real disk slow each other")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		var programErr, loadErr error
		o.Program, programErr = os.Executable()
		o.Load, loadErr = scenario.Find("healthy")
		if err := errors.Join(programErr, loadErr); err != nil {
			return err
		}
		o.Load.Rate, o.Load.Clients, o.Load.Replicas = *rate, *clients, *replicas
		o.Load.Seconds = scenario.Seconds(duration.Seconds())
		if len(names) == 0 {
			names = attack.Names()
		}
		return attack.Run(cmd.Context(), names, o, cmd.OutOrStdout())
	}
	return cmd
}
