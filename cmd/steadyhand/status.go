package main

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarrystone/steadyhand/internal/observe/survey"
	"github.com/quarrystone/steadyhand/internal/observe/top"
)

func init() { root.AddCommand(statusCommand()) }

type statusFlags struct {
	clusterFlags
	display    displayFlags
	lastMinute bool
}

func statusCommand() *cobra.Command {
	var s statusFlags
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show who leads, who is slow and why, and what anyone is waiting for",
		Long: `Ask the replicas at once, and show what they know. Each answers from its own memory, so this
works without a quorum, and one that has been judged slow is not waited for. A member that does
not answer, or is not among the endpoints, is described as the others see it. With authentication
on, it needs a user: give --user, or a --cert that names one.

LAG is in log entries. CALLS/S, P99 and FSYNC (also a p99) cover the last second.

The exit code is 0 if every endpoint answered, every member is serving, there is a leader, all
have one history, no member or relay is judged slow, and none reports a trouble, such as an alarm,
a damaged file, a small disk, or a late backup or archive. Otherwise it is 1. With --watch it is 0 once
interrupted. Give every member's endpoint: one that is cut off may be serving a history of its own.

After an incident, --last-minute shows what each replica or relay remembers of it, with the stages of
each second's slowest call. The exit code is then 0 if every endpoint answered.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := s.check(); err != nil {
				return err
			}
			if s.lastMinute {
				return s.display.run(cmd, s.showLastMinute, errors.New("not every endpoint answered"))
			}
			return s.display.run(cmd, s.show, errors.New("the cluster is not in full health"))
		},
	}
	s.register(cmd, 500*time.Millisecond)
	s.display.register(cmd, 500*time.Millisecond)
	cmd.Flags().BoolVar(&s.lastMinute, "last-minute", false, "show each endpoint's figures for every second of the last minute instead")
	return cmd
}

func (s *statusFlags) showLastMinute(ctx context.Context, out io.Writer) (allAnswered bool, err error) {
	report := top.AskLastMinute(ctx, s.endpoints, s.access(), s.timeout)
	return report.AllAnswered(), s.display.write(out, report)
}

func (s *statusFlags) show(ctx context.Context, out io.Writer) (healthy bool, err error) {
	report := survey.Summarize(survey.Glance(ctx, s.endpoints, s.access(), s.timeout))
	return report.Healthy, s.display.write(out, report)
}
